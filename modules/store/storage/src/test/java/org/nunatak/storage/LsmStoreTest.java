package org.nunatak.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.DamagedReplicaException;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.DiskAccount;
import org.nunatak.runtime.DiskFile;
import org.nunatak.runtime.FileDisk;
import org.nunatak.runtime.FileFormat;
import org.nunatak.runtime.StoreException;
import org.nunatak.simulatedruntime.SimulatedDisk;
import org.nunatak.simulatedruntime.SimulatedNode;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.storage.file.StoreDamage;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.RunCounts;
import org.nunatak.storage.read.StatementCursor;
import org.nunatak.storage.read.StoreView;
import org.nunatak.storage.read.TransferChunk;
import org.nunatak.storage.staging.OrderInterval;
import org.nunatak.storage.staging.Replacement;
import org.nunatak.storage.staging.SealCoverage;

class LsmStoreTest {
  private static final IndexOrder ORDER = IndexOrder.POS;
  private static final CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedNode node = simulation.addNode("node");
  private StatementStore store = openStore();

  @Test
  void addingAndRetractingTheSameKeysLeavesNothingBehind() {
    long[] keys = StoreReads.flattenKeys(createKeys(0, 1000));
    for (int timestamp = 1; timestamp <= 200; timestamp++) {
      store.addVersions(StoreReads.createBatch(ORDER, keys, timestamp, timestamp % 2 == 0));
      runMaintenance(Duration.ofMillis(10));
    }
    simulation.await(store.checkpoint(new byte[0], DONE));
    runMaintenance(Duration.ofSeconds(20));
    assertThat(store.getStatistics().currentBytes()).isZero();
    assertThat(readKeys(101)).hasSize(1000);

    store.setWatermark(200);
    runMaintenance(Duration.ofSeconds(20));
    assertThat(node.getDisk().listNames()).containsExactly("manifest");
    assertThatThrownBy(() -> readKeys(101))
        .isInstanceOfSatisfying(
            StoreException.class,
            failure ->
                assertThat(failure.getCode()).isEqualTo(StoreException.Code.SNAPSHOT_COLLECTED));
  }

  @Test
  void chunksImportedInAnyOrderAreExactAndNeedNoCompaction() {
    List<Key> keys = createKeys(0, 50_000);
    loadKeys(7, keys);
    List<TransferChunk> chunks = new ArrayList<>();
    Key end = keys.get(49_001);
    try (StoreView view = store.openView()) {
      for (Key start = keys.get(1_001); start.compareTo(end) < 0; start = chunks.getLast().end()) {
        chunks.add(view.exportChunk(ORDER, new KeyInterval(start, end), 0, Long.MAX_VALUE, 2_000));
      }
    }
    assertThat(chunks.stream().flatMap(chunk -> chunk.parts().stream()))
        .filteredOn(part -> part.firstRow() > 0)
        .hasSizeGreaterThan(3);

    store.dropInterval(ORDER, new KeyInterval(Key.MIN, Key.MAX));
    Collections.shuffle(chunks, new Random(1));
    chunks.forEach(chunk -> simulation.await(store.importVersions(ORDER, chunk)));
    assertThat(store.getStatistics().meanDepth()).isEqualTo(1);
    assertThat(readKeys(6)).isEmpty();

    simulation.await(store.checkpoint(new byte[0], DONE));
    store.close();
    store = openStore();
    assertThat(readKeys(7)).isEqualTo(keys.subList(1_001, 49_001));
  }

  @Test
  void omittedRunsHaveExactCountsAfterCommitsAndRestart() {
    Random random = new Random(1);
    List<Key> keys = new ArrayList<>();
    for (int run = 1; run <= 60; run++) {
      for (int row = (int) Math.pow(40_000, random.nextDouble()); row > 0; row--) {
        keys.add(
            new Key(1 + run / 20, run, row, run % 7 == 0 || random.nextInt(30_000) == 0 ? 5 : 0));
      }
    }
    loadKeys(1, keys);
    assertThat(verifyRunCounts(1)).isLessThan(keys.size() / 10);
    for (int timestamp = 2; timestamp <= 4; timestamp++) {
      List<Key> changed =
          new Random(timestamp / 2).ints(5, 0, keys.size()).mapToObj(keys::get).toList();
      store.addVersions(
          StoreReads.createBatch(
              ORDER, StoreReads.flattenKeys(changed), timestamp, timestamp % 2 == 0));
      verifyRunCounts(timestamp);
    }
    simulation.await(store.checkpoint(new byte[0], DONE));
    store.close();
    store = openStore();
    for (int snapshot = 1; snapshot <= 4; snapshot++) {
      verifyRunCounts(snapshot);
    }
  }

  /**
   * Compares the runs of each prefix length with the statements; returns the number of rows read.
   */
  private int verifyRunCounts(long snapshot) {
    List<Key> keys = readKeys(snapshot);
    int totalRowCount = 0;
    for (int length = 0; length <= 2; length++) {
      Multiset<Key> expected = HashMultiset.create();
      for (Key key : keys) {
        expected.add(
            new Key(length > 0 ? key.first() : 0, length > 1 ? key.second() : 0, 0, key.fourth()));
      }
      Multiset<Key> actual = HashMultiset.create();
      int limit = 7;
      long[][] buffers = new long[4][limit];
      long[][] columns = {
        length > 0 ? buffers[0] : null, length > 1 ? buffers[1] : null, null, buffers[3]
      };
      RunCounts counts = new RunCounts(length);
      try (StoreView view = store.openView()) {
        StatementCursor cursor = view.openCursor(ORDER, snapshot);
        cursor.setRunCounts(counts);
        cursor.seek(Key.MIN.toArray(), Key.MAX.toArray());
        for (int rowCount = limit; rowCount == limit; totalRowCount += rowCount) {
          counts.clearCounts(limit);
          rowCount = cursor.read(columns, 0, limit);
          for (int row = 0; row < rowCount; row++) {
            actual.add(StoreReads.getKey(buffers, row), 1 + (int) counts.getOmittedCounts()[row]);
          }
        }
      }
      assertThat(actual).isEqualTo(expected);
    }
    return totalRowCount;
  }

  @Test
  void repeatedLoadsShrinkToTheSizeOfAFreshOne() {
    loadKeys(1, createKeys(0, 50_000));
    long freshByteCount = node.getDisk().getUsedBytes();
    for (int load = 2; load <= 10; load++) {
      loadKeys(load, createKeys(0, 50_000));
      runMaintenance(Duration.ofSeconds(1));
      assertThat(store.getStatistics().meanDepth()).isEqualTo(1);
    }
    store.setWatermark(10);
    runMaintenance(Duration.ofSeconds(20));
    assertThat(node.getDisk().getUsedBytes()).isLessThan(freshByteCount * 5 / 4);
    assertThat(readKeys(10)).isEqualTo(createKeys(0, 50_000));
  }

  @Test
  void nightlyLoadsBesideCommitsRewriteTheStoreOnlyEveryThirdNight() {
    loadKeys(1, createKeys(0, 100_000));
    int timestamp = 1;
    for (int night = 1; night <= 3; night++) {
      assertThat(store.getStatistics().compactedRowCount()).isLessThan(20_000);
      int predicate = 100 + night;
      loadKeys(
          ++timestamp,
          IntStream.range(0, 5000)
              .mapToObj(index ->
                  new Key(
                      createKeys(20 * index, 20 * index + 1).getFirst().first(),
                      predicate,
                      index,
                      0))
              .distinct()
              .sorted()
              .toList());
      for (int second = 0; second < 30; second++) {
        store.addVersions(
            StoreReads.createBatch(
                ORDER, new long[] {1L << 40, 1, ++timestamp, 0}, timestamp, false));
        store.setWatermark(timestamp);
        runMaintenance(Duration.ofSeconds(1));
      }
    }
    assertThat(store.getStatistics().compactedRowCount()).isGreaterThan(100_000);
  }

  @Test
  void scatteredCommitsKeepTheDepthAndTheRewrittenRowsBounded() {
    loadKeys(1, createKeys(0, 200_000));
    Random random = new Random(1);
    for (int timestamp = 2; timestamp < 2000; timestamp++) {
      List<Key> keys =
          random
              .ints(100, 0, 200_000)
              .mapToObj(i -> new Key(i, 9, random.nextInt(1000), 0))
              .toList();
      store.addVersions(
          StoreReads.createBatch(ORDER, StoreReads.flattenKeys(keys), timestamp, false));
      runMaintenance(Duration.ofMillis(50));
      assertThat(store.getStatistics().meanDepth()).isLessThanOrEqualTo(5);
    }
    assertThat(store.getStatistics().compactedRowCount()).isLessThan(15 * 200_000);
  }

  @Test
  void committedRowsShrinkToTheSizeOfALoadOnceTheWatermarkPasses() {
    List<Key> keys = createKeys(0, 8000);
    for (int i = 0; i < keys.size(); i++) {
      store.addVersions(
          StoreReads.createBatch(ORDER, keys.get(i).toArray(), 1000L * (i + 1), false));
    }
    simulation.await(store.checkpoint(new byte[0], DONE));
    store.setWatermark(1000L * keys.size());
    runMaintenance(Duration.ofSeconds(20));
    assertThat(store.getStatistics().currentBytes())
        .isEqualTo(StoreReads.encodeLoadSegment(keys, false).length);
  }

  @Test
  void aLongRetentionKeepsEverySnapshotInABoundedNumberOfFiles() {
    int commitCount = 1600;
    for (int timestamp = 1; timestamp <= commitCount; timestamp++) {
      store.addVersions(
          StoreReads.createBatch(
              ORDER,
              StoreReads.flattenKeys(createKeys(timestamp, timestamp + 2)),
              timestamp,
              false));
      store.addVersions(
          StoreReads.createBatch(
              ORDER,
              StoreReads.flattenKeys(createKeys(timestamp - 1, timestamp)),
              timestamp,
              true));
      simulation.await(store.checkpoint(new byte[0], DONE));
    }
    runMaintenance(Duration.ofSeconds(20));
    assertThat(node.getDisk().listNames()).hasSizeBetween(1000, 1050);
    for (int snapshot = 1; snapshot <= commitCount; snapshot++) {
      assertThat(readKeys(snapshot)).isEqualTo(createKeys(snapshot, snapshot + 2));
    }
  }

  @Test
  void runsOfALargeMemtableMergeWithoutLosingRows() {
    store = LsmStore.open(node.getEnvironment(), node.getDisk(), 1 << 30);
    List<Key> keys = new ArrayList<>(createKeys(0, 100_000));
    Collections.shuffle(keys, new Random(1));
    int timestamp = 0;
    for (List<Key> batch : Lists.partition(keys, 50)) {
      store.addVersions(
          StoreReads.createBatch(ORDER, StoreReads.flattenKeys(batch), ++timestamp, false));
      simulation.runFor(Duration.ofNanos(timestamp % 700 == 0 ? 1_000_000_000 : 1));
    }
    assertThat(readKeys(timestamp)).isEqualTo(createKeys(0, 100_000));
    assertThat(readKeys(1000)).isEqualTo(keys.subList(0, 50_000).stream().sorted().toList());
  }

  @Test
  void oldViewsMoveTheirMemtablesToDiskWithoutDisturbingTheirCursors() {
    List<StoreView> views = new ArrayList<>();
    List<StatementCursor> cursors = new ArrayList<>();
    long[][] columns = new long[4][3000];
    for (int i = 0; i < 20; i++) {
      store.addVersions(
          StoreReads.createBatch(
              ORDER, StoreReads.flattenKeys(createKeys(3000 * i, 3000 * (i + 1))), i + 1, false));
      views.add(store.openView());
      cursors.add(views.getLast().openCursor(ORDER, i + 1));
      cursors.getLast().seek(new long[] {3000L * i, 0, 0, 0}, Key.MAX.toArray());
      cursors.getLast().read(columns, 0, 100);
      simulation.await(store.checkpoint(new byte[0], DONE));
    }
    assertThat(node.getDisk().listNames())
        .filteredOn(name -> name.endsWith(".tmp"))
        .hasSizeGreaterThan(3);
    for (int i = 0; i < 20; i++) {
      int rowCount = cursors.get(i).read(columns, 0, 3000);
      assertThat(
              IntStream.range(0, rowCount)
                  .mapToObj(row -> StoreReads.getKey(columns, row))
                  .toList())
          .isEqualTo(createKeys(3000 * i + 100, 3000 * (i + 1)));
      views.get(i).close();
    }
    runMaintenance(Duration.ofSeconds(1));
    assertThat(node.getDisk().listNames()).noneMatch(name -> name.endsWith(".tmp"));
  }

  @Test
  void damageToASpilledMemtableFailsOnlyTheViewsThatReadIt(@TempDir Path directory) {
    Disk disk = new FileDisk(directory);
    store = LsmStore.open(node.getEnvironment(), disk, 1 << 20);
    store.addVersions(
        StoreReads.createBatch(ORDER, StoreReads.flattenKeys(createKeys(0, 10_000)), 1, false));
    try (StoreView view = store.openView()) {
      simulation.await(store.checkpoint(new byte[0], DONE));
      simulation.await(store.checkpoint(new byte[0], DONE));
      String name =
          disk.listNames().stream().filter(other -> other.endsWith(".tmp")).findAny().orElseThrow();
      try (DiskFile file = disk.openFile(name)) {
        file.write(4096, ByteBuffer.allocate(8));
      }
      assertThatThrownBy(
              () -> StoreReads.readKeys(view.openCursor(ORDER, 1), KeyInterval.ALL, 1000))
          .isInstanceOf(DamagedReplicaException.class);
    }
    assertThat(readKeys(1)).isEqualTo(createKeys(0, 10_000));
    store.close();
  }

  @Test
  void aSpillWithoutDiskSpaceFailsOnlyTheOldestViews() {
    store.addVersions(
        StoreReads.createBatch(ORDER, StoreReads.flattenKeys(createKeys(0, 10_000)), 1, false));
    try (StoreView oldView = store.openView()) {
      setFreeBytes(300_000);
      store.checkpoint(new byte[0], DONE);
      store.addVersions(
          StoreReads.createBatch(
              ORDER, StoreReads.flattenKeys(createKeys(10_000, 10_010)), 2, false));
      simulation.runFor(Duration.ofSeconds(1));
      try (StoreView newView = store.openView()) {
        simulation.await(store.checkpoint(new byte[0], DONE));
        simulation.await(store.checkpoint(new byte[0], DONE));

        assertThatThrownBy(
                () -> StoreReads.readKeys(oldView.openCursor(ORDER, 1), KeyInterval.ALL, 1000))
            .isInstanceOf(DamagedReplicaException.class)
            .hasMessageContaining("free disk space");
        assertThat(StoreReads.readKeys(newView.openCursor(ORDER, 2), KeyInterval.ALL, 1000))
            .isEqualTo(createKeys(0, 10_010));
      }
    }
    assertThat(readKeys(1)).isEqualTo(createKeys(0, 10_000));
  }

  @Test
  void aCompactionThatDoesNotFitTheDiskDoesNotBlockASmallerOne() {
    loadKeys(1, createKeys(0, 8192));
    long largeBytes = store.getStatistics().currentBytes();
    store.setDiskAccount(
        new DiskAccount(() -> DiskAccount.Floor.COMPACTION.getByteCount() + largeBytes));
    loadKeys(2, createKeys(10_000, 11_000));
    for (List<Key> keys : List.of(createKeys(0, 8192), createKeys(10_000, 10_600))) {
      store.addVersions(StoreReads.createBatch(ORDER, StoreReads.flattenKeys(keys), 3, true));
    }
    store.setWatermark(3);

    runMaintenance(Duration.ofMinutes(1));

    assertThat(store.getStatistics().compactedRowCount()).isBetween(1600L, 8191L);
    assertThat(readKeys(3)).isEqualTo(createKeys(10_600, 11_000));
  }

  @Test
  void aFlushAndAPublicationSucceedBesideADamagedBlock(@TempDir Path directory) {
    Disk disk = new FileDisk(directory);
    store = LsmStore.open(node.getEnvironment(), disk, 1 << 24, 8192);
    loadKeys(1, createKeys(8100, 8300));
    String name = findSegmentName(disk);
    try (DiskFile file = disk.openFile(name)) {
      file.write(100, ByteBuffer.allocate(100));
    }

    // The retraction of a flushed add probes the block, and a second segment splits its partition.
    store.addVersions(
        StoreReads.createBatch(ORDER, StoreReads.flattenKeys(createKeys(0, 20_000)), 2, false));
    store.addVersions(
        StoreReads.createBatch(ORDER, StoreReads.flattenKeys(createKeys(8200, 8201)), 3, true));
    simulation.await(store.checkpoint(new byte[0], DONE));
    loadKeys(4, createKeys(10, 30_000));

    assertThat(store.findDamage().fileNames()).containsExactly(name);
    store.dropDamage(store.findDamage());
    assertThat(readKeys(4))
        .isEqualTo(
            Stream.concat(createKeys(0, 8100).stream(), createKeys(8300, 30_000).stream())
                .toList());
    store.close();
  }

  @Test
  void aDamagedBlockCostsOnlyTheKeysOfItsFile() {
    loadKeys(1, createKeys(0, 1000));
    String name = findSegmentName(node.getDisk());
    loadKeys(2, createKeys(1000, 2000));
    node.getDisk().corruptByte(name, 100);
    store.verifyAllFiles();

    StoreDamage damage = store.findDamage();
    assertThat(damage.fileNames()).containsExactly(name);
    store.dropDamage(damage);
    assertThat(readKeys(2)).isEqualTo(createKeys(1000, 2000));
    assertThat(store.findDamage().isEmpty()).isTrue();
  }

  @Test
  void recoveryReportsASegmentThatWasReplacedByAnother() {
    loadKeys(1, createKeys(0, 1000));
    simulation.await(store.checkpoint(new byte[0], DONE));
    String name = findSegmentName(node.getDisk());
    node.crash();
    node.restart();
    node.getDisk().delete(name);
    try (DiskFile file = node.getDisk().openFile(name)) {
      file.write(0, ByteBuffer.wrap(StoreReads.encodeLoadSegment(createKeys(1, 1001), false)));
    }
    store = openStore();
    assertThat(store.findDamage().intervals()).isEqualTo(Map.of(ORDER, List.of(KeyInterval.ALL)));
  }

  @Test
  void damageAfterAReadIsFoundByTheNextRead(@TempDir Path directory) {
    Disk disk = new FileDisk(directory);
    store = LsmStore.open(node.getEnvironment(), disk, 1 << 20);
    loadKeys(1, createKeys(0, 1000));
    assertThat(readKeys(1)).hasSize(1000);
    try (DiskFile file = disk.openFile(findSegmentName(disk))) {
      file.write(100, ByteBuffer.allocate(100));
    }

    assertThatThrownBy(() -> readKeys(1))
        .extracting(failure -> StoreException.from(failure).getCode())
        .isEqualTo(StoreException.Code.UNAVAILABLE);
    assertThat(store.findDamage().fileNames()).containsExactly(findSegmentName(disk));
    store.close();
  }

  @Test
  void aTruncatedMappedSegmentIsDamage(@TempDir Path directory) {
    Disk disk = new FileDisk(directory);
    store = LsmStore.open(node.getEnvironment(), disk, 1 << 20);
    loadKeys(1, createKeys(0, 1000));
    try (DiskFile file = disk.openFile(findSegmentName(disk))) {
      file.truncate(0);
    }
    store.checkFileSizes();

    store.dropDamage(store.findDamage());
    assertThat(readKeys(1)).isEmpty();
    store.close();
  }

  @Test
  void aDamagedSealIsNotConfirmedAgainButStillPublished(@TempDir Path directory) {
    Disk disk = new FileDisk(directory);
    store = LsmStore.open(node.getEnvironment(), disk, 1 << 20);
    sealKeys(1, createKeys(0, 1000));
    try (DiskFile file = disk.openFile(findSegmentName(disk))) {
      file.truncate(0);
    }
    store.checkFileSizes();
    store.dropDamage(store.findDamage());

    assertThatThrownBy(() -> simulation.await(store.sealLoad(1, new long[] {0})))
        .hasMessageContaining("damaged segment");
    assertThat(store.listSeals()).isEmpty();
    assertThat(store.publishLoad(1, 1)).isTrue();
    assertThat(store.findDamage().intervals()).containsOnlyKeys(ORDER);
    store.close();
  }

  @Test
  void aSealThatReplacesADamagedOneIsNotDeletedAsUnused() {
    sealKeys(1, createKeys(0, 1000));
    node.crash();
    node.restart();
    node.getDisk().corruptByte("1.load", 30);
    store = openStore();
    store.dropDamage(store.findDamage());
    loadKeys(1, createKeys(0, 1000));

    store.deleteUnusedFiles();
    store.deleteUnusedLoadFiles();

    assertThat(node.getDisk().listNames()).contains("1.load");
  }

  private static String findSegmentName(Disk disk) {
    return Iterables.getOnlyElement(
        disk.listNames().stream().filter(name -> name.endsWith(".segment")).toList());
  }

  @Test
  void refusesADamagedSegmentAndAnIncompleteLoad() {
    byte[] segment = StoreReads.encodeLoadSegment(createKeys(0, 1000), false);
    segment[100] ^= 1;
    assertThatThrownBy(() -> simulation.await(store.stageSegment(1, 0, ORDER, segment)))
        .hasMessageContaining("checksum");
    assertThatThrownBy(() -> simulation.await(store.sealLoad(1, new long[] {0})))
        .hasMessageContaining("not staged");
    assertThat(store.publishLoad(1, 1)).isFalse();
  }

  @Test
  void aReplacementWritesOnlyTheDifferenceAndNothingWhereItIsIncomplete() {
    loadKeys(1, createKeys(0, 300));
    simulation.await(
        store.stageSegment(2, 0, ORDER, StoreReads.encodeLoadSegment(createKeys(0, 300), true)));
    // Two sessions may stage the same add. The adds from 200 on are in a segment that is missing.
    for (int segmentId = 1; segmentId <= 2; segmentId++) {
      simulation.await(
          store.stageSegment(
              2, segmentId, ORDER, StoreReads.encodeLoadSegment(createKeys(100, 200), false)));
    }
    KeyInterval incomplete = new KeyInterval(createKeys(200, 201).getFirst(), Key.MAX);
    simulation.await(
        store.sealLoad(
            2,
            new long[] {0, 1, 2},
            SealCoverage.ALL,
            new Replacement(List.of(new OrderInterval(ORDER, incomplete)))));
    assertThat(store.publishLoad(2, 2)).isTrue();

    assertThat(readKeys(2)).isEqualTo(createKeys(100, 300));
    try (StoreView view = store.openView()) {
      assertThat(createKeys(100, 300)).allMatch(key -> view.getLastChange(ORDER, key, 2) == 1);
    }
  }

  @Test
  void aRecoveredSealAnswersOnlyForItsCoverage() {
    KeyInterval covered = new KeyInterval(Key.MIN, createKeys(100, 101).getFirst());
    simulation.await(
        store.stageSegment(1, 0, ORDER, StoreReads.encodeLoadSegment(createKeys(0, 100), false)));
    simulation.await(
        store.sealLoad(
            1, new long[] {0}, new SealCoverage(List.of(new OrderInterval(ORDER, covered))), null));
    node.kill();
    node.restart();
    store = openStore();

    assertThat(store.exportLoadRows(1, ORDER, covered, 1 << 20).end()).isEqualTo(covered.end());
    assertThatThrownBy(() -> store.exportLoadRows(1, ORDER, KeyInterval.ALL, 1 << 20))
        .hasMessageContaining("not sealed here");
    assertThatThrownBy(() -> store.findCollision(1, KeyInterval.ALL, 0, 1, List.of()))
        .hasMessageContaining("not sealed here");
    assertThat(store.publishLoad(1, 1)).isTrue();
    assertThat(store.hasPublishedRows(1, ORDER, covered)).isTrue();
    assertThat(store.hasPublishedRows(1, ORDER, KeyInterval.ALL)).isFalse();
  }

  @Test
  void aSealedLoadGivesItsSegmentsUntilItIsPublished() {
    // The first two are merged, and the third is published as it is.
    List<byte[]> segments =
        Stream.of(createKeys(0, 100), createKeys(50, 150), createKeys(200, 300))
            .map(keys -> StoreReads.encodeLoadSegment(keys, false))
            .toList();
    for (int segmentId = 0; segmentId < segments.size(); segmentId++) {
      simulation.await(store.stageSegment(1, segmentId, ORDER, segments.get(segmentId)));
    }
    simulation.await(store.sealLoad(1, new long[] {0, 1, 2}));

    for (int restartCount = 0; restartCount < 2; restartCount++) {
      for (int segmentId = 0; segmentId < segments.size(); segmentId++) {
        assertThat(simulation.await(store.readStagedSegment(1, segmentId)))
            .isEqualTo(segments.get(segmentId));
      }
      assertThatThrownBy(() -> simulation.await(store.sealLoad(1, new long[] {0, 1})))
          .hasMessageContaining("already sealed with other segments");
      node.kill();
      node.restart();
      store = openStore();
    }
    store.deleteUnusedLoadFiles();
    assertThat(store.publishLoad(1, 1)).isTrue();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(node.getDisk().listNames())
        .filteredOn(name -> name.contains(".staged."))
        .singleElement()
        .asString()
        .contains(".staged.1.2.");
    assertThat(readKeys(1)).hasSize(250);
  }

  record FirstSeal(long loadId, long[] segmentIds, List<List<String>> fileNames) {}

  record SecondSeal(FirstSeal contents, SealCoverage coverage) {}

  @Test
  void aSealOfTheFirstFormatCoversAllKeys() {
    simulation.await(
        store.stageSegment(1, 0, ORDER, StoreReads.encodeLoadSegment(createKeys(0, 100), false)));
    simulation.await(store.sealLoad(1, new long[] {0}));
    node.kill();
    node.restart();
    byte[] payload = new FileFormat("sealed-load", 2).readFile(node.getDisk(), "1.load");
    FirstSeal contents = Codecs.of(SecondSeal.class).decode(payload).contents();
    new FileFormat("sealed-load", 1)
        .writeFile(node.getDisk(), "1.load", Codecs.of(FirstSeal.class).encode(contents));
    store = openStore();

    assertThat(store.publishLoad(1, 1)).isTrue();
    assertThat(store.hasPublishedRows(1, ORDER, KeyInterval.ALL)).isTrue();
    assertThat(readKeys(1)).isEqualTo(createKeys(0, 100));
  }

  @Test
  void aCheckpointIsDurableOnlyAfterItsPrerequisite() {
    store.addVersions(
        StoreReads.createBatch(ORDER, StoreReads.flattenKeys(createKeys(0, 10)), 1, false));
    store.checkpoint(new byte[1], new CompletableFuture<>());
    simulation.runFor(Duration.ofSeconds(10));
    node.kill();
    node.restart();
    store = openStore();
    assertThat(store.getRecoveredMetadata()).isNull();
    assertThat(readKeys(1)).isEmpty();
  }

  @Test
  void estimatesAreExactForOneRun() {
    loadKeys(1, createKeys(0, 4000));
    KeyInterval interval = new KeyInterval(new Key(1000, 0, 0, 0), new Key(2000, 0, 0, 0));
    try (StoreView view = store.openView()) {
      assertThat(view.estimateRowCount(ORDER, interval)).isEqualTo(1000);
      assertThat(view.estimatePrefixCount(ORDER, interval, 1)).isEqualTo(1000);
      List<Key> samples = view.sampleKeys(ORDER, interval, 9);
      for (int i = 0; i < 9; i++) {
        assertThat(samples.get(i).first()).isBetween(1075L + 100L * i, 1125L + 100L * i);
      }
    }
  }

  @Test
  void aFilterHintSelectsRowsAcrossZonesAndRuns() {
    // Value 1 is in two distant parts of the load, and commits change it there and in between.
    NavigableSet<Key> expectedKeys = new TreeSet<>();
    IntStream.range(0, 60_000)
        .forEach(i -> expectedKeys.add(new Key(i, i / 10_000 % 4 * 3 + i % 3, 0, 0)));
    loadKeys(1, List.copyOf(expectedKeys));
    Random random = new Random(1);
    for (int timestamp = 2; timestamp < 30; timestamp++) {
      List<Key> keys = random.ints(200, 0, 61_000).mapToObj(i -> new Key(i, i % 3, 0, 0)).toList();
      boolean isRetraction = timestamp % 2 == 0;
      keys.forEach(isRetraction ? expectedKeys::remove : expectedKeys::add);
      store.addVersions(
          StoreReads.createBatch(ORDER, StoreReads.flattenKeys(keys), timestamp, isRetraction));
      if (timestamp % 8 == 0) {
        simulation.await(store.checkpoint(new byte[0], DONE));
      }
      try (StoreView view = store.openView()) {
        StatementCursor cursor = view.openCursor(ORDER, timestamp);
        cursor.setFilterHint(1);
        assertThat(StoreReads.readKeys(cursor, KeyInterval.ALL, 1 << (timestamp % 11)))
            .isEqualTo(expectedKeys.stream().filter(key -> key.second() == 1).toList());
      }
    }
  }

  @Test
  void theSpaceThatDeletionsLeaveHoldsTheLargestCompaction() {
    AtomicLong freeBytes = new AtomicLong();
    DiskAccount account = new DiskAccount(freeBytes::get, () -> 0, () -> 10_000);
    store.setDiskAccount(account);
    loadKeys(1, createKeys(0, 8000));
    store.addVersions(
        StoreReads.createBatch(ORDER, StoreReads.flattenKeys(createKeys(0, 8000)), 2, true));
    simulation.await(store.checkpoint(new byte[0], DONE));
    store.setWatermark(2);
    runMaintenance(Duration.ofSeconds(10));

    freeBytes.set(DiskAccount.Floor.DELETION.getByteCount() - account.getAvailableBytes());
    runMaintenance(Duration.ofSeconds(20));

    assertThat(node.getDisk().listNames()).containsExactly("manifest");
  }

  @Test
  void aCompactionWhoseOutputExceedsItsInputStaysAboveTheFloor() {
    SimulatedDisk disk = node.getDisk();
    store.setCompactionAdmission(_ -> false);
    loadKeys(1, createKeys(0, 8000));
    byte[] retractions = StoreReads.encodeLoadSegment(createKeys(0, 8000), true);
    simulation.await(store.stageSegment(2, 0, ORDER, retractions));
    simulation.await(store.sealLoad(2, new long[] {0}));
    assertThat(store.publishLoad(2, 2)).isTrue();
    simulation.await(store.checkpoint(new byte[0], DONE));
    simulation.runFor(Duration.ofSeconds(1));
    long usedBytes = disk.getUsedBytes();
    long inputBytes = store.getStatistics().currentBytes();
    long freeBytes = DiskAccount.Floor.COMPACTION.getByteCount() + inputBytes;
    store.setDiskAccount(new DiskAccount(() -> freeBytes + usedBytes - disk.getUsedBytes()));
    store.setCompactionAdmission(_ -> true);

    // Snapshot 1 needs all versions, and their history files have filters, unlike the loads'.
    for (int step = 0; step < 30; step++) {
      simulation.runFor(Duration.ofSeconds(1));
      assertThat(disk.getUsedBytes() - usedBytes).isLessThanOrEqualTo(inputBytes);
    }
    assertThat(readKeys(1)).isEqualTo(createKeys(0, 8000));

    store.setWatermark(2);
    runMaintenance(Duration.ofMinutes(1));
    assertThat(disk.listNames()).containsExactly("manifest");
  }

  @Test
  void aLoadNeedsSpaceForEachUserOfTheDisk() {
    byte[] segment = StoreReads.encodeLoadSegment(createKeys(0, 8000), false);
    store.setDiskAccount(new DiskAccount(node.getDisk()::getUsableBytes, () -> 0, () -> 3));
    setFreeBytes(4L * segment.length);

    assertThatThrownBy(() -> simulation.await(store.stageSegment(1, 0, ORDER, segment)))
        .hasMessageContaining("merging the staged loads needs");
  }

  @Test
  void aMergeThatRunsOutOfSpaceFailsAndDeletesItsFiles() {
    for (int segmentId = 0; segmentId < 4; segmentId++) {
      List<Key> keys = createKeys(segmentId / 2 * 8000, segmentId / 2 * 8000 + 8000);
      simulation.await(
          store.stageSegment(1, segmentId, ORDER, StoreReads.encodeLoadSegment(keys, false)));
    }
    store.setLoadThreadLimit(() -> 1);
    store.setDiskAccount(new DiskAccount(() -> hasMergedFile() ? 0 : 1 << 30));

    assertThatThrownBy(() -> simulation.await(store.sealLoad(1, new long[] {0, 1, 2, 3})))
        .hasMessageContaining("no space");
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(hasMergedFile()).isFalse();
  }

  private boolean hasMergedFile() {
    return node.getDisk().listNames().stream().anyMatch(name -> name.contains(".merged."));
  }

  private void setFreeBytes(long byteCount) {
    node.getDisk().setCapacityBytes(node.getDisk().getUsedBytes() + byteCount);
  }

  private StatementStore openStore() {
    return LsmStore.open(node.getEnvironment(), node.getDisk(), 1 << 20, 8192);
  }

  private static List<Key> createKeys(int first, int end) {
    return IntStream.range(first, end)
        .mapToObj(i -> new Key(i, i % 7, i * 7919L % 100_003, 0))
        .toList();
  }

  private void loadKeys(long timestamp, List<Key> keys) {
    sealKeys(timestamp, keys);
    assertThat(store.publishLoad(timestamp, timestamp)).isTrue();
  }

  private void sealKeys(long loadId, List<Key> keys) {
    List<List<Key>> segments = Lists.partition(keys, 8192);
    for (int i = 0; i < segments.size(); i++) {
      simulation.await(
          store.stageSegment(
              loadId, i, ORDER, StoreReads.encodeLoadSegment(segments.get(i), false)));
    }
    simulation.await(store.sealLoad(loadId, LongStream.range(0, segments.size()).toArray()));
  }

  private List<Key> readKeys(long snapshot) {
    try (StoreView view = store.openView()) {
      return StoreReads.readKeys(view.openCursor(ORDER, snapshot), KeyInterval.ALL, 1000);
    }
  }

  private void runMaintenance(Duration duration) {
    for (int step = 0; step < 10; step++) {
      if (store.needsCheckpoint()) {
        simulation.await(store.checkpoint(new byte[0], DONE));
      }
      simulation.runFor(duration.dividedBy(10));
    }
  }
}
