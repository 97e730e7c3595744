package org.nunatak.admin.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.admin.job.JobRequest;
import org.nunatak.admin.storage.DirectoryStore;
import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.protocol.AccessRules;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.ClockCorrection;
import org.nunatak.protocol.ClockState;
import org.nunatak.protocol.LeaderMethods.HistoryEntry;
import org.nunatak.protocol.LeaderMethods.HistoryPage;
import org.nunatak.protocol.LeaderMethods.SnapshotRange;
import org.nunatak.protocol.RuleVersion;
import org.nunatak.protocol.Timeline;

final class ArchiveReaderTest {
  private static final long NOW_MILLIS = 20_000;

  private ObjectStore store;

  private ArchiveRecord.Times lastTimes;
  private Timeline timeline = new Timeline(List.of());
  private List<SnapshotName> names = List.of();

  @BeforeEach
  void startArchive(@TempDir Path directory) {
    store = new DirectoryStore(directory, /* isShared= */ false);
    writeBackup(1, 10);
    writeRecord(new ArchiveRecord.Id(10, 0), 10, 20, 1000, 15);
  }

  @Test
  void findsTheRecordsThatWereStoredBehindTheCursorOfAListing() {
    for (int sequence = 1; sequence <= 4; sequence++) {
      appendRecord(List.of(), List.of());
    }
    List<ArchiveRecord.Id> expectedIds = new ArchiveReader(store).listIds();
    ObjectStore slowStore =
        Reflection.newProxy(
            ObjectStore.class,
            (_, method, arguments) ->
                method.getName().equals("listNames") && arguments[0].equals(ArchiveRecord.DIRECTORY)
                    ? List.of("0000000000000010-0000000004", "0000000000000010-0000000001")
                    : method.invoke(store, arguments));

    ArchiveReader reader = new ArchiveReader(slowStore);

    reader.checkComplete();
    assertThat(reader.listIds()).hasSize(5).isEqualTo(expectedIds);
    assertThat(reader.planLatest("")).isEqualTo(new ArchiveReader(store).planLatest(""));
  }

  @Test
  void aRecordWithoutTimesIsNotAssumedToPrecedeATime() {
    writeRecord(new ArchiveRecord.Id(10, 1), 20, 30, 1500);
    writeRecord(new ArchiveRecord.Id(10, 2), 30, 40, 1500, 35);
    assertThat(new ArchiveReader(store).planTime("", 2200, NOW_MILLIS).replay())
        .isEqualTo(new JobRequest.Replay(10, 0, 2, 10, 34, 15, List.of(), 2200));
  }

  @Test
  void aBackupAfterReleasedTimesIsNotAssumedToPrecedeATime() {
    writeBackup(2, 30);
    writeRecord(new ArchiveRecord.Id(10, 1), 20, 40, 1500, 35);

    assertThat(new ArchiveReader(store).planTime("", 2200, NOW_MILLIS))
        .isEqualTo(
            new JobRequest.Restore(
                "", 1, new JobRequest.Replay(10, 0, 1, 10, 34, 15, List.of(), 2200)));
  }

  @Test
  void theLastRecordOfACancelledArchiveMayOverlapTheNextArchive() {
    writeBackup(2, 18);
    writeRecord(new ArchiveRecord.Id(18, 0), 18, 30, 1800, 25);
    assertThat(new ArchiveReader(store).planLatest("").replay())
        .isEqualTo(new JobRequest.Replay(18, 0, 0, 18, 30, 30, List.of(), 0));
  }

  @Test
  void refusesATimeAtWhichTheClocksDisagreed() {
    appendRecord(List.of(21L, 24L), List.of(), createEntry(22, 1500), createEntry(25, 1500));
    appendRecord(List.of(31L), List.of(), createEntry(32, 4000), createEntry(35, 5000));

    assertRefused(1500, "clocks disagreed");
    assertRefused(3999, "clocks disagreed");
    assertThat(findPosition(1499)).isEqualTo(14);
    assertThat(findPosition(4000)).isEqualTo(34);
  }

  @Test
  void appliesACorrectionToTheRecordsBeforeIt() {
    ClockCorrection correction =
        new ClockCorrection(43, 9000, 3000, 1600, new ClockState.Jump(1500, 8000));
    appendRecord(List.of(), List.of(), createEntry(25, 8000));
    appendRecord(List.of(), List.of(), createEntry(35, 9000));
    appendRecord(
        List.of(),
        List.of(correction),
        createEntry(42, 3000),
        createEntry(43, 3000),
        createEntry(46, 4000));
    appendRecord(List.of(), List.of(), createEntry(55, 10_000));

    assertRefused(1601, "clock went back");
    assertRefused(8500, "clock went back");
    assertThat(LongStream.of(1600, 3000, 4000, 9000).map(this::findPosition))
        .containsExactly(24L, 45L, 54L, 54L);
  }

  @Test
  void refusesTheTimesBeforeACorrectionThatTheLogHasReleased() {
    appendRecord(List.of(), List.of(), createEntry(25, 8000));
    appendRecord(List.of(), List.of(), createEntry(35, 4000), createEntry(38, 5000));

    assertRefused(3000, "clock went back");
    assertThat(findPosition(4500)).isEqualTo(37);
  }

  @Test
  void refusesAPastTimeThatAnUncorrectedJumpHasSkipped() {
    appendRecord(List.of(), List.of(), createEntry(25, 900_000), createEntry(28, 910_000));

    assertRefused(1500, "clock jumped over it");
    assertRefused(NOW_MILLIS, "clock jumped over it");
    assertThat(LongStream.of(1499, 905_000).map(this::findPosition)).containsExactly(14L, 27L);
  }

  @Test
  void refusesATimeWithinARecordedJumpAfterItsEndHasPassed() {
    appendRecord(List.of(), List.of(), createEntry(25, 8000));
    writePage(
        new ArchiveRecord.Id(10, 2),
        30,
        new HistoryPage(
            List.of(createEntry(32, 9000)),
            40,
            List.of(),
            List.of(),
            List.of(new ClockState.Jump(2000, 8000)),
            List.of()));

    assertRefused(2001, "clock jumped over it");
    assertThat(LongStream.of(2000, 8000).map(this::findPosition)).containsExactly(24L, 31L);
  }

  @Test
  void refusesATimeThatTheSourceAbandonedAfterItsRecordWasArchived() {
    appendRecord(List.of(), List.of(), createEntry(22, 2000), createEntry(25, 3000));
    writePage(
        new ArchiveRecord.Id(10, 2),
        30,
        new HistoryPage(
            List.of(createEntry(32, 4000)),
            40,
            List.of(31L),
            List.of(),
            List.of(),
            List.of(new SnapshotRange(21, 31))));
    appendRecord(List.of(), List.of(), createEntry(45, 5000));

    assertRefused(1500, "clocks disagreed");
    assertRefused(2999, "clocks disagreed");
    assertThat(LongStream.of(1499, 4000).map(this::findPosition)).containsExactly(14L, 44L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesATimeThatTheSourceAbandonedUnderVersion4(boolean hasLaterRecord) {

    appendRecord(List.of(), List.of(), createEntry(22, 2000), createEntry(25, 3000));
    appendRecord(
        List.of(31L),
        List.of(ArchiveTimesBuilderTest.EMBEDDED_RANGE),
        createEntry(32, 4000),
        createEntry(35, 4500));
    if (hasLaterRecord) {
      appendRecord(List.of(), List.of(), createEntry(45, 5000));
    }

    assertRefused(1500, "clocks disagreed");
    assertRefused(2999, "clocks disagreed");
    assertThat(LongStream.of(1499, 4000).map(this::findPosition)).containsExactly(14L, 34L);
  }

  @Test
  void refusesATimeThatTheSourceAbandonedAfterTheEndOfItsArchive() {
    appendRecord(List.of(), List.of(), createEntry(22, 2000), createEntry(25, 3000));
    startLaterArchive(new SnapshotRange(21, 31));

    assertRefused(1500, "clocks disagreed");
    assertRefused(2999, "clocks disagreed");
    assertThat(LongStream.of(1499, 4000).map(this::findPosition)).containsExactly(14L, 44L);
  }

  @Test
  void anArchiveAfterARecoveryKeepsTheTimesOfTheLostCommits() {
    appendRecord(List.of(), List.of(), createEntry(22, 2000), createEntry(25, 3000));
    timeline = new Timeline(List.of(new Timeline.Fork(21, 1000)));
    startLaterArchive(new SnapshotRange(21, 31));

    assertThat(LongStream.of(1500, 2999).map(this::findPosition)).containsExactly(21L, 24L);
  }

  @Test
  void anArchiveThatStartedUnderAClockThatWasAheadHasTheTimesAfterTheCorrection() {
    writeBackup(2, 40);
    lastTimes = ArchiveRecord.Times.createEmpty(900_000);
    writePage(
        new ArchiveRecord.Id(40, 0),
        40,
        new HistoryPage(
            List.of(createEntry(45, 901_000)), 50, List.of(), List.of(), List.of(), List.of()));
    ClockCorrection correction =
        new ClockCorrection(52, 901_000, 5000, 2000, new ClockState.Jump(2000, 899_000));
    writePage(
        new ArchiveRecord.Id(40, 1),
        50,
        new HistoryPage(
            List.of(createEntry(52, 5000), createEntry(55, 6000), createEntry(58, 7000)),
            60,
            List.of(),
            List.of(correction),
            List.of(),
            List.of()));

    assertThat(LongStream.of(1499, 5000, 6000).map(this::findPosition))
        .containsExactly(14L, 54L, 57L);
    assertThatThrownBy(() -> findPosition(4999)).hasMessageContaining("the archive has a gap");
    assertRefused(900_500, "clock went back");
  }

  @Test
  void reportsAnArchiveWhoseFirstBackupIsLost() {
    writeBackup(2, 30);
    writeRecord(new ArchiveRecord.Id(40, 0), 40, 50, 4000, 45);
    writeBackup(3, 45);

    assertThatThrownBy(new ArchiveReader(store)::checkComplete)
        .hasMessageContaining("no backup of timestamp 40");
  }

  @Test
  void aReplayStartsBeforeADamagedManifest() {
    appendRecord(List.of(), List.of(), createEntry(25, 2500));
    JobRequest.Restore expectedPlan = new ArchiveReader(store).planTimestamp("", 25);
    store.createObject(BackupChain.getManifestName(2), new byte[40]);
    ArchiveReader reader = new ArchiveReader(store);

    assertThat(reader.planTimestamp("", 25)).isEqualTo(expectedPlan);
    assertThat(findPosition(2000)).isEqualTo(24);
    // The damaged backup may be later than the archive's end.
    assertThatThrownBy(() -> reader.planLatest("")).hasMessageContaining("2.manifest");
    assertThatThrownBy(() -> reader.planTimestamp("", 35)).hasMessageContaining("2.manifest");
  }

  @Test
  void skipsABackupOfAnotherHistory() {
    writeBackup(2, 500);
    timeline = new Timeline(List.of(new Timeline.Fork(22, 1000)));
    appendRecord(List.of(), List.of(), createEntry(25, 2500));

    assertThat(new ArchiveReader(store).planLatest(""))
        .isEqualTo(
            new JobRequest.Restore(
                "", 1, new JobRequest.Replay(10, 0, 1, 10, 30, 30, List.of(), 0)));
  }

  @Test
  void continuesTheBackupOfAnArchiveWhoseTimelineARestoreHasReplaced() {
    timeline = new Timeline(List.of(new Timeline.Fork(0, 1000)));
    appendRecord(List.of(), List.of(), createEntry(25, 2500));

    assertThat(new ArchiveReader(store).planTimestamp("", 1025).replay())
        .isEqualTo(new JobRequest.Replay(10, 0, 1, 10, 25, 25, List.of(), 0));
  }

  @Test
  void withoutAHistoryOfNamesATimeGetsThoseOfTheRoundsAroundIt() {
    SnapshotName dropped = new SnapshotName("dropped", 15, 1600);
    SnapshotName original = new SnapshotName("moved", 12, 1300);
    names = List.of(original, dropped);
    appendRecord(List.of(), List.of(), createEntry(25, 2500));
    names = List.of(new SnapshotName("moved", 25, 3400));
    appendRecord(List.of(), List.of());
    appendRecord(List.of(), List.of(), createEntry(45, 4500));

    assertThat(
            new CatalogReader(store).readCatalog(new ArchiveRecord.Id(10, 3), 44, 25, 3000).names())
        .containsExactlyInAnyOrder(original, dropped);
    assertThat(
            new CatalogReader(store).readCatalog(new ArchiveRecord.Id(10, 3), 44, 25, 3400).names())
        .containsAll(names)
        .doesNotContain(original);
  }

  @Test
  void aLaterArchiveOverridesTheWrongTimesOfAnEarlierOne() {
    appendRecord(List.of(), List.of(), createEntry(25, 8000));
    writeBackup(2, 40);
    writeRecord(new ArchiveRecord.Id(40, 0), 40, 50, 4000, 45);

    assertThat(findPosition(4200)).isEqualTo(44);
  }

  /** Starts an archive at position 40, whose source has abandoned {@code untimedRange}. */
  private void startLaterArchive(SnapshotRange untimedRange) {
    long timestamp = timeline.toTimestamp(40);
    writeBackup(2, timestamp);
    lastTimes = ArchiveRecord.Times.createEmpty(4000);
    writePage(
        new ArchiveRecord.Id(timestamp, 0),
        40,
        new HistoryPage(
            List.of(createEntry(45, 5000)),
            50,
            List.of(),
            List.of(),
            List.of(),
            List.of(untimedRange)));
  }

  private void writeBackup(int number, long snapshot) {
    Manifest.FORMAT.createValue(
        store,
        BackupChain.getManifestName(number),
        new Manifest(
            1,
            number,
            snapshot,
            new Attribution(0, "admin"),
            0,
            List.of(),
            List.of(),
            List.of(),
            AccessRules.EMPTY,
            List.of(),
            false,
            false));
  }

  /** The time of each commit is 100 ms times its position. */
  private void writeRecord(
      ArchiveRecord.Id id,
      long afterPosition,
      long throughPosition,
      long startMillis,
      long... commitPositions) {
    lastTimes = ArchiveRecord.Times.createEmpty(startMillis);
    List<HistoryEntry> entries =
        Arrays.stream(commitPositions)
            .mapToObj(position -> createEntry(position, 100 * position))
            .toList();
    writePage(
        id,
        afterPosition,
        new HistoryPage(entries, throughPosition, List.of(), List.of(), List.of(), List.of()));
  }

  /** Continues the first archive by ten positions. */
  private void appendRecord(
      List<Long> untimedSnapshots, List<ClockCorrection> corrections, HistoryEntry... entries) {
    long sequence = store.listNames(ArchiveRecord.DIRECTORY).size();
    writePage(
        new ArchiveRecord.Id(10, sequence),
        10 + 10 * sequence,
        new HistoryPage(
            List.of(entries),
            20 + 10 * sequence,
            untimedSnapshots,
            corrections,
            List.of(),
            List.of()));
  }

  private static HistoryEntry createEntry(long position, long epochMillis) {
    return new HistoryEntry(position, new Attribution(epochMillis, "writer"));
  }

  private long findPosition(long epochMillis) {
    return new ArchiveReader(store)
        .planTime("", epochMillis, NOW_MILLIS)
        .replay()
        .throughPosition();
  }

  private void assertRefused(long epochMillis, String expectedMessage) {
    assertThatThrownBy(() -> findPosition(epochMillis))
        .hasMessageContainingAll(expectedMessage, "to a timestamp");
  }

  private void writePage(ArchiveRecord.Id id, long afterPosition, HistoryPage page) {
    ArchiveTimesBuilder builder = new ArchiveTimesBuilder(lastTimes);
    builder.addPage(page);
    lastTimes = builder.buildTimes();
    ArchiveRecord.FORMAT.createValue(
        store,
        id.getObjectName(),
        new ArchiveRecord(
            1,
            timeline,
            afterPosition,
            page.lastPosition(),
            lastTimes,
            List.of(),
            List.of(),
            List.of(),
            names,
            List.of(new RuleVersion(0, AccessRules.EMPTY, List.of())),
            null,
            null,
            0));
  }
}
