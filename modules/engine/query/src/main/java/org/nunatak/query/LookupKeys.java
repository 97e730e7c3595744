package org.nunatak.query;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.nunatak.gateway.commit.ReadKeys;
import org.nunatak.protocol.PatternSet;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.runtime.memory.MemoryAccount;

/** Collects the {@link ReadKeys} of an update. Not thread-safe. */
final class LookupKeys {
  /** An ID in a growing list, in the sorted result, and in a message. */
  private static final int BYTES_PER_KEY = 32;

  private static final int RESERVED_KEY_STEP = 1 << 12;

  /** Each validation sends all keys to the replicas. */
  private static final int KEY_LIMIT = 1 << 23;

  private final MemoryAccount memory;
  private final LongArrayList subjectIds = new LongArrayList(0);
  private final LongArrayList objectIds = new LongArrayList(0);
  private int reservedKeyCount;

  LookupKeys(MemoryAccount memory) {
    this.memory = memory;
  }

  /**
   * Returns false if {@code lookup} binds neither a stored subject nor an object, or has no room.
   */
  boolean tryAddLookup(long[] lookup) {
    boolean hasSubject = lookup[Pattern.Quad.SUBJECT] != PatternSet.WILDCARD;
    long id = lookup[hasSubject ? Pattern.Quad.SUBJECT : Pattern.Quad.OBJECT];
    LongArrayList ids = hasSubject ? subjectIds : objectIds;
    if (id == PatternSet.WILDCARD || id < 0) {
      return false;
    }
    if (!ids.isEmpty() && ids.topLong() == id) {
      return true;
    }
    if (subjectIds.size() + objectIds.size() == reservedKeyCount) {
      if (reservedKeyCount == KEY_LIMIT
          || !memory.tryReserveBytes(RESERVED_KEY_STEP * BYTES_PER_KEY)) {
        return false;
      }
      reservedKeyCount += RESERVED_KEY_STEP;
    }
    return ids.add(id);
  }

  ReadKeys createKeys(int firstCell) {
    return new ReadKeys(firstCell, sortDistinct(subjectIds), sortDistinct(objectIds));
  }

  private static long[] sortDistinct(LongArrayList ids) {
    long[] elements = ids.elements();
    Arrays.sort(elements, 0, ids.size());
    int count = 0;
    for (int index = 0; index < ids.size(); index++) {
      if (count == 0 || elements[count - 1] != elements[index]) {
        elements[count++] = elements[index];
      }
    }
    ids.size(count);
    return ids.toLongArray();
  }
}
