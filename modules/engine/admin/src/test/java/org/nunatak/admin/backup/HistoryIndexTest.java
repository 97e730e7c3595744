package org.nunatak.admin.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Longs;
import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.admin.ArchivedHistory;
import org.nunatak.admin.ChangeFeed.Change;
import org.nunatak.admin.ChangeFeed.Window;
import org.nunatak.admin.job.JobCheckpoint;
import org.nunatak.admin.storage.DirectoryStore;
import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.protocol.PatternSet;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.storage.key.Key;

class HistoryIndexTest {
  /** The records before it are of an earlier release. */
  private static final int FIRST_SEQUENCE = 5;

  private static final int UNINDEXED_COUNT = 3;
  private static final int RECORD_COUNT = FIRST_SEQUENCE + 256 + 2 * 16 + UNINDEXED_COUNT;
  private static final int SUBJECT_COUNT = 20_000;
  private static final int LENGTH = SyntheticArchive.POSITIONS_PER_RECORD;
  private static final Window ALL = new Window(0, Long.MAX_VALUE);

  @TempDir Path directory;

  private final Random random = new Random(1);
  private final List<Change> changes = new ArrayList<>();
  private final LongAdder readCount = new LongAdder();
  private SyntheticArchive archive;

  @BeforeEach
  void writeRecords() {
    ObjectStore store = new DirectoryStore(directory, /* isShared= */ false);
    archive =
        new SyntheticArchive(
            Reflection.newProxy(
                ObjectStore.class,
                (_, method, arguments) -> {
                  readCount.add(method.getName().startsWith("read") ? 1 : 0);
                  return method.invoke(store, arguments);
                }),
            new JobCheckpoint.HistoryStart(1, FIRST_SEQUENCE, FIRST_SEQUENCE * LENGTH, 0));
    for (int sequence = FIRST_SEQUENCE; sequence < RECORD_COUNT; sequence++) {
      List<Change> recordChanges = new ArrayList<>();
      // The run of 256 records has several frames.
      for (int row = sequence % 5 == 0 ? 0 : 400; row > 0; row--) {
        Key quad =
            new Key(1 + random.nextInt(SUBJECT_COUNT), 1 + sequence % 11, row, sequence % 13);
        recordChanges.add(
            new Change(sequence * LENGTH + 1 + random.nextInt(LENGTH), quad, random.nextBoolean()));
      }
      archive.writeRecord(sequence, recordChanges);
      changes.addAll(recordChanges);
    }
  }

  @Test
  void findsEveryMatchWithAbsentPartialCompleteAndDamagedRuns() throws IOException {
    checkQueries(5);
    archive.openIndex(100).writeRuns();
    checkQueries(5);
    archive.openIndex(RECORD_COUNT).writeRuns();
    checkQueries(100);
    List<Path> files =
        MoreFiles.listFiles(directory.resolve("archive-index")).stream().sorted().toList();
    for (Path file : files) {
      if (file.toString().endsWith("5-256.index") || random.nextInt(4) == 0) {
        Files.write(file, new byte[100]);
      }
    }
    checkQueries(5);
  }

  @Test
  void readsOnlyTheMatchingAndTheUnindexedRecords() {
    archive.openIndex(RECORD_COUNT).writeRuns();
    long subjectId = changes.getFirst().quad().first();
    long matchCount = changes.stream().filter(change -> change.quad().first() == subjectId).count();
    readCount.reset();

    long roundCount =
        archive
            .openIndex(RECORD_COUNT)
            .findRounds(
                new ArchivedHistory.Query(
                    ALL, new long[] {subjectId}, PatternSet.WILDCARD, null, null, null),
                true)
            .count();

    assertThat(roundCount).isBetween(1L, matchCount + UNINDEXED_COUNT);
    // Each of three runs has its list of frames, the subject's frame and the last one.
    assertThat(readCount.sum()).isLessThanOrEqualTo(roundCount + 3 * 3);
  }

  @Test
  void aMissingRecordFailsTheSearchesThatNeedIt() throws IOException {
    Files.delete(directory.resolve(new ArchiveRecord.Id(1, 21).getObjectName()));
    HistoryIndex index = archive.openIndex(RECORD_COUNT);
    index.writeRuns();

    assertThatThrownBy(() ->
            index
                .findRounds(
                    new ArchivedHistory.Query(
                        ALL, new long[] {1}, PatternSet.WILDCARD, null, null, null),
                    true)
                .toList())
        .isInstanceOf(CorruptDataException.class);
  }

  private void checkQueries(int queryCount) {
    HistoryIndex index = archive.openIndex(RECORD_COUNT);
    for (int count = 0; count < queryCount; count++) {
      long after = random.nextLong(RECORD_COUNT) * LENGTH + random.nextInt(-1, 2);
      long graphId = random.nextInt(13);
      ArchivedHistory.Query query =
          new ArchivedHistory.Query(
              random.nextBoolean()
                  ? ALL
                  : new Window(after, after + 1 + random.nextLong(50) * LENGTH),
              random.nextBoolean()
                  ? null
                  : random
                      .longs(1 + random.nextInt(3) * 100, 1, SUBJECT_COUNT)
                      .distinct()
                      .sorted()
                      .toArray(),
              random.nextInt(4) > 0 ? PatternSet.WILDCARD : 1 + random.nextInt(11),
              random.nextInt(4) > 0 ? null : new long[] {graphId},
              random.nextInt(4) > 0 ? null : id -> id >= graphId,
              random.nextInt(4) > 0 ? null : SyntheticArchive.getUser(after));
      boolean isNewestFirst = random.nextBoolean();

      List<Long> starts =
          index.findRounds(query, isNewestFirst).map(round -> round.getWindow().after()).toList();

      assertThat(isNewestFirst ? starts.reversed() : starts)
          .isSorted()
          .doesNotHaveDuplicates()
          .containsAll(
              changes.stream()
                  .filter(change -> isSelected(change, query))
                  .map(change -> (change.timestamp() - 1) / LENGTH * LENGTH)
                  .distinct()
                  .toList());
    }
  }

  private static boolean isSelected(Change change, ArchivedHistory.Query query) {
    Key quad = change.quad();
    return query.window().containsPosition(change.timestamp())
        && (query.subjectIds() == null || Longs.contains(query.subjectIds(), quad.first()))
        && (query.predicateId() == PatternSet.WILDCARD || query.predicateId() == quad.second())
        && (query.graphIds() == null || Longs.contains(query.graphIds(), quad.fourth()))
        && (query.graphFilter() == null || query.graphFilter().test(quad.fourth()))
        && (query.user() == null
            || query.user().equals(SyntheticArchive.getUser(change.timestamp())));
  }
}
