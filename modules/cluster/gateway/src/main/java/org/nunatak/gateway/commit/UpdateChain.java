package org.nunatak.gateway.commit;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.Submission;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;

/**
 * The updates that one node evaluates under one reservation. Each reads the same snapshot with the
 * uncommitted changes of its predecessors, so it need not wait for their commits. Each is still a
 * commit of its own, which the leader orders only directly after its predecessors: see {@link
 * Submission.ChainLink}. Members are evaluated one at a time, and may end on any thread.
 */
public final class UpdateChain {
  static final int MEMBER_LIMIT = 128;

  /** Each member indexes the changes of its predecessors anew. */
  private static final int CHANGE_LIMIT = 2048;

  /** Other nodes, and writes without reads, wait for about this long at most. */
  private static final Duration DURATION_LIMIT = Duration.ofMillis(100);

  /** How the evaluation and the commit of a member have ended. */
  enum Result {
    COMMITTED,
    /** It had a conflict despite the reservation, and is back in the queue. */
    CONFLICTED,
    FAILED
  }

  private final GatewayContext context;
  private final UpdateQueues.Queue queue;
  private final Reservation reservation;
  private final long token;
  private final long snapshot;
  private final long startNanos;
  private final Map<Key, Boolean> presenceByQuad = new LinkedHashMap<>();
  private @Nullable Object sharedState;

  // Guarded by this.
  private final List<Member> members = new ArrayList<>();
  private int endedPrefixLength;

  UpdateChain(
      GatewayContext context,
      UpdateQueues.Queue queue,
      Reservation reservation,
      LeaderMethods.Acquisition acquisition) {
    this.context = context;
    this.queue = queue;
    this.reservation = reservation;
    token = acquisition.chainToken();
    snapshot = Math.max(acquisition.position(), context.leaderTracker().getKnownSnapshot());
    startNanos = context.loop().getNanoTime();
  }

  void startMember(UpdateQueues.Entry entry) {
    Member member;
    synchronized (this) {
      member =
          new Member(
              members.size(),
              entry.request().isChainable() && token != LeaderMethods.Acquisition.NO_CHAIN);
      members.add(member);
    }
    entry.start().complete(member);
  }

  /** One evaluation. One that is not chained uses only the reservation, and has no successor. */
  public final class Member {
    private final int index;
    private final boolean isChained;
    private volatile boolean hasSuccessor;
    private @Nullable Result result;

    private Member(int index, boolean isChained) {
      this.index = index;
      this.isChained = isChained;
    }

    /** Returns the committed position to read. It need not be the current snapshot. */
    public long getSnapshot() {
      return snapshot;
    }

    /** Returns the net changes of the predecessors. Valid until {@link #startSuccessor}. */
    public Map<Key, Boolean> getPresenceByQuad() {
      return Collections.unmodifiableMap(presenceByQuad);
    }

    /** Returns the object that the first member to call this has created. */
    public <T> T getSharedState(Class<T> type, Supplier<T> factory) {
      if (sharedState == null) {
        sharedState = factory.get();
      }
      return type.cast(sharedState);
    }

    /** Returns whether {@link #startSuccessor} is of use for {@code quadCount} changes. */
    public boolean mayHaveSuccessor(int quadCount) {
      return index + 1 < MEMBER_LIMIT
          && presenceByQuad.size() + quadCount <= CHANGE_LIMIT
          && context.loop().getNanoTime() - startNanos < DURATION_LIMIT.toNanos()
          && queue.hasChainableEntry();
    }

    /**
     * Lets the next update of the queue read these quads, which hold no placeholders. The caller
     * must then commit exactly them, with a read set.
     */
    public void startSuccessor(long[] adds, long[] retractions) {
      UpdateQueues.Entry next = queue.removeFirstEntry(true);
      if (next != null) {
        recordChanges(retractions, false);
        recordChanges(adds, true);
        hasSuccessor = true;
        startMember(next);
      }
    }

    private void recordChanges(long[] quads, boolean isPresent) {
      for (int offset = 0; offset < quads.length; offset += IndexOrder.COLUMN_COUNT) {
        presenceByQuad.put(Key.of(quads, offset), isPresent);
      }
    }

    boolean isChained() {
      return isChained;
    }

    boolean hasPredecessor() {
      return index > 0;
    }

    Reservation getReservation() {
      return reservation;
    }

    Submission.@Nullable ChainLink getLink() {
      return isChained ? new Submission.ChainLink(token, index, hasSuccessor) : null;
    }

    /** Ends this member. It must be back in the queue first, if it is to be evaluated again. */
    void endMember(Result memberResult) {
      boolean hasNewFailure = false;
      boolean isChainEnded;
      boolean keepsReservation;
      synchronized (UpdateChain.this) {
        result = memberResult;
        while (endedPrefixLength < members.size()
            && members.get(endedPrefixLength).result != null) {
          hasNewFailure |= members.get(endedPrefixLength++).result == Result.FAILED;
        }
        isChainEnded = endedPrefixLength == members.size();
        // Once the reservation is the oldest, no other can invalidate the first member again.
        keepsReservation = members.getFirst().result == Result.CONFLICTED;
      }
      if (isChainEnded && keepsReservation) {
        queue.acquireReservation(reservation);
      } else if (isChainEnded) {
        queue.restartQueue(reservation);
      } else if (hasNewFailure && !keepsReservation) {
        // The leader may still hold the successors for a submission that will not come.
        reservation.releasePatterns();
      }
    }
  }
}
