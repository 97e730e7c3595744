package org.nunatak.log;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The most recent entries, up to the end of the log. Thread-safe. */
final class EntryCache {
  private final List<@Nullable Entry> slots = new ArrayList<>();

  /** The total size of the entries added up to and including each slot. */
  private final LongArrayList cumulativeBytes = new LongArrayList();

  private int evictedSlotCount;
  private long evictedBytes;
  private long firstPosition;

  /** Drops all entries; the next one added has {@code nextPosition}. */
  synchronized void reset(long nextPosition) {
    slots.clear();
    cumulativeBytes.clear();
    evictedSlotCount = 0;
    evictedBytes = 0;
    firstPosition = nextPosition;
  }

  /** Adds {@code entry} in place of any entries at or after its position. */
  synchronized void addEntry(Entry entry) {
    if (entry.position() <= firstPosition) {
      reset(entry.position());
    }
    int slot = getSlot(entry.position());
    if (slot < slots.size()) {
      slots.subList(slot, slots.size()).clear();
      cumulativeBytes.size(slot);
    }
    cumulativeBytes.add(getBytesBefore(slot) + entry.getSizeInBytes());
    slots.add(entry);
  }

  /** Evicts the oldest entries until those through {@code lastPosition} fit {@code byteLimit}. */
  synchronized void evictEntries(long lastPosition, int byteLimit) {
    if (lastPosition < firstPosition) {
      return;
    }
    long endBytes = getBytesBefore(getSlot(lastPosition + 1));
    while (endBytes - evictedBytes > byteLimit) {
      evictedBytes = cumulativeBytes.getLong(evictedSlotCount);
      slots.set(evictedSlotCount++, null);
      firstPosition++;
    }
    if (evictedSlotCount > slots.size() / 2) {
      slots.subList(0, evictedSlotCount).clear();
      cumulativeBytes.removeElements(0, evictedSlotCount);
      evictedSlotCount = 0;
    }
  }

  synchronized long getFirstPosition() {
    return firstPosition;
  }

  synchronized long countBytesAfter(long position) {
    return getBytesBefore(slots.size()) - getBytesBefore(getSlot(position + 1));
  }

  /** Returns entries from {@code position} through {@code lastPosition}, or null if evicted. */
  synchronized @Nullable List<Entry> readEntries(long position, long lastPosition, int byteLimit) {
    if (position < firstPosition) {
      return null;
    }
    EntryBatch batch = new EntryBatch(byteLimit);
    int endSlot = Math.min(slots.size(), getSlot(lastPosition + 1));
    int slot = getSlot(position);
    while (slot < endSlot && batch.tryAdd(requireNonNull(slots.get(slot)))) {
      slot++;
    }
    return batch.getEntries();
  }

  private int getSlot(long position) {
    return (int)
        Math.clamp(position - firstPosition + evictedSlotCount, evictedSlotCount, slots.size());
  }

  private long getBytesBefore(int slot) {
    return slot <= evictedSlotCount ? evictedBytes : cumulativeBytes.getLong(slot - 1);
  }
}
