package org.nunatak.storage;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * Recent versions of one index order: an insert-only skip list in a single {@code long[]}, with one
 * writer and lock-free readers.
 *
 * <p>A node is a row followed by the offset of its successor on each of its levels. Nodes are
 * appended, so a reader gets an immutable view by ignoring the nodes from some size on.
 */
final class Memtable {
  /** The offset of the head node, which also marks the end of a level. */
  static final int HEAD = 0;

  static final int LEVEL_COUNT = 12;

  /** Each level links one in 2^{@value} nodes of the level below. */
  static final int LEVEL_SHIFT = 2;

  static final int EMPTY_SIZE = Rows.WIDTH + LEVEL_COUNT;

  private static final VarHandle LINKS = MethodHandles.arrayElementVarHandle(long[].class);

  private final int filterWordCount;

  /** The predecessors of the last insertion, from which a greater row continues the search. */
  private final int[] predecessors = new int[LEVEL_COUNT];

  private final long[] row = new long[Rows.WIDTH];

  // Readers read size first, which publishes the other fields.
  private volatile int size = EMPTY_SIZE;
  private volatile long[] nodes = new long[EMPTY_SIZE];
  private long[] filter = {};
  private long minTimestamp = Long.MAX_VALUE;
  private int rowCount;

  Memtable(long expectedRowCount) {
    filterWordCount = PrefixFilter.getWordCount(2 * expectedRowCount);
  }

  /** Returns the number of array elements in use. */
  int getSize() {
    return size;
  }

  long getByteCount() {
    return (long) (size - EMPTY_SIZE) * Long.BYTES;
  }

  long[] getNodes() {
    return nodes;
  }

  long getMinTimestamp() {
    return minTimestamp;
  }

  void addVersions(long[] keys, long version) {
    if (filter.length == 0) {
      filter = new long[filterWordCount];
    }
    minTimestamp = Math.min(minTimestamp, Rows.getTimestamp(version));
    row[Rows.VERSION_COLUMN] = version;
    int newSize = size;
    for (int keyOffset = 0; keyOffset < keys.length; keyOffset += Rows.KEY_WIDTH) {
      Rows.copyKey(keys, keyOffset, row, 0);
      addPrefix(PrefixFilter.hashPrefix(row[0]));
      addPrefix(PrefixFilter.hashPrefix(row[0], row[1]));
      newSize = insertRow(newSize);
    }
    size = newSize;
  }

  /** Requires a non-empty memtable. */
  boolean mayContainPrefix(long prefixHash) {
    return prefixHash == PrefixFilter.NO_PREFIX
        || (PrefixFilter.getBits(prefixHash)
                & ~filter[PrefixFilter.getWordIndex(prefixHash, filterWordCount)])
            == 0;
  }

  static int getSuccessor(long[] nodes, int node, int level) {
    return (int) (long) LINKS.getAcquire(nodes, node + Rows.WIDTH + level);
  }

  /** Returns the first node on {@code targetLevel} with at least {@code key}, or {@link #HEAD}. */
  static int findNode(long[] nodes, long[] key, int targetLevel) {
    int node = HEAD;
    int successor = HEAD;
    for (int level = LEVEL_COUNT - 1; level >= targetLevel; level--) {
      while ((successor = getSuccessor(nodes, node, level)) != HEAD
          && Rows.compareKeys(nodes, successor, key, 0) < 0) {
        node = successor;
      }
    }
    return successor;
  }

  /** Inserts {@link #row} at the offset {@code node}, and returns the offset after it. */
  private int insertRow(int node) {
    long levelHash = PrefixFilter.hashPrefix(rowCount++);
    int height = Math.min(1 + Long.numberOfLeadingZeros(levelHash) / LEVEL_SHIFT, LEVEL_COUNT);
    int endOffset = node + Rows.WIDTH + height;
    long[] array = nodes;
    if (endOffset > array.length) {
      array = Arrays.copyOf(array, Math.multiplyExact(2, endOffset));
      nodes = array;
    }
    findPredecessors(array);
    System.arraycopy(row, 0, array, node, Rows.WIDTH);
    for (int level = 0; level < height; level++) {
      int link = predecessors[level] + Rows.WIDTH + level;
      array[node + Rows.WIDTH + level] = array[link];
      LINKS.setRelease(array, link, (long) node);
    }
    return endOffset;
  }

  private void findPredecessors(long[] array) {
    int level = 0;
    while (level < LEVEL_COUNT - 1 && !isPredecessor(array, predecessors[level], level)) {
      level++;
    }
    // A valid predecessor on one level implies valid predecessors on all higher levels.
    int node = level < LEVEL_COUNT - 1 ? predecessors[level] : HEAD;
    for (; level >= 0; level--) {
      int successor;
      while ((successor = (int) array[node + Rows.WIDTH + level]) != HEAD
          && Rows.compareRows(array, successor, row, 0) < 0) {
        node = successor;
      }
      predecessors[level] = node;
    }
  }

  private boolean isPredecessor(long[] array, int node, int level) {
    int successor = (int) array[node + Rows.WIDTH + level];
    return (node == HEAD || Rows.compareRows(array, node, row, 0) < 0)
        && (successor == HEAD || Rows.compareRows(array, successor, row, 0) >= 0);
  }

  private void addPrefix(long hash) {
    filter[PrefixFilter.getWordIndex(hash, filterWordCount)] |= PrefixFilter.getBits(hash);
  }
}
