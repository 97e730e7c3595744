package org.nunatak.load.write;

import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.Futures;
import org.nunatak.runtime.memory.SizeLimit;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;

/**
 * Combines the new terms of concurrent workers. A request to the lexicon sends messages to every
 * node, so its size must grow with the cluster. Thread-safe.
 */
final class InternBatcher {
  private static final int TERMS_PER_NODE = 1000;
  private static final int MAX_TERM_COUNT = 100_000;
  private static final int MAX_BYTE_COUNT = SizeLimit.INTERN_BATCH.getValue();

  /** A batch that is not full starts only while fewer than this many run. */
  private static final int MIN_CONCURRENCY = 2;

  /**
   * The requests in flight while the node serves clients. Replicas apply the log in order, so a
   * commit waits for all that are ahead of it.
   */
  private static final int SERVING_CONCURRENCY = 2;

  private static final int IDLE_CONCURRENCY = 64;

  /**
   * The terms in flight on all nodes together. A dedicated leader remembers about twice as many,
   * and a batch that more have overtaken since its lookup must be looked up and staged again.
   */
  private static final long CLUSTER_TERM_LIMIT = SizeLimit.RECENT_TERMS.getValue() / 16;

  private static final Duration MAX_LINGER_DURATION = Duration.ofSeconds(1);

  private static final class Batch {
    final TermBatchBuilder terms = new TermBatchBuilder();
    final CompletableFuture<long[]> ids = new CompletableFuture<>();
  }

  private final Function<TermBatch, long[]> internFunction;
  private final IntSupplier nodeCount;
  private final Semaphore requestPermits = new Semaphore(IDLE_CONCURRENCY, true);
  private final BooleanSupplier isServingClients;
  private final LongSupplier schedulerDelayNanos;
  private @Nullable Batch openBatch;
  private int runningCount;

  /**
   * {@code schedulerDelayNanos} gives the time for which the scheduler holds back encoded quads.
   */
  InternBatcher(
      Function<TermBatch, long[]> internFunction,
      IntSupplier nodeCount,
      BooleanSupplier isServingClients,
      LongSupplier schedulerDelayNanos) {
    this.schedulerDelayNanos = schedulerDelayNanos;
    this.isServingClients = isServingClients;
    this.internFunction = internFunction;
    this.nodeCount = nodeCount;
  }

  /** Returns the number of terms that fills a request. */
  int getTargetTermCount() {
    return Math.min(MAX_TERM_COUNT, TERMS_PER_NODE * nodeCount.getAsInt());
  }

  long[] internTerms(TermBatch terms) {
    if (isFull(terms.getCount(), terms.getByteCount()) || terms.hasLongTerm()) {
      return sendRequest(terms);
    }
    Batch batch;
    int offset;
    synchronized (this) {
      batch = openBatch != null ? openBatch : new Batch();
      openBatch = batch;
      offset = batch.terms.getCount();
      for (int index = 0; index < terms.getCount(); index++) {
        batch.terms.addTerm(terms, index);
      }
      if (isFull(batch.terms.getCount(), batch.terms.getSizeInBytes())) {
        openBatch = null;
        notifyAll();
      }
    }
    if (offset == 0) {
      runBatch(batch);
    }
    return Arrays.copyOfRange(Futures.await(batch.ids), offset, offset + terms.getCount());
  }

  private long[] sendRequest(TermBatch terms) {
    int maxPermitCount = IDLE_CONCURRENCY / SERVING_CONCURRENCY;
    long termShare = (long) IDLE_CONCURRENCY * terms.getCount() * nodeCount.getAsInt();
    int permitCount =
        isServingClients.getAsBoolean()
            ? maxPermitCount
            : Math.clamp(Math.ceilDiv(termShare, CLUSTER_TERM_LIMIT), 1, maxPermitCount);
    requestPermits.acquireUninterruptibly(permitCount);
    try {
      return internFunction.apply(terms);
    } finally {
      requestPermits.release(permitCount);
    }
  }

  private boolean isFull(int termCount, int byteCount) {
    return termCount >= getTargetTermCount() || byteCount >= MAX_BYTE_COUNT;
  }

  /** Runs on the thread that added the first term. */
  private void runBatch(Batch batch) {
    try {
      awaitStart(batch);
      TermBatch terms = batch.terms.buildView();
      batch.ids.complete(sendRequest(terms));
    } catch (RuntimeException | InterruptedException failure) {
      batch.ids.completeExceptionally(failure);
    } finally {
      synchronized (this) {
        runningCount--;
        notifyAll();
      }
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private synchronized void awaitStart(Batch batch) throws InterruptedException {
    try {
      // A throttled load loses nothing by collecting more terms, and sends fewer messages.
      long endNanos =
          System.nanoTime()
              + Math.min(schedulerDelayNanos.getAsLong() / 2, MAX_LINGER_DURATION.toNanos());
      while (openBatch == batch && endNanos - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, endNanos - System.nanoTime());
      }
      while (openBatch == batch && runningCount >= MIN_CONCURRENCY) {
        wait();
      }
    } finally {
      openBatch = openBatch == batch ? null : openBatch;
      runningCount++;
    }
  }
}
