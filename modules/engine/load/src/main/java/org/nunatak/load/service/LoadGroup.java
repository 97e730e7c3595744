package org.nunatak.load.service;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.bulk.BulkCommit;
import org.nunatak.gateway.bulk.BulkCommits;
import org.nunatak.gateway.bulk.BulkCommits.Receipt;
import org.nunatak.gateway.bulk.BulkCommits.RetractionCheck;
import org.nunatak.gateway.snapshot.TimelineService;
import org.nunatak.load.protocol.LoadMethods.Failure;
import org.nunatak.load.protocol.LoadMethods.GroupLoad;
import org.nunatak.load.protocol.LoadMethods.GroupState;
import org.nunatak.load.protocol.LoadMethods.InputSummary;
import org.nunatak.load.protocol.LoadMethods.MemberState;
import org.nunatak.load.protocol.LoadMethods.Membership;
import org.nunatak.load.protocol.LoadMethods.StagedData;
import org.nunatak.load.protocol.LoadMethods.StagingDecision;
import org.nunatak.load.protocol.LoadSummary;
import org.nunatak.load.service.LoadEnvelopes.StagedSegments;
import org.nunatak.load.write.BulkWriter;
import org.nunatak.load.write.BulkWriters;
import org.nunatak.load.write.KeySampler;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LoadPolicy;
import org.nunatak.protocol.PatternSet;
import org.nunatak.protocol.RetractionLimit;
import org.nunatak.protocol.RetryPolicy;
import org.nunatak.runtime.StoreException;
import org.nunatak.shacl.ShapeService;

/**
 * The loaders of one load. It begins the load once all have sorted their input, or one asks for it,
 * stages what they have shared, and publishes it once all have reported staged data. It holds
 * nothing that the members do not repeat, so it may be lost at any time, and it yields to the
 * {@link GroupLoad} that they report. Thread-safe.
 */
final class LoadGroup {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration VALIDATION_TIMEOUT = Duration.ofDays(1);
  private static final Duration JOIN_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration CONTACT_TIMEOUT = POLL_TIMEOUT.multipliedBy(2);

  private final BulkCommits commits;
  private final TimelineService timelines;
  private final IntSupplier clusterVersion;
  private final SnapshotPins baseSnapshots;
  private final GroupShuffle shuffle;
  private final Duration memberTimeout;
  private final int memberCount;
  private final String user;
  private final ShapeService shapes;
  private final LongFunction<String> loadSigner;
  private final long startNanos = System.nanoTime();
  private final Map<Integer, MemberState> statesByShard = new TreeMap<>();

  /** Also has the shards that have joined on another node and not yet reported here. */
  private final Map<Integer, Long> contactNanosByShard = new TreeMap<>();

  private final KeySampler sampler = new KeySampler();
  private final Set<Integer> sampledMembers = new HashSet<>();
  private long lastContactNanos = startNanos;
  private @Nullable BulkCommit commit;
  private @Nullable CompletableFuture<Long> publication;

  /** That of {@link #publication}. */
  private @Nullable ReportAuthorization authorization;

  /** Those of {@link #publication}, which later reports cannot change. */
  private @Nullable List<StagedSegments> publishedSessions;

  /** That of {@link #commit}, once segments can be staged. */
  private @Nullable GroupLoad load;

  /** Whether a member has reported {@link #load}, after which it does not change. */
  private boolean isLoadChosen;

  /** Whether the publication or the abort has been requested. */
  private boolean isEnding;

  private boolean isReleased;
  private @Nullable StoreException abortCause;
  private long timestamp;
  private @Nullable Failure failure;

  /** The load is attributed to {@code user}, who runs the first loader to arrive. */
  LoadGroup(
      BulkWriters writers,
      int memberCount,
      Duration memberTimeout,
      String user,
      LongFunction<String> loadSigner) {
    this.loadSigner = loadSigner;
    this.user = user;
    shapes = writers.getShapes();
    Gateway gateway = writers.getGateway();
    timelines = gateway.getTimelines();
    clusterVersion = gateway.getTransport().getClusterVersion()::getActiveVersion;
    commits = gateway.getBulkCommits();
    baseSnapshots = new SnapshotPins(gateway);
    shuffle = new GroupShuffle(gateway, memberCount, this::endPolls);
    this.memberCount = memberCount;
    this.memberTimeout = memberTimeout;
  }

  int getMemberCount() {
    return memberCount;
  }

  /** {@code readableGraphs} limit the validation report, if this call starts the publication. */
  synchronized GroupState synchronize(
      MemberState state, String memberUser, GraphScope readableGraphs) {
    checkNotReleased();
    if (state.getPolicy().isHeld() && !memberUser.equals(user)) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "a held load has one owner, but its loaders have different users");
    }
    Membership membership = state.membership();
    checkMembership(membership);
    boolean hadBaseSnapshot = getBaseSnapshot() != 0;
    int stagedCount = getStagedData().size();
    if (state.load() != null) {
      chooseLoad(state.load(), membership);
    }
    addMember(state);
    if (!isEnding) {
      if (state.stagedData() != null) {
        state.stagedData().forEach(this::pinBaseSnapshot);
      }
      advance(state, readableGraphs);
    } else if (abortCause == null && timestamp == 0 && failure == null) {
      continuePublication(state);
    }
    if ((!hadBaseSnapshot && getBaseSnapshot() != 0) || getStagedData().size() > stagedCount) {
      notifyAll();
    } else if (timestamp == 0
        && failure == null
        && findDecision(state) == null
        && Objects.equals(getOfferedLoad(membership), state.load())) {
      awaitChange();
      checkNotReleased();
    }
    return new GroupState(
        contactNanosByShard.size(),
        getInputs().size(),
        getStagedData().size(),
        getBaseSnapshot(),
        findFirstReplacingShard(),
        getOfferedLoad(membership),
        timestamp,
        failure,
        findDecision(state));
  }

  private @Nullable StagingDecision findDecision(MemberState state) {
    return state.runSets() == null
        ? null
        : shuffle.findDecision(state.membership().index(), statesByShard);
  }

  /** A loader that has staged its input no longer replaces the session that holds the snapshot. */
  private void pinBaseSnapshot(StagedData stagedData) {
    RetractionCheck check = StagedSegments.decodeData(stagedData).check();
    if (check != null) {
      baseSnapshots.pinSnapshot(check.baseSnapshot());
    }
  }

  private synchronized void awaitChange() {
    try {
      TimeUnit.NANOSECONDS.timedWait(this, POLL_TIMEOUT.toNanos());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  synchronized boolean isIdleFor(Duration timeout) {
    return System.nanoTime() - lastContactNanos > timeout.toNanos();
  }

  private @Nullable GroupLoad getOfferedLoad(Membership membership) {
    return isLoadChosen || membership.index() == 0 ? load : null;
  }

  private long getBaseSnapshot() {
    List<InputSummary> inputs = getInputs();
    return inputs.size() < memberCount
        ? 0
        : inputs.stream().mapToLong(InputSummary::snapshot).max().orElse(0);
  }

  private int findFirstReplacingShard() {
    for (MemberState state : statesByShard.values()) {
      InputSummary input = state.input();
      if (input != null && (input.replacesNamedGraphs() || input.replacedGraph() != null)) {
        return state.membership().index();
      }
    }
    return 0;
  }

  private void checkNotReleased() {
    if (isReleased) {
      throw new StoreException(
          StoreException.Code.UNAVAILABLE, "the node no longer coordinates the load");
    }
  }

  private void checkMembership(Membership membership) {
    if (membership.count() != memberCount) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "shard %d/%d does not fit the load '%s', which has %d shards"
              .formatted(
                  membership.index(), membership.count(), membership.groupName(), memberCount));
    }
  }

  private static StoreException createNameConflict(Membership membership) {
    return new StoreException(
        StoreException.Code.INVALID_INPUT,
        "another process has, or just had, shard %d of the load '%s'; use a new name for each load"
            .formatted(membership.index(), membership.groupName()));
  }

  private void chooseLoad(GroupLoad reportedLoad, Membership membership) {
    if (!reportedLoad.equals(load)) {
      if (isLoadChosen || reportedLoad.processIds().size() != memberCount) {
        throw createNameConflict(membership);
      }
      resumeLoad(reportedLoad);
    }
    if (!isLoadChosen) {
      isLoadChosen = true;
      notifyAll();
    }
  }

  /** Replaces a load that was begun here but not chosen, and its outcome, by {@code chosenLoad}. */
  private void resumeLoad(GroupLoad chosenLoad) {
    BulkCommit unusedCommit = commit;
    load = chosenLoad;
    isEnding = false;
    timestamp = 0;
    failure = null;
    statesByShard
        .entrySet()
        .removeIf(
            entry -> entry.getValue().processId() != chosenLoad.processIds().get(entry.getKey()));
    observeCommit(commits.resumeLoad(chosenLoad.loadId()));
    if (unusedCommit != null) {
      unusedCommit.abortLoad(
          new StoreException(StoreException.Code.CANCELLED, "the loaders chose another load"));
    }
    if (abortCause != null) {
      startAbort(abortCause);
    }
  }

  private void addMember(MemberState state) {
    int shard = state.membership().index();
    MemberState previous = statesByShard.get(shard);
    if ((previous != null && previous.processId() != state.processId())
        || (load != null && load.processIds().get(shard) != state.processId())) {
      throw createNameConflict(state.membership());
    }
    lastContactNanos = System.nanoTime();
    contactNanosByShard.put(shard, lastContactNanos);
    if (state.hasSeenAllMembers()) {
      for (int other = 0; contactNanosByShard.size() < memberCount; other++) {
        contactNanosByShard.putIfAbsent(other, lastContactNanos);
      }
    }
    if (previous == null || previous.sequenceNumber() < state.sequenceNumber()) {
      statesByShard.put(
          shard,
          new MemberState(
              state.membership(),
              state.processId(),
              state.sequenceNumber(),
              state.hasSeenAllMembers(),
              state.input(),
              null,
              state.load(),
              state.stagedData(),
              null,
              state.runSets(),
              state.message(),
              state.policy()));
    }
    if (state.samples() != null && sampledMembers.add(shard)) {
      sampler.addSamples(state.samples().samples());
    }
  }

  private void advance(MemberState state, GraphScope readableGraphs) {
    String problem = findProblem(state);
    List<InputSummary> inputs = getInputs();
    String refusal =
        combinePolicies() == null
            ? "the loaders differ in --hold, --dry-run, --assert or --max-retracted"
            : inputs.size() == memberCount ? ReplacementGuard.findRefusal(inputs) : null;
    StoreException shuffleRefusal = shuffle.getRefusal();
    if (problem != null) {
      startAbort(new StoreException(StoreException.Code.CANCELLED, problem));
    } else if (refusal != null) {
      startAbort(new StoreException(StoreException.Code.INVALID_INPUT, refusal));
    } else if (shuffleRefusal != null) {
      startAbort(shuffleRefusal);
    } else if (commit == null) {
      boolean requestsEarlyStart = state.samples() != null && state.input() == null;
      if (statesByShard.size() == memberCount
          && (requestsEarlyStart || sampledMembers.size() == memberCount)) {
        beginLoad();
      }
    } else if (getStagedData().size() == memberCount) {
      isEnding = true;
      shuffle.cancelShuffle();
      publishLoad(commit, listStagedSessions(), readableGraphs);
    } else if (isLoadChosen) {
      shuffle.updateMembers(requireNonNull(load).loadId(), statesByShard.values());
    }
  }

  /** The validation that precedes the commit may take hours, and a member may fail meanwhile. */
  private void continuePublication(MemberState state) {
    String problem = findProblem(state);
    if (problem != null) {
      startAbort(new StoreException(StoreException.Code.CANCELLED, problem));
    } else if (authorization != null) {
      authorization.recordReport(state.membership().index());
    }
  }

  private synchronized void endPolls() {
    notifyAll();
  }

  private void refuseConfirmations() {
    if (authorization != null) {
      authorization.refuseConfirmations();
    }
  }

  private void beginLoad() {
    List<Long> processIds = statesByShard.values().stream().map(MemberState::processId).toList();
    BulkCommit newCommit =
        commits.beginLoad(
            sampler.getSamples(BulkWriter.SAMPLE_COUNT), RetryPolicy.BULK.outageTimeout());
    observeCommit(newCommit);
    newCommit
        .getLoadId()
        .thenAccept(loadId ->
            offerLoad(newCommit, new GroupLoad(loadId, processIds, loadSigner.apply(loadId))));
  }

  private void observeCommit(BulkCommit newCommit) {
    commit = newCommit;
    newCommit
        .getOutcome()
        .whenComplete((commitTimestamp, error) -> setOutcome(newCommit, commitTimestamp, error));
  }

  private synchronized void offerLoad(BulkCommit source, GroupLoad preparedLoad) {
    if (source.equals(commit)) {
      load = preparedLoad;
      notifyAll();
    }
  }

  /** Ignores the outcome of a {@code source} that has been replaced. */
  private synchronized void setOutcome(
      @Nullable BulkCommit source, @Nullable Long commitTimestamp, @Nullable Throwable error) {
    if (!Objects.equals(source, commit)) {
      return;
    }
    isEnding = true;
    shuffle.cancelShuffle();
    refuseConfirmations();
    baseSnapshots.releaseSnapshots();
    if (error == null && requireNonNull(commitTimestamp) == LeaderMethods.LOAD_HELD) {
      timestamp = LeaderMethods.LOAD_HELD;
      summarizeLoad().logHold(user, requireNonNull(load).loadId());
    } else if (error == null) {
      timestamp = timelines.toTimestamp(requireNonNull(commitTimestamp));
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

  /** Sessions have summaries from cluster version 5 on. Without all of them, the claims remain. */
  private LoadSummary summarizeLoad() {
    List<StagedSegments> sessions =
        publishedSessions == null ? listStagedSessions() : publishedSessions;
    Stream<LoadSummary> summaries =
        (publishedSessions != null || getStagedData().size() == memberCount)
                && sessions.stream().allMatch(session -> session.summary() != null)
            ? sessions.stream().map(session -> requireNonNull(session.summary()))
            : getInputs().stream().map(LoadSummary::describeClaim);
    return summaries.reduce(LoadSummary.EMPTY, LoadSummary::addSummary);
  }

  private void logPublication() {
    // A group that never submitted the load has only looked up the commit of another group.
    String event = authorization != null && authorization.wasRequested() ? "load" : "load-outcome";
    summarizeLoad().logCommit(event, user, timestamp);
  }

  /** Returns each session with segments once, however often the reports repeat it. */
  private List<StagedSegments> listStagedSessions() {
    Set<List<Receipt>> seenReceipts = new HashSet<>();
    List<List<StagedData>> reports = getStagedData();
    // Another group may have told a member to stage rows that the shuffle also has.
    return reports.stream()
        .limit(!reports.isEmpty() && GroupShuffle.isWholeLoad(reports.getFirst()) ? 1 : memberCount)
        .flatMap(List::stream)
        .map(StagedSegments::decodeData)
        .filter(session -> session.receipts().isEmpty() || seenReceipts.add(session.receipts()))
        .toList();
  }

  private List<InputSummary> getInputs() {
    return statesByShard.values().stream()
        .map(MemberState::input)
        .filter(Objects::nonNull)
        .toList();
  }

  private static String describeFailure(MemberState state) {
    return "shard %d failed: %s".formatted(state.membership().index(), state.failure());
  }

  private @Nullable String findProblem(MemberState state) {
    if (state.failure() != null) {
      return describeFailure(state);
    }
    if (contactNanosByShard.size() < memberCount
        && lastContactNanos - startNanos > JOIN_TIMEOUT.toNanos()) {
      return "only the shards %s of %d joined within %d minutes"
          .formatted(contactNanosByShard.keySet(), memberCount, JOIN_TIMEOUT.toMinutes());
    }
    for (Map.Entry<Integer, Long> entry : contactNanosByShard.entrySet()) {
      if (lastContactNanos - entry.getValue() > memberTimeout.toNanos()) {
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
    isReleased = true;
    shuffle.cancelShuffle();
    baseSnapshots.releaseSnapshots();
    if (commit != null) {
      commit.releaseLoad();
    }
    if (publication != null) {
      publication.cancel(false);
    }
    refuseConfirmations();
    notifyAll();
  }

  private List<List<StagedData>> getStagedData() {
    return statesByShard.values().stream()
        .map(MemberState::stagedData)
        .filter(Objects::nonNull)
        .toList();
  }

  private void publishLoad(
      BulkCommit commit, List<StagedSegments> stagedData, GraphScope readableGraphs) {
    List<Receipt> receipts =
        stagedData.stream().flatMap(data -> data.listReceipts().stream()).toList();
    List<RetractionCheck> checks =
        stagedData.stream().map(StagedSegments::check).filter(Objects::nonNull).toList();
    // If all replaced graphs were empty, no commit can collide with the load.
    RetractionCheck check =
        checks.stream()
            .reduce(RetractionCheck::combineWith)
            .filter(combined -> combined.scope().length > 0)
            .orElse(null);
    publishedSessions = stagedData;
    if (clusterVersion.getAsInt() >= 6) {
      commit.setPolicy(requireNonNull(combinePolicies()));
    }
    authorization =
        new ReportAuthorization(memberCount, readableGraphs.allowsStorageOrder(), this::endPolls);
    publication =
        shapes.publishLoad(
            commit,
            new BulkCommits.Publication(
                    receipts, PatternSet.createUniversalPattern(), check, null, null, user)
                .markReported()
                .withRebase(
                    check != null
                        && check.isReplacement()
                        && checks.stream()
                            .allMatch(other -> other.baseSnapshot() == check.baseSnapshot()))
                .withAuthorization(authorization)
                .withMessage(findMessage()),
            readableGraphs,
            VALIDATION_TIMEOUT);
  }

  /** Returns null if the loaders disagree. One of them may set the limit for all. */
  private @Nullable LoadPolicy combinePolicies() {
    List<LoadPolicy> policies =
        statesByShard.values().stream().map(MemberState::getPolicy).toList();
    List<RetractionLimit> limits =
        policies.stream()
            .map(LoadPolicy::retractionLimit)
            .filter(Objects::nonNull)
            .distinct()
            .toList();
    List<LoadPolicy> combined =
        policies.stream()
            .map(policy ->
                new LoadPolicy(
                    Iterables.getFirst(limits, null),
                    policy.holdMillis(),
                    policy.isDryRun(),
                    policy.assertions()))
            .distinct()
            .toList();
    return limits.size() <= 1 && combined.size() == 1 ? combined.getFirst() : null;
  }

  private String findMessage() {
    return statesByShard.values().stream()
        .map(MemberState::message)
        .filter(message -> !message.isEmpty())
        .findFirst()
        .orElse("");
  }

  private void startAbort(StoreException cause) {
    isEnding = true;
    shuffle.cancelShuffle();
    abortCause = cause;
    if (commit == null) {
      setOutcome(null, null, cause);
    } else {
      commit.abortLoad(cause);
    }
  }
}
