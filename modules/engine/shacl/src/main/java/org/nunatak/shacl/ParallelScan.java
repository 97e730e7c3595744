package org.nunatak.shacl;

import com.google.common.primitives.Longs;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.read.QuadPages;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.PatternSet;
import org.nunatak.protocol.Placeholders;
import org.nunatak.protocol.ShapeRules;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.WorkClass;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/** Validates the quads of a snapshot, a load or a difference, several pages at a time. */
final class ParallelScan {
  private static final int SPANS_PER_READ = 32;
  private static final int BYTES_PER_WORKER = 16 << 20;

  /** The approximate CPU time, which the background scheduler paces like that of a load. */
  private static final int NANOS_PER_QUAD = 5_000;

  private static final long[] ALL_GRAPHS = {};
  private static final long[] DEFAULT_GRAPH = {IndexOrder.DEFAULT_GRAPH};

  private final ShapeContext context;
  private final Map<ShapeRules.Binding, ShapeModel> models;
  private final ClusterData data;

  /** If present, the state in which the focus nodes are validated, instead of {@link #data}. */
  private final @Nullable TransactionData changedData;

  private final ShapeReport report;
  private final Deadline deadline;
  private final Runnable progressListener;
  private final Map<Long, Boolean> emptinessByGraph = new ConcurrentHashMap<>();

  /** Covers the bound graphs of the scanned quads. Guarded by itself. */
  private final PatternSet scannedGraphs = PatternSet.createScope();

  ParallelScan(
      ShapeContext context,
      Map<ShapeRules.Binding, ShapeModel> models,
      ClusterData data,
      @Nullable TransactionData changedData,
      ShapeReport report,
      Runnable progressListener) {
    this.context = context;
    this.models = models;
    this.data = data;
    this.changedData = changedData;

    this.report = report;
    this.progressListener = progressListener;
    deadline = data.deadline();
  }

  /** Validates all focus nodes of the bound graphs. */
  void validateSnapshot() {
    models.forEach(this::validateTargetNodes);
    scanBoundGraphs(
        new QuadPages.Stored(),
        listPredicateSpans(
            models.values().stream()
                .flatMapToLong(model -> model.streamPredicateIds(FocusValidator::selectsTarget))),
        listNamedGraphSpans(/* includesReferences= */ false));
  }

  /**
   * Validates the focus nodes that the load affects, and returns patterns that cover its bound
   * graphs.
   */
  long[] validateLoad(LogRecord.Publish load) {
    QuadPages.Source source = new QuadPages.Staged(load.loadId());
    if (load.correction() != null) {
      validatePage(
          source,
          new QuadPages.Page(load.correction().adds(), load.correction().retractions(), List.of()));
    }
    scanBoundGraphs(
        source,
        data.selectStagedSpans(List.of(Span.ofAll(Keyspace.SPO))),
        data.selectStagedSpans(listNamedGraphSpans(/* includesReferences= */ true)));
    synchronized (scannedGraphs) {
      return scannedGraphs.toArray();
    }
  }

  /**
   * Validates the focus nodes that commits after {@code afterTimestamp} affect in the graphs of
   * {@code graphPatterns}. It scans by subject, so that the changes of a node share a page and one
   * validation.
   */
  void validateDifference(long afterTimestamp, long[] graphPatterns) {
    long[] graphIds = DataSource.listQuads(graphPatterns).stream().mapToLong(Key::fourth).toArray();
    boolean includesAll = Longs.contains(graphIds, PatternSet.WILDCARD);
    scanBoundGraphs(
        new QuadPages.Changed(afterTimestamp),
        includesAll || Longs.contains(graphIds, IndexOrder.DEFAULT_GRAPH)
            ? List.of(Span.ofAll(Keyspace.SPO))
            : List.of(),
        includesAll
            ? listNamedGraphSpans(/* includesReferences= */ true)
            : Arrays.stream(graphIds)
                .mapToObj(id -> ClusterData.createSpan(Keyspace.GSPO, id))
                .toList());
  }

  private void scanBoundGraphs(
      QuadPages.Source source, List<Span> defaultGraphSpans, List<Span> namedGraphSpans) {
    if (isScanned(source, null)) {
      scanSpans(source, DEFAULT_GRAPH, defaultGraphSpans);
    }
    scanSpans(source, ALL_GRAPHS, namedGraphSpans);
  }

  private boolean isScanned(QuadPages.Source source, @Nullable Node graphName) {
    return models.keySet().stream()
        .anyMatch(binding ->
            source instanceof QuadPages.Stored
                ? ShapeContext.isBound(binding, graphName)
                : ShapeContext.isRead(binding, graphName));
  }

  /** A target node is a focus node even in an empty graph. */
  private void validateTargetNodes(ShapeRules.Binding binding, ShapeModel model) {
    Map<Long, Node> graphNames = findListedGraphs(binding);
    try (FocusValidator validator = new FocusValidator(model, null, deadline)) {
      graphNames.keySet().forEach(validator::addTargetNodes);
      if (ShapeContext.isBound(binding, null)) {
        validator.addTargetNodes(IndexOrder.DEFAULT_GRAPH);
      }
      validator.validateNodes(
          data,
          Map.of(),
          PatternSet.createScope(),
          (focus, results) ->
              report.addResults(binding, graphNames.get(focus.graphId()), focus, results));
    }
  }

  /** Returns the graphs that {@code binding} lists by IRI, by their IDs or by placeholders. */
  private Map<Long, Node> findListedGraphs(ShapeRules.Binding binding) {
    List<Node> names = binding.dataGraphs().iris().stream().map(NodeFactory::createURI).toList();
    long[] ids =
        Futures.await(
            context.gateway.getTermResolver().findIds(TermBatch.fromNodes(names), data.timestamp()),
            deadline);
    return IntStream.range(0, ids.length)
        .boxed()
        .collect(
            Collectors.toMap(
                index -> ids[index] == TermIds.UNBOUND ? Placeholders.create(index) : ids[index],
                names::get));
  }

  private List<Span> listNamedGraphSpans(boolean includesReferences) {
    if (!models.keySet().stream().allMatch(binding -> binding.dataGraphs().hasOnlyListedGraphs())) {
      return List.of(Span.ofAll(Keyspace.GSPO));
    }
    return Stream.concat(
            models.keySet().stream()
                .flatMap(binding -> findListedGraphs(binding).keySet().stream()),
            models.values().stream()
                .filter(_ -> includesReferences)
                .flatMap(model -> model.references.graphIds().longStream().boxed()))
        .filter(id -> id > 0)
        .map(id -> ClusterData.createSpan(Keyspace.GSPO, id))
        .toList();
  }

  private static List<Span> listPredicateSpans(LongStream predicateIds) {
    return predicateIds
        .mapToObj(id ->
            id == PatternSet.WILDCARD
                ? Span.ofAll(Keyspace.POS)
                : ClusterData.createSpan(Keyspace.POS, id))
        .toList();
  }

  private void scanSpans(QuadPages.Source source, long[] graphIds, List<Span> spans) {
    Deque<Span> pendingSpans = new ArrayDeque<>();
    for (Span span : SpanSet.of(spans).getSpans()) {
      context
          .gateway
          .getClusterState()
          .getRangeMap()
          .findRanges(span)
          .forEach(range -> pendingSpans.add(range.span().intersect(span)));
    }
    Semaphore workers =
        new Semaphore(
            Math.clamp(
                deadline.getMemory().getLimitBytes() / BYTES_PER_WORKER,
                1,
                Runtime.getRuntime().availableProcessors()));
    AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();
    // Platform threads, because virtual ones would keep those of requests from their carriers.
    try (ExecutorService executor =
        Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("shacl-", 0).factory())) {
      while (!pendingSpans.isEmpty() && !report.isFull() && firstFailure.get() == null) {
        List<Span> nextSpans =
            Stream.generate(pendingSpans::remove)
                .limit(Math.min(SPANS_PER_READ, pendingSpans.size()))
                .toList();
        for (QuadPages.Page page : data.readPages(source, graphIds, nextSpans)) {
          progressListener.run();
          page.remainingSpans()
              .forEach(span -> skipUnboundGraph(source, span).ifPresent(pendingSpans::addFirst));
          deadline.acquirePermits(workers, 1);
          executor.execute(() -> {
            try {
              validatePage(source, page);
            } catch (Throwable failure) {
              firstFailure.compareAndSet(null, failure);
            } finally {
              workers.release();
            }
          });
        }
      }
    }
    Throwable failure = firstFailure.get();
    if (failure != null) {
      throw StoreException.from(failure);
    }
  }

  /**
   * Returns {@code span} without the rest of the graph in which it starts, unless that is bound.
   */
  private Optional<Span> skipUnboundGraph(QuadPages.Source source, Span span) {
    Key start = span.getStart();
    // Only a key with an object is that of a statement.
    if (span.keyspace() != Keyspace.GSPO || start.fourth() == 0) {
      return Optional.of(span);
    }
    Node name = context.readGraphNames(LongStream.of(start.first()), data).get(start.first());
    if (isScanned(source, name)) {
      return Optional.of(span);
    }
    Key nextGraph = new Key(start.first() + 1, 0, 0, 0);
    return nextGraph.compareTo(span.getEnd()) < 0
        ? Optional.of(Span.of(Keyspace.GSPO, nextGraph, span.getEnd()))
        : Optional.empty();
  }

  private boolean isGraphEmpty(long graphId) {
    return changedData != null
        ? changedData.isGraphEmpty(graphId)
        : data.isGraphEmpty(graphId, Set.of());
  }

  /** The correction of a rebased load inverts every commit to its graphs. */
  private List<Key> listValidatedQuads(QuadPages.Source source, long[] quads) {
    return DataSource.listQuads(quads).stream()
        .filter(quad -> !(source instanceof QuadPages.Changed && data.isRebased(quad.fourth())))
        .toList();
  }

  private void validatePage(QuadPages.Source source, QuadPages.Page page) {
    List<Key> adds = listValidatedQuads(source, page.adds());
    List<Key> retractions = listValidatedQuads(source, page.retractions());
    Changes changes =
        new Changes(
            adds,
            retractions,
            context.readGraphNames(
                Stream.concat(adds.stream(), retractions.stream()).mapToLong(Key::fourth), data),
            source instanceof QuadPages.Stored,
            null);
    models.forEach((binding, model) -> {
      Set<Long> graphIds = changes.findBoundGraphIds(binding);
      boolean isReferenceChanged = changes.includesReferences(model.references);
      if (graphIds.isEmpty() && !isReferenceChanged) {
        return;
      }
      synchronized (scannedGraphs) {
        graphIds.forEach(
            graphId -> scannedGraphs.addPattern(DataSource.createGraphPattern(graphId), 0));
        model.references.addReadGraphs(scannedGraphs, isReferenceChanged);
      }
      // Commits may be waiting for the validation of a difference.
      if (!(source instanceof QuadPages.Changed)) {
        context
            .gateway
            .getBackgroundScheduler()
            .getAccount(WorkClass.LOAD)
            .acquireNanos(((long) adds.size() + retractions.size()) * NANOS_PER_QUAD);
      }
      changes.validateBinding(
          binding,
          model,
          changedData != null ? changedData : data,
          graphId -> emptinessByGraph.computeIfAbsent(graphId, this::isGraphEmpty),
          PatternSet.createScope(),
          report,
          deadline);
    });
  }
}
