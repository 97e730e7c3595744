package org.nunatak.load.client;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.load.protocol.LoadMethods;
import org.nunatak.load.protocol.LoadMethods.GroupLoad;
import org.nunatak.load.protocol.LoadMethods.GroupState;
import org.nunatak.load.protocol.LoadMethods.InputSummary;
import org.nunatak.load.protocol.LoadMethods.MemberState;
import org.nunatak.load.protocol.LoadMethods.Membership;
import org.nunatak.load.protocol.LoadMethods.RunSetAddress;
import org.nunatak.load.protocol.LoadMethods.Samples;
import org.nunatak.load.protocol.LoadMethods.StagedData;
import org.nunatak.load.protocol.LoadMethods.StagingDecision;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LoadPolicy;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;

/**
 * Reports a loader's state to its group about once a second and at once when it changes. Any node
 * takes the reports, so it stays with one for as long as that answers. Thread-safe.
 */
final class GroupMember implements AutoCloseable {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(6);
  private static final Duration OUTAGE_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private final List<LoadConnection> nodes;
  private final Consumer<StoreException> failureListener;
  private final CompletableFuture<GroupState> parsedState = new CompletableFuture<>();
  private final CompletableFuture<GroupLoad> chosenLoad = new CompletableFuture<>();
  private final CompletableFuture<Long> timestamp = new CompletableFuture<>();

  /** The first decision of any group, which is final. */
  private final CompletableFuture<StagingDecision> decision = new CompletableFuture<>();

  private final Membership membership;
  private final String message;
  private final LoadPolicy policy;
  private final long processId = ThreadLocalRandom.current().nextLong();
  private int sequenceNumber;
  private boolean hasSeenAllMembers;
  private @Nullable InputSummary input;
  private @Nullable Samples samples;
  private @Nullable GroupLoad load;
  private @Nullable List<StagedData> stagedData;
  private @Nullable List<RunSetAddress> runSets;
  private @Nullable String abortReason;
  private @Nullable Thread reporter;

  /** Once set, nothing more is reported. */
  private boolean hasEnded;

  private boolean isClosed;

  private volatile int nodeIndex;
  private volatile GroupState groupState = new GroupState(0, 0, 0, 0, 0, null, 0, null, null);

  /** Prefers earlier {@code nodes}. */
  GroupMember(
      List<LoadConnection> nodes,
      Membership membership,
      String message,
      LoadPolicy policy,
      Consumer<StoreException> failureListener) {
    this.nodes = nodes;
    this.failureListener = failureListener;
    this.membership = membership;
    this.message = message;
    this.policy = policy;
    reportState();
  }

  GroupState getGroupState() {
    return groupState;
  }

  /** Reports that the whole input is parsed. A later {@code summary} replaces an earlier one. */
  synchronized void reportInput(InputSummary summary) {
    input = summary;
    reportState();
  }

  /** Waits until all members of a joined load have parsed their input. */
  GroupState awaitParsedState() {
    return Futures.await(parsedState);
  }

  /**
   * Returns the load. After {@link #reportInput}, it waits until all members have sorted their
   * input; before, only until all have joined.
   */
  GroupLoad awaitLoad(Samples newSamples) {
    synchronized (this) {
      samples = newSamples;
      reportState();
    }
    return Futures.await(chosenLoad);
  }

  /** Requires that {@link #awaitLoad} has returned. */
  long getLoadId() {
    return chosenLoad.resultNow().loadId();
  }

  /**
   * Offers the whole input to the group's shuffle until the group has decided or {@code
   * sessionLoss} completes. Returns the decision, or null after such a loss.
   */
  @Nullable StagingDecision awaitDecision(
      List<RunSetAddress> newRunSets, CompletableFuture<?> sessionLoss) {
    reportRunSets(newRunSets);
    Futures.await(CompletableFuture.anyOf(decision, sessionLoss));
    reportRunSets(null);
    return findDecision();
  }

  /** A decision can arrive after {@link #awaitDecision} has returned. */
  @Nullable StagingDecision findDecision() {
    return decision.isDone() ? Futures.await(decision) : null;
  }

  private synchronized void reportRunSets(@Nullable List<RunSetAddress> newRunSets) {
    runSets = newRunSets;
    reportState();
  }

  /** Waits until all members have staged their input, and returns {@link GroupState#timestamp}. */
  long awaitCommit(List<StagedData> newStagedData) {
    synchronized (this) {
      stagedData = newStagedData;
      reportState();
    }
    return Futures.await(timestamp);
  }

  /** Makes the group abort the load, unless it is committed, and waits briefly for that. */
  AbortOutcome abort(String reason) {
    boolean mayCommit;
    synchronized (this) {
      abortReason = reason;
      mayCommit = stagedData != null;
      reportState();
    }
    awaitCompletion(timestamp, REQUEST_TIMEOUT);
    return switch (timestamp.state()) {
      case SUCCESS ->
          timestamp.resultNow() == LeaderMethods.LOAD_HELD
              ? new AbortOutcome.Held(getLoadId())
              : new AbortOutcome.Committed(timestamp.resultNow());
      case FAILED ->
          mayCommit
                  && StoreException.from(timestamp.exceptionNow()).getCode()
                      == StoreException.Code.TIMEOUT
              ? new AbortOutcome.Unknown()
              : new AbortOutcome.Aborted();
      case RUNNING, CANCELLED ->
          mayCommit ? new AbortOutcome.Unknown() : new AbortOutcome.Aborted();
    };
  }

  private static void awaitCompletion(CompletableFuture<?> future, Duration timeout) {
    future
        .handle((_, _) -> 0)
        .completeOnTimeout(0, timeout.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  /** Starts a new reporter, since the previous one may be waiting for a response. */
  private synchronized void reportState() {
    // The response to a report that was under way must not revive a closed member.
    if (hasEnded || isClosed) {
      return;
    }
    MemberState newState =
        new MemberState(
            membership,
            processId,
            ++sequenceNumber,
            hasSeenAllMembers,
            input,
            load == null ? samples : null,
            load,
            abortReason == null ? stagedData : null,
            abortReason,
            runSets,
            message,
            policy.equals(LoadPolicy.DEFAULT) ? null : policy);
    reporter =
        Thread.ofPlatform().name("load-group").daemon().start(() -> reportUntilReplaced(newState));
  }

  private synchronized boolean isCurrentReporter() {
    return Thread.currentThread().equals(reporter) && !hasEnded;
  }

  private void reportUntilReplaced(MemberState reportedState) {
    long lastResponseNanos = System.nanoTime();
    while (isCurrentReporter()) {
      int usedIndex = nodeIndex;
      StoreException outcome = null;
      try {
        outcome =
            acceptState(
                nodes.get(usedIndex).call(LoadMethods.SYNCHRONIZE, reportedState, REQUEST_TIMEOUT));
        lastResponseNanos = System.nanoTime();
      } catch (StoreException failure) {
        if (RemoteSession.isCausedByInput(failure)) {
          outcome = giveUp(failure.getCode(), String.valueOf(failure.getMessage()));
        } else if (System.nanoTime() - lastResponseNanos > OUTAGE_TIMEOUT.toNanos()) {
          outcome =
              giveUp(
                  StoreException.Code.TIMEOUT,
                  "no node answers (%s)".formatted(failure.getMessage()));
        } else if (isCurrentReporter()) {
          Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
          nodeIndex = findRespondingNode(usedIndex);
        }
      }
      if (outcome != null) {
        fail(outcome);
      }
    }
  }

  /**
   * Returns the first node after {@code failedIndex} that answers. The probes overlap, so that a
   * row of dead nodes does not keep this member silent until the load times out.
   */
  private int findRespondingNode(int failedIndex) {
    CompletableFuture<Integer> respondingIndex = new CompletableFuture<>();
    for (int offset = 1; offset <= nodes.size() && !respondingIndex.isDone(); offset++) {
      int index = (failedIndex + offset) % nodes.size();
      CompletableFuture.runAsync(
              () -> nodes.get(index).call(LoadMethods.LIST_NODES, Empty.INSTANCE, REQUEST_TIMEOUT),
              Thread::startVirtualThread)
          .thenRun(() -> respondingIndex.complete(index));
      awaitCompletion(respondingIndex, RETRY_DELAY);
    }
    return respondingIndex.getNow((failedIndex + 1) % nodes.size());
  }

  /** Returns the failure of the load, if {@code newState} ends this member with one. */
  private synchronized @Nullable StoreException acceptState(GroupState newState) {
    // The response to an earlier report may be about a load that was not chosen.
    if (hasEnded || (load != null && !load.equals(newState.load()))) {
      return null;
    }
    groupState = newState;
    if (newState.failure() != null) {
      hasEnded = true;
      return new StoreException(newState.failure().code(), newState.failure().message());
    }
    if (newState.baseSnapshot() != 0) {
      parsedState.complete(newState);
    }
    if (!hasSeenAllMembers
        && membership.count() > 1
        && newState.joinedCount() == membership.count()) {
      hasSeenAllMembers = true;
      reportState();
    }
    if (load == null && newState.load() != null) {
      load = newState.load();
      chosenLoad.complete(load);
      reportState();
    }
    if (newState.decision() != null && decision.complete(newState.decision())) {
      reportRunSets(null);
    }
    if (newState.timestamp() != 0) {
      hasEnded = true;
      timestamp.complete(newState.timestamp());
    }
    return null;
  }

  /**
   * Ends this member without an outcome from its group. Until it has reported its staged data, no
   * node can publish the load. Returns null if a later report supersedes the failed one.
   */
  private synchronized @Nullable StoreException giveUp(StoreException.Code code, String reason) {
    if (!isCurrentReporter()) {
      return null;
    }
    hasEnded = true;
    return stagedData == null
        ? new StoreException(code, reason + "; nothing was loaded")
        : new StoreException(
            StoreException.Code.TIMEOUT, reason + "; the outcome of the load is unknown");
  }

  private void fail(StoreException failure) {
    failureListener.accept(failure);
    parsedState.completeExceptionally(failure);
    chosenLoad.completeExceptionally(failure);
    decision.completeExceptionally(failure);
    timestamp.completeExceptionally(failure);
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    reporter = null;
  }
}
