package org.nunatak.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.nunatak.simulatedruntime.SimulatedNode;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.StatementCursor;
import org.nunatak.storage.read.StoreView;
import org.nunatak.storage.read.TransferChunk;
import org.nunatak.storage.row.Retention;
import org.nunatak.storage.row.Rows;
import org.nunatak.storage.segment.SegmentFormat;

/**
 * Applies random operations and crashes to a simulated store, with a write-ahead log as its caller
 * would keep, and compares reads with a {@link ModelStore}.
 */
final class StoreScenario {
  private static final IndexOrder ORDER = IndexOrder.SPO;
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  private record OpenView(
      StoreView view,
      ModelStore model,
      long watermark,
      long timestamp,
      List<Long> namedSnapshots) {}

  private final Random random;
  private final Simulation simulation;
  private final SimulatedNode node;
  private final int segmentRowCount;
  private final int subjectCount;
  private final ModelStore model = new ModelStore();
  private final List<Consumer<StatementStore>> log = new ArrayList<>();
  private final List<OpenView> openViews = new ArrayList<>();
  private final NavigableSet<Long> namedSnapshots = new TreeSet<>();
  private final boolean usesNames;
  private LsmStore store;
  private CompletableFuture<Void> checkpoint = CompletableFuture.completedFuture(null);
  private long timestamp = 1;
  private long watermark;
  private long lastLoadId;

  StoreScenario(long seed, boolean usesNames) {
    this.usesNames = usesNames;
    random = new Random(seed);
    simulation = new Simulation(seed);
    node = simulation.addNode("node");
    segmentRowCount = 16 << random.nextInt(11);
    subjectCount = 2 << random.nextInt(7);
    store = openStore();
  }

  void run(int stepCount) {
    for (int step = 0; step < stepCount; step++) {
      if (usesNames && random.nextInt(8) == 0) {
        changeNames();
      }
      int choice = random.nextInt(100);
      if (choice < 40) {
        commitVersions();
      } else if (choice < 55) {
        startCheckpoint();
      } else if (choice < 72) {
        simulation.runFor(Duration.ofNanos(1L << random.nextInt(10, 32)));
      } else if (choice < 76) {
        advanceWatermark(random.nextLong(watermark, timestamp + 1));
      } else if (choice < 78) {
        KeyInterval interval = generateInterval();
        model.dropInterval(interval);
        applyOperation(target -> target.dropInterval(ORDER, interval));
      } else if (choice < 81) {
        publishLoad();
      } else if (choice < 83) {
        copyInterval();
      } else if (choice < 84) {
        node.crash();
        recoverStore();
      } else if (choice < 86) {
        crashInBackgroundTask();
      } else if (choice < 90) {
        openViews.add(
            new OpenView(
                store.openView(), model.copy(), watermark, timestamp, List.copyOf(namedSnapshots)));
      } else {
        verifyCurrentView();
      }
    }
    for (OpenView openView : openViews) {
      verifyView(openView);
      openView.view().close();
    }
    verifyCollection();
  }

  private LsmStore openStore() {
    LsmStore opened =
        LsmStore.open(node.getEnvironment(), node.getDisk(), 1 << 16, segmentRowCount);
    assertThat(opened.findDamage().fileNames()).isEmpty();
    // The store starts with plain segments, as before an upgrade is finalized.
    opened.setClusterVersion(() -> timestamp < 20 ? 0 : SegmentFormat.COMPACT_CLUSTER_VERSION);
    opened.deleteUnusedFiles();
    opened.deleteUnusedLoadFiles();
    return opened;
  }

  private void applyOperation(Consumer<StatementStore> operation) {
    log.add(operation);
    operation.accept(store);
  }

  private void commitVersions() {
    boolean isLate = watermark < timestamp && random.nextInt(12) == 0;
    long commitTimestamp = isLate ? random.nextLong(watermark, timestamp) + 1 : ++timestamp;
    for (boolean isRetraction : new boolean[] {true, false}) {
      List<Key> keys = generateKeys(random.nextInt(1 << random.nextInt(9)));
      keys.forEach(key -> model.addVersion(key, Rows.encodeVersion(commitTimestamp, isRetraction)));
      long[] flatKeys = StoreReads.flattenKeys(keys);
      applyOperation(target ->
          target.addVersions(
              StoreReads.createBatch(ORDER, flatKeys, commitTimestamp, isRetraction)));
    }
  }

  private void advanceWatermark(long newWatermark) {
    watermark = newWatermark;
    Retention retention = new Retention(watermark, List.copyOf(namedSnapshots));
    applyOperation(target -> target.limitRetention(retention));
  }

  private void changeNames() {
    if (random.nextInt(12) < namedSnapshots.size()) {
      namedSnapshots.remove(List.copyOf(namedSnapshots).get(random.nextInt(namedSnapshots.size())));
    } else {
      namedSnapshots.add(random.nextLong(Math.max(1, watermark), timestamp + 1));
    }
    advanceWatermark(random.nextLong(watermark, timestamp + 1));
  }

  private static void verifyNamedSnapshots(OpenView openView) {
    long previous = 0;
    Set<Key> patchedKeys = new TreeSet<>();
    for (long snapshot :
        Stream.concat(openView.namedSnapshots().stream(), Stream.of(openView.timestamp()))
            .toList()) {
      List<Key> expectedKeys = openView.model().getVisibleKeys(KeyInterval.ALL, snapshot);
      assertThat(
              StoreReads.readKeys(
                  openView.view().openCursor(ORDER, snapshot), KeyInterval.ALL, 256))
          .as("snapshot %d", snapshot)
          .isEqualTo(expectedKeys);
      openView
          .view()
          .streamDifferences(ORDER, KeyInterval.ALL, previous, snapshot, _ -> true)
          .forEach(difference ->
              assertThat(
                      difference.isAdded()
                          ? patchedKeys.add(difference.quad())
                          : patchedKeys.remove(difference.quad()))
                  .isTrue());
      assertThat(List.copyOf(patchedKeys))
          .as("differences through %d", snapshot)
          .isEqualTo(expectedKeys);
      previous = snapshot;
    }
  }

  private void startCheckpoint() {
    if (checkpoint.isDone()) {
      checkpoint.join();
      CompletableFuture<Void> prerequisite = new CompletableFuture<>();
      node.getEnvironment().getIoExecutor().execute(() -> prerequisite.complete(null));
      checkpoint =
          store.checkpoint(ByteBuffer.allocate(4).putInt(log.size()).array(), prerequisite);
    }
  }

  private void publishLoad() {
    long loadId = ++lastLoadId;
    long baseTimestamp = random.nextLong(watermark, timestamp + 1);
    long publishTimestamp = timestamp + 1;
    long[] segmentIds = LongStream.range(0, random.nextInt(5)).toArray();
    Map<Key, List<Long>> versions = new TreeMap<>();
    for (long segmentId : segmentIds) {
      KeyInterval interval = generateInterval();
      boolean isRetraction = random.nextInt(4) == 0;
      List<Key> keys =
          generateKeys(random.nextInt(3000)).stream().filter(interval::contains).toList();
      byte[] data = StoreReads.encodeLoadSegment(keys, isRetraction);
      store.stageSegment(loadId, segmentId, ORDER, data);
      simulation.await(store.stageSegment(loadId, segmentId, ORDER, data));
      long version = Rows.encodeVersion(publishTimestamp, isRetraction);
      keys.forEach(key -> versions.computeIfAbsent(key, _ -> new ArrayList<>()).add(version));
    }
    store.stageSegment(loadId, 99, ORDER, StoreReads.encodeLoadSegment(generateKeys(9), false));
    if (random.nextInt(4) == 0) {
      store.sealLoad(loadId, segmentIds);
      crashInBackgroundTask();
    }
    simulation.await(store.sealLoad(loadId, segmentIds));

    Key expectedCollision =
        versions.keySet().stream()
            .filter(key -> versions.get(key).stream().anyMatch(Rows::isRetraction))
            .filter(key -> model.getLastChange(key, timestamp) > baseTimestamp)
            .findFirst()
            .orElse(null);
    assertThat(store.findCollision(loadId, KeyInterval.ALL, baseTimestamp, timestamp, List.of()))
        .isEqualTo(expectedCollision);

    if (random.nextInt(5) > 0) {
      timestamp = publishTimestamp;
      versions.forEach((key, codes) -> codes.forEach(code -> model.addVersion(key, code)));
      applyOperation(target -> assertThat(target.publishLoad(loadId, publishTimestamp)).isTrue());
    }
    store.discardLoads(_ -> false);
  }

  /** Exports an interval, optionally drops it, and imports it again. */
  private void copyInterval() {
    KeyInterval interval = generateInterval();
    List<TransferChunk> chunks = new ArrayList<>();
    try (StoreView view = store.openView()) {
      for (Key start = interval.start(); start.compareTo(interval.end()) < 0; ) {
        TransferChunk chunk =
            view.exportRemainingVersions(
                ORDER,
                new KeyInterval(start, interval.end()),
                0,
                timestamp,
                500 << random.nextInt(6));
        chunks.add(chunk);
        start = chunk.end();
      }
    }
    boolean isDropped = random.nextBoolean();
    applyOperation(target -> {
      if (isDropped) {
        target.dropInterval(ORDER, interval);
      }
      chunks.forEach(chunk -> simulation.await(target.importVersions(ORDER, chunk)));
    });
  }

  private void crashInBackgroundTask() {
    node.getDisk().schedulePowerLoss(random.nextInt(1, 30));
    simulation.runFor(Duration.ofMillis(random.nextInt(1, 200)));
    node.crash();
    recoverStore();
  }

  private void recoverStore() {
    openViews.clear();
    node.restart();
    store = openStore();
    checkpoint = CompletableFuture.completedFuture(null);
    byte[] metadata = store.getRecoveredMetadata();
    int position = metadata == null ? 0 : ByteBuffer.wrap(metadata).getInt();
    log.subList(position, log.size()).forEach(operation -> operation.accept(store));
    store.limitRetention(new Retention(watermark, List.copyOf(namedSnapshots)));
    store.discardLoads(loadId -> loadId == lastLoadId);
    verifyCurrentView();
  }

  private void verifyCurrentView() {
    try (StoreView view = store.openView()) {
      verifyView(new OpenView(view, model, watermark, timestamp, List.copyOf(namedSnapshots)));
    }
  }

  private static void verifyFilterHint(
      StatementCursor cursor, KeyInterval interval, List<Key> visibleKeys) {
    long value = visibleKeys.isEmpty() ? 1 : visibleKeys.get(visibleKeys.size() / 2).second();
    cursor.setFilterHint(value);
    List<Key> keys = StoreReads.readKeys(cursor, interval, 1 + visibleKeys.size() % 200);
    assertThat(keys).isEqualTo(visibleKeys.stream().filter(key -> key.second() == value).toList());
  }

  private void verifyView(OpenView openView) {
    if (usesNames) {
      verifyNamedSnapshots(openView);
    }
    StoreView view = openView.view();
    ModelStore expected = openView.model();
    long snapshot =
        random.nextBoolean()
            ? openView.timestamp()
            : random.nextLong(openView.watermark(), openView.timestamp() + 1);
    StatementCursor cursor = view.openCursor(ORDER, snapshot);
    for (KeyInterval interval : List.of(generateInterval(), KeyInterval.ALL, generateInterval())) {
      List<Key> expectedKeys = expected.getVisibleKeys(interval, snapshot);
      assertThat(StoreReads.readKeys(cursor, interval, 1 << random.nextInt(11)))
          .isEqualTo(expectedKeys);
      verifyFilterHint(view.openCursor(ORDER, snapshot), interval, expectedKeys);
      cursor.seek(interval.start().toArray(), interval.end().toArray());
      assertThat(cursor.countRemainingRows()).isEqualTo(expectedKeys.size());
      if (!expected.getVisibleKeys(interval, Long.MAX_VALUE >> 1).isEmpty()) {
        assertThat(view.estimateRowCount(ORDER, interval)).isPositive();
        assertThat(view.estimatePrefixCount(ORDER, interval, 2)).isPositive();
      }
      assertThat(view.sampleKeys(ORDER, interval, 7))
          .isSorted()
          .hasSizeLessThan(8)
          .allMatch(interval::contains);
    }
    verifyPrefixes(cursor, expected, snapshot);
    for (Key key : generateKeys(20)) {
      assertThat(Math.max(view.getLastChange(ORDER, key, snapshot), openView.watermark()))
          .isEqualTo(Math.max(expected.getLastChange(key, snapshot), openView.watermark()));
    }
  }

  private void verifyPrefixes(StatementCursor cursor, ModelStore expected, long snapshot) {
    int prefixLength = random.nextInt(1, 5);
    List<Key> prefixes = new ArrayList<>(generateKeys(random.nextInt(100)));
    if (random.nextInt(4) > 0) {
      Collections.sort(prefixes);
    }
    long[][] prefixColumns = new long[4][prefixes.size()];
    List<Map.Entry<Integer, Key>> expectedMatches = new ArrayList<>();
    for (int i = 0; i < prefixes.size(); i++) {
      long[] start = prefixes.get(i).toArray();
      for (int column = 0; column < 4; column++) {
        prefixColumns[column][i] = start[column];
      }
      Arrays.fill(start, prefixLength, 4, 0);
      long[] end = start.clone();
      end[prefixLength - 1]++;
      for (Key key :
          expected.getVisibleKeys(new KeyInterval(Key.of(start, 0), Key.of(end, 0)), snapshot)) {
        expectedMatches.add(Map.entry(i, key));
      }
    }
    cursor.seekPrefixes(prefixColumns, prefixLength, 0, prefixes.size());
    int batchSize = 1 << random.nextInt(8);
    long[][] columns = new long[4][batchSize];
    int[] prefixIndexes = new int[batchSize];
    List<Map.Entry<Integer, Key>> matches = new ArrayList<>();
    for (int rowCount = batchSize; rowCount == batchSize; ) {
      rowCount = cursor.readMatches(columns, prefixIndexes, 0, batchSize);
      for (int row = 0; row < rowCount; row++) {
        matches.add(Map.entry(prefixIndexes[row], StoreReads.getKey(columns, row)));
      }
    }
    assertThat(matches).isEqualTo(expectedMatches);
  }

  /** Once the watermark passes, an idle store keeps one version per statement and no other file. */
  private void verifyCollection() {
    namedSnapshots.clear();
    advanceWatermark(timestamp);
    store.discardLoads(_ -> false);
    for (int second = 0; second < 30; second++) {
      simulation.runUntil(checkpoint::isDone, TIMEOUT);
      if (store.needsCheckpoint()) {
        startCheckpoint();
      }
      simulation.runFor(Duration.ofSeconds(1));
    }
    assertThat(store.needsCheckpoint()).isFalse();
    verifyCurrentView();
    Map<String, Integer> rowCounts = new TreeMap<>();
    store
        .peekState()
        .indexSet()
        .forEachFile(file -> rowCounts.put(file.getName(), file.getSegment().getRowCount()));
    assertThat(node.getDisk().listNames())
        .filteredOn(name -> !name.equals("manifest"))
        .isEqualTo(List.copyOf(rowCounts.keySet()));
    int liveRowCount = model.getVisibleKeys(KeyInterval.ALL, timestamp).size();
    assertThat(rowCounts.values().stream().mapToInt(Integer::intValue).sum())
        .isBetween(liveRowCount, liveRowCount + liveRowCount / 16);
  }

  private List<Key> generateKeys(int count) {
    return Stream.generate(this::generateKey).limit(count).toList();
  }

  private Key generateKey() {
    int subject = random.nextInt(random.nextInt(subjectCount) + 1);
    return new Key(
        1 + subject + ((long) (subject / 8) << 58),
        random.nextInt(4),
        (long) random.nextInt(3) << 58 | random.nextInt(4),
        random.nextInt(2));
  }

  private KeyInterval generateInterval() {
    List<Key> keys = generateKeys(2).stream().sorted().toList();
    return new KeyInterval(keys.getFirst(), keys.getLast());
  }
}
