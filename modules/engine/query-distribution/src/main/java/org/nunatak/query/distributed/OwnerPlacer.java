package org.nunatak.query.distributed;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.RangeMap;
import org.nunatak.protocol.Span;
import org.nunatak.query.access.AccessPath;
import org.nunatak.query.access.Keys;
import org.nunatak.query.access.Morsels;
import org.nunatak.query.access.Prefixes;
import org.nunatak.query.exchange.Exchange;
import org.nunatak.query.exchange.Routing;
import org.nunatak.query.exchange.ShardKeys;
import org.nunatak.query.execution.Bindings;
import org.nunatak.query.execution.Execution;
import org.nunatak.query.execution.ScanKeys;
import org.nunatak.query.stage.Stage;
import org.nunatak.query.table.Batch;
import org.nunatak.rpc.Peer;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;

/** Places a stage on the replicas of the keys that it reads. */
final class OwnerPlacer implements TaskPlacer {
  /** Runs of this many adjacent IDs go to one replica, so that its lookups stay dense. */
  private static final int CHUNK_BITS = 12;

  private static final int FORCED_CHUNK_BITS = 1;

  /** A smaller scan is divided only at the boundaries of ranges. */
  private static final int MIN_SAMPLED_ROW_COUNT = 1000;

  private final Stage stage;
  private final RangeMap rangeMap;
  private final Map<Long, Integer> indexesByNodeId = new HashMap<>();
  private final Bindings bindings;
  private final Batch unit;
  private final ScanSamples samples;
  private final boolean isForced;
  private final Routing hashRouting;
  private final NodeSelector selector;
  private final Map<List<Long>, int[]> selectionsByReplicas = new HashMap<>();
  private @Nullable Routing subjectRouting;

  /** {@code nodes} starts with the coordinator, which takes the keys without a usable replica. */
  OwnerPlacer(
      Stage stage,
      RangeMap rangeMap,
      List<Peer> nodes,
      NodeSelector selector,
      int[] hashBuckets,
      Execution execution,
      ScanSamples samples,
      boolean isForced) {
    this.stage = stage;
    this.rangeMap = rangeMap;
    this.bindings = execution.getBindings();
    this.unit = execution.createUnitBatch();
    this.samples = samples;
    this.isForced = isForced;
    nodes.forEach(node -> indexesByNodeId.put(node.nodeId(), indexesByNodeId.size()));
    this.selector = selector;
    hashRouting = Routing.fromNodes(hashBuckets);
  }

  @Override
  public Routing getRouting(Exchange exchange) {
    return switch (exchange) {
      case Exchange.Gather _, Exchange.Broadcast _ -> Routing.fromNodes(0);
      case Exchange.ByHash _ -> hashRouting;
      case Exchange.ByTerm _ -> createLexiconRouting();
      case Exchange.ByInterval _ ->
          throw new IllegalArgumentException(
              "%s requires nodes that have all statements".formatted(exchange));
      case Exchange.ByOwner byOwner ->
          byOwner.isBySubject() ? getSubjectRouting() : createOwnerRouting(byOwner);
    };
  }

  @Override
  public List<List<ScanSlice>> divideScans() {
    List<List<ScanKeys>> keysByNode =
        Stream.<List<ScanKeys>>generate(ArrayList::new).limit(indexesByNodeId.size()).toList();
    for (Stage.Scan scan : stage.scans()) {
      ScanKeys found = scan.step().findScanKeys(bindings, unit);
      ScanKeys keys =
          found != null && !scan.isByValue()
              ? found
              : new ScanKeys(new AccessPath(IndexOrder.SPO, 0), List.of());
      List<List<KeyInterval>> parts =
          found != null && scan.isByValue()
              ? divideSubjects()
              : divideScan(keys, scan.step().getEstimatedRowCount());
      for (int node = 0; node < parts.size(); node++) {
        keysByNode.get(node).add(new ScanKeys(keys.path(), parts.get(node)));
      }
    }
    return keysByNode.stream().map(keys -> List.of(new ScanSlice(keys))).toList();
  }

  @Override
  public List<BitSet> findReplicasByNode() {
    List<BitSet> replicasByNode =
        Stream.generate(BitSet::new).limit(indexesByNodeId.size()).toList();
    replicasByNode.forEach(replicas -> replicas.set(0, indexesByNodeId.size()));
    selectionsByReplicas.forEach((nodeIds, selectedNodes) -> {
      BitSet replicas = new BitSet();
      streamIndexes(nodeIds).forEach(replicas::set);
      Arrays.stream(selectedNodes).forEach(node -> replicasByNode.get(node).and(replicas));
    });
    return replicasByNode;
  }

  private IntStream streamIndexes(List<Long> nodeIds) {
    return nodeIds.stream()
        .mapToInt(nodeId -> indexesByNodeId.getOrDefault(nodeId, -1))
        .filter(index -> index >= 0);
  }

  /** Returns, for each node, the SPO keys of the subjects that {@link #getRouting} sends to it. */
  private List<List<KeyInterval>> divideSubjects() {
    return IntStream.range(0, indexesByNodeId.size())
        .mapToObj(getSubjectRouting()::listIntervals)
        .toList();
  }

  private Routing getSubjectRouting() {
    if (subjectRouting == null) {
      subjectRouting = createSubjectRouting();
    }
    return subjectRouting;
  }

  /** Cuts each range into pieces between subjects, and deals these out to its replicas. */
  private Routing createSubjectRouting() {
    Keyspace keyspace = Keyspace.of(IndexOrder.SPO);
    NavigableMap<Long, Range> rangesByStart = new TreeMap<>();
    samples
        .getSubjectKeys(bindings.source(), rangeMap)
        .forEach(key -> rangesByStart.put(key.first(), rangeMap.findRange(keyspace, key)));
    rangeMap
        .getRanges(keyspace)
        .forEach(range -> rangesByStart.put(range.span().getStart().first(), range));
    int[] pieceCounts = new int[indexesByNodeId.size()];
    List<int[]> destinations = new ArrayList<>();
    LongArrayList starts = new LongArrayList();
    rangesByStart.forEach((start, range) -> {
      int node = assignPiece(range, pieceCounts);
      if (starts.isEmpty() || destinations.getLast()[0] != node) {
        starts.add(start.longValue());
        destinations.add(new int[] {node});
      }
    });
    return new Routing(starts.toLongArray(), destinations.toArray(int[][]::new), CHUNK_BITS);
  }

  private Routing createLexiconRouting() {
    List<Range> ranges = rangeMap.getRanges(Keyspace.LEXICON);
    return new Routing(
        ranges.stream()
            .mapToLong(range -> ShardKeys.getFirstKey(range.span().getFirstShard()))
            .toArray(),
        ranges.stream().map(this::findReplicas).toArray(int[][]::new),
        0);
  }

  private Routing createOwnerRouting(Exchange.ByOwner exchange) {
    long[] prefix = exchange.prefixOperands().stream().mapToLong(bindings::getConstant).toArray();
    Span span = new Span(Keyspace.of(exchange.order()), Prefixes.createInterval(prefix));
    LongArrayList starts = new LongArrayList();
    List<int[]> destinations = new ArrayList<>();
    for (Range range : rangeMap.findRanges(span)) {
      int[] replicas = findReplicas(range);
      if (starts.isEmpty() || !Arrays.equals(replicas, destinations.getLast())) {
        starts.add(starts.isEmpty() ? 0 : Keys.getValue(range.span().getStart(), prefix.length));
        destinations.add(replicas);
      }
    }
    return new Routing(
        starts.toLongArray(),
        destinations.toArray(int[][]::new),
        isForced ? FORCED_CHUNK_BITS : CHUNK_BITS);
  }

  /** Returns, for each node, its part of {@code keys}. The parts cover every key exactly once. */
  private List<List<KeyInterval>> divideScan(ScanKeys keys, double rowCount) {
    IndexOrder order = keys.path().order();
    Keyspace keyspace = Keyspace.of(order);
    Set<Key> boundaries = new TreeSet<>();
    for (KeyInterval interval : keys.intervals()) {
      rangeMap
          .findRanges(new Span(keyspace, interval))
          .forEach(range -> boundaries.add(range.span().getStart()));
    }
    if (!boundaries.isEmpty() && (isForced || rowCount >= MIN_SAMPLED_ROW_COUNT)) {
      boundaries.addAll(samples.getKeys(bindings.source(), rangeMap, keys));
    }
    List<List<KeyInterval>> parts =
        Stream.<List<KeyInterval>>generate(ArrayList::new).limit(indexesByNodeId.size()).toList();
    int[] pieceCounts = new int[parts.size()];
    for (List<KeyInterval> piece : Morsels.cutIntervals(keys.intervals(), boundaries)) {
      parts
          .get(assignPiece(rangeMap.findRange(keyspace, piece.getFirst().start()), pieceCounts))
          .addAll(piece);
    }
    return parts;
  }

  /**
   * Counts a piece of {@code range} for the replica with the fewest for its weight, and returns
   * that.
   */
  private int assignPiece(Range range, int[] pieceCounts) {
    int node =
        Arrays.stream(findReplicas(range))
            .boxed()
            .min(
                Comparator.comparingDouble(
                    replica -> (pieceCounts[replica] + 0.5) / selector.getWeight(replica)))
            .orElseThrow();
    pieceCounts[node]++;
    return node;
  }

  private int[] findReplicas(Range range) {
    return selectionsByReplicas.computeIfAbsent(
        range.getFilledReplicas(),
        nodeIds -> {
          int[] replicas = streamIndexes(nodeIds).toArray();
          return replicas.length > 0 ? selector.selectReplicas(replicas) : new int[1];
        });
  }
}
