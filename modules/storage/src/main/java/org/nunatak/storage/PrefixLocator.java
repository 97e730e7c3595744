package org.nunatak.storage;

import static org.nunatak.storage.Segment.GROUP_SHIFT;
import static org.nunatak.storage.SegmentFormat.BLOCK_MASK;
import static org.nunatak.storage.SegmentFormat.BLOCK_SHIFT;

import java.util.Arrays;
import java.util.List;

/**
 * Finds the first rows of a batch of key prefixes in the current slices. It takes each step of
 * {@link SegmentSearch} for the whole batch, and before it a tight loop fetches the memory for that
 * step, so the cache misses of different prefixes overlap.
 *
 * <p>A probe is the search for one prefix in one slice.
 */
final class PrefixLocator {
  static final int MAX_BATCH_SIZE = 32;

  /** Typically covers the header and the first two columns of a block. */
  private static final int PREFIX_COLUMN_BYTES = 512;

  private static final int NONE = -1;

  private final SegmentIndex index;
  private final List<MemtableView> memtables;
  private final long[] key = new long[Rows.KEY_WIDTH];
  private long[][] prefixColumns = {};
  private int prefixLength;
  private int firstPrefix;

  /** By position in the batch: the partition that encloses the prefix, or {@link #NONE}. */
  private final int[] partitions;

  private final long[] hashes;
  private final int[] probeEnds;

  private int probeCount;
  private Slice[] slices;
  private int[] prefixes;

  /** The preceding probe of the same slice, which has a lower or equal key, or {@link #NONE}. */
  private int[] predecessors;

  /** The first and last block of a probe's group, and later its block and its row. */
  private int[] lows;

  private int[] highs;

  /** Keeps the prefetching loads from being removed as dead code. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchSum;

  PrefixLocator(SegmentIndex index, List<MemtableView> memtables, int capacity) {
    this.index = index;
    this.memtables = memtables;
    partitions = new int[capacity];
    hashes = new long[capacity];
    probeEnds = new int[capacity];
    slices = new Slice[capacity];
    prefixes = new int[capacity];
    predecessors = new int[capacity];
    lows = new int[capacity];
    highs = new int[capacity];
  }

  int getCapacity() {
    return partitions.length;
  }

  /** Locates {@code count} prefixes, from index {@code first} on, of at least one column. */
  void locatePrefixes(long[][] columns, int length, int first, int count) {
    prefixColumns = columns;
    prefixLength = length;
    firstPrefix = first;
    Arrays.fill(key, 0);
    findPartitions(count);
    prefetchFilters(count);
    createProbes(count);
    findGroups();
    prefetchIndexes();
    findBlocks();
    prefetchBlocks();
    findRows();
    prefetchValues();
  }

  /** Returns false for a prefix that extends over several partitions, which has no probes. */
  boolean isLocated(int prefix) {
    return partitions[prefix - firstPrefix] != NONE;
  }

  int getFirstProbe(int prefix) {
    return prefix == firstPrefix ? 0 : probeEnds[prefix - firstPrefix - 1];
  }

  int getProbeEnd(int prefix) {
    return probeEnds[prefix - firstPrefix];
  }

  Slice getSlice(int probe) {
    return slices[probe];
  }

  int getRow(int probe) {
    return highs[probe];
  }

  private void findPartitions(int count) {
    long[] boundaries = index.getBoundaries();
    int partition = NONE;
    for (int i = 0; i < count; i++) {
      loadKey(firstPrefix + i);
      hashes[i] =
          prefixLength == 1
              ? PrefixFilter.hashPrefix(key[0])
              : PrefixFilter.hashPrefix(key[0], key[1]);
      if (partition == NONE
          || Rows.compareKeys(key, 0, boundaries, (partition + 1) * Rows.KEY_WIDTH) >= 0
          || Rows.compareKeys(key, 0, boundaries, partition * Rows.KEY_WIDTH) < 0) {
        partition = index.findPartition(key);
      }
      key[prefixLength - 1]++;
      boolean isEnclosed =
          Rows.compareKeys(key, 0, boundaries, (partition + 1) * Rows.KEY_WIDTH) <= 0;
      partitions[i] = isEnclosed ? partition : NONE;
    }
  }

  private void prefetchFilters(int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      if (partitions[i] != NONE) {
        for (Slice slice : index.getSlices(partitions[i])) {
          sum += slice.getSegment().prefetchFilter(hashes[i]);
        }
      }
    }
    for (int memtable = 0; memtable < memtables.size(); memtable++) {
      MemtableView view = memtables.get(memtable);
      for (int i = 0; i < count; i++) {
        sum += (int) view.readFilterWord(hashes[i]);
      }
    }
    prefetchSum += sum;
  }

  private void createProbes(int count) {
    probeCount = 0;
    for (int i = 0; i < count; i++) {
      if (partitions[i] != NONE) {
        int prefix = firstPrefix + i;
        boolean isAhead = i > 0 && partitions[i - 1] == partitions[i] && isAscending(prefix);
        int candidateEnd = probeCount;
        int firstCandidate = isAhead ? getFirstProbe(prefix - 1) : candidateEnd;
        for (Slice slice : index.getSlices(partitions[i])) {
          if (slice.getSegment().mayContainPrefix(hashes[i])) {
            addProbe(slice, prefix, findProbe(slice, firstCandidate, candidateEnd));
          }
        }
      }
      probeEnds[i] = probeCount;
    }
  }

  @SuppressWarnings("ReferenceEquality") // The probes of one partition share its slices.
  private int findProbe(Slice slice, int firstProbe, int probeEnd) {
    for (int probe = firstProbe; probe < probeEnd; probe++) {
      if (slices[probe] == slice) {
        return probe;
      }
    }
    return NONE;
  }

  private void addProbe(Slice slice, int prefix, int predecessor) {
    if (probeCount == slices.length) {
      slices = Arrays.copyOf(slices, 2 * probeCount);
      prefixes = Arrays.copyOf(prefixes, 2 * probeCount);
      predecessors = Arrays.copyOf(predecessors, 2 * probeCount);
      lows = new int[2 * probeCount];
      highs = new int[2 * probeCount];
    }
    slices[probeCount] = slice;
    prefixes[probeCount] = prefix;
    predecessors[probeCount++] = predecessor;
  }

  /** Afterwards only a probe in the group of its predecessor keeps that predecessor. */
  private void findGroups() {
    for (int probe = 0; probe < probeCount; probe++) {
      Slice slice = slices[probe];
      loadKey(prefixes[probe]);
      int firstBlock = slice.firstRow() >>> BLOCK_SHIFT;
      int lastBlock = (slice.rowLimit() - 1) >>> BLOCK_SHIFT;
      int lastGroup = lastBlock >>> GROUP_SHIFT;
      int predecessor = predecessors[probe];
      int group = (predecessor == NONE ? firstBlock : lows[predecessor]) >>> GROUP_SHIFT;
      if (predecessor == NONE
          || (group < lastGroup && slice.getSegment().compareGroupKey(group + 1, key) < 0)) {
        group = SegmentSearch.findGroup(slice.getSegment(), key, group, lastGroup);
        predecessors[probe] = NONE;
      }
      lows[probe] = Math.max(firstBlock, group << GROUP_SHIFT);
      highs[probe] = Math.min(lastBlock, ((group + 1) << GROUP_SHIFT) - 1);
    }
  }

  private void prefetchIndexes() {
    int sum = 0;
    for (int probe = 0; probe < probeCount; probe++) {
      if (predecessors[probe] == NONE) {
        sum += slices[probe].getSegment().prefetchIndex(lows[probe], highs[probe]);
      }
    }
    prefetchSum += sum;
  }

  /** Afterwards only a probe in the block of its predecessor keeps that predecessor. */
  private void findBlocks() {
    for (int probe = 0; probe < probeCount; probe++) {
      Segment segment = slices[probe].getSegment();
      loadKey(prefixes[probe]);
      int predecessor = predecessors[probe];
      int block = lows[predecessor == NONE ? probe : predecessor];
      if (predecessor == NONE
          || (block < highs[probe] && segment.isFirstKeyBelow(block + 1, key))) {
        block = SegmentSearch.findBlock(segment, key, block, highs[probe]);
        predecessors[probe] = NONE;
      }
      lows[probe] = block;
    }
  }

  private void prefetchBlocks() {
    int byteLimit = prefixLength <= 2 ? PREFIX_COLUMN_BYTES : 3 * PREFIX_COLUMN_BYTES;
    int sum = 0;
    for (int probe = 0; probe < probeCount; probe++) {
      if (predecessors[probe] == NONE) {
        sum += slices[probe].getSegment().prefetchBlock(lows[probe], byteLimit);
      }
    }
    prefetchSum += sum;
  }

  private void findRows() {
    for (int probe = 0; probe < probeCount; probe++) {
      Slice slice = slices[probe];
      loadKey(prefixes[probe]);
      int predecessor = predecessors[probe];
      int fromRow = predecessor == NONE ? slice.firstRow() : highs[predecessor];
      highs[probe] =
          SegmentSearch.findBlockRow(
              slice.getSegment(), key, lows[probe], fromRow, slice.rowLimit(), predecessor != NONE);
    }
  }

  private void prefetchValues() {
    int sum = 0;
    for (int probe = 0; probe < probeCount; probe++) {
      if (predecessors[probe] == NONE) {
        sum += slices[probe].getSegment().prefetchValues(lows[probe], highs[probe] & BLOCK_MASK);
      }
    }
    prefetchSum += sum;
  }

  private void loadKey(int prefix) {
    key[0] = prefixColumns[0][prefix];
    if (prefixLength > 1) {
      key[1] = prefixColumns[1][prefix];
    }
    if (prefixLength > 2) {
      key[2] = prefixColumns[2][prefix];
    }
    if (prefixLength > 3) {
      key[3] = prefixColumns[3][prefix];
    }
  }

  private boolean isAscending(int prefix) {
    for (int column = 0; column < prefixLength; column++) {
      long[] values = prefixColumns[column];
      if (values[prefix] != values[prefix - 1]) {
        return values[prefix] > values[prefix - 1];
      }
    }
    return true;
  }
}
