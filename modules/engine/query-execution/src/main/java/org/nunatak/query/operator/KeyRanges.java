package org.nunatak.query.operator;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.nunatak.query.table.QueryMemory;

/**
 * Numbers the IDs of a key column densely. IDs with one tag and IRI template, a family, are mostly
 * close to each other, so the number of an ID is its offset in the range of its family, plus the
 * lengths of the earlier ranges. Threads first add IDs at once, and after {@link #finishRanges}
 * read at once.
 */
final class KeyRanges implements AutoCloseable {
  private static final int FAMILY_SHIFT = 40;
  private static final int MAX_SLOT_COUNT = 1 << 16;

  /** A batch keeps the ranges of this many families before it takes the lock. */
  private static final int RECENT_SLOT_BITS = 6;

  // The fields of a slot. The last ID of an empty slot is 0.
  private static final int FIRST_ID = 0;
  private static final int LAST_ID = 1;
  private static final int FIRST_POSITION = 2;
  private static final int FIELD_COUNT = 3;

  private final QueryMemory memory;
  private int slotBits = RECENT_SLOT_BITS;

  /** A hash table of the families. */
  private long[] slots = new long[FIELD_COUNT << slotBits];

  private int familyCount;
  private long reservedByteCount;
  private volatile boolean hasTooManyFamilies;
  private long positionCount = Long.MAX_VALUE;

  KeyRanges(QueryMemory memory) {
    this.memory = memory;
  }

  /** Extends the ranges to the first {@code count} of {@code ids}, apart from unbound ones. */
  void addIds(long[] ids, int count) {
    if (hasTooManyFamilies) {
      return;
    }
    long[] recent = new long[FIELD_COUNT << RECENT_SLOT_BITS];
    LongArrayList ranges = new LongArrayList();
    for (int row = 0; row < count; ) {
      long first = ids[row];
      long last = first;
      long family = first >>> FAMILY_SHIFT;
      int offset = FIELD_COUNT * hashFamily(family, RECENT_SLOT_BITS);
      if (recent[offset + LAST_ID] >>> FAMILY_SHIFT == family) {
        first = recent[offset + FIRST_ID];
        last = recent[offset + LAST_ID];
      } else {
        ranges.addElements(ranges.size(), recent, offset, FIELD_COUNT);
      }
      for (; row < count; row++) {
        long id = ids[row];
        if (((id - first) | (last - id)) < 0) {
          if (id >>> FAMILY_SHIFT != family) {
            break;
          }
          first = Math.min(first, id);
          last = Math.max(last, id);
        }
      }
      recent[offset + FIRST_ID] = first;
      recent[offset + LAST_ID] = last;
    }
    ranges.addElements(ranges.size(), recent);
    addRanges(ranges.elements(), ranges.size());
  }

  private synchronized void addRanges(long[] ranges, int length) {
    for (int source = 0; source < length && !hasTooManyFamilies; source += FIELD_COUNT) {
      long first = ranges[source + FIRST_ID];
      long last = ranges[source + LAST_ID];
      if (last != 0) {
        int offset = findSlot(last);
        boolean isNew = slots[offset + LAST_ID] == 0;
        slots[offset + FIRST_ID] = isNew ? first : Math.min(first, slots[offset + FIRST_ID]);
        slots[offset + LAST_ID] = Math.max(last, slots[offset + LAST_ID]);
        if (isNew && 2 * ++familyCount > 1 << slotBits) {
          growSlots();
        }
      }
    }
  }

  private void growSlots() {
    long[] oldSlots = slots;
    long addedBytes = (long) Long.BYTES * oldSlots.length;
    if (1 << slotBits == MAX_SLOT_COUNT || !memory.tryReserveBytes(addedBytes)) {
      hasTooManyFamilies = true;
      return;
    }
    reservedByteCount += addedBytes;
    slots = new long[FIELD_COUNT << ++slotBits];
    familyCount = 0;
    addRanges(oldSlots, oldSlots.length);
  }

  /** Returns the number of positions, or {@code Long.MAX_VALUE} if there are too many families. */
  synchronized long finishRanges() {
    if (!hasTooManyFamilies && positionCount == Long.MAX_VALUE) {
      long count = 0;
      for (int offset = 0; offset < slots.length; offset += FIELD_COUNT) {
        slots[offset + FIRST_POSITION] = count;
        long last = slots[offset + LAST_ID];
        count += last == 0 ? 0 : last - slots[offset + FIRST_ID] + 1;
      }
      positionCount = count;
    }
    return positionCount;
  }

  /** Stores the position of each bound ID, or the number of positions if it is in no range. */
  void computePositions(long[] ids, int count, long[] positions) {
    long firstId = ids[0];
    long differences = 0;
    for (int row = 0; row < count; row++) {
      differences |= ids[row] ^ firstId;
    }
    long absentPosition = positionCount;
    if (differences >>> FAMILY_SHIFT == 0) {
      int offset = findSlot(firstId);
      long first = slots[offset + FIRST_ID];
      long last = slots[offset + LAST_ID];
      long firstPosition = slots[offset + FIRST_POSITION];
      for (int row = 0; row < count; row++) {
        positions[row] = computePosition(ids[row], first, last, firstPosition, absentPosition);
      }
    } else {
      for (int row = 0; row < count; row++) {
        int offset = findSlot(ids[row]);
        positions[row] =
            computePosition(
                ids[row],
                slots[offset + FIRST_ID],
                slots[offset + LAST_ID],
                slots[offset + FIRST_POSITION],
                absentPosition);
      }
    }
  }

  private static long computePosition(
      long id, long first, long last, long firstPosition, long absentPosition) {
    long isAbsent = ((id - first) | (last - id)) >> 63;
    return ((firstPosition + id - first) & ~isAbsent) | (absentPosition & isAbsent);
  }

  /** Returns the offset of the slot of the family of {@code id}, or of an empty slot. */
  private int findSlot(long id) {
    long[] table = slots;
    long family = id >>> FAMILY_SHIFT;
    int offset = FIELD_COUNT * hashFamily(family, slotBits);
    while (table[offset + LAST_ID] >>> FAMILY_SHIFT != family && table[offset + LAST_ID] != 0) {
      offset = offset + FIELD_COUNT == table.length ? 0 : offset + FIELD_COUNT;
    }
    return offset;
  }

  private static int hashFamily(long family, int bitCount) {
    return (int) ((family * 0x9E3779B97F4A7C15L) >>> -bitCount);
  }

  @Override
  public synchronized void close() {
    memory.releaseBytes(reservedByteCount);
    reservedByteCount = 0;
  }
}
