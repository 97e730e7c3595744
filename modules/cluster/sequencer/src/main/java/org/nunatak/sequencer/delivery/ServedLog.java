package org.nunatak.sequencer.delivery;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.log.LogEntry;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.LogFetch;
import org.nunatak.sequencer.committed.IndexedRecord;

/** The entries from which a {@link LogServer} answers. Thread-safe. */
public interface ServedLog {
  int BATCH_BYTE_LIMIT = 1 << 20;

  /** A reader that is further behind may need entries from the disk. */
  long RECENT_ENTRY_COUNT = 256;

  /** Returns the last committed position, or 0 if nothing can be served yet. */
  long getLastPosition();

  /**
   * Returns the immutable entries that directly follow {@link #getLastPosition} and may be streamed
   * before they are committed. Confined to the control loop, on which both change.
   */
  List<LogEntry> getTentativeEntries();

  ClusterState getState();

  /** Returns the response to {@code request} if it is not a batch of entries, or else null. */
  LogFetch.@Nullable Response findAlternativeResponse(LogFetch request);

  /** See {@link ReplicatedLog#read}. */
  List<LogEntry> readEntries(long position, int byteLimit);

  /**
   * Returns the entries of one delivery, from {@code position} to at most {@link #getLastPosition}.
   * The byte limit does not separate empty entries from the record that names their leadership.
   */
  default List<LogEntry> readBatch(long position) {
    long lastPosition = getLastPosition();
    if (position > lastPosition) {
      return List.of();
    }
    List<LogEntry> entries = readEntries(position, BATCH_BYTE_LIMIT);
    while (!entries.isEmpty()
        && entries.getLast().payload().length == 0
        && entries.getLast().position() < lastPosition) {
      List<LogEntry> nextEntries = readEntries(position + entries.size(), 0);
      if (nextEntries.isEmpty()) {
        // The log has released the entries.
        return List.of();
      }
      entries = Stream.concat(entries.stream(), nextEntries.stream()).toList();
    }
    return entries.subList(0, (int) Math.min(entries.size(), lastPosition + 1 - position));
  }

  /** Returns the record of an entry that has a payload. */
  IndexedRecord getRecord(LogEntry entry);
}
