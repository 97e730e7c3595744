package org.nunatak.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.nunatak.simulatedruntime.SimulatedNode;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.StoreView;
import org.nunatak.storage.read.TransferChunk;
import org.nunatak.storage.row.Retention;
import org.nunatak.storage.row.Rows;

/** Stores miss changes that their peers have collected, and are reconciled with one another. */
final class ReconciliationTest {
  private static final IndexOrder ORDER = IndexOrder.SPO;
  private static final int ROUND_COUNT = 6;
  private static final int COMMITS_PER_ROUND = 12;

  private final Simulation simulation = new Simulation(1);
  private final ModelStore model = new ModelStore();
  private final List<Long> namedSnapshots = new ArrayList<>();
  private long timestamp;

  static LongStream listSeeds() {
    return LongStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void aReconciledStoreEqualsTheModelFromTheCollectedSnapshotOn(long seed) {
    runRounds(seed, 0);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void aReconciledStoreEqualsTheModelAtNamedSnapshots(long seed) {
    runRounds(seed, 3);
  }

  private void runRounds(long seed, int namesPerRound) {
    Random random = new Random(seed);
    int keyCount = 4 << random.nextInt(10);
    List<StatementStore> stores = List.of(openStore("first", random), openStore("second", random));
    long watermark = 0;
    for (int round = 0; round < ROUND_COUNT; round++) {
      StatementStore source = stores.get(round % 2);
      StatementStore receiver = stores.get(1 - round % 2);
      double missedFraction = random.nextInt(3) / 2.0;
      for (int count = 0; count < COMMITS_PER_ROUND; count++) {
        List<Key> keys =
            Stream.generate(() -> new Key(1 + random.nextInt(keyCount), 1, 1, 0))
                .limit(random.nextInt(keyCount))
                .toList();
        boolean isMissed = random.nextDouble() < missedFraction;
        commitVersions(keys, random.nextBoolean(), isMissed ? List.of(source) : stores);
        if (random.nextInt(4) == 0) {
          compactStore(stores.get(random.nextInt(2)));
        }
      }
      for (int count = 0; count < namesPerRound; count++) {
        namedSnapshots.add(random.nextLong(watermark, timestamp + 1));
      }
      namedSnapshots.removeIf(_ -> random.nextInt(6) == 0);
      watermark = random.nextLong(watermark, timestamp + 1);
      Retention retention = new Retention(watermark, namedSnapshots);
      source.limitRetention(retention);
      compactStore(source);

      reconcileStore(receiver, source, 200 << random.nextInt(8));

      assertEqualsModel(receiver, watermark);
      receiver.limitRetention(retention);
      compactStore(receiver);
      assertEqualsModel(receiver, watermark);
    }
  }

  private StatementStore openStore(String name, Random random) {
    SimulatedNode node = simulation.addNode(name);
    return LsmStore.open(node.getEnvironment(), node.getDisk(), 1 << 20, 16 << random.nextInt(9));
  }

  private void commitVersions(List<Key> keys, boolean isRetraction, List<StatementStore> stores) {
    timestamp++;
    keys.forEach(key -> model.addVersion(key, Rows.encodeVersion(timestamp, isRetraction)));
    for (StatementStore store : stores) {
      store.addVersions(
          StoreReads.createBatch(ORDER, StoreReads.flattenKeys(keys), timestamp, isRetraction));
    }
  }

  private void compactStore(StatementStore store) {
    simulation.await(store.checkpoint(new byte[0], CompletableFuture.completedFuture(null)));
    simulation.runFor(Duration.ofSeconds(10));
  }

  private void reconcileStore(StatementStore receiver, StatementStore source, int byteLimit) {
    try (StoreView view = source.openView()) {
      for (Key start = Key.MIN; start.compareTo(Key.MAX) < 0; ) {
        TransferChunk chunk =
            view.exportRemainingVersions(
                ORDER, new KeyInterval(start, Key.MAX), 0, Long.MAX_VALUE, byteLimit);
        simulation.await(receiver.reconcileVersions(ORDER, start, chunk));
        start = chunk.end();
      }
    }
  }

  private void assertEqualsModel(StatementStore store, long watermark) {
    try (StoreView view = store.openView()) {
      for (long snapshot :
          Stream.concat(
                  namedSnapshots.stream(), LongStream.rangeClosed(watermark, timestamp).boxed())
              .toList()) {
        assertThat(StoreReads.readKeys(view.openCursor(ORDER, snapshot), KeyInterval.ALL, 64))
            .as("snapshot %d", snapshot)
            .isEqualTo(model.getVisibleKeys(KeyInterval.ALL, snapshot));
      }
    }
  }
}
