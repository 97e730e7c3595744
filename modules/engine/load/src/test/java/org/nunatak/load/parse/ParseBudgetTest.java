package org.nunatak.load.parse;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.nunatak.runtime.Deadline;

class ParseBudgetTest {
  private final AtomicLong reservedBytes = new AtomicLong();
  private final ParseBudget budget =
      new ParseBudget(Deadline.createUnlimited(), reservedBytes::addAndGet);

  @Test
  void reservesMemoryOnlyForNamesThatFarExceedTheirText() throws IOException {
    String frame = "@prefix p: <urn:%s> . p:s p:p p:o" + ", p:o".repeat(500) + " .";

    parseText(RdfFormat.TURTLE, frame.formatted("short"));
    assertThat(reservedBytes).hasValue(0);

    parseText(RdfFormat.TURTLE, frame.formatted("a".repeat(20_000)));
    assertThat(reservedBytes).hasValueBetween(4L << 20, 6L << 20);
  }

  @Test
  void aCancelledRequestDoesNotWaitForTheBufferPermit() {
    budget.deadline().cancel();

    assertThatThrownBy(() ->
            parseText(RdfFormat.NTRIPLES, "<u:s> <u:p> \"%s\" .".formatted("x".repeat(2 << 20))))
        .hasMessageContaining("cancelled");
  }

  private void parseText(RdfFormat format, String text) throws IOException {
    RdfParser.splitDocument(
        new ByteArrayInputStream(text.getBytes(UTF_8)),
        RdfSource.of("input", format, null, null),
        budget,
        piece -> piece.parsePiece(_ -> {}));
  }
}
