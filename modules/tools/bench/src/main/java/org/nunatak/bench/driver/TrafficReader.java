package org.nunatak.bench.driver;

import com.google.common.collect.Maps;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.nunatak.bench.http.HttpConnection;
import org.nunatak.bench.http.HttpResponse;

/** Reads from the nodes' metrics how many rounds and calls the measured part of a run caused. */
final class TrafficReader {
  private static final Pattern SAMPLE =
      Pattern.compile(
          "^nunatak_(rpc_requests_total|query_read_rounds_total|query_rounds_bucket|commit_phase_seconds_sum)\\{\\w+=\"([^\"]+)\"} (\\S+)$",
          Pattern.MULTILINE);
  private static final String REQUESTS = "rpc_requests_total";
  private static final String ROUNDS = "query_read_rounds_total";
  private static final String ROUND_BUCKETS = "query_rounds_bucket";
  private static final String LAST_BUCKET = "+Inf";
  private static final String PHASE_SECONDS = "commit_phase_seconds_sum";
  private static final Pattern PHASE_BUCKET =
      Pattern.compile(
          "^nunatak_commit_phase_seconds_bucket\\{phase=\"(\\w+)\",le=\"([^\"]+)\"} (\\S+)$",
          Pattern.MULTILINE);

  private final DriverContext context;
  private final List<URI> metricsUrls;

  TrafficReader(DriverContext context, List<URI> metricsUrls) {
    this.context = context;
    this.metricsUrls = metricsUrls;
  }

  /** Waits for the end of the run. A node that does not answer both times is left out. */
  Report.Traffic measureTraffic() {
    Schedule.sleepUntil(context.schedule().measurementStartNanos());
    Map<URI, String> before = fetchMetrics();
    Schedule.sleepUntil(context.schedule().endNanos());
    Map<URI, String> after = fetchMetrics();
    before.keySet().retainAll(after.keySet());
    after.keySet().retainAll(before.keySet());
    return computeTraffic(before.values(), after.values(), context.schedule().getMeasuredSeconds());
  }

  /** Computes the traffic from the text of each node's metrics at two times. */
  static Report.Traffic computeTraffic(
      Collection<String> before, Collection<String> after, double seconds) {
    Table<String, String, Double> increases = TreeBasedTable.create();
    before.forEach(text -> addSamples(text, -1, increases));
    after.forEach(text -> addSamples(text, 1, increases));
    double queryCount = Math.max(1, increases.row(ROUND_BUCKETS).getOrDefault(LAST_BUCKET, 0.0));
    Map<Integer, Double> fractions = new TreeMap<>();
    increases
        .row(ROUND_BUCKETS)
        .forEach((bound, count) -> {
          if (!bound.equals(LAST_BUCKET)) {
            fractions.put((int) Double.parseDouble(bound), count / queryCount);
          }
        });
    return new Report.Traffic(
        divideValues(increases.row(REQUESTS), seconds),
        divideValues(increases.row(ROUNDS), queryCount),
        fractions,
        summarizePhases(increases));
  }

  /** The row of each phase in {@code increases} has the counts of its buckets. */
  private static Map<String, Report.Phase> summarizePhases(
      Table<String, String, Double> increases) {
    Map<String, Report.Phase> phases = new TreeMap<>();
    divideValues(increases.row(PHASE_SECONDS), 1e-3)
        .forEach((name, totalMillis) -> {
          Map<String, Double> buckets = increases.row(name);
          double count = buckets.getOrDefault(LAST_BUCKET, 0.0);
          if (count == 0) {
            return;
          }
          double p99Seconds =
              Maps.filterValues(buckets, value -> value >= 0.99 * count).keySet().stream()
                  .filter(bound -> !bound.equals(LAST_BUCKET))
                  .mapToDouble(Double::parseDouble)
                  .min()
                  .orElse(Double.POSITIVE_INFINITY);
          phases.put(name, new Report.Phase(totalMillis / count, p99Seconds * 1e3));
        });
    return phases;
  }

  private static Map<String, Double> divideValues(Map<String, Double> values, double divisor) {
    return new TreeMap<>(
        Maps.transformValues(
            Maps.filterValues(values, value -> value > 0), value -> value / divisor));
  }

  private static void addSamples(String text, int sign, Table<String, String, Double> sums) {
    Stream.of(SAMPLE, PHASE_BUCKET)
        .flatMap(pattern -> pattern.matcher(text).results())
        .forEach(sample ->
            sums.row(sample.group(1))
                .merge(sample.group(2), sign * Double.parseDouble(sample.group(3)), Double::sum));
  }

  private Map<URI, String> fetchMetrics() {
    Map<URI, String> textsByUrl = new ConcurrentHashMap<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      metricsUrls.forEach(url -> executor.execute(() -> fetchMetrics(url, textsByUrl)));
    }
    return textsByUrl;
  }

  private void fetchMetrics(URI url, Map<URI, String> textsByUrl) {
    try (HttpConnection connection =
        new HttpConnection(List.of(url), 0, context.connectionSettings())) {
      HttpResponse response = connection.sendGet();
      if (!response.isSuccessful()) {
        throw new IOException(response.describe());
      }
      textsByUrl.put(url, new String(response.body(), StandardCharsets.UTF_8));
    } catch (IOException failure) {
      context.problems().addError("metrics", String.valueOf(failure.getMessage()));
    }
  }
}
