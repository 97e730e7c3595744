package org.nunatak.bench.driver;

import java.io.IOException;
import java.time.Duration;
import org.nunatak.bench.graph.LifeScienceGraph;
import org.nunatak.bench.graph.Release;
import org.nunatak.bench.graph.ReleaseWriter;
import org.nunatak.bench.graph.Shard;
import org.nunatak.bench.http.HttpConnection;
import org.nunatak.bench.http.HttpResponse;

/** Loads consecutive nightly deltas until the run ends. The last load runs to completion. */
final class LoadStream {
  private static final Duration LOAD_TIMEOUT = Duration.ofMinutes(30);
  private static final long RETRY_DELAY_NANOS = 1_000_000_000;
  private static final int GENERATOR_PARALLELISM = 4;

  private final DriverContext context;
  private final LoadSettings settings;
  private int loadCount;
  private long tripleCount;
  private long lastCompletionNanos;

  LoadStream(DriverContext context, LoadSettings settings) {
    this.context = context;
    this.settings = settings;
  }

  /** Runs the loads and returns their figures. */
  Report.LoadSummary runLoads() throws InterruptedException {
    ReleaseTimeline timeline = context.timeline();
    for (int attempt = 0;
        getSendTime(0) < context.schedule().endNanos() && context.schedule().isRunning();
        attempt++) {
      Schedule.sleepUntil(getSendTime(0));
      LifeScienceGraph graph = timeline.getGraph(loadCount + 1);
      timeline.beginLoad(loadCount + 1);
      try {
        if (settings.command() == null) {
          postDelta(graph, attempt);
        } else {
          runCommand(graph, settings.command());
        }
        timeline.confirmState(++loadCount);
        tripleCount += graph.getLastRelease().getTripleCount();
        lastCompletionNanos = System.nanoTime();
      } catch (IOException e) {
        context.problems().addError("load", String.valueOf(e.getMessage()));
        Schedule.sleepUntil(System.nanoTime() + RETRY_DELAY_NANOS);
      }
    }
    double seconds =
        (Math.max(lastCompletionNanos, getSendTime(0)) - context.schedule().startNanos()) / 1e9;
    return new Report.LoadSummary(
        loadCount, tripleCount, loadCount == 0 ? 0 : tripleCount / seconds);
  }

  /** Returns when triple {@code index} of the current load is due. A late stream catches up. */
  private long getSendTime(long index) {
    double rate = settings.triplesPerSecond();
    return context.schedule().startNanos()
        + (rate == 0 ? 0 : (long) ((tripleCount + index) * 1e9 / rate));
  }

  private void postDelta(LifeScienceGraph graph, int attempt) throws IOException {
    ReleaseWriter writer = new ReleaseWriter(graph, GENERATOR_PARALLELISM);
    try (HttpConnection connection =
        new HttpConnection(
            settings.urls(), attempt, context.connectionSettings().withTimeout(LOAD_TIMEOUT))) {
      HttpResponse response =
          connection.sendTriples(output ->
              writer.writeShard(
                  Shard.WHOLE, output, count -> Schedule.sleepUntil(getSendTime(count))));
      if (!response.isSuccessful()) {
        throw new IOException(response.describe());
      }
    }
  }

  private static void runCommand(LifeScienceGraph graph, String command)
      throws IOException, InterruptedException {
    ProcessBuilder builder = new ProcessBuilder("sh", "-c", command).inheritIO();
    Release delta = graph.getLastRelease();
    builder.environment().put("NIGHT", Integer.toString(delta.getNight()));
    builder
        .environment()
        .put(
            "GENERATE_OPTIONS",
            "--triples %d --seed=%d --night %d --delta-triples %d%s"
                .formatted(
                    graph.getBaseRelease().getTripleCount(),
                    graph.getSeed(),
                    delta.getNight(),
                    delta.getTripleCount(),
                    switch (graph.getProfile()) {
                      case STANDARD -> "";
                      case OPAQUE -> " --opaque-iris";
                      case COMPACT -> " --compact";
                    }));
    int exitStatus = builder.start().waitFor();
    if (exitStatus != 0) {
      throw new IOException("--load-command exited with status " + exitStatus);
    }
  }
}
