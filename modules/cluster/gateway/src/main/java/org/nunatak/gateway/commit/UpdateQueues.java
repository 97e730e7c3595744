package org.nunatak.gateway.commit;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.runtime.Cancellable;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;

/**
 * The updates of this node that wait for their next evaluation, by the key of the pattern in which
 * they had a conflict. Each queue acquires one reservation at a time, and evaluates an {@link
 * UpdateChain} under it. So the leader's work depends on the nodes, and not on the waiting updates.
 * Thread-safe.
 */
public final class UpdateQueues {
  private static final int ENTRY_LIMIT = 10_000;

  /** Beyond these pattern cells, a reservation includes the reads of no further entry. */
  private static final int RESERVED_CELL_LIMIT = 1 << 10;

  private static final Duration ACQUISITION_TIMEOUT = Duration.ofMinutes(1);

  /**
   * What the last evaluation of an update has shown.
   *
   * @param sequenceNumber the order of its first entry into the queue
   * @param dependencies the patterns whose changes invalidated it
   */
  record Request(
      long key,
      long sequenceNumber,
      long[] dependencies,
      Duration expectedDuration,
      boolean isChainable) {}

  /** {@code start} completes when the update may be evaluated. */
  record Entry(Request request, Cancellable timer, CompletableFuture<UpdateChain.Member> start) {}

  private final GatewayContext context;

  // Changed only under the lock of this, like the entries of each queue.
  private final Map<Long, Queue> queuesByKey = new ConcurrentHashMap<>();
  private int entryCount;
  private long lastSequenceNumber;

  public UpdateQueues(GatewayContext context) {
    this.context = context;
  }

  boolean isEmpty() {
    return queuesByKey.isEmpty();
  }

  boolean hasQueue(long key) {
    return queuesByKey.containsKey(key);
  }

  synchronized long createSequenceNumber() {
    return ++lastSequenceNumber;
  }

  /** Fails with {@code UNAVAILABLE} if too many updates wait, or at {@code deadline}. */
  CompletableFuture<UpdateChain.Member> addUpdate(Request request, Deadline deadline) {
    CompletableFuture<UpdateChain.Member> start = new CompletableFuture<>();
    Queue queue;
    boolean isNewQueue;
    synchronized (this) {
      if (entryCount >= ENTRY_LIMIT) {
        return CompletableFuture.failedFuture(
            new StoreException(
                StoreException.Code.UNAVAILABLE,
                "%d updates on this node already wait for conflicting ones".formatted(entryCount)));
      }
      isNewQueue = !queuesByKey.containsKey(request.key());
      queue = queuesByKey.computeIfAbsent(request.key(), Queue::new);
      // The rest of the timeout remains for the evaluation and the commit.
      Duration timeout = deadline.getRemaining().multipliedBy(9).dividedBy(10);
      Cancellable timer = context.loop().schedule(timeout, () -> queue.expireEntry(request));
      queue.entries.put(request.sequenceNumber(), new Entry(request, timer, start));
      entryCount++;
    }
    if (isNewQueue) {
      queue.acquireReservation(new Reservation(context));
    }
    return start;
  }

  /** Exists from its first entry until a chain has ended without a waiting entry. */
  final class Queue {
    private final long key;

    /** By sequence number, so that an update whose chain has ended keeps its rank. */
    private final NavigableMap<Long, Entry> entries = new TreeMap<>();

    private Queue(long key) {
      this.key = key;
    }

    /** Starts the next chain, or else releases {@code reservation} and deletes this queue. */
    void acquireReservation(Reservation reservation) {
      LongArrayList patterns = new LongArrayList();
      Duration expectedDuration = Duration.ZERO;
      synchronized (UpdateQueues.this) {
        for (Entry entry : Iterables.limit(entries.values(), UpdateChain.MEMBER_LIMIT)) {
          long[] dependencies = entry.request().dependencies();
          if (!patterns.isEmpty() && patterns.size() + dependencies.length > RESERVED_CELL_LIMIT) {
            break;
          }
          patterns.addElements(patterns.size(), dependencies);
          expectedDuration = Comparators.max(expectedDuration, entry.request().expectedDuration());
        }
        if (patterns.isEmpty()) {
          queuesByKey.remove(key);
        }
      }
      if (patterns.isEmpty()) {
        reservation.releasePatterns();
        return;
      }
      reservation
          .acquirePatterns(
              key,
              patterns.toLongArray(),
              expectedDuration,
              context.startDeadline(ACQUISITION_TIMEOUT))
          .whenComplete((acquisition, failure) -> {
            if (failure == null) {
              startChain(reservation, acquisition);
            } else {
              handleFailure(reservation, StoreException.from(failure));
            }
          });
    }

    private void startChain(Reservation reservation, LeaderMethods.Acquisition acquisition) {
      Entry first = removeFirstEntry(false);
      if (first == null) {
        restartQueue(reservation);
      } else {
        new UpdateChain(context, this, reservation, acquisition).startMember(first);
      }
    }

    private void handleFailure(Reservation reservation, StoreException failure) {
      if (failure.getCode() != StoreException.Code.TIMEOUT) {
        for (Entry entry = removeFirstEntry(false);
            entry != null;
            entry = removeFirstEntry(false)) {
          entry.start().completeExceptionally(failure);
        }
      }
      restartQueue(reservation);
    }

    /** Releases {@code reservation}, and queues at the leader behind the other nodes. */
    void restartQueue(Reservation reservation) {
      reservation.releasePatterns();
      acquireReservation(new Reservation(context));
    }

    boolean hasChainableEntry() {
      synchronized (UpdateQueues.this) {
        return !entries.isEmpty() && entries.firstEntry().getValue().request().isChainable();
      }
    }

    @Nullable Entry removeFirstEntry(boolean mustBeChainable) {
      synchronized (UpdateQueues.this) {
        return entries.isEmpty() || (mustBeChainable && !hasChainableEntry())
            ? null
            : removeEntry(entries.firstKey());
      }
    }

    private void expireEntry(Request request) {
      Entry entry = removeEntry(request.sequenceNumber());
      if (entry != null) {
        entry
            .start()
            .completeExceptionally(
                new StoreException(
                    StoreException.Code.UNAVAILABLE,
                    "the update has waited for conflicting ones for nearly its whole timeout"));
      }
    }

    private @Nullable Entry removeEntry(long sequenceNumber) {
      synchronized (UpdateQueues.this) {
        Entry entry = entries.remove(sequenceNumber);
        if (entry != null) {
          entryCount--;
          entry.timer().cancel();
        }
        return entry;
      }
    }
  }
}
