package org.nunatak.load.write;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import org.nunatak.storage.key.IndexOrder;

/**
 * Sorts quads into every index order with one counting sort per column. It replaces each ID by its
 * rank among the distinct IDs, so that a row has 16 bytes and a column is one digit. Each further
 * order takes a single stable pass: SPO sorted by object is OSP, and that by predicate is POS. Not
 * thread-safe; it reuses its arrays.
 */
final class QuadSorter {
  /** The heap per quad, with 0.75 distinct IDs per quad. */
  static final int BYTES_PER_QUAD = 72;

  private static final int WIDTH = IndexOrder.COLUMN_COUNT;
  private static final int SUBJECT = 0;
  private static final int PREDICATE = 1;
  private static final int OBJECT = 2;
  private static final int GRAPH = 3;
  private static final int DIGIT_BITS = 11;

  /** Receives the quads in one order. The sorter reads them through {@link #getColumn}. */
  @FunctionalInterface
  interface OrderConsumer {
    void acceptOrder(IndexOrder order, int firstRow, int endRow);
  }

  /** Rows of four indexes into {@link #ids}. */
  private int[] rows = new int[0];

  private int[] spareRows = new int[0];
  private int rowCount;
  private long[] ids = new long[1024];
  private long[] spareIds = new long[0];
  private int idCount;

  /** A linear probing table of indexes into {@link #ids}, plus 1. */
  private int[] slots = new int[2 * ids.length];

  private int[] counts = new int[0];

  /** Sorts the quads of {@code batches} and passes each non-empty order to {@code consumer}. */
  void sortQuads(List<long[]> batches, OrderConsumer consumer) {
    boolean hasNamedGraphs = indexQuads(batches);
    replaceIndexesWithRanks();
    if (hasNamedGraphs) {
      sortByColumn(GRAPH);
    }
    sortByColumn(OBJECT);
    sortByColumn(PREDICATE);
    sortByColumn(SUBJECT);
    consumer.acceptOrder(IndexOrder.SPO, 0, rowCount);
    if (hasNamedGraphs) {
      sortByColumn(GRAPH);
      consumer.acceptOrder(IndexOrder.GSPO, counts[0], rowCount);
      swapRows();
    }
    sortByColumn(OBJECT);
    consumer.acceptOrder(IndexOrder.OSP, 0, rowCount);
    sortByColumn(PREDICATE);
    consumer.acceptOrder(IndexOrder.POS, 0, rowCount);
  }

  long getColumn(int row, int quadColumn) {
    return ids[rows[row * WIDTH + quadColumn]];
  }

  /** Fills {@link #rows} and returns whether any quad is in a named graph. */
  private boolean indexQuads(List<long[]> batches) {
    int length = batches.stream().mapToInt(batch -> batch.length).sum();
    rowCount = length / WIDTH;
    if (rows.length < length) {
      rows = new int[length + length / 16];
      spareRows = new int[rows.length];
    }
    Arrays.fill(slots, 0);
    idCount = 0;
    // The default graph gets index 0 and rank 0.
    findIndex(IndexOrder.DEFAULT_GRAPH);
    long graphBits = 0;
    int offset = 0;
    for (long[] batch : batches) {
      for (int index = 0; index < batch.length; index++, offset++) {
        rows[offset] =
            index >= WIDTH && batch[index] == batch[index - WIDTH]
                ? rows[offset - WIDTH]
                : findIndex(batch[index]);
        graphBits |= index % WIDTH == GRAPH ? batch[index] : 0;
      }
    }
    return graphBits != 0;
  }

  private int findIndex(long id) {
    int slot = findSlot(id);
    if (slots[slot] == 0) {
      if (idCount == ids.length) {
        growIds();
        slot = findSlot(id);
      }
      ids[idCount++] = id;
      slots[slot] = idCount;
    }
    return slots[slot] - 1;
  }

  private int findSlot(long id) {
    int mask = slots.length - 1;
    int slot = (int) HashCommon.mix(id) & mask;
    while (slots[slot] != 0 && ids[slots[slot] - 1] != id) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private void growIds() {
    ids = Arrays.copyOf(ids, 2 * ids.length);
    slots = new int[2 * ids.length];
    for (int index = 0; index < idCount; index++) {
      slots[findSlot(ids[index])] = index + 1;
    }
  }

  /** Sorts {@link #ids} by radix, skipping the digits in which no two IDs differ. */
  private void replaceIndexesWithRanks() {
    if (spareIds.length < ids.length) {
      spareIds = new long[ids.length];
      counts = new int[Math.max(ids.length, 1 << DIGIT_BITS)];
    }
    // The hash table is no longer needed, and its halves hold the original index of each ID.
    int source = 0;
    int target = ids.length;
    long usedBits = 0;
    for (int index = 0; index < idCount; index++) {
      slots[index] = index;
      usedBits |= ids[index];
    }
    while (usedBits != 0) {
      int shift = Long.numberOfTrailingZeros(usedBits);
      sortIdsByDigit(shift, source, target);
      usedBits &= ~(((1L << DIGIT_BITS) - 1) << shift);
      target = source;
      source = ids.length - source;
    }
    for (int rank = 0; rank < idCount; rank++) {
      counts[slots[source + rank]] = rank;
    }
    for (int offset = 0; offset < rowCount * WIDTH; offset++) {
      rows[offset] = counts[rows[offset]];
    }
  }

  private void sortIdsByDigit(int shift, int source, int target) {
    int mask = (1 << DIGIT_BITS) - 1;
    Arrays.fill(counts, 0, mask + 1, 0);
    for (int index = 0; index < idCount; index++) {
      counts[(int) (ids[index] >>> shift) & mask]++;
    }
    convertCountsToStarts(mask + 1);
    for (int index = 0; index < idCount; index++) {
      int targetIndex = counts[(int) (ids[index] >>> shift) & mask]++;
      spareIds[targetIndex] = ids[index];
      slots[target + targetIndex] = slots[source + index];
    }
    long[] sortedIds = spareIds;
    spareIds = ids;
    ids = sortedIds;
  }

  /** Sorts stably, and leaves the end row of each rank in {@link #counts}. */
  private void sortByColumn(int column) {
    int[] source = rows;
    int[] target = spareRows;
    int length = rowCount * WIDTH;
    Arrays.fill(counts, 0, idCount, 0);
    for (int offset = column; offset < length; offset += WIDTH) {
      counts[source[offset]]++;
    }
    convertCountsToStarts(idCount);
    for (int offset = 0; offset < length; offset += WIDTH) {
      int targetOffset = WIDTH * counts[source[offset + column]]++;
      target[targetOffset] = source[offset];
      target[targetOffset + 1] = source[offset + 1];
      target[targetOffset + 2] = source[offset + 2];
      target[targetOffset + 3] = source[offset + 3];
    }
    swapRows();
  }

  private void convertCountsToStarts(int bucketCount) {
    int start = 0;
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      int count = counts[bucket];
      counts[bucket] = start;
      start += count;
    }
  }

  private void swapRows() {
    int[] previousRows = rows;
    rows = spareRows;
    spareRows = previousRows;
  }
}
