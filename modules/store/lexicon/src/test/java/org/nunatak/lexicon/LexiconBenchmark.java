package org.nunatak.lexicon;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.nunatak.runtime.SystemEnvironment;
import org.nunatak.term.TermIds;

/**
 * Measures the wall time of interning and of lookups on one thread, also for a lexicon that is
 * larger than the page cache. Arguments: the term count and the number of terms per checkpoint. See
 * docs/storage.md for the command.
 */
public final class LexiconBenchmark {
  private static final int BATCH_SIZE = 1000;
  private static final int REPORT_COUNT = 8;
  private static final long MEASUREMENT_NANOS = 2_000_000_000;

  private final Lexicon lexicon;
  private final int termCount;
  private final SplittableRandom random = new SplittableRandom(1);

  /** The IDs of every sixteenth term. */
  private final LongArrayList sampleIds = new LongArrayList();

  private LexiconBenchmark(Lexicon lexicon, int termCount) {
    this.lexicon = lexicon;
    this.termCount = termCount;
  }

  public static void main(String[] arguments) throws IOException {
    Path directory = Files.createTempDirectory("nunatak-lexicon-benchmark");
    try (SystemEnvironment environment = new SystemEnvironment(directory);
        Lexicon lexicon = LexiconStore.open(environment, environment.getDisk(), 64 << 20)) {
      lexicon.setClusterVersion(() -> LexiconSegment.NAMESPACE_CLUSTER_VERSION);
      LexiconBenchmark benchmark = new LexiconBenchmark(lexicon, Integer.parseInt(arguments[0]));
      benchmark.internTerms(Integer.parseInt(arguments[1]));
      benchmark.measureLookups(1);
      benchmark.measureLookups(BATCH_SIZE);
      benchmark.measureScan();
    } finally {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private void internTerms(int checkpointTermCount) {
    CompletableFuture<Void> checkpoint = CompletableFuture.completedFuture(null);
    long startNanos = System.nanoTime();
    for (long count = BATCH_SIZE; count <= termCount; count += BATCH_SIZE) {
      long[] ids =
          lexicon.intern(TestTerms.createBatch(LongStream.range(count - BATCH_SIZE, count)));
      sampleIds.addElements(sampleIds.size(), ids, 0, BATCH_SIZE / 16);
      if (lexicon.needsCheckpoint() || count % checkpointTermCount == 0) {
        checkpoint.join();
        checkpoint = lexicon.checkpoint();
      }
      if (count % (termCount / REPORT_COUNT) == 0) {
        printRate("intern up to " + count, termCount / REPORT_COUNT, startNanos);
        startNanos = System.nanoTime();
      }
    }
    lexicon.checkpoint().join();
    long byteCount = IntStream.range(0, TermIds.SHARD_COUNT).mapToLong(lexicon::getByteCount).sum();
    System.out.printf("%.1f bytes/term%n", (double) byteCount / termCount);
  }

  private void measureLookups(int batchSize) {
    measureOperation(
        "ID to term", batchSize, () -> lexicon.getTerms(drawIds(batchSize), batchSize));
    measureOperation(
        "term to ID",
        batchSize,
        () -> lexicon.findIds(TestTerms.createBatch(random.longs(batchSize, 0, termCount))));
    measureOperation(
        "absent term",
        batchSize,
        () ->
            lexicon.findIds(
                TestTerms.createBatch(random.longs(batchSize, termCount, Long.MAX_VALUE))));
  }

  private void measureScan() {
    long startNanos = System.nanoTime();
    long total = 0;
    for (int shard = 1; shard < TermIds.SHARD_COUNT; shard += 8) {
      for (long index = 0; index < lexicon.getTermCount(shard); ) {
        index += lexicon.readTerms(shard, index, 1 << 20).getCount();
      }
      total += lexicon.getTermCount(shard);
    }
    printRate("scan", total, startNanos);
  }

  private long[] drawIds(int count) {
    return random.ints(count, 0, sampleIds.size()).mapToLong(sampleIds::getLong).toArray();
  }

  private static void measureOperation(String label, int batchSize, Runnable operation) {
    long startNanos = System.nanoTime();
    long total = 0;
    for (; System.nanoTime() - startNanos < MEASUREMENT_NANOS; total += batchSize) {
      operation.run();
    }
    printRate(label + ", batches of " + batchSize, total, startNanos);
  }

  private static void printRate(String label, long count, long startNanos) {
    System.out.printf(
        "%-32s %,10.0f terms/s%n", label, count * 1e9 / (System.nanoTime() - startNanos));
  }
}
