package org.nunatak.admin.backup;

import com.google.common.base.Stopwatch;
import com.google.common.reflect.Reflection;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.nunatak.admin.ArchivedHistory;
import org.nunatak.admin.ChangeFeed.Change;
import org.nunatak.admin.ChangeFeed.Window;
import org.nunatak.admin.job.JobCheckpoint;
import org.nunatak.admin.storage.DirectoryStore;
import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.protocol.PatternSet;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;

/**
 * Indexes a synthetic archive, and finds the changes of subjects with empty caches. Each read of
 * the storage is delayed, as by a round trip to S3.
 *
 * <p>Arguments: a scratch directory, the numbers of records and of changes per record, and the
 * delay in milliseconds. See journal/archived-history.md.
 */
final class HistoryIndexBenchmark {
  private static final int SUBJECT_COUNT = 20_000_000;
  private static final int CHANGES_PER_SUBJECT = 5;

  /** Subject N + 1 is changed in this many records. */
  private static final int[] MATCH_COUNTS = {1, 10, 100, 1000};

  private HistoryIndexBenchmark() {}

  public static void main(String[] arguments) {
    ObjectStore store = new DirectoryStore(Path.of(arguments[0]), /* isShared= */ false);
    int recordCount = Integer.parseInt(arguments[1]);
    int changeCount = Integer.parseInt(arguments[2]);
    long delayMillis = Long.parseLong(arguments[3]);
    JobCheckpoint.HistoryStart start = new JobCheckpoint.HistoryStart(1, 0, 0, 0);
    SyntheticArchive archive = new SyntheticArchive(store, start);
    IntStream.range(0, recordCount)
        .parallel()
        .forEach(sequence ->
            archive.writeRecord(sequence, createChanges(sequence, recordCount, changeCount)));
    Stopwatch stopwatch = Stopwatch.createStarted();
    archive.openIndex(recordCount).writeRuns();
    System.out.println("indexed in " + stopwatch);
    LongAdder readCount = new LongAdder();
    SyntheticArchive remote =
        new SyntheticArchive(
            Reflection.newProxy(
                ObjectStore.class,
                (_, method, values) -> {
                  readCount.increment();
                  Thread.sleep(delayMillis);
                  return method.invoke(store, values);
                }),
            start);
    for (int run = 0; run < 3 * MATCH_COUNTS.length; run++) {
      long subjectId = 1L + run % MATCH_COUNTS.length;
      KeyInterval keys =
          new KeyInterval(new Key(subjectId, 0, 0, 0), new Key(subjectId + 1, 0, 0, 0));
      Window window = new Window(0, Long.MAX_VALUE);
      LongAdder matchCount = new LongAdder();
      stopwatch.reset().start();
      remote
          .openIndex(recordCount)
          .findRounds(
              new ArchivedHistory.Query(
                  window, new long[] {subjectId}, PatternSet.WILDCARD, null, null, null),
              true)
          .forEach(
              round -> round.scanChanges(keys, () -> window, true, _ -> matchCount.increment()));
      System.out.println(
          matchCount + " changes, " + readCount.sumThenReset() + " reads, " + stopwatch);
    }
  }

  private static List<Change> createChanges(int sequence, int recordCount, int changeCount) {
    SplittableRandom random = new SplittableRandom(sequence);
    long firstPosition = (long) sequence * SyntheticArchive.POSITIONS_PER_RECORD + 1;
    List<Change> changes = new ArrayList<>();
    while (changes.size() < changeCount) {
      long subjectId = random.nextLong(MATCH_COUNTS.length + 1, SUBJECT_COUNT);
      long position = firstPosition + random.nextInt(SyntheticArchive.POSITIONS_PER_RECORD);
      for (int row = 0; row < CHANGES_PER_SUBJECT; row++) {
        changes.add(
            new Change(
                position,
                new Key(subjectId, 1 + random.nextInt(50), random.nextLong(1L << 40), position % 4),
                false));
      }
    }
    for (int index = 0; index < MATCH_COUNTS.length; index++) {
      if ((long) sequence * MATCH_COUNTS[index] % recordCount < MATCH_COUNTS[index]) {
        changes.add(new Change(firstPosition, new Key(index + 1, 1, sequence, 0), false));
      }
    }
    return changes;
  }
}
