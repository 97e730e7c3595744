package org.nunatak.sequencer.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.nunatak.log.LogEntry;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Lineage;
import org.nunatak.protocol.LogRecord;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.sequencer.delivery.ServedLog;

final class RelayBatchTest {
  @Test
  void keepsAnEmptyEntryWithARecordThatExceedsTheByteLimit() {
    long[] hashes = new Random(1).longs(ServedLog.BATCH_BYTE_LIMIT / 4).toArray();
    byte[] payload =
        LogRecord.CODEC.encode(new LogRecord.BeginLeadership(new Lineage.Mark(7, 1, hashes)));
    RelayLog log =
        new RelayLog(
            NodeMemory.getStandalone().getSystemAccount().openChild("relay"),
            () -> ClusterState.EMPTY);
    log.addEntries(
        List.of(
            new LogEntry(1, 1, new byte[0]),
            new LogEntry(2, 2, payload),
            new LogEntry(3, 3, new byte[0])));

    assertThat(log.readBatch(1)).map(LogEntry::position).containsExactly(1L, 2L);
    assertThat(log.readBatch(3)).map(LogEntry::position).containsExactly(3L);
    log.clearEntries();
  }
}
