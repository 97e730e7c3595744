package org.nunatak.verification.client;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.nunatak.verification.history.Attempt;
import org.nunatak.verification.history.Read;
import org.nunatak.verification.history.Statements;
import org.nunatak.verification.history.Write;

/**
 * A client that sends random reads and writes. A pinned client uses one node, retries each
 * operation until it completes, and records stalls. Any other client picks a new node for each
 * request.
 */
final class RandomClient {
  static final int UNPINNED = -1;
  private static final Duration THINK_TIME = Duration.ofMillis(15);
  private static final Duration RETRY_DELAY = Duration.ofMillis(10);
  private static final Duration SHORTEST_STALL = Duration.ofMillis(10);

  /**
   * Old snapshots and idempotency keys are reused for this long, which is within their retention.
   */
  private static final Duration REUSE_PERIOD = Duration.ofSeconds(20);

  private final ClientPool pool;
  private final StoreClient store;
  private final int pinnedNode;
  private final RandomGenerator random;
  private @Nullable Read earlierRead;
  private @Nullable Write earlierWrite;

  RandomClient(ClientPool pool, StoreClient store, int pinnedNode, RandomGenerator random) {
    this.pool = pool;
    this.store = store;
    this.pinnedNode = pinnedNode;
    this.random = random;
  }

  void runOperations() {
    while (pool.isRunning()) {
      switch (random.nextInt(10)) {
        case 0, 1, 2 -> writeAndRead(Attempt.NO_TIMESTAMP);
        case 3, 4 -> {
          Read base = readGroup(pool.getCurrentGroup());
          if (base != null && isRecent(base.attempt())) {
            writeAndRead(base.getSnapshot());
          }
        }
        case 5 -> readGroup(pool.getLoadingGroup());
        case 6 -> readGroup(random.nextInt(pool.getCurrentGroup() + 1));
        case 7 -> repeatRead();
        case 8 -> repeatWrite();
        default -> readGroup(pool.getCurrentGroup());
      }
      Uninterruptibles.sleepUninterruptibly(THINK_TIME);
    }
  }

  private void writeAndRead(long baseSnapshot) {
    // A write without a key is sent once. It changes only its markers, which reveal its outcome.
    boolean isIdempotent = pinnedNode != UNPINNED || random.nextInt(4) > 0;
    long shared = isIdempotent ? Statements.SHARED : 0;
    long retractions = random.nextBoolean() ? selectQuarter(shared) : 0;
    long adds = selectQuarter(shared) & ~retractions;
    Write write = pool.createWrite(adds, retractions, baseSnapshot, 0);
    if (isIdempotent) {
      retryOperation(() -> store.sendWrite(chooseNode(), write, true).isFinal());
      if (earlierWrite == null) {
        earlierWrite = write;
      }
    } else {
      store.sendWrite(chooseNode(), write, false);
    }
    readGroup(write.group());
  }

  /** Keeps each of {@code statements} with probability 1/4. */
  private long selectQuarter(long statements) {
    long half = random.nextLong() & statements;
    return random.nextLong() & half;
  }

  private void repeatWrite() {
    Write write = earlierWrite;
    earlierWrite = null;
    if (write != null && isRecent(write.attempts().getFirst())) {
      store.sendWrite(chooseNode(), write, true);
      readGroup(write.group());
    }
  }

  private void repeatRead() {
    Read read = earlierRead;
    if (read != null && isRecent(read.attempt())) {
      store.readGroup(chooseNode(), read.group(), read.getSnapshot());
    }
  }

  private @Nullable Read readGroup(int group) {
    AtomicReference<Read> result = new AtomicReference<>();
    retryOperation(() -> {
      result.set(store.readGroup(chooseNode(), group, Attempt.NO_TIMESTAMP));
      return result.get() != null;
    });
    if (earlierRead == null || random.nextInt(100) == 0) {
      earlierRead = result.get();
    }
    return result.get();
  }

  private void retryOperation(BooleanSupplier attempt) {
    long startNanos = System.nanoTime();
    while (!attempt.getAsBoolean() && pool.isRunning()) {
      Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
    }
    long endNanos = System.nanoTime();
    if (pinnedNode != UNPINNED && endNanos - startNanos >= SHORTEST_STALL.toNanos()) {
      pool.getStalls().add(new Stall(pinnedNode, startNanos, endNanos));
    }
  }

  private static boolean isRecent(Attempt attempt) {
    return System.nanoTime() - attempt.startNanos() < REUSE_PERIOD.toNanos();
  }

  private int chooseNode() {
    return pinnedNode == UNPINNED ? random.nextInt(pool.getNodeCount()) : pinnedNode;
  }
}
