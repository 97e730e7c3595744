package org.nunatak.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.nunatak.simulatedruntime.SimulatedNode;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.storage.file.SegmentFile;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.StoreView;
import org.nunatak.storage.row.Retention;

/** Which versions a store keeps for named snapshots. */
final class NamedSnapshotRetentionTest {
  private static final IndexOrder ORDER = IndexOrder.SPO;
  private static final int KEY_COUNT = 100;

  private final Simulation simulation = new Simulation(1);
  private final LsmStore store = openStore("node");

  @Test
  void collectsTheVersionsBetweenNamesAndAfterADrop() {
    for (int timestamp = 1; timestamp <= 30; timestamp++) {
      replaceValues(store, timestamp);
    }
    collectVersions(store, new Retention(30, List.of(10L, 20L)));

    // The current adds, and an add and a retraction of each key of each name.
    assertThat(countStoredRows()).isEqualTo(5 * KEY_COUNT);
    assertThat(readKeys(10)).isEqualTo(listKeys(10));
    assertThat(readKeys(20)).isEqualTo(listKeys(20));
    assertCollected(15);
    try (StoreView view = store.openView()) {
      assertThat(view.getRetainedBytesBySnapshot()).containsOnlyKeys(10L, 20L);
    }

    collectVersions(store, new Retention(30, List.of(10L)));
    assertThat(countStoredRows()).isEqualTo(3 * KEY_COUNT);
    assertThat(readKeys(10)).isEqualTo(listKeys(10));
    assertCollected(20);
  }

  @Test
  void aReadCopyGetsNoRetainedVersionsAndRefusesTheName() {
    LsmStore source = openStore("source");
    replaceValues(source, 1);
    replaceValues(source, 2);
    collectVersions(source, new Retention(2, List.of(1L)));

    try (StoreView view = source.openView()) {
      simulation.await(
          store.importVersions(ORDER, view.exportChunk(ORDER, KeyInterval.ALL, 0, 2, 1 << 20)));
    }

    assertThat(countStoredRows()).isEqualTo(KEY_COUNT);
    assertThat(readKeys(2)).isEqualTo(listKeys(2));
    assertCollected(1);
  }

  @Test
  void mergesTheSmallFilesOfOneName() {
    replaceValues(store, 1);
    long timestamp = 1;
    for (Key key : listKeys(1)) {
      store.addVersions(StoreReads.createBatch(ORDER, key.toArray(), ++timestamp, true));
      collectVersions(store, new Retention(timestamp, List.of(1L)));
    }

    assertThat(readKeys(1)).isEqualTo(listKeys(1));
    assertThat(store.peekState().getOrder(ORDER).index().getHistory()).hasSizeLessThan(10);
  }

  @Test
  void aCopyRetractsAnAddThatTheReceiverHasCompacted() {
    LsmStore source = openStore("source");
    Retention retention = new Retention(9, List.of(5L));
    replaceValues(store, 1);
    replaceValues(source, 1);
    replaceValues(source, 2);
    for (LsmStore target : List.of(store, source)) {
      target.addVersions(
          StoreReads.createBatch(ORDER, StoreReads.flattenKeys(listKeys(2)), 3, false));
      collectVersions(target, retention);
    }

    try (StoreView view = source.openView()) {
      simulation.await(
          store.reconcileVersions(
              ORDER,
              Key.MIN,
              view.exportRemainingVersions(ORDER, KeyInterval.ALL, 0, Long.MAX_VALUE, 1 << 20)));
    }

    assertThat(readKeys(5)).isEqualTo(listKeys(2));
  }

  private LsmStore openStore(String name) {
    SimulatedNode node = simulation.addNode(name);
    return LsmStore.open(node.getEnvironment(), node.getDisk(), 1 << 20, 1024);
  }

  private static List<Key> listKeys(long value) {
    return LongStream.rangeClosed(1, KEY_COUNT)
        .mapToObj(subject -> new Key(subject, 1, value, 0))
        .toList();
  }

  private static void replaceValues(LsmStore target, long timestamp) {
    target.addVersions(
        StoreReads.createBatch(
            ORDER, StoreReads.flattenKeys(listKeys(timestamp - 1)), timestamp, true));
    target.addVersions(
        StoreReads.createBatch(
            ORDER, StoreReads.flattenKeys(listKeys(timestamp)), timestamp, false));
  }

  private void collectVersions(LsmStore target, Retention retention) {
    target.limitRetention(retention);
    simulation.await(target.checkpoint(new byte[0], CompletableFuture.completedFuture(null)));
    simulation.runFor(Duration.ofSeconds(10));
  }

  private List<Key> readKeys(long snapshot) {
    try (StoreView view = store.openView()) {
      return StoreReads.readKeys(view.openCursor(ORDER, snapshot), KeyInterval.ALL, 64);
    }
  }

  private void assertCollected(long snapshot) {
    assertThatThrownBy(() -> readKeys(snapshot)).hasMessageContaining("garbage collected");
  }

  private int countStoredRows() {
    Set<SegmentFile> files = new HashSet<>();
    store.peekState().indexSet().forEachFile(files::add);
    return files.stream().mapToInt(file -> file.getSegment().getRowCount()).sum();
  }
}
