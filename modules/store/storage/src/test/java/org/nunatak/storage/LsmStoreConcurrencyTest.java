package org.nunatak.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.runtime.FileDisk;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.SystemEnvironment;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.StoreView;

/** Real threads and mapped files, which the simulator's single thread cannot race. */
class LsmStoreConcurrencyTest {
  private static final int SUBJECT_COUNT = 500;
  private static final int COMMIT_COUNT = 20_000;
  private static final int RETAINED_COMMIT_COUNT = 2_000;

  private final AtomicLong appliedTimestamp = new AtomicLong();

  @Test
  void readersSeeExactSnapshotsDuringFlushesAndCompactions(@TempDir Path directory) {
    List<Throwable> haltCauses = new CopyOnWriteArrayList<>();
    try (SystemEnvironment environment =
            new SystemEnvironment(new FileDisk(directory), haltCauses::add);
        StatementStore store = LsmStore.open(environment, environment.getDisk(), 1 << 17, 64);
        ExecutorService executor = Executors.newFixedThreadPool(3)) {
      CompletableFuture<Void> writer =
          CompletableFuture.runAsync(() -> applyCommits(store), executor);
      List<CompletableFuture<Void>> readers =
          IntStream.range(0, 2)
              .mapToObj(seed ->
                  CompletableFuture.runAsync(
                      () -> verifySnapshots(store, new Random(seed), writer), executor))
              .toList();
      writer.join();
      readers.forEach(CompletableFuture::join);
    }
    assertThat(haltCauses).isEmpty();
  }

  /** Commit T replaces the statement of commit T - SUBJECT_COUNT, which has the same subject. */
  private void applyCommits(StatementStore store) {
    CompletableFuture<Void> checkpoint = CompletableFuture.completedFuture(null);
    for (long timestamp = 1; timestamp <= COMMIT_COUNT; timestamp++) {
      store.addVersions(
          StoreReads.createBatch(IndexOrder.SPO, createKey(timestamp).toArray(), timestamp, false));
      if (timestamp > SUBJECT_COUNT) {
        store.addVersions(
            StoreReads.createBatch(
                IndexOrder.SPO, createKey(timestamp - SUBJECT_COUNT).toArray(), timestamp, true));
      }
      appliedTimestamp.set(timestamp);
      store.setWatermark(timestamp - RETAINED_COMMIT_COUNT);
      if (store.needsCheckpoint()) {
        checkpoint.join();
        checkpoint = store.checkpoint(new byte[0], checkpoint);
      }
    }
    checkpoint.join();
  }

  private void verifySnapshots(
      StatementStore store, Random random, CompletableFuture<Void> writer) {
    do {
      long snapshot = Math.max(0, appliedTimestamp.get() - random.nextInt(RETAINED_COMMIT_COUNT));
      try (StoreView view = store.openView()) {
        assertThat(
                StoreReads.readKeys(
                    view.openCursor(IndexOrder.SPO, snapshot), KeyInterval.ALL, 100))
            .isEqualTo(
                LongStream.rangeClosed(Math.max(1, snapshot - SUBJECT_COUNT + 1), snapshot)
                    .mapToObj(LsmStoreConcurrencyTest::createKey)
                    .sorted()
                    .toList());
      } catch (StoreException _) {
        assertThat(snapshot).isLessThanOrEqualTo(appliedTimestamp.get() - RETAINED_COMMIT_COUNT);
      }
    } while (!writer.isDone());
  }

  private static Key createKey(long timestamp) {
    return new Key(1 + timestamp * 7 % SUBJECT_COUNT, 1, timestamp / SUBJECT_COUNT % 3, 0);
  }
}
