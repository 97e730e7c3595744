package org.nunatak.sequencer.committed;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.nunatak.log.LogEntry;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.LogPayload;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.RangeMap;
import org.nunatak.protocol.TransactionId;

final class RecentRecordsTest {
  private static final int MEBIBYTE = 1 << 20;

  @Test
  void limitsTheDecodedSizeOfCommits() {
    RangeMap rangeMap = ClusterState.EMPTY.getRangeMap();
    LogRecord commit =
        new LogRecord.Commit(
            TransactionId.ofIdempotencyKey("key"), new long[MEBIBYTE / Long.BYTES], new long[0]);
    byte[] payload =
        LogPayload.CODEC.encode(
            new LogPayload.AttributedRecord(commit, null, new Attribution(0, Attribution.NO_USER)));
    IndexedRecord record = new IndexedRecord(commit, rangeMap);
    RecentRecords records = new RecentRecords();

    for (long position = 1; position <= 5; position++) {
      records.addRecord(new LogEntry(position, 0, payload), record);
    }

    assertThat(records.getRecord(new LogEntry(1, 0, payload), rangeMap)).isNotSameAs(record);
    assertThat(records.getRecord(new LogEntry(2, 0, payload), rangeMap)).isSameAs(record);
  }
}
