package org.nunatak.bench.driver;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.DurableFiles;

/** The figures of one run. Latencies are in milliseconds, from the scheduled send time. */
public record Report(
    long baseTripleCount,
    double startEpochSeconds,
    double durationSeconds,
    double driverCoreCount,
    Map<String, StreamSummary> streams,
    @Nullable LoadSummary load,
    @Nullable Traffic traffic,
    long wrongAnswerCount,
    long uncheckedAnswerCount,
    long errorCount,
    List<String> problems) {

  /** A latency distribution. A failed request counts with the timeout as its latency. */
  public record Latency(long count, double mean, double p50, double p99, double max) {}

  /** One request and its latency. */
  public record Request(String shape, double startEpochSeconds, double latency) {}

  /**
   * The figures of one class of requests.
   *
   * @param worstWindowP99 the highest p99 of any 10 consecutive seconds
   * @param longestStall the longest time without a successful response
   * @param unsentCount scheduled requests that no client was free to send; they count as failed
   * @param sendDelayP99 how late the driver sent requests although a client was idle
   * @param endpoints the latencies by the host and port that received the requests
   * @param windows the latencies of each 10 seconds
   * @param requests every request of the analytic stream; empty for the others
   * @param p99BySecond the p99 of the requests scheduled in each second
   * @param p50BySecond their median
   */
  public record StreamSummary(
      double requestsPerSecond,
      Latency latency,
      double worstWindowP99,
      double geometricMeanP50,
      double longestStall,
      long errorCount,
      long unsentCount,
      double sendDelayP99,
      Map<String, Latency> shapes,
      Map<String, Latency> endpoints,
      List<Latency> windows,
      List<Request> requests,
      List<Double> p99BySecond,
      List<Double> p50BySecond) {}

  /**
   * The messages between nodes.
   *
   * @param requestsPerSecond calls and one-way messages, by method
   * @param roundsPerQuery the rounds of reads that a query waited for, by method
   * @param fractionsByMaximumRounds the fraction of the queries with at most that many rounds
   */
  public record Traffic(
      Map<String, Double> requestsPerSecond,
      Map<String, Double> roundsPerQuery,
      Map<Integer, Double> fractionsByMaximumRounds,
      Map<String, Phase> commitPhases) {}

  /** The duration of a phase of commits on all nodes. {@code p99Bound} is a histogram's bound. */
  public record Phase(double mean, double p99Bound) {
    @Override
    public String toString() {
      return String.format(Locale.ROOT, "%.2f (%.0f)", mean, p99Bound);
    }
  }

  /** The completed loads, including those of the warm-up. */
  public record LoadSummary(int loadCount, long tripleCount, double triplesPerSecond) {}

  public void writeJson(Path file) throws IOException {
    new ObjectMapper().writerWithDefaultPrettyPrinter().writeValue(file.toFile(), this);
    DurableFiles.syncFile(file);
  }

  public void printText(PrintWriter output, boolean includesShapes) {
    output.printf("%-30s %9s %9s %9s %9s%n", "latency in ms", "count", "p50", "p99", "max");
    streams.forEach((name, stream) -> {
      printLatency(output, name, stream.latency());
      if (includesShapes) {
        stream.shapes().forEach((shape, latency) -> printLatency(output, "  " + shape, latency));
      }
    });
    output.println();
    streams.forEach((name, stream) ->
        output.printf(
            Locale.ROOT,
            "%s: %.1f requests/s, worst 10 s p99 %.1f ms, geometric mean p50 %.2f ms, longest stall %.0f ms, %d failed, %d unsent, driver delay p99 %.1f ms%n",
            name,
            stream.requestsPerSecond(),
            stream.worstWindowP99(),
            stream.geometricMeanP50(),
            stream.longestStall(),
            stream.errorCount(),
            stream.unsentCount(),
            stream.sendDelayP99()));
    if (load != null) {
      output.printf(
          Locale.ROOT,
          "load: %.0f triples/s, %d triples in %d loads%n",
          load.triplesPerSecond(),
          load.tripleCount(),
          load.loadCount());
    }
    if (traffic != null) {
      printValues(
          output, "requests between nodes per second", "%s %.0f", traffic.requestsPerSecond());
      printValues(output, "read rounds per query", "%s %.3f", traffic.roundsPerQuery());
      printValues(
          output,
          "fraction of queries by read rounds",
          "up to %d: %.3f",
          traffic.fractionsByMaximumRounds());
      printValues(
          output, "commit phases in ms, mean (p99 at most)", "%s %s", traffic.commitPhases());
    }
    output.printf(Locale.ROOT, "driver: %.1f cores%n", driverCoreCount);
    problems.forEach(output::println);
    if (uncheckedAnswerCount > 0) {
      output.printf("%d analytic answers unchecked after --check-time%n", uncheckedAnswerCount);
    }
    output.printf("%d wrong answers, %d errors%n", wrongAnswerCount, errorCount);
    output.flush();
  }

  /** Prints the p50 and p99 of each stream for each second. */
  public void printTimeline(PrintWriter output) {
    output.print("second");
    streams.keySet().forEach(name -> output.printf(" %21s", name + " p50, p99"));
    output.println();
    for (int second = 0; second < durationSeconds; second++) {
      output.printf("%6d", second);
      for (StreamSummary stream : streams.values()) {
        output.printf(
            Locale.ROOT,
            " %12.1f %8.1f",
            Iterables.get(stream.p50BySecond(), second, 0.0),
            Iterables.get(stream.p99BySecond(), second, 0.0));
      }
      output.println();
    }
    output.println();
  }

  private static void printValues(
      PrintWriter output, String title, String entryFormat, Map<?, ?> values) {
    output.println(
        values.entrySet().stream()
            .map(entry -> String.format(Locale.ROOT, entryFormat, entry.getKey(), entry.getValue()))
            .collect(Collectors.joining(", ", title + ": ", "")));
  }

  private static void printLatency(PrintWriter output, String name, Latency latency) {
    output.printf(
        Locale.ROOT,
        "%-30s %9d %9.2f %9.2f %9.2f%n",
        name,
        latency.count(),
        latency.p50(),
        latency.p99(),
        latency.max());
  }
}
