package org.nunatak.verification;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.nunatak.bench.driver.LoadSettings;
import org.nunatak.bench.driver.Report;
import org.nunatak.bench.driver.StreamSettings;
import org.nunatak.bench.driver.WorkloadDriver;
import org.nunatak.bench.driver.WorkloadSettings;
import org.nunatak.bench.graph.LifeScienceGraph;
import org.nunatak.bench.graph.Profile;
import org.nunatak.bench.graph.ReleaseWriter;
import org.nunatak.bench.graph.Shard;
import org.nunatak.bench.http.ConnectionSettings;
import org.nunatak.bench.http.HttpConnection;
import org.nunatak.bench.http.HttpResponse;
import org.nunatak.bench.workload.KeyDistribution;
import org.nunatak.bench.workload.Shape;

/**
 * The working day of the workload driver, running beside the history clients until it is stopped.
 */
final class BackgroundWorkload {
  private static final Duration LOAD_TIMEOUT = Duration.ofMinutes(30);

  private final CompletableFuture<Boolean> stopSignal = new CompletableFuture<>();
  private final FutureTask<Report> report;

  private BackgroundWorkload(WorkloadSettings workload) {
    report = new FutureTask<>(() -> WorkloadDriver.runWorkload(workload, stopSignal));
  }

  /**
   * Loads a generated graph, and starts all streams at {@code intensity} times their full rates.
   */
  static BackgroundWorkload start(
      List<URI> nodeUrls,
      ConnectionSettings settings,
      long tripleCount,
      double intensity,
      double loadRate,
      long seed)
      throws IOException {
    List<URI> sparqlUrls = nodeUrls.stream().map(url -> url.resolve("/sparql")).toList();
    List<URI> dataUrls = nodeUrls.stream().map(url -> url.resolve("/data?default")).toList();
    ReleaseWriter writer =
        new ReleaseWriter(new LifeScienceGraph(1, tripleCount, Profile.STANDARD), 4);
    try (HttpConnection connection =
        new HttpConnection(dataUrls, 0, settings.withTimeout(LOAD_TIMEOUT))) {
      HttpResponse response =
          connection.sendTriples(output -> writer.writeShard(Shard.WHOLE, output, count -> {}));
      if (!response.isSuccessful()) {
        throw new IOException("loading the generated graph failed: " + response.describe());
      }
    }
    BackgroundWorkload workload =
        new BackgroundWorkload(
            new WorkloadSettings(
                sparqlUrls,
                settings,
                Duration.ZERO,
                Duration.ofDays(30),
                Integer.MAX_VALUE,
                ChronoUnit.FOREVER.getDuration(),
                null,
                seed,
                KeyDistribution.createZipf(0.9),
                Shard.WHOLE,
                0,
                0,
                false,
                false,
                new StreamSettings(
                    sparqlUrls,
                    scaleCount(400, intensity),
                    4_000 * intensity,
                    Shape.createInteractiveShapes()),
                new StreamSettings(
                    sparqlUrls, scaleCount(4, intensity), 0, Shape.createAnalyticShapes()),
                new StreamSettings(
                    sparqlUrls, scaleCount(150, intensity), 2_000 * intensity, List.of()),
                loadRate == 0 ? null : new LoadSettings(dataUrls, null, loadRate),
                null,
                List.of()));
    Thread.startVirtualThread(workload.report);
    return workload;
  }

  Report stop() throws IOException, InterruptedException {
    stopSignal.complete(true);
    try {
      return report.get();
    } catch (ExecutionException e) {
      throw new IOException("the workload driver failed: " + e.getCause(), e);
    }
  }

  private static int scaleCount(int count, double intensity) {
    return (int) Math.ceil(count * intensity);
  }
}
