package org.nunatak.sequencer.snapshot;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.PositionWaiters;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.StoreException;

/**
 * Holds the snapshot of one leadership. A busy leader delegates the queries' probes to a follower,
 * which offers only positions that the leader has sent it. The leader then acknowledges and issues
 * only what that follower has confirmed. A committed entry that names voters ends the delegation,
 * because every majority then refuses its offers. See journal/snapshots.md.
 *
 * <p>Confined to the control loop, apart from the methods that say otherwise.
 */
public final class SnapshotIssuer {
  /** What the issuer needs from its node. */
  public interface Host {
    long getCommittedPosition();

    /** See {@link ReplicatedLog#getVoterChangeBound}. */
    long getVoterChangeBound();

    /** See {@link ReplicatedLog#repeatVoters}. */
    void repeatVoters();

    /**
     * Completes on the control loop with the delegate's boot ID, or fails if it does not answer in
     * time.
     */
    CompletableFuture<Long> sendUpdate(Peer delegate, long bootId, long snapshot);

    /** Called when {@link SnapshotIssuer#tryAdvance} may succeed for further positions. */
    void onProgress();
  }

  private static final class Delegation {
    final Peer peer;
    final long voterChangeBound;
    long bootId = SnapshotDelegate.NO_BOOT_ID;
    boolean isSending;

    Delegation(Peer peer, long voterChangeBound) {
      this.peer = peer;
      this.voterChangeBound = voterChangeBound;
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
  public @Nullable Peer getDelegate() {
    Delegation current = delegation;
    return current == null ? null : current.peer;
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
   * Delegates to the follower {@code peer}, unless a delegation or a change of voters is in
   * progress.
   */
  public void startDelegation(Peer peer) {
    if (isIssuingAlone() && host.getVoterChangeBound() <= host.getCommittedPosition()) {
      delegation = new Delegation(peer, host.getVoterChangeBound());
      sendUpdate();
    }
  }

  public void revokeDelegation() {
    Delegation ended = delegation;
    if (ended != null) {
      delegation = null;
      if (host.getVoterChangeBound() == ended.voterChangeBound) {
        host.repeatVoters();
      }
      // A deposed leader appends nothing, and must never issue alone again.
      revocationPosition =
          host.getVoterChangeBound() == ended.voterChangeBound
              ? Long.MAX_VALUE
              : host.getVoterChangeBound();
      onCommitted();
    }
  }

  public void onCommitted() {
    if (isIssuingAlone()) {
      setSnapshot(sentPosition);
    } else if (host.getCommittedPosition() > sentPosition) {
      sendUpdate();
    }
  }

  /**
   * Sends the committed position to the delegate, if there is one. This also detects its failure.
   */
  public void sendUpdate() {
    Delegation current = delegation;
    if (current == null || current.isSending) {
      return;
    }
    if (host.getVoterChangeBound() != current.voterChangeBound) {
      revokeDelegation();
      return;
    }

    current.isSending = true;
    long position = host.getCommittedPosition();
    sentPosition = position;
    host.sendUpdate(current.peer, current.bootId, position)
        .whenComplete((bootId, _) -> {
          if (current.equals(delegation)) {
            handleAnswer(current, position, bootId);
            host.onProgress();
          }
        });
  }

  public void close(StoreException failure) {
    delegation = null;
    revocationPosition = Long.MAX_VALUE;
    waiters.failAll(failure);
  }

  private void handleAnswer(Delegation current, long position, @Nullable Long bootId) {
    current.isSending = false;
    if (bootId != null && current.bootId == SnapshotDelegate.NO_BOOT_ID) {
      current.bootId = bootId;
      sendUpdate();
    } else if (bootId != null && bootId == current.bootId) {
      setSnapshot(position);
      onCommitted();
    } else {
      revokeDelegation();
    }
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
