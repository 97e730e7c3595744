package org.nunatak.query.distributed;

import com.google.common.base.Suppliers;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.access.AccessPath;
import org.nunatak.query.access.Prefixes;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.exchange.Exchange;
import org.nunatak.query.exchange.Routing;
import org.nunatak.query.execution.Execution;
import org.nunatak.query.execution.ScanKeys;
import org.nunatak.query.stage.Stage;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;

/**
 * Places a stage on nodes that each have all statements. It cuts the scans into slices by samples
 * of their keys, whichever nodes own them. See journal/stage-placement.md.
 */
final class SlicePlacer implements TaskPlacer {
  /** Several distant slices even out the work per key, and let backups divide a late task. */
  private static final int SLICES_PER_NODE = 4;

  private static final double MIN_FULL_SHARE_BUCKET_COUNT = 0.75 * NodeSelector.BUCKETS_PER_NODE;
  private static final AccessPath SUBJECT_PATH = new AccessPath(IndexOrder.SPO, 0);

  /** The values from {@code start} up to {@code end}, which may be none. */
  record Cut<T>(int node, T start, T end) {}

  private final Stage stage;
  private final int nodeCount;
  private final int[] hashBuckets;
  private final Execution execution;
  private final ScanSamples samples;
  private final Supplier<List<Cut<Long>>> valueCuts = Suppliers.memoize(this::cutValues);

  /** Each node gets rows in proportion to its entries in {@code hashBuckets}. */
  SlicePlacer(
      Stage stage, int nodeCount, int[] hashBuckets, Execution execution, ScanSamples samples) {
    this.stage = stage;
    this.nodeCount = nodeCount;
    this.hashBuckets = hashBuckets;
    this.execution = execution;
    this.samples = samples;
  }

  /**
   * Gives each node a full share or two thirds of one, so that noise in its weight moves no slice.
   */
  static int[] roundShares(int[] buckets) {
    return TreeMultiset.create(Ints.asList(buckets)).entrySet().stream()
        .flatMapToInt(node ->
            IntStream.generate(node::getElement)
                .limit(node.getCount() < MIN_FULL_SHARE_BUCKET_COUNT ? 2 : 3))
        .toArray();
  }

  /**
   * Divides the values from {@code min} to {@code max} at {@code sortedSamples}. The nodes take
   * their turns in index order, so that each reads the same keys in every run.
   */
  static <T> List<Cut<T>> cutSamples(List<T> sortedSamples, T min, T max, int[] buckets) {
    Multiset<Integer> bucketsByNode = TreeMultiset.create(Ints.asList(buckets));
    long totalCount = (long) SLICES_PER_NODE * buckets.length;
    List<Cut<T>> cuts = new ArrayList<>();
    T start = min;
    for (long count = 0; count < totalCount; ) {
      for (int node : bucketsByNode.elementSet()) {
        count += bucketsByNode.count(node);
        int index = (int) (count * sortedSamples.size() / totalCount);
        T end = index < sortedSamples.size() ? sortedSamples.get(index) : max;
        cuts.add(new Cut<>(node, start, end));
        start = end;
      }
    }
    return cuts;
  }

  @Override
  public Routing getRouting(Exchange exchange) {
    return switch (exchange) {
      case Exchange.Gather _, Exchange.Broadcast _ -> Routing.fromNodes(0);
      case Exchange.ByHash _, Exchange.ByTerm _ -> Routing.fromNodes(hashBuckets);
      case Exchange.ByInterval _ -> createIntervalRouting();
      case Exchange.ByOwner _ ->
          throw new IllegalArgumentException("%s requires partitioned data".formatted(exchange));
    };
  }

  private Routing createIntervalRouting() {
    List<Cut<Long>> cuts = valueCuts.get().stream().filter(cut -> cut.start < cut.end).toList();
    return new Routing(
        cuts.stream().mapToLong(Cut::start).toArray(),
        cuts.stream().map(cut -> new int[] {cut.node}).toArray(int[][]::new),
        0);
  }

  @Override
  public List<List<ScanSlice>> divideScans() {
    List<List<ScanKeys>> partsByScan = stage.scans().stream().map(this::divideScan).toList();
    List<List<ScanSlice>> slicesByNode =
        Stream.<List<ScanSlice>>generate(ArrayList::new).limit(nodeCount).toList();
    List<Cut<Long>> cuts = valueCuts.get();
    IntStream.range(0, cuts.size())
        .forEach(index ->
            slicesByNode
                .get(cuts.get(index).node)
                .add(new ScanSlice(partsByScan.stream().map(parts -> parts.get(index)).toList())));
    ScanSlice empty =
        new ScanSlice(
            Collections.nCopies(partsByScan.size(), new ScanKeys(SUBJECT_PATH, List.of())));
    for (List<ScanSlice> slices : slicesByNode) {
      slices.removeIf(slice -> !slice.hasKeys());
      if (slices.isEmpty()) {
        slices.add(empty);
      }
    }
    return slicesByNode;
  }

  /** Returns the keys of {@code scan} for each cut. */
  private List<ScanKeys> divideScan(Stage.Scan scan) {
    ScanKeys keys = findKeys(scan);
    if (keys == null) {
      return Collections.nCopies(valueCuts.get().size(), new ScanKeys(SUBJECT_PATH, List.of()));
    }
    if (!scan.isByValue()) {
      List<Key> triples = samples.getTriples(execution.getBindings().source(), keys);
      return cutSamples(triples, Key.MIN, Key.MAX, hashBuckets).stream()
          .map(cut -> intersectKeys(keys, cut.start, cut.end))
          .toList();
    }
    AccessPath sorted = choosePath(scan);
    AccessPath path = sorted.getNextPosition() == scan.position() ? sorted : SUBJECT_PATH;
    Prefixes prefix = path.createPrefix(getConstants(scan));
    ScanKeys all =
        path.equals(keys.path()) ? keys : new ScanKeys(path, List.of(prefix.getInterval(0)));
    return valueCuts.get().stream()
        .map(
            cut -> intersectKeys(all, appendValue(prefix, cut.start), appendValue(prefix, cut.end)))
        .toList();
  }

  private static Key appendValue(Prefixes prefix, long value) {
    long[] key = prefix.getStart(0).toArray();
    key[prefix.length()] = value;
    return new Key(key[0], key[1], key[2], key[3]);
  }

  private static ScanKeys intersectKeys(ScanKeys keys, Key start, Key end) {
    if (start.equals(end)) {
      return new ScanKeys(keys.path(), List.of());
    }
    KeyInterval part = new KeyInterval(start, end);
    return new ScanKeys(
        keys.path(),
        keys.intervals().stream().filter(part::overlaps).map(part::intersect).toList());
  }

  /** All scans by value and all exchanges by interval share the cuts of the largest such scan. */
  private List<Cut<Long>> cutValues() {
    List<Long> values =
        stage.scans().stream()
            .filter(scan -> scan.isByValue() && findKeys(scan) != null)
            .max(Comparator.comparingDouble(scan -> scan.step().getEstimatedRowCount()))
            .map(this::sampleValues)
            .orElse(List.of());
    return cutSamples(values, 0L, Long.MAX_VALUE, hashBuckets);
  }

  private List<Long> sampleValues(Stage.Scan scan) {
    AccessPath path = choosePath(scan);
    ScanKeys keys =
        new ScanKeys(path, List.of(path.createPrefix(getConstants(scan)).getInterval(0)));
    return samples.getValues(execution.getBindings().source(), keys, scan.position());
  }

  private @Nullable ScanKeys findKeys(Stage.Scan scan) {
    return scan.step().findScanKeys(execution.getBindings(), execution.createUnitBatch());
  }

  /** Returns a path with all constants of the triple, sorted by the scan's position if possible. */
  private static AccessPath choosePath(Stage.Scan scan) {
    int[] operands = scan.step().getQuad().operands();
    int constantMask = 0;
    for (int position = 0; position < Pattern.Quad.GRAPH; position++) {
      constantMask |= Operands.isConstant(operands[position]) ? 1 << position : 0;
    }
    return AccessPath.choosePath(constantMask, 0, scan.position());
  }

  private long[] getConstants(Stage.Scan scan) {
    return Arrays.stream(scan.step().getQuad().operands())
        .mapToLong(operand ->
            Operands.isConstant(operand) ? execution.getBindings().getConstant(operand) : 0)
        .toArray();
  }
}
