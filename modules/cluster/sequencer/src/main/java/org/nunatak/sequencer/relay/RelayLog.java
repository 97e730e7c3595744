package org.nunatak.sequencer.relay;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.log.LogEntry;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.LogFetch;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.RangeMap;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.sequencer.committed.IndexedRecord;
import org.nunatak.sequencer.committed.RecentRecords;
import org.nunatak.sequencer.delivery.ServedLog;

/** The last entries that a relay has fetched, in memory. Only one thread adds to it. */
final class RelayLog implements ServedLog {
  /** About two seconds of the log at 2,000 commits per second. */
  static final int ENTRY_LIMIT = 1 << 13;

  private static final long PAYLOAD_BYTE_LIMIT = 8 << 20;

  private final MemoryAccount memory;
  private final Supplier<ClusterState> state;
  private volatile RecentRecords records = new RecentRecords();

  /** The entries after the committed ones. Confined to the control loop. */
  private final List<LogEntry> uncommittedEntries = new ArrayList<>();

  private List<LogEntry> tentativeEntries = List.of();

  // Guarded by this.
  private final NavigableMap<Long, LogEntry> entriesByPosition = new TreeMap<>();
  private long payloadBytes;

  /** Creates an empty log. {@code state} only speeds up filtering, so it may be of any position. */
  RelayLog(MemoryAccount memory, Supplier<ClusterState> state) {
    this.memory = memory;
    this.state = state;
  }

  /** Adds committed {@code entries}, which also commits all earlier ones. */
  void addEntries(List<LogEntry> entries) {
    addEntries(entries, Long.MAX_VALUE);
  }

  /**
   * Adds {@code entries}, which must follow {@link #getLastReceivedEntry} unless the log is empty,
   * and commits the log through {@code committedPosition}.
   */
  void addEntries(List<LogEntry> entries, long committedPosition) {
    RangeMap rangeMap = getState().getRangeMap();
    for (LogEntry entry : entries) {
      if (entry.payload().length > 0) {
        records.addRecord(entry, new IndexedRecord(LogRecord.decode(entry.payload()), rangeMap));
      }
    }
    uncommittedEntries.addAll(entries);
    List<LogEntry> committed =
        uncommittedEntries.stream()
            .takeWhile(entry -> entry.position() <= committedPosition)
            .toList();
    uncommittedEntries.subList(0, committed.size()).clear();
    if (!committed.isEmpty()) {
      storeEntries(committed);
    }
    tentativeEntries = uncommittedEntries.stream().takeWhile(this::mayBeTentative).toList();
  }

  /** Any other record may change a replica's ranges or open a gap, so later entries wait for it. */
  private boolean mayBeTentative(LogEntry entry) {
    LogRecord record = getRecord(entry).getRecord();
    return record instanceof LogRecord.Commit
        || record instanceof LogRecord.Intern
        || record instanceof LogRecord.Abort;
  }

  void clearUncommittedEntries() {
    uncommittedEntries.clear();
    tentativeEntries = List.of();
  }

  synchronized void clearEntries() {
    clearUncommittedEntries();
    entriesByPosition.clear();
    payloadBytes = 0;
    memory.forceSetBytes(0);
    records = new RecentRecords();
  }

  @Nullable LogEntry getLastReceivedEntry() {
    return uncommittedEntries.isEmpty() ? getLastCommittedEntry() : uncommittedEntries.getLast();
  }

  @Override
  public List<LogEntry> getTentativeEntries() {
    return tentativeEntries;
  }

  synchronized @Nullable LogEntry getLastCommittedEntry() {
    return entriesByPosition.isEmpty() ? null : entriesByPosition.lastEntry().getValue();
  }

  @Override
  public synchronized long getLastPosition() {
    return entriesByPosition.isEmpty() ? 0 : entriesByPosition.lastKey();
  }

  @Override
  public ClusterState getState() {
    return state.get();
  }

  /** Refuses a request whose hash cannot be checked here. */
  @Override
  public synchronized LogFetch.@Nullable Response findAlternativeResponse(LogFetch request) {
    return entriesByPosition.containsKey(request.afterPosition())
        ? null
        : new LogFetch.Unavailable();
  }

  @Override
  public synchronized List<LogEntry> readEntries(long position, int byteLimit) {
    List<LogEntry> entries = new ArrayList<>();
    if (entriesByPosition.containsKey(position)) {
      long byteCount = 0;
      for (LogEntry entry : entriesByPosition.tailMap(position).values()) {
        byteCount += entry.payload().length;
        if (!entries.isEmpty() && byteCount >= byteLimit) {
          break;
        }
        entries.add(entry);
      }
    }
    return entries;
  }

  @Override
  public IndexedRecord getRecord(LogEntry entry) {
    return records.getRecord(entry, getState().getRangeMap());
  }

  private synchronized void storeEntries(List<LogEntry> entries) {
    // Evicting first keeps the new entries and their predecessor, whatever their size.
    while (entriesByPosition.size() > ENTRY_LIMIT
        || (payloadBytes > PAYLOAD_BYTE_LIMIT && entriesByPosition.size() > 1)) {
      payloadBytes -= entriesByPosition.pollFirstEntry().getValue().payload().length;
    }
    for (LogEntry entry : entries) {
      entriesByPosition.put(entry.position(), entry);
      payloadBytes += entry.payload().length;
    }
    memory.forceSetBytes(payloadBytes);
  }
}
