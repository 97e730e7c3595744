package org.nunatak.query.distributed;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.query.access.Keys;
import org.nunatak.query.access.Prefixes;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.exchange.Exchange;
import org.nunatak.query.exchange.ExchangeStep;
import org.nunatak.query.exchange.Routing;
import org.nunatak.query.exchange.ShardKeys;
import org.nunatak.query.execution.Bindings;
import org.nunatak.query.execution.Execution;
import org.nunatak.query.execution.ScanKeys;
import org.nunatak.query.operator.LookupStep;
import org.nunatak.query.stage.ClusterShape;
import org.nunatak.query.stage.Fragment;
import org.nunatak.query.stage.Stage;
import org.nunatak.query.stage.StageKey;
import org.nunatak.query.table.Batch;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;

/**
 * Decides which nodes of one attempt get which rows. A stage runs on the holders of the keys that
 * it reads: their replicas, or all nodes with complete copies. See journal/stage-placement.md.
 */
final class StagePlacer {
  /** Runs of this many adjacent IDs go to one replica, so that its lookups stay dense. */
  private static final int CHUNK_BITS = 12;

  private static final int FORCED_CHUNK_BITS = 1;

  /** A smaller scan is divided only where its holders change. */
  private static final int MIN_SAMPLED_ROW_COUNT = 1000;

  private static final Routing SINGLE_DESTINATION = Routing.fromNodes(0);

  /** The nodes of a stage, which its scans and all its divided inputs share. */
  private final class Layout {
    final List<BitSet> replicasByNode =
        new ArrayList<>(Collections.nCopies(selector.getNodeCount(), selector.getWorkers()));
    final BitSet constrainedNodes = new BitSet();
    Routing routing = SINGLE_DESTINATION;
    NavigableMap<Key, Integer> nodesByValue = Collections.emptyNavigableMap();

    /** Records that {@code nodes} read keys which only {@code keyHolders} have. */
    void addReaders(int[] nodes, BitSet keyHolders) {
      for (int node : nodes) {
        BitSet replicas = selector.removeExcludedNodes(keyHolders);
        if (constrainedNodes.get(node)) {
          replicas.and(replicasByNode.get(node));
        }
        constrainedNodes.set(node);
        replicasByNode.set(node, replicas);
      }
    }
  }

  private final ClusterShape shape;
  private final KeyHolders holders;
  private final NodeSelector selector;
  private final Bindings bindings;
  private final ScanSlicer slicer;
  private final ScanSamples samples;
  private final Map<StageKey, Layout> layoutsByInput = new HashMap<>();

  StagePlacer(
      ClusterShape shape,
      KeyHolders holders,
      NodeSelector selector,
      Execution execution,
      ScanSamples samples) {
    this.shape = shape;
    this.holders = holders;
    this.selector = selector;
    this.bindings = execution.getBindings();
    this.slicer = new ScanSlicer(execution, shape.isFullyReplicated());
    this.samples = samples;
  }

  /**
   * Returns the placement of each stage of {@code fragment}.
   *
   * @param isStarted accepts the stages of earlier calls whose rows should keep their destinations
   */
  List<StagePlacement> placeStages(Fragment fragment, Predicate<StageKey> isStarted) {
    layoutsByInput.keySet().removeIf(isStarted.negate());
    List<Layout> layouts =
        fragment.stages().stream().map(stage -> chooseLayout(fragment, stage)).toList();
    List<StagePlacement> placements = new ArrayList<>();
    for (Stage stage : fragment.stages()) {
      Layout layout = layouts.get(placements.size());
      placements.add(
          new StagePlacement(
              stage.key(),
              stage.listInputs().stream().map(fragment::findProducer).toList(),
              stage.source() != null && stage.partitioning() != null,
              stage.isUndivided() ? chooseOnlyNode(stage) : StagePlacement.DIVIDED,
              slicer.sliceScans(
                  stage.scans(),
                  scan -> scan.isByValue() ? layout.nodesByValue : divideScan(stage, scan, layout),
                  selector.getNodeCount()),
              layout.replicasByNode,
              stage.output().getExchange(),
              isDivided(stage.output())
                  ? layouts.get(fragment.findConsumer(stage.output())).routing
                  : SINGLE_DESTINATION,
              stage.isRepeatable(),
              !stage.isSplittable()
                  ? Long.MAX_VALUE
                  : shape.isForced() ? 1 : NodeSelector.ROWS_PER_NODE,
              shape.isForced() && (long) stage.output().getEstimatedRowCount() % 3 == 1));
    }
    return placements;
  }

  private static boolean isDivided(ExchangeStep exchange) {
    return exchange.getExchange().slot() != Batch.ROW_NUMBER_SLOT;
  }

  private Layout chooseLayout(Fragment fragment, Stage stage) {
    List<StageKey> inputKeys =
        stage.listInputs().stream()
            .filter(StagePlacer::isDivided)
            .map(input -> fragment.stages().get(fragment.findProducer(input)).key())
            .toList();
    Layout layout =
        inputKeys.stream()
            .flatMap(key -> Stream.ofNullable(layoutsByInput.get(key)))
            .findFirst()
            .orElseGet(() -> createLayout(stage));
    inputKeys.forEach(key -> layoutsByInput.put(key, layout));
    return layout;
  }

  private Layout createLayout(Stage stage) {
    Layout layout = new Layout();
    Exchange partitioning = stage.partitioning();
    if (partitioning == null) {
      return layout;
    }
    layout.routing =
        switch (partitioning) {
          case Exchange.Gather _, Exchange.Broadcast _, Exchange.Local _ -> SINGLE_DESTINATION;
          case Exchange.ByHash _ ->
              Routing.fromNodes(selector.selectHashBuckets(stage.estimate().hashNodeCount()));
          case Exchange.ByTerm _ ->
              routeToHolders(
                  stage,
                  layout,
                  holders.listHolders(
                      new Span(Keyspace.LEXICON, KeyInterval.ALL),
                      span -> createValueKey(ShardKeys.getFirstKey(span.getFirstShard()))),
                  0);
          case Exchange.ByOwner owner when !owner.isBySubject() ->
              routeToHolders(
                  stage,
                  layout,
                  listOwners(owner),
                  shape.isForced() ? FORCED_CHUNK_BITS : CHUNK_BITS);
          case Exchange.ByOwner _ -> routeByValue(stage, layout, sampleSubjects(stage), CHUNK_BITS);
          case Exchange.ByInterval _ -> routeByValue(stage, layout, sampleValues(stage), 0);
        };
    return layout;
  }

  /** Returns the holders by the value that follows the constants of {@code owner}. */
  private NavigableMap<Key, BitSet> listOwners(Exchange.ByOwner owner) {
    long[] prefix = owner.prefixOperands().stream().mapToLong(bindings::getConstant).toArray();
    return holders.listHolders(
        new Span(Keyspace.of(owner.order()), Prefixes.createInterval(prefix)),
        span -> createValueKey(Keys.getValue(span.getStart(), prefix.length)));
  }

  /** A path search takes many rounds, unless its node has the edges. */
  private int chooseOnlyNode(Stage stage) {
    Exchange.ByOwner owner = stage.findLookupOwner();
    return selector
        .selectReplicas(
            owner == null ? selector.getWorkers() : listOwners(owner).values().iterator().next(),
            0)[0];
  }

  private Routing routeToHolders(
      Stage stage, Layout layout, NavigableMap<Key, BitSet> holdersByValue, int chunkBits) {
    double rowCount = stage.estimate().rowCount() / Set.copyOf(holdersByValue.values()).size();
    return new Routing(
        listValues(holdersByValue),
        holdersByValue.values().stream()
            .map(nodes -> selectBuckets(stage, layout, nodes, rowCount))
            .toArray(int[][]::new),
        chunkBits);
  }

  /** Cuts the IDs into intervals of one node each, so that scans can be cut alike. */
  private Routing routeByValue(Stage stage, Layout layout, List<Long> sortedValues, int chunkBits) {
    List<Key> values = Lists.transform(sortedValues, StagePlacer::createValueKey);
    layout.nodesByValue =
        divideKeys(stage, layout, listOwners(Exchange.ByOwner.ofSubject(0)), values);
    return new Routing(
        listValues(layout.nodesByValue),
        layout.nodesByValue.values().stream().map(node -> new int[] {node}).toArray(int[][]::new),
        chunkBits);
  }

  private List<Long> sampleSubjects(Stage stage) {
    return ScanSamples.addNearbyValues(
        sampleValues(stage),
        Lists.transform(
            samples.getRangeKeys(bindings.source(), holders, IndexOrder.SPO), Key::first));
  }

  /** Returns samples of the values of the largest pattern that the stage reads where it runs. */
  private List<Long> sampleValues(Stage stage) {
    Stream<Stage.Scan> lookups =
        shape.isFullyReplicated()
            ? Stream.empty()
            : stage.ownerLookups().stream()
                .map(lookup -> new Stage.Scan((LookupStep) lookup, Pattern.Quad.SUBJECT));
    // The owners build a table only where the first scan has rows.
    return Stream.concat(stage.scans().stream(), lookups)
        .limit(stage.source() == null && !shape.isFullyReplicated() ? 1 : Long.MAX_VALUE)
        .filter(scan -> !slicer.getKeys(scan).intervals().isEmpty())
        .max(Comparator.comparingDouble(scan -> scan.step().getEstimatedRowCount()))
        .map(scan ->
            samples.getValues(
                bindings.source(), holders, slicer.getSortedKeys(scan), scan.position()))
        .orElse(List.of());
  }

  private NavigableMap<Key, Integer> divideScan(Stage stage, Stage.Scan scan, Layout layout) {
    ScanKeys keys = slicer.getKeys(scan);
    Span span =
        Span.of(
            Keyspace.of(keys.path().order()),
            keys.intervals().getFirst().start(),
            keys.intervals().getLast().end());
    List<Key> sampledKeys =
        stage.estimate().rowCount() < MIN_SAMPLED_ROW_COUNT
            ? List.of()
            : samples.getKeys(bindings.source(), holders, keys);
    return divideKeys(
        stage,
        layout,
        holders.listHolders(span, range -> createTripleKey(range.getStart())),
        Lists.transform(sampledKeys, StagePlacer::createTripleKey));
  }

  private NavigableMap<Key, Integer> divideKeys(
      Stage stage,
      Layout layout,
      NavigableMap<Key, BitSet> holdersByStart,
      List<Key> sortedSamples) {
    double rowsPerSample = stage.estimate().rowCount() / Math.max(1, sortedSamples.size());
    return KeyDivider.divideKeys(
        holdersByStart,
        sortedSamples,
        (nodes, keys) ->
            new KeyDivider.Sharing(
                keys, selectBuckets(stage, layout, nodes, rowsPerSample * keys.size())));
  }

  private int[] selectBuckets(Stage stage, Layout layout, BitSet keyHolders, double rowCount) {
    if (shape.isFullyReplicated()) {
      return NodeSelector.roundShares(selector.selectHashBuckets(stage.estimate().hashNodeCount()));
    }
    // Exchanged rows may be far more than estimated, and a replica without rows gets no task.
    double minRowCount =
        stage.source() == null ? 0 : (double) keyHolders.cardinality() * NodeSelector.ROWS_PER_NODE;
    int[] nodes = selector.selectReplicas(keyHolders, Math.max(minRowCount, rowCount));
    layout.addReaders(nodes, keyHolders);
    return selector.createBuckets(nodes);
  }

  private static long[] listValues(NavigableMap<Key, ?> intervalsByValue) {
    return intervalsByValue.keySet().stream().mapToLong(Key::first).toArray();
  }

  private static Key createValueKey(long value) {
    return new Key(value, 0, 0, 0);
  }

  /** A scan returns a triple once for all its graphs, so no cut may separate those. */
  private static Key createTripleKey(Key key) {
    return new Key(key.first(), key.second(), key.third(), 0);
  }
}
