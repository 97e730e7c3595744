package org.nunatak.storage;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.OverloadController;
import org.nunatak.runtime.SystemEnvironment;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.read.StatementCursor;
import org.nunatak.storage.read.StoreView;
import org.nunatak.storage.row.Retention;
import org.nunatak.storage.segment.SegmentEncoder;
import org.nunatak.storage.segment.SegmentFormat;

/**
 * Measures the CPU time of loads, reads and commits on one store. Arguments: the triple count and
 * the commit count. A third argument is a number of named snapshots, whose cost it then measures.
 * See docs/storage.md for the command.
 */
public final class StoreBenchmark {
  private static final List<IndexOrder> ORDERS =
      List.of(IndexOrder.SPO, IndexOrder.POS, IndexOrder.OSP);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final int COMMIT_TRIPLE_COUNT = 25;
  private static final int BATCH_SIZE = 1024;
  private static final long MEASUREMENT_NANOS = 500_000_000;
  private static final int ROUND_COUNT = 41;
  private static final Duration IDLE_COMPACTION_DURATION = Duration.ofSeconds(30);

  private final StatementStore store;
  private final SyntheticGraph graph;
  private final RandomGenerator random = new SplittableRandom(2);
  private final long[][] columns = new long[3][BATCH_SIZE];
  private final int[] prefixIndexes = new int[BATCH_SIZE];
  private final List<long[]> retractable = new ArrayList<>();
  private long timestamp = 1;

  private StoreBenchmark(StatementStore store, SyntheticGraph graph) {
    this.store = store;
    store.setClusterVersion(() -> SegmentFormat.COMPACT_CLUSTER_VERSION);
    this.graph = graph;
  }

  public static void main(String[] arguments) throws IOException {
    if (arguments.length > 2) {
      compareNamedSnapshots(arguments);
      return;
    }
    Path directory = Files.createTempDirectory("nunatak-store-benchmark");
    try (SystemEnvironment environment = new SystemEnvironment(directory);
        StatementStore store = LsmStore.open(environment, environment.getDisk(), 256 << 20)) {
      int subjectCount = Integer.parseInt(arguments[0]) / SyntheticGraph.PROPERTY_COUNT;
      StoreBenchmark benchmark = new StoreBenchmark(store, new SyntheticGraph(subjectCount));
      benchmark.loadGraph();
      benchmark.measureReads("after the load");
      benchmark.applyCommits(Integer.parseInt(arguments[1]));
      // An idle store would otherwise compact at full speed beside the measurements.
      recordSlowRequests(
          environment.getOverloadController(), environment.createEventLoop("requests"));
      benchmark.measureReads("after commits");
    } finally {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  /** Alternates between two stores with the same commits, of which the second has the names. */
  private static void compareNamedSnapshots(String[] arguments) throws IOException {
    Path directory = Files.createTempDirectory("nunatak-store-benchmark");
    try (SystemEnvironment environment = new SystemEnvironment(directory);
        StatementStore plainStore =
            LsmStore.open(environment, environment.getDisk().openDirectory("plain"), 256 << 20);
        StatementStore namedStore =
            LsmStore.open(environment, environment.getDisk().openDirectory("named"), 256 << 20)) {
      SyntheticGraph graph =
          new SyntheticGraph(Integer.parseInt(arguments[0]) / SyntheticGraph.PROPERTY_COUNT);
      StoreBenchmark plain = new StoreBenchmark(plainStore, graph);
      StoreBenchmark named = new StoreBenchmark(namedStore, graph);
      plain.loadGraph();
      named.loadGraph();
      int nameCount = Integer.parseInt(arguments[2]);
      List<Long> snapshots = new ArrayList<>();
      for (int index = 0; index < nameCount; index++) {
        snapshots.add(named.timestamp);
        plain.applyCommits(Integer.parseInt(arguments[1]) / nameCount);
        named.applyCommits(Integer.parseInt(arguments[1]) / nameCount);
        plainStore.setWatermark(plain.timestamp);
        namedStore.limitRetention(new Retention(named.timestamp, snapshots));
      }
      Uninterruptibles.sleepUninterruptibly(IDLE_COMPACTION_DURATION);
      System.out.printf(
          "without names: %s%nwith names: %s%n",
          plainStore.getStatistics(), namedStore.getStatistics());
      try (StoreView plainView = plainStore.openView();
          StoreView namedView = namedStore.openView()) {
        System.out.println("median ns without names, with names, and at the oldest name:");
        List<Map<String, LongSupplier>> variants =
            List.of(
                plain.prepareReads(plainView, plain.timestamp),
                named.prepareReads(namedView, named.timestamp),
                named.prepareReads(namedView, snapshots.getFirst()));
        variants
            .getFirst()
            .keySet()
            .forEach(label ->
                measureOperations(
                    label,
                    variants.stream().map(reads -> requireNonNull(reads.get(label))).toList()));
      }
    } finally {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private static void recordSlowRequests(OverloadController controller, EventLoop loop) {
    controller.recordRequest(Long.MAX_VALUE);
    loop.schedule(
        OverloadController.INTERVAL.dividedBy(4), () -> recordSlowRequests(controller, loop));
  }

  private void loadGraph() {
    long[][] triples = graph.generateTriples();
    int rowCount = triples[0].length;
    long segmentCount = 0;
    for (IndexOrder order : ORDERS) {
      long[][] keys = new long[3][];
      Arrays.setAll(keys, column -> triples[order.getQuadColumn(column)]);
      LongArrays.radixSort(keys);
      SegmentEncoder encoder = new SegmentEncoder(false, true);
      long byteCount = 0;
      long startNanos = THREADS.getCurrentThreadCpuTime();
      for (int row = 0; row < rowCount; row++) {
        encoder.add(keys[0][row], keys[1][row], keys[2][row], IndexOrder.DEFAULT_GRAPH, false);
        if (encoder.getRowCount() == SegmentEncoder.TARGET_ROW_COUNT || row == rowCount - 1) {
          byte[] segment = encoder.finish();
          byteCount += segment.length;
          store.stageSegment(1, segmentCount++, order, segment).join();
        }
      }
      System.out.printf(
          "%s: %.2f bytes/row, encoded in %.1f ns/row%n",
          order,
          (double) byteCount / rowCount,
          (double) (THREADS.getCurrentThreadCpuTime() - startNanos) / rowCount);
    }
    store.sealLoad(1, LongStream.range(0, segmentCount).toArray()).join();
    store.publishLoad(1, timestamp);
  }

  /** A third of the commits retract an earlier commit. */
  private void applyCommits(int commitCount) {

    CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
    CompletableFuture<Void> checkpoint = done;
    long applyNanos = 0;
    for (int commit = 0; commit < commitCount; commit++) {
      boolean isRetraction = commit % 3 == 2;
      long[] quads;
      if (isRetraction) {
        Collections.swap(retractable, random.nextInt(retractable.size()), retractable.size() - 1);
        quads = retractable.removeLast();
      } else {
        quads = generateCommit();
        retractable.add(quads);
      }
      timestamp++;
      long startNanos = THREADS.getCurrentThreadCpuTime();
      for (IndexOrder order : ORDERS) {
        long[] keys = new long[quads.length];
        Arrays.setAll(keys, i -> quads[i - i % 4 + order.getQuadColumn(i % 4)]);
        store.addVersions(StoreReads.createBatch(order, keys, timestamp, isRetraction));
      }
      applyNanos += THREADS.getCurrentThreadCpuTime() - startNanos;
      if (store.needsCheckpoint()) {
        checkpoint.join();
        checkpoint = store.checkpoint(new byte[0], done);
      }
    }
    checkpoint.join();
    long backgroundNanos = getBackgroundCpuNanos();
    // Waits for the required compactions, which keep one thread busy.
    for (long previousNanos = 0; backgroundNanos - previousNanos > MEASUREMENT_NANOS / 2; ) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(2 * MEASUREMENT_NANOS));
      previousNanos = backgroundNanos;
      backgroundNanos = getBackgroundCpuNanos();
    }

    System.out.println(store.getStatistics());
    double rowCount = (double) commitCount * COMMIT_TRIPLE_COUNT * ORDERS.size();
    System.out.printf(
        "commits: %.0f ns/row to apply, %.0f ns/row to flush and compact%n",
        applyNanos / rowCount, backgroundNanos / rowCount);
  }

  private static long getBackgroundCpuNanos() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("background"))
        .mapToLong(thread -> THREADS.getThreadCpuTime(thread.threadId()))
        .sum();
  }

  private long[] generateCommit() {
    long[] quads = new long[4 * COMMIT_TRIPLE_COUNT];
    int subject = 0;
    for (int triple = 0; triple < COMMIT_TRIPLE_COUNT; triple++) {
      subject = triple % 5 == 0 ? graph.drawSubject(random) : subject;
      int property = random.nextInt(1, SyntheticGraph.PROPERTY_COUNT);
      quads[4 * triple] = graph.getSubjectId(subject);
      quads[4 * triple + 1] = graph.getPredicateId(subject, property);
      quads[4 * triple + 2] = graph.getObjectId(subject, property, random);
    }
    return quads;
  }

  private void measureReads(String label) {
    System.out.println(label + ":");
    try (StoreView view = store.openView()) {
      prepareReads(view, timestamp)
          .forEach((name, operation) -> measureOperations(name, List.of(operation)));
    }
  }

  private Map<String, LongSupplier> prepareReads(StoreView view, long snapshot) {
    Map<String, LongSupplier> reads = new LinkedHashMap<>();
    reads.put("open a cursor and seek", prepareProbes(view, snapshot, 1, 1));
    reads.put("seek, 16 sorted", prepareProbes(view, snapshot, 16, graph.getSubjectCount()));
    reads.put(
        "seek, 1024 sorted", prepareProbes(view, snapshot, BATCH_SIZE, graph.getSubjectCount()));
    reads.put(
        "seek, 1024 sorted, dense", prepareProbes(view, snapshot, BATCH_SIZE, 2 * BATCH_SIZE));
    for (IndexOrder order : ORDERS) {
      reads.put("scan " + order, () -> scanOrder(view, snapshot, order));
    }
    return reads;
  }

  /** Returns an operation that looks up (subject, predicate) for subjects within {@code window}. */
  private LongSupplier prepareProbes(StoreView view, long snapshot, int probeCount, int window) {
    long[][] prefixes = new long[2][1 << 20];
    for (int from = 0; from < prefixes[0].length; from += probeCount) {
      int firstSubject = random.nextInt(graph.getSubjectCount() - window + 1);
      int property = random.nextInt(SyntheticGraph.PROPERTY_COUNT);
      for (int i = from; i < from + probeCount; i++) {
        int subject = firstSubject + random.nextInt(window);
        prefixes[0][i] = graph.getSubjectId(subject);
        prefixes[1][i] = graph.getPredicateId(subject, property);
      }
      LongArrays.quickSort(prefixes[0], prefixes[1], from, from + probeCount);
    }
    long[][] objectColumn = {null, null, columns[2]};
    return () -> {
      int probeTotal = 1 << 15;
      int first = random.nextInt(prefixes[0].length / probeTotal) * probeTotal;
      for (int from = first; from < first + probeTotal; from += probeCount) {
        StatementCursor cursor = view.openCursor(IndexOrder.SPO, snapshot);
        cursor.seekPrefixes(prefixes, 2, from, from + probeCount);
        int rowCount;
        do {
          rowCount = cursor.readMatches(objectColumn, prefixIndexes, 0, BATCH_SIZE);
        } while (rowCount == BATCH_SIZE);
      }
      return probeTotal;
    };
  }

  private long scanOrder(StoreView view, long snapshot, IndexOrder order) {
    StatementCursor cursor = view.openCursor(order, snapshot);
    cursor.seek(Key.MIN.toArray(), Key.MAX.toArray());
    long total = 0;
    for (int rowCount; (rowCount = cursor.read(columns, 0, BATCH_SIZE)) > 0; ) {
      total += rowCount;
    }
    return total;
  }

  /** Prints the median of alternating measurements. An operation returns its size. */
  private static void measureOperations(String label, List<LongSupplier> operations) {
    double[][] results = new double[operations.size()][ROUND_COUNT];
    for (int round = 0; round < ROUND_COUNT; round++) {
      for (int index = 0; index < results.length; index++) {
        long startNanos = THREADS.getCurrentThreadCpuTime();
        long unitCount = 0;
        while (THREADS.getCurrentThreadCpuTime() - startNanos
            < 2 * MEASUREMENT_NANOS / ROUND_COUNT) {
          unitCount += operations.get(index).getAsLong();
        }
        results[index][round] =
            (double) (THREADS.getCurrentThreadCpuTime() - startNanos) / unitCount;
      }
    }
    System.out.printf("  %-26s", label);
    for (double[] rounds : results) {
      Arrays.sort(rounds);
      System.out.printf(" %7.1f ns", rounds[ROUND_COUNT / 2]);
    }
    System.out.println();
  }
}
