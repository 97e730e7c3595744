package org.nunatak.load.client;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.load.protocol.LoadMethods;
import org.nunatak.load.protocol.LoadMethods.GroupState;
import org.nunatak.load.protocol.LoadMethods.InputSummary;
import org.nunatak.load.protocol.LoadMethods.MemberState;
import org.nunatak.load.protocol.LoadMethods.Membership;
import org.nunatak.load.protocol.LoadMethods.Samples;
import org.nunatak.load.protocol.LoadMethods.StagedData;
import org.nunatak.protocol.Futures;
import org.nunatak.runtime.StoreException;

/**
 * Reports a loader's state to its group about once a second and at once when it changes. All
 * members use the first node that answers, in the same order. Thread-safe.
 */
final class GroupMember implements AutoCloseable {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(6);
  private static final Duration OUTAGE_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private final List<LoadConnection> nodes;
  private final Consumer<StoreException> failureListener;
  private final CompletableFuture<Long> loadId = new CompletableFuture<>();
  private final CompletableFuture<Long> timestamp = new CompletableFuture<>();
  private final Membership membership;
  private final long processId = ThreadLocalRandom.current().nextLong();
  private int sequenceNumber;
  private @Nullable InputSummary input;
  private @Nullable Samples samples;
  private @Nullable StagedData stagedData;
  private @Nullable String abortReason;
  private @Nullable Thread reporter;
  private volatile GroupState groupState = new GroupState(0, 0, 0, 0, null);

  GroupMember(
      List<LoadConnection> nodes, Membership membership, Consumer<StoreException> failureListener) {
    this.nodes = nodes;
    this.failureListener = failureListener;
    this.membership = membership;
    reportState();
  }

  GroupState getGroupState() {
    return groupState;
  }

  /**
   * Returns the ID of the load. With the {@code summary} of the whole input, it waits until all
   * members have sorted theirs; without, the load begins at once.
   */
  long awaitLoadId(@Nullable InputSummary summary, Samples newSamples) {
    synchronized (this) {
      input = summary != null ? summary : input;
      samples = newSamples;
      reportState();
    }
    return Futures.await(loadId);
  }

  /** Waits until all members have staged their input, and returns the commit timestamp. */
  long awaitCommit(StagedData newStagedData) {
    synchronized (this) {
      stagedData = newStagedData;
      reportState();
    }
    return Futures.await(timestamp);
  }

  /** Makes the group abort the load, unless it is committed, and waits briefly for that. */
  void abort(String reason) {
    if (!timestamp.isDone()) {
      synchronized (this) {
        stagedData = null;
        abortReason = reason;
        reportState();
      }
      timestamp
          .handle((_, _) -> 0)
          .completeOnTimeout(0, REQUEST_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
          .join();
    }
  }

  /** Starts a new reporter, since the previous one may be waiting for a response. */
  private synchronized void reportState() {
    long knownLoadId = loadId.state() == Future.State.SUCCESS ? loadId.resultNow() : 0;
    MemberState newState =
        new MemberState(
            membership,
            processId,
            ++sequenceNumber,
            input,
            knownLoadId == 0 ? samples : null,
            knownLoadId,
            stagedData,
            abortReason);
    reporter =
        Thread.ofPlatform().name("load-group").daemon().start(() -> reportUntilReplaced(newState));
  }

  private synchronized boolean isCurrentReporter() {
    return Thread.currentThread().equals(reporter) && !timestamp.isDone();
  }

  private void reportUntilReplaced(MemberState reportedState) {
    long lastResponseNanos = System.nanoTime();
    for (int nodeIndex = 0; isCurrentReporter(); ) {
      try {
        acceptState(
            nodes.get(nodeIndex).call(LoadMethods.SYNCHRONIZE, reportedState, REQUEST_TIMEOUT));
        lastResponseNanos = System.nanoTime();
        nodeIndex = reportedState.membership().count() == 1 ? nodeIndex : 0;
      } catch (StoreException failure) {
        if (RemoteSession.isCausedByInput(failure)) {
          fail(failure);
        } else if (System.nanoTime() - lastResponseNanos > OUTAGE_TIMEOUT.toNanos()) {
          String outcome =
              reportedState.stagedData() == null
                  ? "nothing was loaded"
                  : "the outcome of the load is unknown";
          fail(
              new StoreException(
                  StoreException.Code.TIMEOUT,
                  "no node answers (%s); %s".formatted(failure.getMessage(), outcome)));
        }
        nodeIndex = (nodeIndex + 1) % nodes.size();
        Uninterruptibles.sleepUninterruptibly(nodeIndex == 0 ? RETRY_DELAY : Duration.ZERO);
      }
    }
  }

  private void acceptState(GroupState newState) {
    groupState = newState;
    if (newState.failure() != null) {
      fail(new StoreException(newState.failure().code(), newState.failure().message()));
    }
    if (newState.loadId() != 0 && loadId.complete(newState.loadId())) {
      reportState();
    }
    if (newState.timestamp() != 0) {
      timestamp.complete(newState.timestamp());
    }
  }

  private void fail(StoreException failure) {
    loadId.completeExceptionally(failure);
    if (timestamp.completeExceptionally(failure)) {
      failureListener.accept(failure);
    }
  }

  @Override
  public synchronized void close() {
    reporter = null;
  }
}
