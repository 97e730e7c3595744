package org.nunatak.load.service;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.bulk.BulkCommit;
import org.nunatak.gateway.bulk.BulkCommits;
import org.nunatak.gateway.bulk.BulkCommits.Receipt;
import org.nunatak.gateway.bulk.BulkCommits.RetractionCheck;
import org.nunatak.load.protocol.LoadMethods.Failure;
import org.nunatak.load.protocol.LoadMethods.GroupState;
import org.nunatak.load.protocol.LoadMethods.InputSummary;
import org.nunatak.load.protocol.LoadMethods.MemberState;
import org.nunatak.load.protocol.LoadMethods.Membership;
import org.nunatak.load.protocol.LoadMethods.StagedData;
import org.nunatak.load.write.BulkWriter;
import org.nunatak.load.write.KeySampler;
import org.nunatak.protocol.RetryPolicy;
import org.nunatak.runtime.AuditLog;
import org.nunatak.runtime.StoreException;

/**
 * The loaders of one load. It begins the load once all have sorted their input, or one asks for it,
 * and publishes it once all have staged theirs. It holds nothing that the members do not repeat, so
 * it may be lost at any time. Thread-safe.
 */
final class LoadGroup {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration JOIN_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration CONTACT_TIMEOUT = POLL_TIMEOUT.multipliedBy(2);

  private record Member(MemberState state, long lastContactNanos) {}

  private final BulkCommits commits;
  private final Duration memberTimeout;
  private final int memberCount;
  private final String user;
  private final long startNanos = System.nanoTime();
  private final Map<Integer, Member> members = new TreeMap<>();
  private final KeySampler sampler = new KeySampler();
  private final Set<Integer> sampledMembers = new HashSet<>();
  private long lastContactNanos = startNanos;
  private @Nullable BulkCommit commit;

  /** 0 until segments can be staged. */
  private long loadId;

  /** Whether the publication or the abort has been requested. */
  private boolean isEnding;

  private long timestamp;
  private @Nullable Failure failure;

  /** The load is attributed to {@code user}, who runs the first loader to arrive. */
  LoadGroup(BulkCommits commits, int memberCount, Duration memberTimeout, String user) {
    this.user = user;
    this.commits = commits;
    this.memberCount = memberCount;
    this.memberTimeout = memberTimeout;
  }

  synchronized GroupState synchronize(MemberState state) throws InterruptedException {
    addMember(state);
    if (!isEnding) {
      advance(state);
    }
    if (timestamp == 0 && failure == null && (loadId == 0 || state.loadId() != 0)) {
      TimeUnit.NANOSECONDS.timedWait(this, POLL_TIMEOUT.toNanos());
    }
    return new GroupState(getInputs().size(), getStagedData().size(), loadId, timestamp, failure);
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
    if (state.samples() != null && sampledMembers.add(membership.index())) {
      sampler.addSamples(state.samples().samples());
    }
  }

  private void advance(MemberState state) {
    if (commit == null && state.loadId() != 0) {
      loadId = state.loadId();
      observeCommit(commits.resumeLoad(loadId));
    }
    String problem = findProblem(state);
    List<InputSummary> inputs = getInputs();
    String refusal = inputs.size() == memberCount ? ReplacementGuard.findRefusal(inputs) : null;
    if (problem != null) {
      startAbort(new StoreException(StoreException.Code.CANCELLED, problem));
    } else if (refusal != null) {
      startAbort(new StoreException(StoreException.Code.INVALID_INPUT, refusal));
    } else if (commit == null) {
      boolean requestsEarlyStart = state.samples() != null && state.input() == null;
      if (requestsEarlyStart || sampledMembers.size() == memberCount) {
        observeCommit(
            commits.beginLoad(
                sampler.getSamples(BulkWriter.SAMPLE_COUNT), RetryPolicy.BULK.outageTimeout()));
      }
    } else if (loadId != 0 && getStagedData().size() == memberCount) {
      isEnding = true;
      publishLoad(commit, getStagedData());
    }
  }

  private void observeCommit(BulkCommit newCommit) {
    commit = newCommit;
    newCommit.getLoadId().thenAccept(this::setLoadId);
    newCommit.getOutcome().whenComplete(this::setOutcome);
  }

  private synchronized void setLoadId(long preparedLoadId) {
    loadId = preparedLoadId;
    notifyAll();
  }

  private synchronized void setOutcome(@Nullable Long commitTimestamp, @Nullable Throwable error) {
    isEnding = true;
    if (error == null) {
      timestamp = requireNonNull(commitTimestamp);
      logPublication();
    } else {
      StoreException cause = StoreException.from(error);
      boolean isUnknown = cause.getCode() == StoreException.Code.TIMEOUT;
      failure =
          new Failure(
              cause.getCode(), cause.getMessage() + (isUnknown ? "" : "; nothing was loaded"));
    }
    notifyAll();
  }

  private void logPublication() {
    List<InputSummary> inputs = getInputs();
    Set<String> replacedGraphs = new TreeSet<>();
    for (InputSummary input : inputs) {
      if (input.replacedGraph() != null) {
        replacedGraphs.add(Objects.requireNonNullElse(input.replacedGraph().graphIri(), "default"));
      }
      if (input.replacesNamedGraphs()) {
        replacedGraphs.add("named-in-input");
      }
    }
    AuditLog.startEvent("load", user)
        .addKeyValue("snapshot", timestamp)
        .addKeyValue("statements", inputs.stream().mapToLong(InputSummary::statementCount).sum())
        .addKeyValue(
            "skipped_lines", inputs.stream().mapToLong(InputSummary::invalidLineCount).sum())
        .addKeyValue("cleared_graphs", String.join(" ", replacedGraphs))
        .log();
  }

  private List<InputSummary> getInputs() {
    return members.values().stream()
        .map(member -> member.state.input())
        .filter(Objects::nonNull)
        .toList();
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
    if (commit != null) {
      commit.setKeptAlive(!isIdleFor(CONTACT_TIMEOUT));
    }
  }

  /** Leaves the load to another node, or to the leader's timeout. */
  synchronized void releaseLoad() {
    if (commit != null) {
      commit.setKeptAlive(false);
    }
  }

  private List<StagedData> getStagedData() {
    return members.values().stream()
        .map(member -> member.state.stagedData())
        .filter(Objects::nonNull)
        .toList();
  }

  private void publishLoad(BulkCommit commit, List<StagedData> stagedData) {
    List<Receipt> receipts = stagedData.stream().flatMap(data -> data.receipts().stream()).toList();
    List<RetractionCheck> checks =
        stagedData.stream().map(StagedData::check).filter(Objects::nonNull).toList();
    RetractionCheck check = checks.stream().reduce(RetractionCheck::combineWith).orElse(null);
    commit.publishLoad(receipts, check, null, user);
  }

  private void startAbort(StoreException cause) {
    isEnding = true;
    if (commit == null) {
      setOutcome(null, cause);
    } else {
      commit.abortLoad(cause);
    }
  }
}
