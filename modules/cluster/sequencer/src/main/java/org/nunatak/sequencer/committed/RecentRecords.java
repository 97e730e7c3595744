package org.nunatak.sequencer.committed;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import org.nunatak.log.LogEntry;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.RangeMap;

/** The last records, decoded once for all subscribers. Thread-safe. */
public final class RecentRecords {
  private record Slot(long position, long hash, IndexedRecord record, int byteCount) {}

  /** Covers a full batch of small commits, which each subscriber would otherwise decode again. */
  private static final int SLOT_COUNT = 1 << 12;

  /** The heap that the records retain, unless a single one is larger. */
  public static final long BYTE_LIMIT = 4 << 20;

  private final AtomicReferenceArray<@Nullable Slot> slots = new AtomicReferenceArray<>(SLOT_COUNT);

  // Used by the adding thread.
  private final Deque<Slot> slotsByAge = new ArrayDeque<>();
  private long retainedBytes;

  /** Adds the record of {@code entry}. Only one thread may call this. */
  public void addRecord(LogEntry entry, IndexedRecord record) {
    // Encoded quads and terms can be many times smaller than decoded ones.
    int decodedBytes =
        switch (record.getRecord()) {
          case LogRecord.Commit commit ->
              (commit.adds().length + commit.retractions().length) * Long.BYTES;
          case LogRecord.Intern intern ->
              intern.terms().data().length
                  + intern.terms().getCount() * (Long.BYTES + 2 * Integer.BYTES);
          default -> 0;
        };
    Slot slot =
        new Slot(
            entry.position(), entry.hash(), record, Math.max(decodedBytes, entry.payload().length));
    slots.set(getIndex(slot.position()), slot);
    slotsByAge.add(slot);
    retainedBytes += slot.byteCount();
    while (slotsByAge.size() > SLOT_COUNT
        || (retainedBytes > BYTE_LIMIT && slotsByAge.size() > 1)) {
      Slot oldest = slotsByAge.remove();
      retainedBytes -= oldest.byteCount();
      slots.compareAndSet(getIndex(oldest.position()), oldest, null);
    }
  }

  /** Returns the record of {@code entry}, indexed by {@code rangeMap} if it is not recent. */
  public IndexedRecord getRecord(LogEntry entry, RangeMap rangeMap) {
    Slot slot = slots.get(getIndex(entry.position()));
    return slot != null && slot.position() == entry.position() && slot.hash() == entry.hash()
        ? slot.record()
        : new IndexedRecord(LogRecord.decode(entry.payload()), rangeMap);
  }

  private static int getIndex(long position) {
    return (int) (position % SLOT_COUNT);
  }
}
