package org.nunatak.shacl;

import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.commit.ShapeChecker;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.gateway.dictionary.EarlyLookup;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.PatternSet;
import org.nunatak.protocol.Placeholders;
import org.nunatak.protocol.ShapeRules;
import org.nunatak.protocol.Submission;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;

/** Validates one {@link Transaction}, before its first submission and whenever the leader asks. */
final class TransactionChecker implements ShapeChecker {
  private static final int WIDTH = IndexOrder.COLUMN_COUNT;
  private static final int READ_PATTERN_LIMIT = 1 << 13;

  /** A longer validation is extended, which asks every range of its graphs, instead of repeated. */
  private static final Duration SLOW_VALIDATION_TIME = Duration.ofSeconds(1);

  /** States that the transaction satisfies {@code bindings} at {@code position}. */
  private record SlowValidation(
      long rulesPosition, List<ShapeRules.Binding> bindings, long position) {}

  private final ShapeContext context;
  private final Transaction transaction;
  private final GraphScope readableGraphs;
  private final Deadline deadline;
  private volatile Submission.ShapeCheck initialCheck = Submission.ShapeCheck.PENDING;
  private volatile @Nullable SlowValidation slowValidation;

  TransactionChecker(
      ShapeContext context, Transaction transaction, GraphScope readableGraphs, Deadline deadline) {
    this.context = context;
    this.transaction = transaction;
    this.readableGraphs = readableGraphs;
    this.deadline = deadline;
  }

  CompletableFuture<Long> commitTransaction(@Nullable EarlyLookup earlyLookup) {
    ShapeRules rules = context.getLocalRules();
    Transaction checked = transaction.withShapeChecker(this);
    if (rules.bindings().isEmpty()
        || streamGraphIds().noneMatch(graphId -> mayBeBound(rules, graphId))) {
      initialCheck = Submission.ShapeCheck.createUnconditional(rules.position());
      return context.gateway.commit(checked, earlyLookup, deadline);
    }
    EarlyLookup lookup =
        earlyLookup != null ? earlyLookup : context.gateway.startEarlyLookup(transaction.terms());
    return CompletableFuture.runAsync(
            () -> prepareInitialCheck(rules, lookup), Thread::startVirtualThread)
        .thenCompose(_ -> context.gateway.commit(checked, lookup, deadline));
  }

  /**
   * Validates at a snapshot that needs no round trip. A failure there proves nothing: the snapshot,
   * the rules or the update's reads may be outdated, or its idempotency key may have an outcome.
   */
  private void prepareInitialCheck(ShapeRules rules, @Nullable EarlyLookup lookup) {
    try {
      initialCheck =
          validateAt(
              rules,
              Math.max(context.gateway.getKnownTimestamp(), transaction.baseSnapshot()),
              lookup);
    } catch (StoreException failure) {
      if (failure.isTransient() || failure.getCode() == StoreException.Code.CANCELLED) {
        throw failure;
      }
    }
  }

  @Override
  public Submission.ShapeCheck getInitialCheck() {
    return initialCheck;
  }

  @Override
  public CompletableFuture<Submission.ShapeCheck> validateChanges(long position) {
    ShapeRules localRules = context.getLocalRules();
    if (localRules.bindings().isEmpty() && context.gateway.getAppliedPosition() >= position) {
      return CompletableFuture.completedFuture(
          Submission.ShapeCheck.createUnconditional(localRules.position()));
    }
    return CompletableFuture.supplyAsync(
        () -> {
          try (Snapshot _ = Futures.await(context.gateway.openPeerSnapshot(position))) {
            ShapeRules rules = context.gateway.getShapeRules().fetchRules(position, deadline);
            return rules.position() > position
                ? Submission.ShapeCheck.PENDING
                : validateThrough(rules, position);
          }
        },
        Thread::startVirtualThread);
  }

  private Submission.ShapeCheck validateThrough(ShapeRules rules, long position) {
    SlowValidation earlier = slowValidation;
    if (earlier != null && earlier.rulesPosition() == rules.position()) {
      try {
        return extendValidation(earlier, position);
      } catch (StoreException failure) {
        if (failure.getCode() != StoreException.Code.SNAPSHOT_COLLECTED) {
          throw failure;
        }
      }
    }
    slowValidation = null;
    Submission.ShapeCheck check = validateAt(rules, position, null);
    SlowValidation current = slowValidation;
    return current == null ? check : extendValidation(current, position);
  }

  /** Validates only what the commits after {@code earlier} affect, and catches up with the log. */
  private Submission.ShapeCheck extendValidation(SlowValidation earlier, long position) {
    try (LongValidation validation =
        new LongValidation(context, earlier.bindings(), null, readableGraphs, deadline)) {
      validation.resumeTransaction(transaction, earlier.position());
      validation.runStep(position);
      long validatedPosition;
      try {
        validatedPosition = validation.validateThrough(context.gateway.getKnownTimestamp());
      } catch (StoreException failure) {
        if (failure.getCode() != StoreException.Code.SHAPE_VIOLATION) {
          throw failure;
        }
        // The update's reads may be outdated there, which the next validation checks first.
        return Submission.ShapeCheck.PENDING;
      }
      slowValidation =
          new SlowValidation(earlier.rulesPosition(), earlier.bindings(), validatedPosition);
      return new Submission.ShapeCheck(
          earlier.rulesPosition(), validation.listDependencies(), validatedPosition);
    }
  }

  private LongStream streamGraphIds() {
    return Stream.of(transaction.adds(), transaction.retractions())
        .flatMapToLong(quads ->
            IntStream.rangeClosed(1, quads.length / WIDTH)
                .mapToLong(count -> quads[count * WIDTH - 1]))
        .distinct();
  }

  private boolean mayBeBound(ShapeRules rules, long graphId) {
    Node name =
        graphId < 0
            ? transaction.terms().getNode(Placeholders.getTermIndex(graphId))
            : context.findCachedGraphName(graphId);
    boolean isUnknown = name == null && graphId != IndexOrder.DEFAULT_GRAPH;
    return rules.bindings().stream()
        .anyMatch(binding -> isUnknown || ShapeContext.isRead(binding, name));
  }

  private Submission.ShapeCheck validateAt(
      ShapeRules rules, long position, @Nullable EarlyLookup lookup) {
    Duration remainingAtStart = deadline.getRemaining();
    ClusterData base = new ClusterData(context.gateway, position, false, deadline);
    Map<Long, Node> graphNames = context.readGraphNames(streamGraphIds(), base);
    streamGraphIds()
        .filter(id -> id < 0)
        .forEach(
            id -> graphNames.put(id, transaction.terms().getNode(Placeholders.getTermIndex(id))));
    Map<ShapeRules.Binding, ShapeModel> models = new LinkedHashMap<>();
    for (ShapeRules.Binding binding : rules.bindings()) {
      if (streamGraphIds().anyMatch(id -> ShapeContext.isRead(binding, graphNames.get(id)))) {
        models.put(binding, context.getModel(binding, deadline));
      }
    }
    if (models.isEmpty()) {
      return Submission.ShapeCheck.createUnconditional(rules.position());
    }
    PatternSet readSet = new PatternSet(READ_PATTERN_LIMIT);
    ShapeReport report = ShapeReport.createForWrite(readableGraphs);
    try (MemoryAccount memory = deadline.getMemory().openChild("SHACL validation")) {
      TransactionData data =
          new TransactionData(base, transaction, lookup, models.values(), memory);
      Map<Long, Node> terms = new HashMap<>(data.nodesById);
      terms.putAll(
          context.readGraphNames(
              Sets.union(data.adds, data.retractions).stream()
                  .mapToLong(Key::fourth)
                  .filter(id -> !data.nodesById.containsKey(id)),
              base));
      Changes changes = new Changes(data.adds, data.retractions, terms, false, data);
      Map<Long, Boolean> emptinessByGraph = new HashMap<>();
      LongPredicate isGraphEmpty =
          graphId -> emptinessByGraph.computeIfAbsent(graphId, data::isGraphEmpty);
      models.forEach((binding, model) ->
          changes.validateBinding(binding, model, data, isGraphEmpty, readSet, report, deadline));
    }
    report.checkConforming("nothing was applied");
    if (remainingAtStart.minus(deadline.getRemaining()).compareTo(SLOW_VALIDATION_TIME) > 0) {
      slowValidation = new SlowValidation(rules.position(), List.copyOf(models.keySet()), position);
    }
    return new Submission.ShapeCheck(rules.position(), readSet.toArray(), position);
  }
}
