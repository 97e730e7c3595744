package org.nunatak.query.distributed;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.query.access.Keys;
import org.nunatak.query.access.Prefixes;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.distributed.StagePlacement.Division;
import org.nunatak.query.exchange.Exchange;
import org.nunatak.query.exchange.ExchangeStep;
import org.nunatak.query.exchange.Grid;
import org.nunatak.query.exchange.Routing;
import org.nunatak.query.exchange.ShardKeys;
import org.nunatak.query.execution.Bindings;
import org.nunatak.query.execution.Execution;
import org.nunatak.query.execution.ScanKeys;
import org.nunatak.query.operator.LookupStep;
import org.nunatak.query.stage.ClusterShape;
import org.nunatak.query.stage.Fragment;
import org.nunatak.query.stage.Stage;
import org.nunatak.query.stage.StageEstimate;
import org.nunatak.query.stage.StageKey;
import org.nunatak.query.table.Batch;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;

/**
 * Divides each stage of one attempt into partitions, and decides which nodes may run them. A stage
 * runs on the holders of the keys that it reads: their replicas, or all nodes with complete copies.
 * See journal/stage-placement.md.
 */
final class StagePlacer {
  /** Runs of this many adjacent IDs go to one replica, so that its lookups stay dense. */
  private static final int CHUNK_BITS = 12;

  private static final int FORCED_CHUNK_BITS = 1;

  /** A smaller scan is divided only where its holders change. */
  private static final int MIN_SAMPLED_ROW_COUNT = 1000;

  private static final Routing SINGLE_DESTINATION = Routing.fromPartitions(0);

  /** A stage with more partitions would send blocks of too few rows to each. */
  private static final int MAX_PIECE_COUNT = 1024;

  /** Less work than this share of a piece does not justify a further one for each owner. */
  private static final double MAX_EXCESS_PIECE_SHARE = 0.3;

  /**
   * The partitions of a stage, without their keys. Its scans and all its divided inputs share them.
   */
  private static final class Layout {
    final List<Partition> partitions = new ArrayList<>();
    Routing routing = SINGLE_DESTINATION;
    @Nullable Grid grid;
    final Map<Grid.Face, Routing> routingsByFace = new EnumMap<>(Grid.Face.class);
    NavigableMap<Key, Integer> partitionsByValue = Collections.emptyNavigableMap();
    Map<Stage.Scan, NavigableMap<Key, Integer>> partitionsByScan = Map.of();

    /** Returns the same object in each call, by which a new plan recognizes a started stage. */
    Routing getRouting(Exchange input) {
      return input instanceof Exchange.ByGrid byGrid
          ? routingsByFace.computeIfAbsent(byGrid.face(), requireNonNull(grid)::createRouting)
          : routing;
    }

    /** Returns the indexes of {@code count} new partitions. */
    int[] addPartitions(int count, BitSet owners, BitSet replicas) {
      int start = partitions.size();
      partitions.addAll(
          Collections.nCopies(count, new Partition(ScanSlice.NO_SCANS, owners, replicas)));
      return IntStream.range(start, start + count).toArray();
    }
  }

  private final ClusterShape shape;
  private final KeyHolders holders;
  private final NodeSelector selector;

  /** The nodes that may take over a piece whose keys no particular node holds. */
  private final BitSet helpers;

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
    this.helpers = selector.selectHelpers(selector.getWorkers());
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
      List<Partition> partitions = addKeys(stage, layout);
      double pieceRowCount = (1 + stage.estimateSourceRowCount()) / stage.estimate().pieceCount();
      placements.add(
          new StagePlacement(
              stage.key(),
              stage.listInputs().stream().map(fragment::findProducer).toList(),
              findDivision(stage),
              partitions,
              layout.grid,
              stage.output().getExchange(),
              isDivided(stage.output())
                  ? layouts
                      .get(fragment.findConsumer(stage.output()))
                      .getRouting(stage.output().getExchange())
                  : SINGLE_DESTINATION,
              stage.isRepeatable(),
              pieceRowCount,
              chooseSplitRowCount(stage, pieceRowCount),
              stage.allowsKeyShares() ? stage.estimate().taskMemory() : null,
              listForcedAdaptations(stage)));
    }
    return placements;
  }

  private long chooseSplitRowCount(Stage stage, double pieceRowCount) {
    if (!stage.isSplittable() && !stage.hasSplittableTable()) {
      return Long.MAX_VALUE;
    }
    if (shape.isForced()) {
      return 1;
    }
    return stage.hasSplittableTable()
        ? (long) (stage.estimate().taskMemory().maxRowCount() / PieceCutter.MAX_SIZE)
        : Math.clamp((long) pieceRowCount, 1, NodeSelector.ROWS_PER_NODE);
  }

  private List<Partition> addKeys(Stage stage, Layout layout) {
    List<ScanSlice> slices =
        slicer.sliceScans(
            stage.scans(),
            scan ->
                scan.isByValue()
                    ? layout.partitionsByValue
                    : requireNonNull(layout.partitionsByScan.get(scan)),
            layout.partitions.size());
    return Streams.zip(layout.partitions.stream(), slices.stream(), Partition::replaceKeys)
        .toList();
  }

  private static Division findDivision(Stage stage) {
    if (stage.isUndivided()) {
      return Division.NONE;
    }
    if (stage.hasSplittableTable()) {
      return Division.BY_TABLE;
    }
    if (stage.source() == null || stage.partitioning() == null) {
      return Division.BY_KEYS;
    }
    return switch (stage.partitioning()) {
      case Exchange.Local _ -> Division.BY_BRANCHES;
      case Exchange.ByGrid _ -> Division.BY_CELLS;
      default -> Division.BY_SOURCE;
    };
  }

  private Set<StageAdaptation> listForcedAdaptations(Stage stage) {
    return switch (shape.isForced() ? (int) (stage.output().getEstimatedRowCount() % 3) : 0) {
      case 1 -> Set.of(StageAdaptation.RELAYED_INPUT);
      case 2 -> Set.of(StageAdaptation.REPEATED_PIECE);
      default -> Set.of();
    };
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
    if (stage.isUndivided()) {
      layout.partitions.add(Partition.placeOnNode(chooseOnlyNode(stage), helpers));
      return layout;
    }
    if (partitioning == null) {
      divideScans(stage, layout);
      return layout;
    }
    layout.routing =
        switch (partitioning) {
          case Exchange.Gather _, Exchange.Broadcast _ ->
              throw new IllegalStateException(
                  "a divided stage has the partitioning " + partitioning);
          case Exchange.Local _ -> keepOnNodes(layout);
          case Exchange.ByGrid _ -> addCells(requireNonNull(stage.estimate().grid()), layout);
          case Exchange.ByHash _ -> Routing.fromPartitions(addWorkerPartitions(stage, layout));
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

  /** The tasks of the sending stages each have a routing of their own. */
  private Routing keepOnNodes(Layout layout) {
    for (int node = 0; node < selector.getNodeCount(); node++) {
      layout.addPartitions(
          StagePlacement.LOCAL_PARTITIONS_PER_NODE, BitSets.collect(IntStream.of(node)), helpers);
    }
    return SINGLE_DESTINATION;
  }

  /** Each input of a grid has a routing of its own. */
  private Routing addCells(Grid grid, Layout layout) {
    layout.grid = grid;
    layout.addPartitions(grid.getCellCount(), selector.selectWorkers(grid.getCellCount()), helpers);
    return SINGLE_DESTINATION;
  }

  private Routing routeToHolders(
      Stage stage, Layout layout, NavigableMap<Key, BitSet> holdersByValue, int chunkBits) {
    double share = 1.0 / Set.copyOf(holdersByValue.values()).size();
    Function<BitSet, int[]> partitions =
        addPartitions(stage, layout, Maps.toMap(holdersByValue.values(), _ -> share));
    return new Routing(
        listValues(holdersByValue),
        holdersByValue.values().stream().map(partitions).toArray(int[][]::new),
        chunkBits);
  }

  /** Cuts the IDs into intervals of one partition each, so that scans can be cut alike. */
  private Routing routeByValue(Stage stage, Layout layout, List<Long> sortedValues, int chunkBits) {
    KeyDivider divider =
        new KeyDivider(
            listOwners(Exchange.ByOwner.ofSubject(0)),
            Lists.transform(sortedValues, StagePlacer::createValueKey));
    layout.partitionsByValue =
        divider.divideKeys(addPartitions(stage, layout, divider.computeShares()));
    return new Routing(
        listValues(layout.partitionsByValue),
        layout.partitionsByValue.values().stream()
            .map(partition -> new int[] {partition})
            .toArray(int[][]::new),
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

  /** The scans of a union share their partitions, so that many branches need no more tasks. */
  private void divideScans(Stage stage, Layout layout) {
    Map<Stage.Scan, KeyDivider> dividers =
        Maps.toMap(
            Iterables.filter(stage.scans(), scan -> !slicer.getKeys(scan).intervals().isEmpty()),
            scan -> createDivider(stage, slicer.getKeys(scan)));
    ToDoubleFunction<Stage.Scan> countRows = scan -> 1 + scan.step().getEstimatedRowCount();
    double rowCount = dividers.keySet().stream().mapToDouble(countRows).sum();
    Map<BitSet, Double> shares = new LinkedHashMap<>();
    dividers.forEach((scan, divider) ->
        divider
            .computeShares()
            .forEach((nodes, share) ->
                shares.merge(
                    nodes, share * countRows.applyAsDouble(scan) / rowCount, Double::sum)));
    Function<BitSet, int[]> partitions = addPartitions(stage, layout, shares);
    layout.partitionsByScan =
        Map.copyOf(Maps.transformValues(dividers, divider -> divider.divideKeys(partitions)));
  }

  private KeyDivider createDivider(Stage stage, ScanKeys keys) {
    Span span =
        Span.of(
            Keyspace.of(keys.path().order()),
            keys.intervals().getFirst().start(),
            keys.intervals().getLast().end());
    List<Key> sampledKeys =
        stage.estimate().rowCount() < MIN_SAMPLED_ROW_COUNT
            ? List.of()
            : samples.getKeys(bindings.source(), holders, keys);
    return new KeyDivider(
        holders.listHolders(span, range -> createTripleKey(range.getStart())),
        Lists.transform(sampledKeys, StagePlacer::createTripleKey));
  }

  /**
   * Adds partitions for each set of holders by its share of the work, and returns their indexes.
   */
  private Function<BitSet, int[]> addPartitions(
      Stage stage, Layout layout, Map<BitSet, Double> sharesByHolders) {
    Map<BitSet, int[]> partitionsByHolders = new HashMap<>();
    sharesByHolders.forEach((keyHolders, share) ->
        partitionsByHolders.put(
            keyHolders,
            shape.isFullyReplicated()
                ? addWorkerPartitions(stage, layout)
                : addOwnerPartitions(stage, layout, keyHolders, share)));
    return keyHolders -> requireNonNull(partitionsByHolders.get(keyHolders));
  }

  private int[] addWorkerPartitions(Stage stage, Layout layout) {
    BitSet owners = selector.selectWorkers(stage.estimate().hashNodeCount());
    return layout.addPartitions(countPartitions(stage, 1, owners), owners, helpers);
  }

  private int[] addOwnerPartitions(Stage stage, Layout layout, BitSet keyHolders, double share) {
    // Exchanged rows may be far more than estimated, and a partition without rows gets no task.
    double minRowCount =
        stage.source() == null ? 0 : (double) keyHolders.cardinality() * NodeSelector.ROWS_PER_NODE;
    BitSet owners =
        BitSets.collect(
            Arrays.stream(
                selector.selectReplicas(
                    keyHolders, Math.max(minRowCount, share * stage.estimate().rowCount()))));
    return layout.addPartitions(
        countPartitions(stage, share, owners), owners, selector.selectHelpers(keyHolders));
  }

  /** Returns a multiple of the owners, so that equally fast ones finish together. */
  private static int countPartitions(Stage stage, double share, BitSet owners) {
    double pieceCount = share * Math.min(MAX_PIECE_COUNT, stage.estimate().pieceCount());
    return owners.cardinality()
        * Math.clamp(
            (long) Math.ceil(pieceCount / owners.cardinality() - MAX_EXCESS_PIECE_SHARE),
            1,
            StageEstimate.MAX_PIECES_PER_NODE);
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
