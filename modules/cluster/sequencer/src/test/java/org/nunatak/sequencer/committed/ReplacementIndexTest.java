package org.nunatak.sequencer.committed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.TransactionId;
import org.nunatak.storage.read.GraphReplacement;

final class ReplacementIndexTest {
  private static final LogRecord PUBLISH =
      new LogRecord.Publish(new TransactionId(1, 1, true), 1, List.of());

  private final ReplacementIndex index = new ReplacementIndex();

  @Test
  void keepsAllPartsUntilTheWatermarkPasses() {
    index.applyRecord(new LogRecord.ReplaceGraphs(5, new long[] {1}), 10);
    index.applyRecord(new LogRecord.ReplaceGraphs(5, new long[] {2}), 11);
    index.applyRecord(PUBLISH, 12);
    index.createRetainingRecords(12, 0).forEach(record -> index.applyRecord(record, 20));
    index.applyRecord(new LogRecord.SetWatermark(11), 21);

    assertThat(index.listAfter(11))
        .extracting(GraphReplacement::timestamp)
        .containsExactly(12L, 12L);
    assertThat(index.listAfter(12)).isEmpty();
    assertThat(index.createRetainingRecords(19, 11)).isEmpty();
    index.applyRecord(new LogRecord.SetWatermark(12), 22);
    assertThat(index.listAfter(0)).isEmpty();
  }

  @Test
  void ignoresGraphsWhoseLoadWasLostWithItsLeader() {
    index.applyRecord(new LogRecord.ReplaceGraphs(5, new long[] {1}), 10);
    index.applyRecord(PUBLISH, 12);

    assertThat(index.listAfter(0)).isEmpty();
  }
}
