package org.nunatak.storage;

import com.google.common.collect.ImmutableList;
import java.util.ArrayList;
import java.util.List;

/**
 * The nodes of a memtable below {@code size}, without the dropped ones.
 *
 * @param size a value of {@link Memtable#getSize}
 */
record MemtableView(Memtable memtable, int size, List<Drop> drops) {
  /** Removes the keys in {@code interval} from the nodes below {@code size}. */
  record Drop(KeyInterval interval, int size) {}

  /** Keys that each stand for {@code weight} rows. */
  record Sample(List<Key> keys, long weight) {
    long estimateRowCount() {
      return keys.size() * weight;
    }
  }

  static MemtableView createEmpty(long expectedRowCount) {
    return new MemtableView(new Memtable(expectedRowCount), Memtable.EMPTY_SIZE, List.of());
  }

  boolean isEmpty() {
    return size == Memtable.EMPTY_SIZE;
  }

  /** Returns a view that includes the rows added since this one was created. */
  MemtableView refresh() {
    return new MemtableView(memtable, memtable.getSize(), drops);
  }

  MemtableView dropInterval(KeyInterval interval) {
    int currentSize = memtable.getSize();
    Drop drop = new Drop(interval, currentSize);
    return new MemtableView(
        memtable, currentSize, ImmutableList.<Drop>builder().addAll(drops).add(drop).build());
  }

  boolean includesNode(long[] nodes, int node) {
    if (node >= size) {
      return false;
    }
    for (int i = 0; i < drops.size(); i++) {
      if (node < drops.get(i).size() && drops.get(i).interval().contains(Key.of(nodes, node))) {
        return false;
      }
    }
    return true;
  }

  /** Samples {@code range} on the lowest level that has at most {@code nodeLimit} nodes there. */
  Sample sampleKeys(KeyRange range, int nodeLimit) {
    if (isEmpty() || !memtable.mayContainPrefix(range.prefixHash)) {
      return new Sample(List.of(), 1);
    }
    long[] nodes = memtable.getNodes();
    List<Key> lowerKeys = List.of();
    for (int level = 0; ; level++) {
      List<Key> keys = new ArrayList<>();
      int nodeCount = 0;
      for (int node = Memtable.findNode(nodes, range.start, level);
          node != Memtable.HEAD
              && Rows.compareKeys(nodes, node, range.end, 0) < 0
              && ++nodeCount <= nodeLimit;
          node = Memtable.getSuccessor(nodes, node, level)) {
        if (includesNode(nodes, node)) {
          keys.add(Key.of(nodes, node));
        }
      }
      if (nodeCount <= nodeLimit || level == Memtable.LEVEL_COUNT - 1) {
        return keys.isEmpty() && level > 0
            ? sampleFirstKey(range, lowerKeys)
            : new Sample(keys, 1L << (level * Memtable.LEVEL_SHIFT));
      }
      lowerKeys = keys;
    }
  }

  /** Keeps a sample non-empty if the range has rows, although none was found on a higher level. */
  private Sample sampleFirstKey(KeyRange range, List<Key> lowerKeys) {
    MemtableSource source = new MemtableSource(VersionFilter.ALL, this);
    return lowerKeys.isEmpty() && source.seek(range, false) && source.ensureRow()
        ? new Sample(List.of(Key.of(source.rows, source.offset)), 1)
        : new Sample(lowerKeys, 1);
  }
}
