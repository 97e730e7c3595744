import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Pattern;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.nunatak.bench.http.ConnectionSettings;
import org.nunatak.bench.http.HttpConnection;
import org.nunatak.bench.http.HttpResponse;
import org.nunatak.bench.http.SelectResult;
import org.nunatak.bench.workload.AnswerRows;

/**
 * Runs the LUBM queries in a closed loop, with random entities in place of those numbered 0. Each
 * answer must equal the first one that any store gave to the same query; ANSWER_FILE keeps those.
 * Arguments: QUERY_DIRECTORY UNIVERSITY_COUNT ANSWER_FILE QUERY_URLS WARMUP_SECONDS
 * DURATION_SECONDS SCENARIO, which is interactive or analytic.
 */
final class LubmDriver {
  /** The queries without a constant, and query 8, which returns every student of a university. */
  private static final List<Integer> ANALYTIC_QUERIES = List.of(2, 6, 8, 9, 14);

  private static final List<Integer> INTERACTIVE_QUERIES = List.of(1, 3, 4, 5, 7, 10, 11, 12, 13);
  private static final Pattern CONSTANT = Pattern.compile("([A-Z][A-Za-z]+)0(?=[.>])");
  private static final ConnectionSettings SETTINGS =
      new ConnectionSettings(Duration.ofMinutes(5), null, null);

  private final Map<Integer, String> templates = new TreeMap<>();
  private final Map<String, Integer> entityCounts;
  private final List<URI> urls;
  private final Map<String, String> answers = new ConcurrentHashMap<>();
  private final Set<String> earlierKeys;
  private final LongAdder comparedCount = new LongAdder();
  private final LongAdder differenceCount = new LongAdder();

  private LubmDriver(Path queryDirectory, int universityCount, Path answerFile, String urlList)
      throws IOException {
    for (int number = 1; number <= 14; number++) {
      templates.put(number, Files.readString(queryDirectory.resolve(number + ".rq")));
    }
    // The generator creates at least this many of each entity in its parent.
    entityCounts =
        Map.of(
            "University", universityCount,
            "Department", 15,
            "GraduateCourse", 30,
            "AssociateProfessor", 10,
            "AssistantProfessor", 8);
    urls = Arrays.stream(urlList.split(",")).map(URI::create).toList();
    for (String line : Files.readAllLines(answerFile)) {
      String[] fields = line.split("\t");
      answers.put(fields[0], fields[1]);
    }
    earlierKeys = Set.copyOf(answers.keySet());
  }

  public static void main(String[] arguments) throws Exception {
    Path answerFile = Path.of(arguments[2]);
    LubmDriver driver =
        new LubmDriver(
            Path.of(arguments[0]), Integer.parseInt(arguments[1]), answerFile, arguments[3]);
    int warmupSeconds = Integer.parseInt(arguments[4]);
    int durationSeconds = Integer.parseInt(arguments[5]);
    if (arguments[6].equals("analytic")) {
      driver.runClients(ANALYTIC_QUERIES, 1, warmupSeconds);
      driver.measureAnalyticQueries(durationSeconds);
    } else {
      driver.runClients(INTERACTIVE_QUERIES, 32, warmupSeconds);
      driver.measureInteractiveQueries(32, durationSeconds);
      driver.measureInteractiveQueries(400, durationSeconds);
    }
    Files.write(
        answerFile,
        driver.answers.entrySet().stream()
            .map(entry -> entry.getKey() + "\t" + entry.getValue())
            .toList());
    System.out.printf(
        "%s answers compared with earlier runs, %s differ%n",
        driver.comparedCount, driver.differenceCount);
    System.exit(driver.differenceCount.sum() == 0 ? 0 : 1);
  }

  private void measureInteractiveQueries(int clientCount, int seconds) throws Exception {
    long startNanos = System.nanoTime();
    Histogram latencies = new Histogram(3);
    runClients(INTERACTIVE_QUERIES, clientCount, seconds).values().forEach(latencies::add);
    System.out.printf(
        "%d clients: %.0f queries/s, p99 %.1f ms%n",
        clientCount,
        latencies.getTotalCount() * 1e9 / (System.nanoTime() - startNanos),
        latencies.getValueAtPercentile(99) / 1e3);
  }

  private void measureAnalyticQueries(int seconds) throws Exception {
    double logarithmSum = 0;
    for (var entry : runClients(ANALYTIC_QUERIES, 1, seconds).entrySet()) {
      double medianMillis = entry.getValue().getValueAtPercentile(50) / 1e3;
      System.out.printf("query %d: %.1f ms, ", entry.getKey(), medianMillis);
      logarithmSum += Math.log(medianMillis);
    }
    System.out.printf(
        "geometric mean %.1f ms%n", Math.exp(logarithmSum / ANALYTIC_QUERIES.size()));
  }

  /** Returns the latencies of each query in microseconds. Each client runs each query. */
  private Map<Integer, Histogram> runClients(List<Integer> queries, int clientCount, int seconds)
      throws Exception {
    Map<Integer, Histogram> latencies = new TreeMap<>();
    queries.forEach(number -> latencies.put(number, new ConcurrentHistogram(3)));
    long endNanos = System.nanoTime() + seconds * 1_000_000_000L;
    List<Future<?>> clients = new ArrayList<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 0; index < clientCount; index++) {
        int clientIndex = index;
        clients.add(executor.submit(() -> runClient(clientIndex, queries, endNanos, latencies)));
      }
    }
    for (Future<?> client : clients) {
      client.get();
    }
    return latencies;
  }

  private Void runClient(
      int clientIndex, List<Integer> queries, long endNanos, Map<Integer, Histogram> latencies)
      throws IOException {
    try (HttpConnection connection = new HttpConnection(urls, clientIndex, SETTINGS)) {
      for (int count = 0; count < queries.size() || System.nanoTime() < endNanos; count++) {
        int number = queries.get((clientIndex + count) % queries.size());
        latencies.get(number).recordValue(runQuery(connection, number) / 1_000);
      }
    }
    return null;
  }

  /** Checks the answer, and returns the nanoseconds until its last byte. */
  private long runQuery(HttpConnection connection, int number) throws IOException {
    StringBuilder key = new StringBuilder("query " + number);
    String text =
        CONSTANT
            .matcher(templates.get(number))
            .replaceAll(match -> {
              String kind = match.group(1);
              String entity = kind + ThreadLocalRandom.current().nextInt(entityCounts.get(kind));
              key.append(' ').append(entity);
              return entity;
            });
    long startNanos = System.nanoTime();
    HttpResponse response = connection.sendQuery(text, "");
    long latencyNanos = System.nanoTime() - startNanos;
    if (!response.isSuccessful()) {
      throw new IOException(key + " failed: " + response.describe());
    }
    checkAnswer(key.toString(), SelectResult.parse(response.body()).rows());
    return latencyNanos;
  }

  private void checkAnswer(String key, AnswerRows rows) {
    String actual = rows.getRows().size() + " rows with digest " + rows.computeDigest(false).hash();
    String expected = answers.computeIfAbsent(key, _ -> actual);
    comparedCount.add(earlierKeys.contains(key) ? 1 : 0);
    if (!expected.equals(actual)) {
      differenceCount.increment();
      if (differenceCount.sum() <= 5) {
        System.out.printf("%s: expected %s, actual %s%n", key, expected, actual);
      }
    }
  }
}
