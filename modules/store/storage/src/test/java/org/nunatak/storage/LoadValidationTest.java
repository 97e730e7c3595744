package org.nunatak.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.MoreCollectors;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.runtime.DamagedReplicaException;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.DiskFile;
import org.nunatak.runtime.FileDisk;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.GraphReplacement;

/** Validates a sealed load that retracts statements of the even graphs 2 to 20. */
final class LoadValidationTest {
  private static final List<Key> RETRACTED_KEYS =
      IntStream.range(0, 10_000)
          .mapToObj(index -> new Key(index, 1, index * 7919L % 100_003, 2 + index / 1000 * 2))
          .toList();

  private final Simulation simulation = new Simulation(1);
  private Disk disk;
  private StatementStore store;

  @BeforeEach
  void sealLoad(@TempDir Path directory) {
    disk = new FileDisk(directory);
    store = LsmStore.open(simulation.addNode("node").getEnvironment(), disk, 1 << 24);
    simulation.await(
        store.stageSegment(
            1, 0, IndexOrder.SPO, StoreReads.encodeLoadSegment(RETRACTED_KEYS, true)));
    simulation.await(store.sealLoad(1, new long[] {0}));
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void readsOnlyTheRetractionsNearTheChanges() {
    String name =
        disk.listNames().stream()
            .filter(candidate -> candidate.endsWith(".segment"))
            .collect(MoreCollectors.onlyElement());
    // A read of the middle of the file now fails.
    try (DiskFile file = disk.openFile(name)) {
      file.write(file.getSize() / 4, ByteBuffer.allocate(100));
    }
    addKeys(List.of(new Key(5, 2, 0, 2), new Key(9990, 2, 0, 2)), 2);
    addKeys(List.of(RETRACTED_KEYS.getLast()), 3);
    addKeys(RETRACTED_KEYS.stream().map(Key::getSuccessor).toList(), 4);

    assertThat(findCollision(2)).isNull();
    assertThat(findCollision(3)).isEqualTo(RETRACTED_KEYS.getLast());
    assertThatThrownBy(() -> findCollision(4)).isInstanceOf(DamagedReplicaException.class);
  }

  @Test
  void findsACollisionAfterMoreChangesThanRetractions() {
    addKeys(IntStream.range(0, 20_000).mapToObj(index -> new Key(5, 2, index, 2)).toList(), 2);
    addKeys(List.of(RETRACTED_KEYS.get(6)), 3);

    assertThat(findCollision(2)).isNull();
    assertThat(findCollision(3)).isEqualTo(RETRACTED_KEYS.get(6));
  }

  @Test
  void findsAStatementThatAReplacementOfItsGraphHasKept() {
    Key kept = RETRACTED_KEYS.getLast();
    addKeys(List.of(kept), 1);

    assertThat(findCollision(2, new GraphReplacement(2, 1, new long[] {2, 3}))).isNull();
    assertThat(findCollision(2, new GraphReplacement(2, 1, new long[] {3, kept.fourth()})))
        .isEqualTo(kept);
  }

  @Test
  void cannotValidateAPresentStatementAcrossUnknownReplacements() {
    assertThat(findCollision(2, GraphReplacement.createUnknown(2))).isNull();
    addKeys(List.of(RETRACTED_KEYS.getLast()), 1);

    assertThat(findCollision(2, GraphReplacement.createUnknown(1))).isNull();
    assertThatThrownBy(() -> findCollision(2, GraphReplacement.createUnknown(2)))
        .hasMessageContaining("too old to validate");
  }

  @Test
  void ignoresCollisionsOutsideTheInterval() {
    Key changed = RETRACTED_KEYS.get(5000);
    addKeys(List.of(changed), 2);

    for (Key end : List.of(RETRACTED_KEYS.getFirst(), changed)) {
      assertThat(store.findCollision(1, new KeyInterval(Key.MIN, end), 1, 2, List.of())).isNull();
    }
    assertThat(store.findCollision(1, new KeyInterval(changed, Key.MAX), 1, 2, List.of()))
        .isEqualTo(changed);
  }

  private void addKeys(List<Key> keys, long timestamp) {
    store.addVersions(
        StoreReads.createBatch(IndexOrder.SPO, StoreReads.flattenKeys(keys), timestamp, false));
  }

  private Key findCollision(long throughTimestamp, GraphReplacement... replacements) {
    return store.findCollision(1, KeyInterval.ALL, 1, throughTimestamp, List.of(replacements));
  }
}
