package org.nunatak.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.ForwardingDisk;
import org.nunatak.simulatedruntime.SimulatedNode;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.StoreView;

final class DeletedFileTest {
  @Test
  void aCheckpointRewritesEachFileThatIsDeletedWhileItIsWritten() {
    Simulation simulation = new Simulation(1);
    SimulatedNode node = simulation.addNode("node");
    Disk disk =
        new ForwardingDisk(node.getDisk()) {
          private int renameCount;

          @Override
          public void rename(String sourceName, String targetName) {
            if (renameCount++ % 2 == 0) {
              delete(sourceName);
            }
            super.rename(sourceName, targetName);
          }
        };
    List<Key> keys = List.of(new Key(1, 2, 3, 0));
    try (StatementStore store = LsmStore.open(node.getEnvironment(), disk, 1 << 20)) {
      store.addVersions(
          StoreReads.createBatch(IndexOrder.SPO, StoreReads.flattenKeys(keys), 1, false));
      simulation.await(store.checkpoint(new byte[0], CompletableFuture.completedFuture(null)));
    }

    try (StatementStore store = LsmStore.open(node.getEnvironment(), node.getDisk(), 1 << 20);
        StoreView view = store.openView()) {
      assertThat(StoreReads.readKeys(view.openCursor(IndexOrder.SPO, 1), KeyInterval.ALL, 10))
          .isEqualTo(keys);
    }
  }
}
