package org.nunatak.query.planner;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.nunatak.gateway.read.RoundTrace;
import org.nunatak.protocol.Futures;
import org.nunatak.query.access.StatementSource;

/**
 * Runs measurements on other nodes at the same time, so that they share their rounds. Thread-safe.
 */
public final class MeasurementRunner {
  private static final int MAX_THREAD_COUNT = 64;

  /** Measurements that no query waits for run one after another, for this many plans at most. */
  private static final int MAX_BACKGROUND_RUN_COUNT = 4;

  /** Passes a source at a recent snapshot to an action. */
  public interface SourceProvider {
    void useSource(Consumer<StatementSource> action);
  }

  private final SourceProvider sources;
  private final Semaphore backgroundPermits = new Semaphore(MAX_BACKGROUND_RUN_COUNT);

  MeasurementRunner(SourceProvider sources) {
    this.sources = sources;
  }

  /** Returns or throws once all {@code measurements} have ended. */
  static void runConcurrently(
      List<Consumer<StatementSource>> measurements, StatementSource source) {
    if (measurements.isEmpty()) {
      return;
    }
    List<CompletableFuture<RoundTrace>> runs = new ArrayList<>();
    for (List<Consumer<StatementSource>> part :
        Lists.partition(measurements, Math.ceilDiv(measurements.size(), MAX_THREAD_COUNT))) {
      runs.add(
          CompletableFuture.supplyAsync(
              () -> runInSequence(part, source), Thread::startVirtualThread));
    }
    RoundTrace.recordConcurrentTraces("query.statistics", Futures.await(Futures.collect(runs)));
  }

  /** Starts {@code measurements} unless too many are running. A later plan asks for them again. */
  Future<?> runInBackground(List<Consumer<StatementSource>> measurements) {
    if (!backgroundPermits.tryAcquire()) {
      return CompletableFuture.completedFuture(null);
    }
    return CompletableFuture.runAsync(
            () -> sources.useSource(source -> runInSequence(measurements, source)),
            Thread::startVirtualThread)
        .whenComplete((_, _) -> backgroundPermits.release());
  }

  private static RoundTrace runInSequence(
      List<Consumer<StatementSource>> measurements, StatementSource source) {
    RoundTrace trace = new RoundTrace();
    return trace.traceRequest(() -> {
      measurements.forEach(measurement -> measurement.accept(source));
      return trace;
    });
  }
}
