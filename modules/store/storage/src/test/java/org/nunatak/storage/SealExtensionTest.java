package org.nunatak.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.simulatedruntime.SimulatedNode;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.StoreView;

/**
 * A seal that is being extended keeps its rows, whenever the load is published or power is lost.
 */
final class SealExtensionTest {
  private static final IndexOrder ORDER = IndexOrder.POS;
  private static final long LOAD_ID = 1;

  private Simulation simulation;
  private SimulatedNode node;
  private StatementStore store;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsOneOfBothSealsAfterEachStep(boolean isPublishedFirst) {
    boolean isExtended = false;
    for (int stepCount = 0; !isExtended; stepCount++) {
      CompletableFuture<Void> extension = startExtension();
      AtomicInteger remainingStepCount = new AtomicInteger(stepCount);
      simulation.runUntil(() -> remainingStepCount.getAndDecrement() <= 0, Duration.ofSeconds(5));
      isExtended = extension.isDone();
      if (isPublishedFirst) {
        assertThat(countPublishedKeys()).isIn(isExtended ? List.of(250) : List.of(150, 250));
        simulation.runFor(Duration.ofSeconds(1));
      }
      node.crash();
      node.restart();
      openStore();

      assertThat(store.findDamage().isEmpty()).isTrue();
      assertThat(countPublishedKeys()).isIn(isExtended ? List.of(250) : List.of(150, 250));
    }
  }

  @Test
  void leavesNoFileAfterAnAbort() {
    CompletableFuture<Void> extension = startExtension();
    simulation.await(extension);
    store.discardLoads(_ -> false);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(node.getDisk().listNames()).isEmpty();
  }

  private CompletableFuture<Void> startExtension() {
    simulation = new Simulation(1);
    node = simulation.addNode("node");
    openStore();
    stageKeys(0, 0, 100);
    stageKeys(1, 50, 150);
    simulation.await(store.sealLoad(LOAD_ID, new long[] {0, 1}));
    stageKeys(2, 100, 250);
    return store.sealLoad(LOAD_ID, new long[] {0, 1, 2});
  }

  private void openStore() {
    store = LsmStore.open(node.getEnvironment(), node.getDisk(), 1 << 20);
  }

  private void stageKeys(long segmentId, int firstIndex, int endIndex) {
    List<Key> keys =
        IntStream.range(firstIndex, endIndex).mapToObj(index -> new Key(index, 1, 1, 0)).toList();
    simulation.await(
        store.stageSegment(LOAD_ID, segmentId, ORDER, StoreReads.encodeLoadSegment(keys, false)));
  }

  private int countPublishedKeys() {
    assertThat(store.publishLoad(LOAD_ID, 1)).isTrue();
    try (StoreView view = store.openView()) {
      return StoreReads.readKeys(view.openCursor(ORDER, 1), KeyInterval.ALL, 1000).size();
    }
  }
}
