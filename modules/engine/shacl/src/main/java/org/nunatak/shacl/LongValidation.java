package org.nunatak.shacl;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.bulk.BulkCommits.RetractionCheck;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.gateway.snapshot.SnapshotService;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.PatternSet;
import org.nunatak.protocol.ShapeRules;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.storage.key.Key;

/**
 * The validation of a load, a new binding or a slow transaction, during which other commits go on.
 * It validates everything at one snapshot, and then only what later commits affect. Not
 * thread-safe.
 */
final class LongValidation implements AutoCloseable {
  /** A step of this duration may run while the leader holds back commits. */
  private static final Duration SHORT_STEP = Duration.ofMillis(50);

  /** One step that is slower than the one before may be noise. */
  private static final int SLOWER_STEP_LIMIT = 3;

  private static final Duration SNAPSHOT_TIMEOUT = Duration.ofSeconds(30);

  private final ShapeContext context;
  private final Map<ShapeRules.Binding, ShapeModel> models;
  private final LogRecord.@Nullable Publish load;
  private final GraphScope readableGraphs;
  private final Deadline deadline;
  private long[] graphPatterns = PatternSet.createUniversalPattern();
  private @Nullable RetractionCheck rebasedCheck;
  private @Nullable Transaction transaction;
  private @Nullable Snapshot validatedSnapshot;

  LongValidation(
      ShapeContext context,
      List<ShapeRules.Binding> bindings,
      LogRecord.@Nullable Publish load,
      GraphScope readableGraphs,
      Deadline deadline) {
    this.context = context;
    this.load = load;
    this.readableGraphs = readableGraphs;
    this.deadline = deadline;
    models = Maps.toMap(bindings, binding -> context.getModel(binding, deadline));
  }

  /**
   * Continues the validation of a transaction that is valid at {@code position}. Its terms must
   * have IDs at the positions of the later steps.
   */
  void resumeTransaction(Transaction validTransaction, long position) {
    transaction = validTransaction;
    validatedSnapshot = Futures.await(context.gateway.openPeerSnapshot(position));
  }

  /**
   * Marks the load as rebased, with its correction at the position of the first step. Must precede
   * that step.
   */
  void setRebasedCheck(@Nullable RetractionCheck check) {
    rebasedCheck = check;
  }

  /** Returns whether a step has succeeded at {@code position} or later. */
  boolean hasReachedPosition(long position) {
    return validatedSnapshot != null && validatedSnapshot.getTimestamp() >= position;
  }

  /**
   * Validates through the committed {@code position}, and then catches up with the log while the
   * steps become shorter. Returns the validated position, or throws {@code SHAPE_VIOLATION}.
   */
  long validateThrough(long position) {
    Duration step = runStep(position);
    int slowerStepCount = 0;
    while (step.compareTo(SHORT_STEP) > 0 && slowerStepCount < SLOWER_STEP_LIMIT) {
      Duration previousStep = step;
      step =
          runStep(
              Futures.await(
                  context.gateway.requestTimestamp(SnapshotService.NO_TICKET, SNAPSHOT_TIMEOUT),
                  deadline));
      slowerStepCount += step.compareTo(previousStep) >= 0 ? 1 : 0;
    }
    return requireNonNull(validatedSnapshot).getTimestamp();
  }

  /** Returns patterns that cover all statements on which the validation so far depends. */
  long[] listDependencies() {
    PatternSet patterns = PatternSet.createScope();
    long[] predicateIds =
        models.values().stream()
            .flatMapToLong(model -> model.streamPredicateIds(_ -> true))
            .toArray();
    for (Key graph : DataSource.listQuads(graphPatterns)) {
      for (long predicateId : predicateIds) {
        patterns.addPattern(
            new long[] {PatternSet.WILDCARD, predicateId, PatternSet.WILDCARD, graph.fourth()}, 0);
      }
    }
    // Any statement can create a graph in which a target node is invalid.
    if (models.values().stream()
        .anyMatch(model -> !model.dependencies.statesByTargetNode.isEmpty())) {
      patterns.addPatterns(graphPatterns);
    }
    return patterns.toArray();
  }

  /** Validates through {@code position} and no further. Returns the duration of the step. */
  Duration runStep(long position) {
    Snapshot previous = validatedSnapshot;
    if (hasReachedPosition(position)) {
      return Duration.ZERO;
    }
    Stopwatch stopwatch = Stopwatch.createStarted();
    Snapshot snapshot = Futures.await(context.gateway.openPeerSnapshot(position));
    try {
      validateSnapshot(previous, snapshot);
    } catch (RuntimeException | Error failure) {
      snapshot.close();
      throw failure;
    }
    close();
    validatedSnapshot = snapshot;
    return stopwatch.elapsed();
  }

  private void validateSnapshot(@Nullable Snapshot previous, Snapshot snapshot) {
    ShapeReport report = ShapeReport.createForWrite(readableGraphs);
    ClusterData data =
        new ClusterData(
            context.gateway, snapshot.getTimestamp(), load, rebasedCheck, true, deadline);
    try (MemoryAccount memory = deadline.getMemory().openChild("SHACL validation")) {
      TransactionData changedData =
          transaction == null
              ? null
              : new TransactionData(data, transaction, null, models.values(), memory);
      if (changedData != null) {
        graphPatterns = addAllReadGraphs(changedData.listGraphPatterns());
      }
      ParallelScan scan =
          new ParallelScan(
              context,
              models,
              data,
              changedData,
              report,
              () ->
                  Stream.concat(Stream.ofNullable(previous), Stream.of(snapshot))
                      .forEach(Snapshot::renewPin));
      if (previous == null && load == null) {
        scan.validateSnapshot();
      } else if (previous == null) {
        graphPatterns = scan.validateLoad(requireNonNull(load));
        // A later correction may restore any statement of the replaced graphs.
        graphPatterns = rebasedCheck == null ? graphPatterns : addAllReadGraphs(graphPatterns);
      } else if (graphPatterns.length > 0) {
        scan.validateDifference(previous.getTimestamp(), graphPatterns);
      }
    }
    report.checkConforming(
        load == null && transaction == null
            ? "the stored data violates the shapes, so they were not bound"
            : "the changes violate the bound shapes");
  }

  /** Adds all graphs of the bindings that have reference graphs. */
  private long[] addAllReadGraphs(long[] patterns) {
    PatternSet allPatterns = PatternSet.createScope().addPatterns(patterns);
    models
        .values()
        .forEach(
            model -> model.references.addReadGraphs(allPatterns, /* isReferenceChanged= */ true));
    return allPatterns.toArray();
  }

  @Override
  public void close() {
    if (validatedSnapshot != null) {
      validatedSnapshot.close();
    }
  }
}
