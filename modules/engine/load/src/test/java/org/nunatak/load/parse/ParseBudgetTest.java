package org.nunatak.load.parse;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.runtime.memory.RequestAccount;

class ParseBudgetTest {
  private static final RdfSource TURTLE_SOURCE =
      RdfSource.of("input", RdfFormat.TURTLE, null, null);

  private final AtomicLong reservedBytes = new AtomicLong();
  private final ParseBudget budget =
      new ParseBudget(Deadline.createUnlimited(), reservedBytes::addAndGet, /* isLoad= */ false);

  @Test
  void reservesMemoryOnlyForNamesThatFarExceedTheirText() throws IOException {
    RdfParser.parseDocument(openDocument(5), TURTLE_SOURCE, budget, _ -> {});
    assertThat(reservedBytes).hasValue(0);

    RdfParser.parseDocument(openDocument(20_000), TURTLE_SOURCE, budget, _ -> {});
    assertThat(reservedBytes).hasValueBetween(4L << 20, 6L << 20);
  }

  @Test
  void aDenseUploadUsesSmallBatchesInsteadOfMoreMemory() throws IOException {
    AtomicLong termCount = new AtomicLong();
    RdfParser.splitDocument(
        openDocument(500),
        TURTLE_SOURCE,
        budget,
        piece ->
            piece.parsePiece(batch -> {
              assertThat(batch.getByteCount()).isLessThan(80 << 10);
              termCount.addAndGet(batch.getCount());
            }));

    assertThat(termCount).hasValue(4 * 501);
    assertThat(reservedBytes).hasValue(0);
  }

  @Test
  void anUploadReservesAStatementThatOverflowsItsBatch() throws IOException {
    RdfParser.splitDocument(
        openDocument(100_000), TURTLE_SOURCE, budget, piece -> piece.parsePiece(_ -> {}));

    assertThat(reservedBytes).hasPositiveValue();
  }

  @Test
  void anUploadReservesMemoryOnlyForNamesThatFarExceedTheirText() throws IOException {
    RdfParser.splitDocument(
        openDocument(5), TURTLE_SOURCE, budget, piece -> piece.parsePiece(_ -> {}));
    assertThat(reservedBytes).hasValue(0);

    RdfParser.splitDocument(
        openDocument(20_000), TURTLE_SOURCE, budget, piece -> piece.parsePiece(_ -> {}));
    assertThat(reservedBytes).hasValueBetween(400L << 10, 500L << 10);
  }

  private static InputStream openDocument(int namespaceLength) {
    String frame = "@prefix p: <urn:%s> . p:s p:p p:o" + ", p:o".repeat(500) + " .";
    return new ByteArrayInputStream(frame.formatted("a".repeat(namespaceLength)).getBytes(UTF_8));
  }

  @Test
  void aSmallJsonLdDocumentNeedsABufferReservationOnlyForALargeExpansion() throws IOException {
    String template =
        "{\"@context\": {\"@vocab\": \"u:%s\"}, \"@type\": [" + "\"a\",".repeat(200) + "\"a\"]}";
    budget.deadline().cancel();

    parseText(RdfFormat.JSON_LD, template.formatted("short"));
    assertThatThrownBy(() -> parseText(RdfFormat.JSON_LD, template.formatted("x".repeat(5000))))
        .hasMessage("the request was cancelled");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", "0.5", "true", "null"})
  void jsonLdValuesThatShareTheirDatatypeNeedNoBufferReservation(String value) {
    String document = createJsonLdArray("'@type': 'long:T', '@container': '@list'", "%s", value);
    budget.deadline().cancel();

    assertThatCode(() -> parseText(RdfFormat.JSON_LD, document)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "'@context': {'u:p': {'@type': 'long:T'}} | %s",
        "'@container': '@id' | {'long:k': %s}",
        "'@container': '@index', '@index': 'long:q' | {'k': %s}"
      })
  void jsonLdNumbersThatEachMayGetAnIriNeedABufferReservation(
      String definition, String valueTemplate) {
    String document = createJsonLdArray(definition, valueTemplate, "1");
    budget.deadline().cancel();

    assertThatThrownBy(() -> parseText(RdfFormat.JSON_LD, document))
        .hasMessage("the request was cancelled");
  }

  private static String createJsonLdArray(String definition, String valueTemplate, String item) {
    return "{'@context': {'long': 'u:%s/', 'u:p': {%s}}, 'u:p': %s}"
        .formatted(
            "x".repeat(5000), definition, valueTemplate.formatted(Collections.nCopies(200, item)))
        .replace('\'', '"');
  }

  @Test
  void aCancelledRequestDoesNotWaitForABufferReservation() {
    budget.deadline().cancel();

    assertThatThrownBy(() ->
            parseText(RdfFormat.NTRIPLES, "<u:s> <u:p> \"%s\" .".formatted("x".repeat(2 << 20))))
        .hasMessageContaining("cancelled");
  }

  @ParameterizedTest
  @EnumSource(names = {"NTRIPLES", "TURTLE"})
  void aLongStatementIsChargedToItsNodeWhileItIsParsed(RdfFormat format) throws IOException {
    NodeMemory memory = new NodeMemory(1 << 30);
    byte[] text = "<u:s> <u:p> \"%s\" .".formatted("x".repeat(3 << 20)).getBytes(UTF_8);
    try (RequestAccount account = memory.openRequest("alice")) {
      RdfParser.parseDocument(
          new ByteArrayInputStream(text),
          RdfSource.of("input", format, null, null),
          new ParseBudget(
              Deadline.startRequest(Duration.ofHours(1), account), _ -> {}, /* isLoad= */ false),
          _ -> reservedBytes.set(memory.getRequestBytes()));

      assertThat(reservedBytes).hasValueBetween(15L << 20, 32L << 20);
      assertThat(memory.getRequestBytes()).isZero();
    }
  }

  private void parseText(RdfFormat format, String text) throws IOException {
    RdfParser.splitDocument(
        new ByteArrayInputStream(text.getBytes(UTF_8)),
        RdfSource.of("input", format, null, null),
        budget,
        piece -> piece.parsePiece(_ -> {}));
  }
}
