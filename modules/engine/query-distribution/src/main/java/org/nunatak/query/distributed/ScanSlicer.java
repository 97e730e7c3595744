package org.nunatak.query.distributed;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.nunatak.query.access.AccessPath;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.execution.Bindings;
import org.nunatak.query.execution.Execution;
import org.nunatak.query.execution.ScanKeys;
import org.nunatak.query.stage.Stage;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;

/** Finds the keys that the scans of a stage read in one execution, and cuts them into slices. */
final class ScanSlicer {
  private static final AccessPath SUBJECT_PATH = new AccessPath(IndexOrder.SPO, 0);
  private static final ScanKeys NO_KEYS = new ScanKeys(SUBJECT_PATH, List.of());

  private final Execution execution;
  private final boolean isFullyReplicated;

  ScanSlicer(Execution execution, boolean isFullyReplicated) {
    this.isFullyReplicated = isFullyReplicated;
    this.execution = execution;
  }

  /** Returns the keys that {@code scan} reads by itself, which may be none. */
  ScanKeys getKeys(Stage.Scan scan) {
    return Objects.requireNonNullElse(
        scan.step().findScanKeys(execution.getBindings(), execution.createUnitBatch()), NO_KEYS);
  }

  /**
   * Returns the keys with all constants of the triple, sorted by {@code sortPosition} if possible.
   */
  static ScanKeys getSortedKeys(Bindings bindings, Pattern.Quad quad, int sortPosition) {
    int[] operands = quad.operands();
    int constantMask = 0;
    for (int position = 0; position < Pattern.Quad.GRAPH; position++) {
      constantMask |= Operands.isConstant(operands[position]) ? 1 << position : 0;
    }
    AccessPath path = AccessPath.choosePath(constantMask, 0, sortPosition);
    long[] constants =
        Arrays.stream(operands)
            .mapToLong(operand -> Operands.isConstant(operand) ? bindings.getConstant(operand) : 0)
            .toArray();
    return new ScanKeys(path, List.of(path.createPrefix(constants).getInterval(0)));
  }

  ScanKeys getSortedKeys(Stage.Scan scan) {
    return getSortedKeys(execution.getBindings(), scan.step().getQuad(), scan.position());
  }

  /**
   * Returns the slice of each partition. Together they cover every key exactly once. Within a
   * slice, all scans by value cover the same values, so a task may join them without other slices.
   *
   * @param divider gives the partitions of a scan's keys or, for a scan by value, of the keys that
   *     start with each value
   */
  List<ScanSlice> sliceScans(
      List<Stage.Scan> scans,
      Function<Stage.Scan, NavigableMap<Key, Integer>> divider,
      int partitionCount) {
    List<IntFunction<ScanKeys>> cutScans =
        scans.stream().map(scan -> cutScan(scan, divider)).toList();
    return IntStream.range(0, partitionCount)
        .mapToObj(
            partition -> new ScanSlice(cutScans.stream().map(cut -> cut.apply(partition)).toList()))
        .toList();
  }

  private IntFunction<ScanKeys> cutScan(
      Stage.Scan scan, Function<Stage.Scan, NavigableMap<Key, Integer>> divider) {
    ScanKeys keys = scan.isByValue() ? getKeysByValue(scan) : getKeys(scan);
    if (keys.intervals().isEmpty()) {
      return _ -> keys;
    }
    UnaryOperator<Key> converter =
        scan.isByValue() ? bound -> keys.createKey(bound.first()) : bound -> bound;
    ListMultimap<Integer, KeyInterval> intervalsByPartition = ArrayListMultimap.create();
    NavigableMap<Key, Integer> partitionsByStart = divider.apply(scan);
    partitionsByStart.forEach((start, partition) ->
        intervalsByPartition.putAll(
            partition,
            keys.selectIntervals(
                new KeyInterval(
                    converter.apply(start),
                    converter.apply(KeyDivider.findEnd(partitionsByStart, start))))));
    return partition -> new ScanKeys(keys.path(), List.copyOf(intervalsByPartition.get(partition)));
  }

  private ScanKeys getKeysByValue(Stage.Scan scan) {
    ScanKeys keys = getKeys(scan);
    ScanKeys sorted = getSortedKeys(scan);
    // The owners of a class's subjects would all read its POS keys from the same few nodes.
    if (!isFullyReplicated || sorted.path().getNextPosition() != scan.position()) {
      sorted = new ScanKeys(SUBJECT_PATH, List.of(KeyInterval.ALL));
    }
    return keys.intervals().isEmpty() || keys.path().equals(sorted.path()) ? keys : sorted;
  }
}
