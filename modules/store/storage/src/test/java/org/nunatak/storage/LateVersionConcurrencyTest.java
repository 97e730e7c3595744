package org.nunatak.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.runtime.FileDisk;
import org.nunatak.runtime.SystemEnvironment;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.StoreView;
import org.nunatak.storage.read.TransferChunk;

/**
 * A replica that imports versions from a peer ahead of it, while real threads flush and compact.
 */
class LateVersionConcurrencyTest {
  private static final int COMMIT_COUNT = 30_000;
  private static final int LIFETIME = 700;
  private static final int SUBJECT_COUNT = 4_001;

  @Test
  void retractedStatementsStayRetracted(@TempDir Path directory) {
    List<Throwable> haltCauses = new CopyOnWriteArrayList<>();
    Random random = new Random(1);
    try (SystemEnvironment environment =
            new SystemEnvironment(new FileDisk(directory), haltCauses::add);
        StatementStore peer =
            LsmStore.open(environment, environment.getDisk().openDirectory("peer"), 1 << 26);
        StatementStore store =
            LsmStore.open(
                environment, environment.getDisk().openDirectory("store"), 1 << 16, 512)) {
      LongStream.rangeClosed(1, COMMIT_COUNT).forEach(timestamp -> applyCommit(peer, timestamp));
      CompletableFuture<Void> checkpoint = CompletableFuture.completedFuture(null);
      for (long timestamp = 1; timestamp <= COMMIT_COUNT; timestamp++) {
        applyCommit(store, timestamp);
        if (random.nextInt(300) == 0) {
          importSubjects(peer, store, timestamp, random);
        }
        if (random.nextInt(100) == 0) {
          checkpoint.join();
          checkpoint = store.checkpoint(new byte[0], checkpoint);
          verifySnapshot(store, timestamp);
        }
      }
      checkpoint.join();
    }
    assertThat(haltCauses).isEmpty();
  }

  private static void applyCommit(StatementStore store, long timestamp) {
    store.addVersions(
        StoreReads.createBatch(IndexOrder.SPO, createKey(timestamp).toArray(), timestamp, false));
    if (timestamp > LIFETIME) {
      store.addVersions(
          StoreReads.createBatch(
              IndexOrder.SPO, createKey(timestamp - LIFETIME).toArray(), timestamp, true));
    }
  }

  /** Imports the recent and some future versions of a few subjects. */
  private static void importSubjects(
      StatementStore peer, StatementStore store, long timestamp, Random random) {
    long first = random.nextInt(SUBJECT_COUNT);
    KeyInterval interval =
        new KeyInterval(new Key(first, 0, 0, 0), new Key(first + 1_000, 0, 0, 0));
    try (StoreView view = peer.openView()) {
      TransferChunk chunk =
          view.exportChunk(
              IndexOrder.SPO,
              interval,
              Math.max(0, timestamp - random.nextInt(50)),
              timestamp + random.nextInt(50),
              1 << 22);
      store.importVersions(IndexOrder.SPO, chunk).join();
    }
  }

  private static void verifySnapshot(StatementStore store, long snapshot) {
    try (StoreView view = store.openView()) {
      assertThat(
              StoreReads.readKeys(view.openCursor(IndexOrder.SPO, snapshot), KeyInterval.ALL, 100))
          .as("snapshot %d", snapshot)
          .isEqualTo(
              LongStream.rangeClosed(Math.max(1, snapshot - LIFETIME + 1), snapshot)
                  .mapToObj(LateVersionConcurrencyTest::createKey)
                  .sorted()
                  .toList());
    }
  }

  private static Key createKey(long timestamp) {
    return new Key(1 + timestamp * 97 % SUBJECT_COUNT, 1, timestamp, 0);
  }
}
