package org.nunatak.log;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.nunatak.rpc.Peer;

/**
 * The leader's side of replication to one follower or learner. Appends are pipelined once the
 * follower's log is known to attach; until then, one is in flight at a time. A {@linkplain
 * Entry#isLarge large} entry is always in flight by itself, and travels on the bulk channel, where
 * it delays no heartbeat.
 */
final class Replicator {
  private static final int MAX_IN_FLIGHT_APPENDS = 8;
  private static final int CATCH_UP_IN_FLIGHT_APPENDS = 2;

  /** Appends are repeated only if they arrive more slowly than this, which is 320 KiB/s. */
  private static final int MIN_BYTES_PER_TICK = 16 << 10;

  /**
   * An append through {@code lastPosition}, which may occupy the link for {@code transferTicks}.
   */
  private record SentAppend(long lastPosition, long transferTicks) {}

  private final LogStore store;
  private final RaftTransport raftTransport;
  private final Peer peer;

  /** The appends that the follower has not synced. */
  private final Deque<SentAppend> inFlightAppends = new ArrayDeque<>();

  /** A follower that lacks this position gets at most two batches of this size at a time. */
  private long catchUpPosition;

  private int catchUpBatchBytes;

  private long epoch;

  /** Acknowledgements of earlier epochs come from an earlier incarnation of the follower. */
  private long firstValidEpoch;

  private long incarnation;

  /** The incarnation whose status request last discarded the progress. */
  private long requestingIncarnation;

  private long nextPosition;
  private long receivedPosition;
  private long syncedPosition;
  private long sentCommitPosition;

  private boolean isAttached;
  private boolean isLoading;
  private boolean isLastAppendLarge;
  private boolean isTransferring;
  private boolean isReplaying;
  private boolean isStopped;
  private int silentTicks;
  private int keepAliveSilentTicks;
  private long tickCount;
  private int stalledTicks;
  private int resendTicks = Timing.RESEND_TICKS;

  /** Creates a replicator whose epochs exceed those of any earlier one for the same follower. */
  Replicator(
      LogStore store, RaftTransport raftTransport, Peer peer, long firstEpoch, long nextPosition) {
    this.store = store;
    this.raftTransport = raftTransport;
    this.peer = peer;
    this.nextPosition = nextPosition;
    epoch = firstEpoch;
    firstValidEpoch = firstEpoch;
  }

  Peer getPeer() {
    return peer;
  }

  boolean isReplaying() {
    return isReplaying;
  }

  long getSyncedPosition() {
    return syncedPosition;
  }

  /** Returns whether the follower has failed to respond for long enough to end a leadership. */
  boolean isSilent() {
    return Math.min(silentTicks, keepAliveSilentTicks) >= Timing.QUORUM_TICKS;
  }

  /** Returns whether the follower has just responded. Unlike silence, this needs evidence. */
  boolean isResponsive() {
    return incarnation != 0 && silentTicks <= Timing.RESEND_TICKS;
  }

  /** Returns whether the follower has just responded and all entries are on their way to it. */
  boolean isCurrent() {
    return isAttached && isResponsive() && nextPosition > store.getOutline().getLastPosition();
  }

  /** Limits what is in flight to a follower that lacks {@code position}, which may be 0. */
  void limitCatchUp(long position, int batchBytes) {
    catchUpPosition = position;
    catchUpBatchBytes = batchBytes;
  }

  /** Sends the entries that the window allows. */
  void sendAppends() {
    LogOutline outline = store.getOutline();
    while (canSendAppend() && nextPosition <= getLastPosition()) {
      nextPosition = Math.max(nextPosition, outline.getBasePosition() + 1);
      List<Entry> entries =
          store.readCachedBatch(nextPosition, getLastPosition(), getBatchByteLimit());
      if (entries == null) {
        loadAndSendBatch();
      } else if (!entries.getFirst().isLarge()) {
        raftTransport.send(peer, recordAppend(entries));
      } else if (inFlightAppends.isEmpty()) {
        sendBulkAppend(entries);
      } else {
        // On its own channel, the entry could overtake the appends in flight.
        return;
      }
    }
  }

  /** Sends the commit position if it has advanced since the last message. */
  void sendCommitPosition() {
    if (isAttached && sentCommitPosition < Math.min(store.getCommitPosition(), nextPosition - 1)) {
      sendHeartbeat(false);
    }
  }

  void sendHeartbeat(boolean needsAcknowledgement) {
    sentCommitPosition = store.getCommitPosition();
    raftTransport.send(
        peer, new Message.Heartbeat(epoch, needsAcknowledgement, sentCommitPosition));
  }

  void handleTick() {
    silentTicks = Math.min(silentTicks + 1, Timing.ACKNOWLEDGEMENT_TIMEOUT_TICKS);
    keepAliveSilentTicks = Math.min(keepAliveSilentTicks + 1, Timing.QUORUM_TICKS);
    if (++tickCount % Timing.KEEP_ALIVE_PERIOD_TICKS == 0
        && silentTicks < Timing.ACKNOWLEDGEMENT_TIMEOUT_TICKS) {
      raftTransport.sendLiveness(peer, new Message.KeepAlive());
    }
    boolean isWaiting =
        !isTransferring
            && !inFlightAppends.isEmpty()
            && receivedPosition < inFlightAppends.getLast().lastPosition();
    stalledTicks = isWaiting ? Math.min(stalledTicks + 1, Timing.MAX_RETRY_TICKS) : 0;
  }

  void handleAcknowledgement(Message.Acknowledgement acknowledgement) {
    if (acknowledgement.epoch() < firstValidEpoch) {
      return;
    }
    if (incarnation != 0 && incarnation != acknowledgement.incarnation()) {
      forgetProgress();
      return;
    }
    incarnation = acknowledgement.incarnation();
    silentTicks = 0;
    isReplaying = acknowledgement.isReplaying();

    syncedPosition = Math.max(syncedPosition, acknowledgement.syncedPosition());
    while (!inFlightAppends.isEmpty()
        && inFlightAppends.getFirst().lastPosition() <= syncedPosition) {
      inFlightAppends.removeFirst();
    }
    if (acknowledgement.receivedPosition() > receivedPosition) {
      receivedPosition = acknowledgement.receivedPosition();
      nextPosition = Math.max(nextPosition, receivedPosition + 1);
      isAttached = true;
      stalledTicks = 0;
      resendTicks = Timing.RESEND_TICKS;
    } else if (isResendDue()) {
      resendTicks = Math.min(resendTicks * 2, Timing.MAX_RETRY_TICKS);
      rewindTo(receivedPosition > 0 ? receivedPosition + 1 : getLastPosition());
    }
  }

  void handleKeepAliveResponse() {
    keepAliveSilentTicks = 0;
  }

  void handleRejection(Message.Rejection rejection) {
    if (rejection.epoch() == epoch) {
      // The resend interval stays, because a shorter one could outdate the next rejection.
      rewindTo(Math.max(receivedPosition + 1, rejection.nextPosition()));
    }
  }

  /** Discards what the follower has acknowledged, unless {@code newIncarnation} acknowledged it. */
  void handleIncarnation(long newIncarnation) {
    // Requests repeat, and a new epoch for each would outdate every answer on a slow link.
    if (newIncarnation != (incarnation == 0 ? requestingIncarnation : incarnation)) {
      requestingIncarnation = newIncarnation;
      forgetProgress();
    }
  }

  void stop() {
    isStopped = true;
  }

  /** A repetition of appends that are still in transit would delay all later ones. */
  private boolean isResendDue() {
    for (SentAppend append : inFlightAppends) {
      if (append.lastPosition() > receivedPosition) {
        return stalledTicks
            >= Math.min(resendTicks + append.transferTicks(), Timing.MAX_RETRY_TICKS);
      }
    }
    return false;
  }

  private void forgetProgress() {
    rewindTo(getLastPosition());
    firstValidEpoch = epoch;
    incarnation = 0;
    receivedPosition = 0;
    syncedPosition = 0;
    resendTicks = Timing.RESEND_TICKS;
  }

  private void rewindTo(long position) {
    epoch++;
    nextPosition = position;
    inFlightAppends.clear();
    isAttached = false;
    stalledTicks = 0;
  }

  private long getLastPosition() {
    return store.getWrittenPosition();
  }

  private boolean canSendAppend() {
    return !isLoading
        && !isTransferring
        && !(isLastAppendLarge && !inFlightAppends.isEmpty())
        && inFlightAppends.size() < (isAttached ? getAppendLimit() : 1);
  }

  private int getAppendLimit() {
    return nextPosition <= catchUpPosition ? CATCH_UP_IN_FLIGHT_APPENDS : MAX_IN_FLIGHT_APPENDS;
  }

  private int getBatchByteLimit() {
    return nextPosition <= catchUpPosition ? catchUpBatchBytes : Integer.MAX_VALUE;
  }

  /**
   * Entries from disk travel on the bulk channel, which may reorder them with the other appends.
   */
  private void loadAndSendBatch() {
    isLoading = true;
    long position = nextPosition;
    store.loadBatch(
        position,
        getLastPosition(),
        getBatchByteLimit(),
        entries -> {
          isLoading = false;
          if (isStopped) {
            return;
          }
          if (position == nextPosition && position > store.getOutline().getBasePosition()) {
            sendBulkAppend(entries);
          }
          sendAppends();
          sendCommitPosition();
        });
  }

  /** A large entry can take longer than any resend interval, so its transfer is awaited. */
  private void sendBulkAppend(List<Entry> entries) {
    Message.Append append = recordAppend(entries);
    if (!isLastAppendLarge) {
      raftTransport.sendBulk(peer, append);
      return;
    }
    isTransferring = true;
    raftTransport.transferAppend(
        peer,
        append,
        () -> {
          isTransferring = false;
          if (!isStopped) {
            sendAppends();
          }
        });
  }

  private Message.Append recordAppend(List<Entry> entries) {
    LogOutline outline = store.getOutline();
    EntryId previousId = outline.getId(nextPosition - 1);
    LogBase base =
        previousId.position() == outline.getBasePosition() ? store.getState().base() : null;
    nextPosition += entries.size();
    isLastAppendLarge = !entries.isEmpty() && entries.getFirst().isLarge();
    // The transfer of a large entry is awaited instead.
    long byteCount =
        isLastAppendLarge ? 0 : entries.stream().mapToLong(Entry::getSizeInBytes).sum();
    inFlightAppends.add(new SentAppend(nextPosition - 1, byteCount / MIN_BYTES_PER_TICK));
    sentCommitPosition = store.getCommitPosition();
    return new Message.Append(epoch, previousId, base, entries, sentCommitPosition);
  }
}
