package org.nunatak.query.distributed;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.function.Function;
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
   * Returns at least one slice for each node. Together they cover every key exactly once. Within a
   * slice, all scans by value cover the same values, so a task may join them without other slices.
   *
   * @param divider gives the nodes of a scan's keys or, for a scan by value, of the keys that start
   *     with each value
   */
  List<List<ScanSlice>> sliceScans(
      List<Stage.Scan> scans,
      Function<Stage.Scan, NavigableMap<Key, Integer>> divider,
      int nodeCount) {
    List<ListMultimap<Integer, ScanKeys>> partsByScan =
        scans.stream().map(scan -> cutScan(scan, divider)).toList();
    List<List<ScanSlice>> slicesByNode = new ArrayList<>();
    for (int node = 0; node < nodeCount; node++) {
      List<List<ScanKeys>> parts = new ArrayList<>();
      for (ListMultimap<Integer, ScanKeys> partsByNode : partsByScan) {
        parts.add(partsByNode.get(node));
      }
      int sliceCount =
          Math.clamp(
              parts.stream().mapToInt(List::size).max().orElse(0), 1, KeyDivider.SLICES_PER_NODE);
      slicesByNode.add(
          IntStream.range(0, sliceCount)
              .mapToObj(index ->
                  new ScanSlice(
                      parts.stream().map(keys -> selectSlice(keys, index, sliceCount)).toList()))
              .toList());
    }
    return slicesByNode;
  }

  private static ScanKeys selectSlice(List<ScanKeys> parts, int index, int sliceCount) {
    return parts.isEmpty()
        ? NO_KEYS
        : new ScanKeys(
            parts.getFirst().path(),
            parts
                .subList(index * parts.size() / sliceCount, (index + 1) * parts.size() / sliceCount)
                .stream()
                .flatMap(part -> part.intervals().stream())
                .toList());
  }

  private ListMultimap<Integer, ScanKeys> cutScan(
      Stage.Scan scan, Function<Stage.Scan, NavigableMap<Key, Integer>> divider) {
    ListMultimap<Integer, ScanKeys> partsByNode = ArrayListMultimap.create();
    ScanKeys keys = scan.isByValue() ? getKeysByValue(scan) : getKeys(scan);
    if (keys.intervals().isEmpty()) {
      return partsByNode;
    }
    UnaryOperator<Key> converter =
        scan.isByValue() ? bound -> keys.createKey(bound.first()) : bound -> bound;
    NavigableMap<Key, Integer> nodesByStart = divider.apply(scan);
    nodesByStart.forEach((start, node) -> {
      KeyInterval part =
          new KeyInterval(
              converter.apply(start), converter.apply(KeyDivider.findEnd(nodesByStart, start)));
      List<KeyInterval> intervals = keys.selectIntervals(part);
      // Slices select parts by index, so the scans of a join by value need a part for each
      // interval.
      if (scan.isByValue() || !intervals.isEmpty()) {
        partsByNode.put(node, new ScanKeys(keys.path(), intervals));
      }
    });
    return partsByNode;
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
