package org.nunatak.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.nunatak.runtime.ForwardingDisk;
import org.nunatak.simulatedruntime.SimulatedNode;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.StoreView;

/** A flush reads its new file where a partition ends, and may find that block damaged. */
class CheckpointerTest {
  private static final int SEGMENT_ROW_COUNT = 64;
  private static final int FIRST_BLOCK_OFFSET = 40;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedNode node = simulation.addNode("node");
  private int remainingDamageCount;
  private StatementStore store = openStore();

  @Test
  void flushesAgainIfTheNewFileIsDamagedAtAPartitionBoundary() {
    flushAcrossPartitions(1);

    assertThat(remainingDamageCount).isZero();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(node.getDisk().listNames()).as("the manifest and 3 segments").hasSize(4);
    store.close();
    store = openStore();
    assertThat(readKeys())
        .isEqualTo(createKeys(LongStream.rangeClosed(1, 2 * SEGMENT_ROW_COUNT + 2)));
  }

  @Test
  void failsIfTheDiskDamagesEveryFile() {
    assertThatThrownBy(() -> flushAcrossPartitions(Integer.MAX_VALUE))
        .hasStackTraceContaining("checksum");
  }

  /** Creates two partitions, and then flushes one key into each. */
  private void flushAcrossPartitions(int damagedFileCount) {
    flushKeys(LongStream.rangeClosed(2, 2 * SEGMENT_ROW_COUNT + 1), 1);
    remainingDamageCount = damagedFileCount;
    flushKeys(LongStream.of(1, 2 * SEGMENT_ROW_COUNT + 2), 2);
  }

  private void flushKeys(LongStream subjectIds, long timestamp) {
    long[] keys = StoreReads.flattenKeys(createKeys(subjectIds));
    store.addVersions(StoreReads.createBatch(IndexOrder.SPO, keys, timestamp, false));
    simulation.await(store.checkpoint(new byte[0], CompletableFuture.completedFuture(null)));
  }

  private List<Key> readKeys() {
    try (StoreView view = store.openView()) {
      return StoreReads.readKeys(view.openCursor(IndexOrder.SPO, 2), KeyInterval.ALL, 1000);
    }
  }

  private static List<Key> createKeys(LongStream subjectIds) {
    return subjectIds.mapToObj(subjectId -> new Key(subjectId, 1, 1, 0)).toList();
  }

  private StatementStore openStore() {
    ForwardingDisk disk =
        new ForwardingDisk(node.getDisk()) {
          @Override
          public void rename(String sourceName, String targetName) {
            super.rename(sourceName, targetName);
            if (remainingDamageCount > 0) {
              remainingDamageCount--;
              node.getDisk().corruptByte(targetName, FIRST_BLOCK_OFFSET);
            }
          }
        };
    return LsmStore.open(node.getEnvironment(), disk, 1 << 20, SEGMENT_ROW_COUNT);
  }
}
