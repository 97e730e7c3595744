package org.nunatak.load.service;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.nunatak.cluster.ChangeScope;
import org.nunatak.cluster.KeySample;
import org.nunatak.gateway.BulkCommits;
import org.nunatak.gateway.BulkCommits.Receipt;
import org.nunatak.gateway.BulkCommits.RetractionCheck;
import org.nunatak.load.protocol.LoadMethods.Failure;
import org.nunatak.load.protocol.LoadMethods.GroupState;
import org.nunatak.load.protocol.LoadMethods.InputSummary;
import org.nunatak.load.protocol.LoadMethods.MemberState;
import org.nunatak.load.protocol.LoadMethods.Membership;
import org.nunatak.load.protocol.LoadMethods.StagedData;
import org.nunatak.load.write.BulkWriter;
import org.nunatak.load.write.KeySampler;
import org.nunatak.load.write.Retries;
import org.nunatak.runtime.StoreException;

/**
 * The loaders of one load. It begins the load once all have sorted their input, and publishes it
 * once all have staged theirs. It holds nothing that the members do not repeat, so it may be lost
 * at any time. Thread-safe.
 */
final class LoadGroup {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration JOIN_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration KEEP_ALIVE_INTERVAL = Duration.ofMillis(500);

  private record Member(MemberState state, long lastContactNanos) {}

  private final BulkCommits commits;
  private final Duration memberTimeout;
  private final int memberCount;
  private final long startNanos = System.nanoTime();
  private final Map<Integer, Member> members = new TreeMap<>();
  private final KeySampler sampler = new KeySampler();
  private final Set<Integer> sortedMembers = new HashSet<>();
  private long lastContactNanos = startNanos;
  private long lastKeepAliveNanos = startNanos;
  private long loadId;
  private boolean isPreparing;
  private boolean isPrepared;

  /** Whether the publication or the abort has started. */
  private boolean isEnding;

  private long timestamp;
  private @Nullable Failure failure;

  LoadGroup(BulkCommits commits, int memberCount, Duration memberTimeout) {
    this.commits = commits;
    this.memberCount = memberCount;
    this.memberTimeout = memberTimeout;
  }

  synchronized GroupState synchronize(MemberState state) throws InterruptedException {
    addMember(state);
    if (!isEnding) {
      advance(state);
    }
    if (timestamp == 0 && failure == null && (!isPrepared || state.loadId() != 0)) {
      TimeUnit.NANOSECONDS.timedWait(this, POLL_TIMEOUT.toNanos());
    }
    return new GroupState(
        sortedMembers.size(), getStagedData().size(), isPrepared ? loadId : 0, timestamp, failure);
  }

  synchronized boolean isIdleFor(Duration timeout) {
    return System.nanoTime() - lastContactNanos > timeout.toNanos();
  }

  private void addMember(MemberState state) {
    Membership membership = state.membership();
    Member previous = members.get(membership.index());
    if (membership.count() != memberCount
        || membership.index() < 0
        || membership.index() >= memberCount) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "shard %d/%d does not fit the load '%s', which has %d shards"
              .formatted(
                  membership.index(), membership.count(), membership.groupName(), memberCount));
    }
    if (previous != null && previous.state.processId() != state.processId()) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "another process has, or just had, shard %d of the load '%s'; use a new name for each load"
              .formatted(membership.index(), membership.groupName()));
    }
    lastContactNanos = System.nanoTime();
    MemberState retainedState =
        new MemberState(
            membership,
            state.processId(),
            state.sequenceNumber(),
            state.input(),
            null,
            state.loadId(),
            state.stagedData(),
            null);
    boolean isOutdated =
        previous != null && previous.state.sequenceNumber() > state.sequenceNumber();
    members.put(
        membership.index(),
        new Member(
            previous != null && isOutdated ? previous.state : retainedState, lastContactNanos));
    if ((state.samples() != null || state.loadId() != 0)
        && sortedMembers.add(membership.index())
        && state.samples() != null) {
      sampler.addSamples(state.samples().samples());
    }
  }

  private void advance(MemberState state) {
    if (loadId == 0 && !isPreparing && state.loadId() != 0) {
      loadId = state.loadId();
      isPrepared = true;
      notifyAll();
    }
    String problem = findProblem(state);
    String refusal = findRefusal();
    if (problem != null) {
      startAbort(new StoreException(StoreException.Code.CANCELLED, problem));
    } else if (refusal != null) {
      startAbort(new StoreException(StoreException.Code.INVALID_INPUT, refusal));
    } else if (!isPrepared && !isPreparing && sortedMembers.size() == memberCount) {
      isPreparing = true;
      startStep(this::prepareLoad);
    } else if (getStagedData().size() == memberCount) {
      isEnding = true;
      List<StagedData> stagedData = getStagedData();
      long publishedLoadId = loadId;
      startStep(() -> publishLoad(publishedLoadId, stagedData));
    }
  }

  private @Nullable String findRefusal() {
    List<InputSummary> inputs =
        members.values().stream()
            .map(member -> member.state.input())
            .filter(Objects::nonNull)
            .toList();
    return inputs.size() == memberCount ? ReplacementGuard.findRefusal(inputs) : null;
  }

  private @Nullable String findProblem(MemberState state) {
    if (state.failure() != null) {
      return "shard %d failed: %s".formatted(state.membership().index(), state.failure());
    }
    if (state.loadId() != 0 && state.loadId() != loadId) {
      return "the loaders have begun two different loads";
    }
    if (members.size() < memberCount && lastContactNanos - startNanos > JOIN_TIMEOUT.toNanos()) {
      return "only the shards %s of %d joined within %d minutes"
          .formatted(members.keySet(), memberCount, JOIN_TIMEOUT.toMinutes());
    }
    for (Map.Entry<Integer, Member> entry : members.entrySet()) {
      if (lastContactNanos - entry.getValue().lastContactNanos > memberTimeout.toNanos()) {
        return "the loader of shard %d was silent for %d s"
            .formatted(entry.getKey(), memberTimeout.toSeconds());
      }
    }
    return null;
  }

  /** Keeps the load open while its members are in contact. */
  synchronized void keepAlive() {
    if (loadId != 0
        && timestamp == 0
        && failure == null
        && lastContactNanos - lastKeepAliveNanos > KEEP_ALIVE_INTERVAL.toNanos()) {
      lastKeepAliveNanos = lastContactNanos;
      commits
          .keepAlive(loadId)
          .whenCompleteAsync((_, error) -> handleKeepAlive(error), Thread::startVirtualThread);
    }
  }

  private synchronized void handleKeepAlive(@Nullable Throwable error) {
    if (error != null
        && !isEnding
        && StoreException.from(error).getCode() == StoreException.Code.CANCELLED) {
      startAbort(StoreException.from(error));
    }
  }

  private List<StagedData> getStagedData() {
    return members.values().stream()
        .map(member -> member.state.stagedData())
        .filter(Objects::nonNull)
        .toList();
  }

  private void startStep(Runnable step) {
    Thread.startVirtualThread(() -> {
      try {
        step.run();
      } catch (RuntimeException error) {
        startAbort(StoreException.from(error));
      }
    });
  }

  private void prepareLoad() {
    long newLoadId = Retries.awaitWithRetries(commits::begin);
    synchronized (this) {
      if (isEnding) {
        commits.abort(newLoadId);
        return;
      }
      loadId = newLoadId;
    }
    List<KeySample> samples = sampler.getSamples(BulkWriter.SAMPLE_COUNT);
    Retries.awaitWithRetries(() -> commits.prepareRanges(newLoadId, samples));
    synchronized (this) {
      isPrepared = true;
      notifyAll();
    }
  }

  private void publishLoad(long publishedLoadId, List<StagedData> stagedData) {
    List<Receipt> receipts = stagedData.stream().flatMap(data -> data.receipts().stream()).toList();
    List<RetractionCheck> checks =
        stagedData.stream().map(StagedData::check).filter(Objects::nonNull).toList();
    RetractionCheck check = checks.stream().reduce(LoadGroup::combineChecks).orElse(null);
    finish(
        Retries.awaitWithRetries(() -> commits.publish(publishedLoadId, receipts, check, null)),
        null);
  }

  private static RetractionCheck combineChecks(RetractionCheck first, RetractionCheck second) {
    long[] slotBits = first.scope().slotBits().clone();
    Arrays.setAll(slotBits, index -> slotBits[index] | second.scope().slotBits()[index]);
    return new RetractionCheck(
        Math.min(first.baseSnapshot(), second.baseSnapshot()), new ChangeScope(slotBits));
  }

  private synchronized void startAbort(StoreException cause) {
    isEnding = true;
    long abortedLoadId = loadId;
    Thread.startVirtualThread(() -> abortLoad(abortedLoadId, cause));
  }

  /** The load may be published already, by an attempt that timed out or on another node. */
  private void abortLoad(long abortedLoadId, StoreException cause) {
    boolean isClosed = abortedLoadId == 0;
    try {
      if (!isClosed) {
        Retries.awaitWithRetries(() -> commits.abort(abortedLoadId));
        isClosed = true;
        // Publishing a closed load changes nothing, and returns its timestamp if it has one.
        finish(
            Retries.awaitWithRetries(() -> commits.publish(abortedLoadId, List.of(), null, null)),
            null);
      }
    } catch (StoreException error) {
      if (!isClosed || Retries.isTransient(error)) {
        finish(
            0,
            new Failure(
                StoreException.Code.TIMEOUT,
                "the outcome of load %d is unknown: %s"
                    .formatted(abortedLoadId, cause.getMessage())));
      }
    }
    finish(0, new Failure(cause.getCode(), cause.getMessage() + "; nothing was loaded"));
  }

  private synchronized void finish(long commitTimestamp, @Nullable Failure newFailure) {
    if (timestamp == 0 && failure == null) {
      timestamp = commitTimestamp;
      failure = newFailure;
      notifyAll();
    }
  }
}
