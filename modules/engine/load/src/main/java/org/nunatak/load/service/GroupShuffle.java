package org.nunatak.load.service;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.load.protocol.LoadMethods.MemberState;
import org.nunatak.load.protocol.LoadMethods.RunSetAddress;
import org.nunatak.load.protocol.LoadMethods.StagedData;
import org.nunatak.load.protocol.LoadMethods.StagingDecision;
import org.nunatak.load.protocol.LoadSummary;
import org.nunatak.load.service.LoadEnvelopes.StagedSegments;
import org.nunatak.load.shuffle.Shuffle;
import org.nunatak.runtime.StoreException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides how the members of a {@link LoadGroup} stage their input, and runs their {@link Shuffle}.
 *
 * <p>Two groups may each complete a shuffle of one load. So only shard 0 is offered a result, and
 * the first that it reports is the whole load. Thread-safe.
 */
final class GroupShuffle {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupShuffle.class);

  /**
   * A lost session costs the whole shuffle, so after this many each session stages its own rows.
   */
  static final int MAX_ATTEMPT_COUNT = 3;

  private final Gateway gateway;
  private final int memberCount;
  private final Runnable resultListener;
  private @Nullable Shuffle shuffle;
  private Set<RunSetAddress> shuffledRunSets = Set.of();
  private int attemptCount;
  private @Nullable List<StagedData> result;
  private @Nullable StoreException refusal;
  private boolean hasFailed;

  /** {@code resultListener} is called, without a lock, when a shuffle has ended. */
  GroupShuffle(Gateway gateway, int memberCount, Runnable resultListener) {
    this.gateway = gateway;
    this.memberCount = memberCount;
    this.resultListener = resultListener;
  }

  /** Returns whether {@code stagedData}, the report of shard 0, is the result of a shuffle. */
  static boolean isWholeLoad(@Nullable List<StagedData> stagedData) {
    return stagedData != null
        && !stagedData.isEmpty()
        && StagedSegments.decodeData(stagedData.getFirst()).shuffledReceipts() != null;
  }

  /**
   * Starts a shuffle once all members have shared their sessions, and cancels it if one withdraws
   * them.
   */
  synchronized void updateMembers(long loadId, Collection<MemberState> states) {
    if (result != null || hasFailed) {
      return;
    }
    if (states.size() < memberCount || states.stream().anyMatch(state -> state.runSets() == null)) {
      cancelShuffle();
      return;
    }
    Set<RunSetAddress> runSets =
        states.stream()
            .flatMap(state -> requireNonNull(state.runSets()).stream())
            .collect(Collectors.toSet());
    if (shuffle == null || !runSets.equals(shuffledRunSets)) {
      cancelShuffle();
      hasFailed = attemptCount++ == MAX_ATTEMPT_COUNT;
      if (!hasFailed) {
        startShuffle(loadId, runSets);
      }
    }
  }

  /** Returns the decision for {@code shard}, or null if it must wait. */
  synchronized @Nullable StagingDecision findDecision(
      int shard, Map<Integer, MemberState> statesByShard) {
    MemberState first = statesByShard.get(0);
    if (first == null) {
      return null;
    }
    if (isWholeLoad(first.stagedData())) {
      return new StagingDecision.Staged(List.of());
    }
    if (result != null && first.stagedData() == null) {
      return shard == 0 ? new StagingDecision.Staged(result) : null;
    }
    return hasFailed
            || statesByShard.values().stream().anyMatch(state -> state.stagedData() != null)
        ? new StagingDecision.Separate()
        : null;
  }

  /** Returns why the load cannot be staged in any way, or null. */
  synchronized @Nullable StoreException getRefusal() {
    return refusal;
  }

  synchronized void cancelShuffle() {
    if (shuffle != null) {
      shuffle.cancelShuffle();
      shuffle = null;
    }
  }

  private void startShuffle(long loadId, Set<RunSetAddress> runSets) {
    Shuffle started = new Shuffle(gateway, loadId, runSets, /* isWholeLoad= */ true);
    shuffle = started;
    shuffledRunSets = runSets;
    CompletableFuture.supplyAsync(started::stageRows, Thread::startVirtualThread)
        .whenCompleteAsync(
            (staged, failure) -> {
              if (failure == null) {
                recordResult(staged);
              } else {
                recordFailure(started, StoreException.from(failure));
              }
              resultListener.run();
            },
            Thread::startVirtualThread);
  }

  /** Even a shuffle that was cancelled too late has the whole input. */
  private synchronized void recordResult(Shuffle.Result staged) {
    cancelShuffle();
    if (result == null) {
      result =
          Stream.concat(
                  Stream.of(
                      new StagedSegments(List.of(), null, LoadSummary.EMPTY, staged.receipts())),
                  staged.metadata().stream()
                      .map(session ->
                          new StagedSegments(List.of(), session.check(), session.summary(), null)))
              .map(StagedSegments::encodeData)
              .toList();
    }
  }

  private synchronized void recordFailure(Shuffle failed, StoreException failure) {
    if (!failed.equals(shuffle)) {
      return;
    }
    if (failure.getCode() == StoreException.Code.LIMIT_EXCEEDED) {
      refusal = failure;
    } else {
      LOGGER.warn(
          "a shuffle failed, so each session stages its own rows: {}", failure.getMessage());
      hasFailed = true;
    }
  }
}
