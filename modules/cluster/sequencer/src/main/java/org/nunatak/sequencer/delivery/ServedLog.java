package org.nunatak.sequencer.delivery;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.log.LogEntry;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.LogFetch;
import org.nunatak.sequencer.committed.IndexedRecord;

/** The committed entries from which a {@link LogServer} answers. Thread-safe. */
public interface ServedLog {
  int BATCH_BYTE_LIMIT = 1 << 20;

  /** A reader that is further behind may need entries from the disk. */
  long RECENT_ENTRY_COUNT = 256;

  /** Returns the last position, or 0 if nothing can be served yet. */
  long getLastPosition();

  ClusterState getState();

  /** Returns the response to {@code request} if it is not a batch of entries, or else null. */
  LogFetch.@Nullable Response findAlternativeResponse(LogFetch request);

  /** See {@link ReplicatedLog#read}. */
  List<LogEntry> readEntries(long position, int byteLimit);

  /** Returns the record of an entry that has a payload. */
  IndexedRecord getRecord(LogEntry entry);
}
