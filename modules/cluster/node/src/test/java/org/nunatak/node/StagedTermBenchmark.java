package org.nunatak.node;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.context.SubmissionAttempts;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.Submission;
import org.nunatak.protocol.TransactionId;
import org.nunatak.runtime.Deadline;
import org.nunatak.term.TermIds;

/**
 * Submits the staged batches of a large load to the leader of three nodes, with real threads,
 * sockets and timeouts. The batches consist of fingerprints only, so no replica stores a term.
 *
 * <p>Arguments: a scratch directory, the number of batches in flight, and the timeout in seconds.
 * See journal/stand-in-runs.md.
 */
final class StagedTermBenchmark {
  private static final int BATCH_TERM_COUNT = 38_000;
  private static final long BATCH_COUNT = 430_000_000 / BATCH_TERM_COUNT;
  private static final Duration SUBMISSION_TIMEOUT = Duration.ofSeconds(60);

  /** One term in this many is the same in {@link #SHARING_BATCH_COUNT} consecutive batches. */
  private static final int SHARED_TERM_INTERVAL = 20;

  private static final int SHARING_BATCH_COUNT = 100;

  private final Gateway gateway;
  private final List<LogRecord.StagedSpan> spans;
  private final ExecutorService sender =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("sender").daemon().factory());
  private final AtomicLong startedCount = new AtomicLong();
  private final AtomicLong orderedCount = new AtomicLong();
  private final AtomicLong refusedCount = new AtomicLong();
  private final AtomicLong failedCount = new AtomicLong();

  private StagedTermBenchmark(Gateway gateway) {
    this.gateway = gateway;
    List<Long> nodeIds =
        gateway.getClusterState().getNodes().stream().map(NodeInfo::getNodeId).toList();
    spans =
        IntStream.range(0, TermIds.SHARD_COUNT)
            .mapToObj(shard -> new LogRecord.StagedSpan(Span.ofShard(shard), nodeIds))
            .toList();
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory(Path.of(arguments[0]), "staged-terms");
    try (LocalCluster cluster = LocalCluster.start(directory, 3)) {
      new StagedTermBenchmark(cluster.getGateway(2))
          .measureAdmission(
              Integer.parseInt(arguments[1]), Duration.ofSeconds(Long.parseLong(arguments[2])));
    }
    MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  private void measureAdmission(int concurrency, Duration timeout) throws InterruptedException {
    long startNanos = System.nanoTime();
    long startTerm = gateway.getLeaderTracker().getTerm();
    IntStream.range(0, concurrency).forEach(_ -> sender.execute(this::submitBatch));
    LongArrayList latencies = new LongArrayList();
    while (orderedCount.get() < BATCH_COUNT && System.nanoTime() - startNanos < timeout.toNanos()) {
      latencies.add(measureLeaderLatency());
      Thread.sleep(10);
    }
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    latencies.unstableSort(null);
    System.out.printf(
        "%.2f million terms/s for %.0f s; batches: %d ordered, %d refused, %d failed; %d elections%n",
        orderedCount.get() * BATCH_TERM_COUNT / seconds / 1e6,
        seconds,
        orderedCount.get(),
        refusedCount.get(),
        failedCount.get(),
        gateway.getLeaderTracker().getTerm() - startTerm);
    System.out.printf(
        "a call to the leader's loop: p50 %.1f ms, p99 %.1f ms, maximum %.1f ms%n",
        latencies.getLong(latencies.size() / 2) / 1e6,
        latencies.getLong((int) (latencies.size() * 0.99)) / 1e6,
        latencies.getLong(latencies.size() - 1) / 1e6);
    printCpuTimes();
    System.gc();
    System.out.printf(
        "live heap: %d MB%n",
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() / 1_000_000);
    sender.shutdownNow();
  }

  private long measureLeaderLatency() {
    long startNanos = System.nanoTime();
    gateway
        .getLeaderClient()
        .call(LeaderMethods.GET_SUMMARY, gateway.getNodeId(), SUBMISSION_TIMEOUT)
        .handle((_, _) -> true)
        .join();
    return System.nanoTime() - startNanos;
  }

  private void printCpuTimes() {
    Map<String, Double> millisByPool = new TreeMap<>();
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      long cpuNanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
      millisByPool.merge(
          thread.getName().replaceAll("[-0-9]+$", ""),
          cpuNanos / 1e6 / Math.max(1, orderedCount.get()),
          Double::sum);
    }
    millisByPool.values().removeIf(millis -> millis < 0.1);
    millisByPool.forEach((name, millis) ->
        System.out.printf("%s: %.1f ms of CPU per ordered batch%n", name, millis));
  }

  private void submitBatch() {
    long batchNumber = startedCount.getAndIncrement();
    long position = gateway.getAppliedPosition();
    Submission submission =
        new Submission(
            new LogRecord.InternStaged(
                TransactionId.createRandom(new SplittableRandom(batchNumber)), List.of()),
            null,
            Attribution.NO_USER,
            0,
            position,
            new Submission.StagedOn(
                spans, createFingerprints(batchNumber), new long[TermIds.SHARD_COUNT], position));
    gateway
        .getLeaderClient()
        .submit(
            submission,
            new SubmissionAttempts(new Deadline(SUBMISSION_TIMEOUT, System::nanoTime), null))
        .handle((result, failure) ->
            failure != null
                ? failedCount
                : result instanceof Submission.Committed ? orderedCount : refusedCount)
        .thenAccept(AtomicLong::incrementAndGet)
        .thenRunAsync(this::submitBatch, sender);
  }

  /** Draws one fingerprint from each of equal intervals, so that they need no sorting. */
  private static long[] createFingerprints(long batchNumber) {
    SplittableRandom uniqueRandom = new SplittableRandom(batchNumber);
    SplittableRandom sharedRandom = new SplittableRandom(~(batchNumber / SHARING_BATCH_COUNT));
    long intervalLength = Long.divideUnsigned(-1, BATCH_TERM_COUNT);
    long[] fingerprints = new long[BATCH_TERM_COUNT];
    for (int index = 0; index < fingerprints.length; index++) {
      SplittableRandom random = index % SHARED_TERM_INTERVAL == 0 ? sharedRandom : uniqueRandom;
      fingerprints[index] =
          Long.MIN_VALUE + index * intervalLength + random.nextLong(intervalLength);
    }
    return fingerprints;
  }
}
