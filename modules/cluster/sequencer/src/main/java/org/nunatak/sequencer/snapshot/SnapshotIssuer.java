package org.nunatak.sequencer.snapshot;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.PositionWaiters;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.StoreException;

/**
 * Holds the snapshot of one leadership. A busy leader delegates the queries' probes to its
 * followers, which offer only positions that the leader has sent them. The leader then acknowledges
 * and issues only what a majority of the voters has. A change of voters ends the delegation,
 * because every majority refuses its offers once that is committed. See journal/snapshots.md.
 *
 * <p>Confined to the control loop, apart from the methods that say otherwise.
 */
public final class SnapshotIssuer {
  /** What the issuer needs from its node. */
  public interface Host {
    long getCommittedPosition();

    /** See {@link ReplicatedLog#getVoterChangeBound}. */
    long getVoterChangeBound();

    /**
     * Completes on the control loop with the delegate's boot ID, or fails if it does not answer in
     * time.
     */
    CompletableFuture<Long> sendUpdate(Peer delegate, long bootId, long snapshot);

    /** Called when {@link SnapshotIssuer#tryAdvance} may succeed for further positions. */
    void onProgress();
  }

  private static final class Delegate {
    final Peer peer;
    long bootId = SnapshotDelegate.NO_BOOT_ID;

    /** No process of this follower will offer less. */
    long confirmedPosition;

    Delegate(Peer peer) {
      this.peer = peer;
    }
  }

  private record Delegation(List<Delegate> delegates, long voterChangeBound) {
    /** Returns the position that enough followers have to form a majority with the leader. */
    long findMajorityPosition() {
      long[] positions =
          delegates.stream().mapToLong(delegate -> delegate.confirmedPosition).sorted().toArray();
      return positions[positions.length / 2];
    }
  }

  private final Host host;
  private final PositionWaiters waiters = new PositionWaiters();
  private volatile @Nullable Delegation delegation;

  /** No later snapshot is below this one. */
  private volatile long snapshot;

  /** No delegate has offered more than this. */
  private volatile long sentPosition;

  /** The entry that ends the last delegation. */
  private long revocationPosition;

  public SnapshotIssuer(Host host) {
    this.host = host;
    // An earlier leader may have acknowledged or issued anything up to here.
    setSnapshot(host.getCommittedPosition());
  }

  /** Returns a timestamp that no later snapshot is below. Thread-safe. */
  public long getSnapshot() {
    return snapshot;
  }

  /** Thread-safe. */
  public boolean isDelegating() {
    return delegation != null;
  }

  /** Returns a snapshot that is also at least every earlier one. Thread-safe. */
  public CompletableFuture<Long> issueSnapshot() {
    return waiters.waitFor(sentPosition).thenApply(_ -> snapshot);
  }

  /** Returns whether all later snapshots include the committed {@code position}. */
  public boolean tryAdvance(long position) {
    if (isIssuingAlone()) {
      setSnapshot(position);
    }
    return position <= snapshot;
  }

  /**
   * Delegates to {@code followers}, which are all voters but the leader, unless a delegation or a
   * change of voters is in progress.
   */
  public void startDelegation(List<Peer> followers) {
    if (isIssuingAlone() && host.getVoterChangeBound() <= host.getCommittedPosition()) {
      delegation =
          new Delegation(
              followers.stream().map(Delegate::new).toList(), host.getVoterChangeBound());
      sendUpdates();
    }
  }

  public void onCommitted() {
    if (isIssuingAlone()) {
      setSnapshot(sentPosition);
    } else if (host.getCommittedPosition() > sentPosition) {
      sendUpdates();
    }
  }

  /** Sends the committed position to the delegates, if there are any. */
  public void sendUpdates() {
    Delegation current = delegation;
    if (current == null) {
      return;
    }
    if (host.getVoterChangeBound() != current.voterChangeBound()) {
      delegation = null;
      revocationPosition = host.getVoterChangeBound();
      onCommitted();
      return;
    }
    sentPosition = host.getCommittedPosition();
    current.delegates().forEach(delegate -> sendUpdate(current, delegate));
  }

  public void close(StoreException failure) {
    delegation = null;
    revocationPosition = Long.MAX_VALUE;
    waiters.failAll(failure);
  }

  private void sendUpdate(Delegation current, Delegate delegate) {
    long position = sentPosition;
    long expectedBootId = delegate.bootId;
    host.sendUpdate(delegate.peer, expectedBootId, position)
        .thenAccept(bootId -> {
          if (!current.equals(delegation) || bootId == SnapshotDelegate.NO_BOOT_ID) {
            return;
          }
          if (bootId == expectedBootId) {
            delegate.confirmedPosition = Math.max(delegate.confirmedPosition, position);
            long majorityPosition = current.findMajorityPosition();
            if (majorityPosition > snapshot) {
              setSnapshot(majorityPosition);
              host.onProgress();
            }
          } else if (bootId != delegate.bootId) {
            delegate.bootId = bootId;
            sendUpdate(current, delegate);
          }
        });
  }

  private boolean isIssuingAlone() {
    return delegation == null && host.getCommittedPosition() >= revocationPosition;
  }

  private void setSnapshot(long position) {
    if (position > snapshot) {
      snapshot = position;
      waiters.advanceTo(position);
    }
  }
}
