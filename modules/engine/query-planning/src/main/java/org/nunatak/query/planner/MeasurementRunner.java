package org.nunatak.query.planner;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.nunatak.gateway.read.RoundTrace;
import org.nunatak.protocol.Futures;
import org.nunatak.query.access.StatementSource;

/** Runs measurements on other nodes at the same time, so that they share their rounds. */
final class MeasurementRunner {
  private static final int MAX_THREAD_COUNT = 64;

  private MeasurementRunner() {}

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

  private static RoundTrace runInSequence(
      List<Consumer<StatementSource>> measurements, StatementSource source) {
    RoundTrace trace = new RoundTrace();
    return trace.traceRequest(() -> {
      measurements.forEach(measurement -> measurement.accept(source));
      return trace;
    });
  }
}
