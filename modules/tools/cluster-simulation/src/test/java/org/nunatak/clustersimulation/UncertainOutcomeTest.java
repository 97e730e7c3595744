package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.jena.graph.NodeFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.bulk.BulkCommit;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.IdempotencyKey;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.protocol.Placeholders;
import org.nunatak.protocol.Submission;
import org.nunatak.runtime.Cancellable;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermBatch;

/** Commits that may have been applied are neither reported as refused nor applied again. */
final class UncertainOutcomeTest {
  private static final long LOG_BYTE_LIMIT = 16 << 10;
  private static final Duration KEY_STORAGE_DURATION =
      ClusterSettings.DEFAULTS.keyLifetime().plus(ClusterSettings.DEFAULTS.getKeyGracePeriod());

  private SettledCluster settled;
  private Simulation simulation;
  private Session leader;
  private Session client;

  @Test
  void aRefusalAfterARepeatedLookupLeavesTheFirstAttemptUnknown() {
    startCluster(ClusterSettings.DEFAULTS.logByteLimit());
    AtomicBoolean isLookupRepeated = new AtomicBoolean();
    settled
        .context()
        .cluster()
        .addSubmissionListener((_, _, response) ->
            isLookupRepeated.compareAndSet(false, response instanceof Submission.LookupRequired));
    client.getTransport().setSubmissionDelay(CompletableFuture::new);
    CompletableFuture<Long> commit =
        client.call(
            "commit", gateway -> gateway.commit(createTransaction(), Duration.ofMinutes(1)));
    simulation.runFor(Duration.ofSeconds(1));
    // The new leader asks for another lookup of the new term, after which it refuses the commit.
    client
        .getTransport()
        .setSubmissionDelay(() ->
            isLookupRepeated.get()
                ? CompletableFuture.failedFuture(
                    new StoreException(StoreException.Code.UNAVAILABLE, "refused"))
                : CompletableFuture.completedFuture(null));
    leader.getNode().prepareShutdown();

    assertThat(awaitResult(commit)).isEqualTo(StoreException.Code.TIMEOUT);
    assertThat(isLookupRepeated).isTrue();
  }

  @Test
  void aDeposedLeaderDoesNotDenyAKeyThatItsSuccessorHasCommitted() {
    startCluster(ClusterSettings.DEFAULTS.logByteLimit());
    Change change = simulation.await(settled.workload().getWriters().createChange(client, 1, 0));
    settled.context().history().registerCommit(change);
    leader.getMember().getMachine().pause(Duration.ofSeconds(5));
    simulation.getNetwork().partition(List.of(leader.getMember().getMachine()));
    long resumeNanos = simulation.getNanoTime() + Duration.ofSeconds(5).toNanos();
    simulation.runFor(Duration.ofSeconds(2));

    long timestamp = (Long) commitWithKey(change);
    // By then it has sent itself a heartbeat, and has not yet stepped down.
    simulation.runFor(Duration.ofNanos(resumeNanos - simulation.getNanoTime()).plusMillis(100));
    CompletableFuture<Long> lookup =
        leader.call(
            "lookup",
            gateway ->
                gateway
                    .findOutcome(change.createKey(), Readers.TIMEOUT)
                    .thenApply(outcome -> outcome.map(Submission.Committed::timestamp).orElse(0L)));

    assertThat(awaitResult(lookup)).isIn(timestamp, StoreException.Code.UNAVAILABLE);
  }

  @Test
  void aCancellationEndsTheWaitWithAnUnknownOutcome() {
    startCluster(ClusterSettings.DEFAULTS.logByteLimit());
    client.getTransport().setSubmissionDelay(CompletableFuture::new);
    Deadline deadline = Deadline.createUnlimited();
    CompletableFuture<Long> commit =
        client.call("commit", gateway -> gateway.commit(createTransaction(), deadline));
    simulation.runFor(Duration.ofSeconds(1));

    deadline.cancel();
    simulation.runFor(Duration.ofMillis(100));

    assertThat(commit).isDone();
    assertThat(awaitResult(commit)).isEqualTo(StoreException.Code.TIMEOUT);
  }

  @Test
  void theTimeoutEndsTheWaitForANewTemplate() {
    startCluster(ClusterSettings.DEFAULTS.logByteLimit());
    leader.getMember().getMachine().pause(Duration.ofSeconds(5));
    CompletableFuture<Long> commit =
        client.call(
            "commit",
            gateway ->
                gateway.commit(
                    createTransaction("http://example.org/new/123"), Duration.ofMillis(100)));

    simulation.runFor(Duration.ofMillis(200));

    assertThat(commit).isDone();
    assertThat(awaitResult(commit)).isEqualTo(StoreException.Code.TIMEOUT);
  }

  @Test
  void aKeyStaysUsedAfterTheByteLimitHasReleasedItsOutcome() {
    startCluster(LOG_BYTE_LIMIT);
    Change change = simulation.await(settled.workload().getWriters().createChange(client, 1, 0));
    settled.context().history().registerCommit(change);
    assertThat(commitWithKey(change)).isInstanceOf(Long.class);

    // Each round replaces the whole log, and with it the record that repeats the key.
    for (int round = 0; round < 3; round++) {
      for (int count = 0; count < 300; count++) {
        simulation.await(settled.workload().getWriters().runPlainTransaction(client));
        simulation.runFor(Duration.ofMillis(10));
      }
      assertThat(commitWithKey(change)).isEqualTo(StoreException.Code.TIMEOUT);
    }
    restartCluster();

    assertThat(commitWithKey(change)).isEqualTo(StoreException.Code.TIMEOUT);
    Change other = simulation.await(settled.workload().getWriters().createChange(client, 1, 0));
    settled.context().history().registerCommit(other);
    assertThat(commitWithKey(other)).isInstanceOf(Long.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLoadWithAReleasedKeyEndsAsUnknown(boolean outlivesRequestAndKey) {
    startCluster(LOG_BYTE_LIMIT);
    Writers writers = settled.workload().getWriters();
    Change change = simulation.await(writers.createChange(client, 1, 0));
    settled.context().history().registerCommit(change);
    assertThat(commitWithKey(change)).isInstanceOf(Long.class);
    for (int count = 0; count < 300; count++) {
      simulation.await(writers.runPlainTransaction(client));
      simulation.runFor(Duration.ofMillis(10));
    }
    Gateway gateway = client.getNode().getGateway();
    IdempotencyKey key = change.createKey();
    Cancellable requestWatch =
        gateway.watchKey(
            key.value(), gateway.getLeaderTracker().getExpiredKeyPosition().orElseThrow());
    if (outlivesRequestAndKey) {
      simulation.runFor(ClusterSettings.DEFAULTS.retention().plusMinutes(2));
    }
    BulkCommit load = gateway.getBulkCommits().beginLoad(List.of(), Duration.ZERO);
    simulation.await(load.getLoadId());

    CompletableFuture<Long> outcome = load.publishLoad(List.of(), null, key, "user");
    if (outlivesRequestAndKey) {
      requestWatch.cancel();
    }
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(outcome).isDone();
    assertThat(awaitResult(outcome)).isEqualTo(StoreException.Code.TIMEOUT);
    assertThat(gateway.getClusterState().getLoads()).isEmpty();
  }

  @Test
  void anAbortAfterARestartKnowsTheOutcomeOfALoadThatWasStillOpen() {
    startCluster(LOG_BYTE_LIMIT);
    BulkCommit load =
        leader.getNode().getGateway().getBulkCommits().beginLoad(List.of(), Duration.ZERO);
    long loadId = simulation.await(load.getLoadId());
    assertThat(commitWithKey(createRegisteredChange())).isInstanceOf(Long.class);
    simulation.runFor(KEY_STORAGE_DURATION.plusMinutes(1));
    exceedLogByteLimit();
    List<Member> members = settled.context().cluster().listMembers();
    members.forEach(member -> member.getMachine().crash());
    members.forEach(settled.context().cluster()::startMember);
    simulation.runFor(Duration.ofSeconds(10));
    Session owner = client.getMember().getSession();
    assertThat(owner.getNode().getGateway().getClusterState().isLoadOpen(loadId)).isTrue();

    CompletableFuture<Long> outcome =
        owner.call(
            "abort",
            gateway ->
                gateway
                    .getBulkCommits()
                    .resumeLoad(loadId)
                    .abortLoad(new StoreException(StoreException.Code.CANCELLED, "aborted")));

    assertThat(awaitResult(outcome)).isEqualTo(StoreException.Code.CANCELLED);
  }

  @Test
  void expiredKeysStayExpiredAfterARestartWhileAQueryHoldsTheLog() {
    startCluster(ClusterSettings.DEFAULTS.logByteLimit());
    simulation.await(client.call("pin", gateway -> gateway.openSnapshot(Readers.TIMEOUT)));
    long timestamp = (Long) commitWithKey(createRegisteredChange());
    simulation.runFor(KEY_STORAGE_DURATION.plusMinutes(1));

    restartCluster();

    assertThat(
            client.getNode().getGateway().getLeaderTracker().getExpiredKeyPosition().orElseThrow())
        .isGreaterThanOrEqualTo(timestamp);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAttemptThatAPausedNodeReadsAfterTheRetentionDoesNotCommitAgain(
      boolean isBeforeFirstHeartbeat) {
    startCluster(LOG_BYTE_LIMIT);
    Member member = client.getMember();
    if (isBeforeFirstHeartbeat) {
      simulation.getNetwork().partition(List.of(member.getMachine()));
      settled.context().cluster().startMember(member);
      simulation.runFor(Duration.ofSeconds(2));
    }
    Session paused = member.getSession();
    ClientConnection connection = new ClientConnection(paused);
    Duration pauseDuration = ClusterSettings.DEFAULTS.retention().plusMinutes(2);
    member.getMachine().pause(pauseDuration);
    client = leader;
    Writers writers = settled.workload().getWriters();
    Change change = simulation.await(writers.createChange(client, 1, 0));
    Change other = simulation.await(writers.createChange(client, 1, 0));
    settled.context().history().registerCommit(change);
    long timestamp = (Long) commitWithKey(change);
    exceedLogByteLimit();
    client = paused;
    simulation.runFor(pauseDuration.minusSeconds(30));
    simulation.getNetwork().heal();

    // The resumed node reads a current heartbeat before the request.
    waitForExpiredPosition(timestamp);

    assertThat(commitWithKey(connection, change)).isEqualTo(StoreException.Code.TIMEOUT);
    settled.context().history().registerCommit(other);
    assertThat(commitWithKey(other)).isInstanceOf(Long.class);
    simulation.runFor(Duration.ofSeconds(10));
    Optional<Submission.Committed> expiredOutcome =
        simulation.await(
            client.call(
                "lookup", gateway -> gateway.findOutcome(change.createKey(), Readers.TIMEOUT)));
    assertThat(expiredOutcome).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aResumedNodeCommitsNewKeysAfterARestartOfTheLeader(boolean isLongPause) {
    startCluster(LOG_BYTE_LIMIT);
    Session paused = client;
    Change change = createRegisteredChange();
    Change buffered = createRegisteredChange();
    Change other = createRegisteredChange();
    ClientConnection connection = new ClientConnection(paused);
    ClientConnection secondConnection = new ClientConnection(paused);
    Duration restartDelay = isLongPause ? KEY_STORAGE_DURATION.plusMinutes(2) : Duration.ZERO;
    paused.getMember().getMachine().pause(restartDelay.plusSeconds(25));
    client = leader;
    assertThat(commitWithKey(change)).isInstanceOf(Long.class);
    simulation.runFor(restartDelay);
    exceedLogByteLimit();
    simulation.runFor(Duration.ofSeconds(10));
    restartOtherMembers(paused.getMember());
    client = paused;
    waitForCurrentHeartbeat();

    assertThat(client.getNode().isReady()).isTrue();
    assertThat(commitWithKey(other)).isInstanceOf(Long.class);
    assertThat(commitWithKey(connection, change)).isEqualTo(StoreException.Code.TIMEOUT);
    if (isLongPause) {
      assertThat(commitWithKey(secondConnection, buffered)).isEqualTo(StoreException.Code.TIMEOUT);
    }
    assertThat(commitWithKey(secondConnection, buffered)).isInstanceOf(Long.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {25, 120, 600})
  void anAttemptFromTheLastSecondsOfTheLifetimeDoesNotCommitAgain(int readDelaySeconds) {
    startCluster(LOG_BYTE_LIMIT);
    Change change = createRegisteredChange();
    assertThat(commitWithKey(change)).isInstanceOf(Long.class);
    simulation.runFor(ClusterSettings.DEFAULTS.keyLifetime().minusSeconds(2));
    ClientConnection connection = new ClientConnection(client);
    simulation.runFor(Duration.ofSeconds(readDelaySeconds));
    exceedLogByteLimit();
    restartOtherMembers(client.getMember());
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(commitWithKey(connection, change)).isEqualTo(StoreException.Code.TIMEOUT);
    assertThat(commitWithKey(connection, createRegisteredChange())).isInstanceOf(Long.class);
  }

  @Test
  void keysExpireLongBeforeTheSnapshotsOfALongRetention() {
    startCluster(ClusterSettings.DEFAULTS.logByteLimit(), Duration.ofDays(1));
    long timestamp = (Long) commitWithKey(createRegisteredChange());
    simulation.runFor(KEY_STORAGE_DURATION.plusMinutes(1));
    restartCluster();

    Gateway gateway = client.getNode().getGateway();
    assertThat(gateway.getLeaderTracker().getExpiredKeyPosition().orElseThrow())
        .isGreaterThanOrEqualTo(timestamp);
    assertThat(gateway.getClusterState().getWatermark()).isLessThan(timestamp);
  }

  @Test
  void aResumedNodeCommitsANewKeyThroughAChangeToALeaderThatHasRestarted() {
    startCluster(LOG_BYTE_LIMIT);
    Member member = client.getMember();
    Member oldLeader = leader.getMember();
    Change change = simulation.await(settled.workload().getWriters().createChange(client, 1, 0));
    ClientConnection connection = new ClientConnection(client);
    member.getMachine().pause(Duration.ofSeconds(25));
    client = leader;
    exceedLogByteLimit();
    simulation.runFor(Duration.ofSeconds(10));
    restartOtherMembers(member, oldLeader);
    client = member.getSession();
    waitForCurrentHeartbeat();
    settled.context().history().registerCommit(change);

    oldLeader.getMachine().kill();

    assertThat(commitWithKey(connection, change)).isInstanceOf(Long.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 10})
  void aNodeThatWasPausedBeforeItsFirstHeartbeatDoesNotDenyAForgottenKey(int expiredMinutes) {
    startCluster(LOG_BYTE_LIMIT);
    Member member = client.getMember();
    simulation.getNetwork().partition(List.of(member.getMachine()));
    settled.context().cluster().startMember(member);
    simulation.runFor(Duration.ofSeconds(2));
    ClientConnection connection = new ClientConnection(member.getSession());
    Duration pauseDuration = ClusterSettings.DEFAULTS.retention().plusMinutes(expiredMinutes);
    member.getMachine().pause(pauseDuration);
    client = leader;
    Change change = simulation.await(settled.workload().getWriters().createChange(client, 1, 0));
    settled.context().history().registerCommit(change);
    long timestamp = (Long) commitWithKey(change);
    exceedLogByteLimit();
    simulation.runFor(pauseDuration.minusSeconds(40));
    exceedLogByteLimit();
    simulation.runFor(Duration.ofSeconds(10));
    restartOtherMembers(member);
    simulation.getNetwork().heal();
    client = member.getSession();
    waitForExpiredPosition(timestamp);

    CompletableFuture<Optional<Submission.Committed>> outcome =
        connection.deliverRequest(
            change.createKey(),
            gateway -> gateway.findOutcome(change.createKey(), Readers.TIMEOUT));
    simulation.runUntil(outcome::isDone, Duration.ofMinutes(1));

    assertThat(outcome.handle((found, _) -> Optional.empty().equals(found)).join())
        .withFailMessage("the key counts as unused")
        .isFalse();
  }

  @Test
  void aNodeCommitsANewKeyAfterALongPartitionWithARestartOfTheLeader() {
    startCluster(LOG_BYTE_LIMIT);
    Member member = client.getMember();
    Change change = simulation.await(settled.workload().getWriters().createChange(client, 1, 0));
    ClientConnection connection = new ClientConnection(client);
    simulation.getNetwork().partition(List.of(member.getMachine()));
    client = leader;
    exceedLogByteLimit();
    simulation.runFor(Duration.ofSeconds(40));
    restartOtherMembers(member);
    simulation.getNetwork().heal();
    client = member.getSession();
    waitForCurrentHeartbeat();
    settled.context().history().registerCommit(change);

    assertThat(commitWithKey(connection, change)).isInstanceOf(Long.class);
  }

  private void restartOtherMembers(Member... keptMembers) {
    settled.context().cluster().listMembers().stream()
        .filter(member -> !List.of(keptMembers).contains(member))
        .forEach(settled.context().cluster()::startMember);
  }

  private void exceedLogByteLimit() {
    for (int count = 0; count < 300; count++) {
      simulation.await(settled.workload().getWriters().runPlainTransaction(client));
      simulation.runFor(Duration.ofMillis(10));
    }
  }

  /** Returns 2 s after the client has heard that the keys through {@code position} have expired. */
  private void waitForExpiredPosition(long position) {
    LeaderTracker tracker = client.getNode().getGateway().getLeaderTracker();
    while (tracker.getExpiredKeyPosition().orElse(0) < position) {
      simulation.runFor(Duration.ofMillis(100));
    }
    simulation.runFor(Duration.ofSeconds(2));
  }

  private void waitForCurrentHeartbeat() {
    LeaderTracker tracker = client.getNode().getGateway().getLeaderTracker();
    long position = settled.context().history().getPosition();
    simulation.runUntil(() -> tracker.getCommittedPosition() >= position, Duration.ofMinutes(1));
    simulation.runFor(Duration.ofSeconds(2));
  }

  private void restartCluster() {
    List<Member> members =
        settled.context().cluster().listSessions().stream().map(Session::getMember).toList();
    members.forEach(member -> member.getMachine().crash());
    simulation.runFor(Duration.ofSeconds(1));
    members.forEach(settled.context().cluster()::startMember);
    settled.recovery().awaitSettled();
    client = settled.context().cluster().listSessions().getFirst();
  }

  private Change createRegisteredChange() {
    Change change = simulation.await(settled.workload().getWriters().createChange(client, 1, 0));
    settled.context().history().registerCommit(change);
    return change;
  }

  private Object commitWithKey(Change change) {
    return commitWithKey(new ClientConnection(client), change);
  }

  private Object commitWithKey(ClientConnection connection, Change change) {
    Transaction transaction =
        new Transaction(change.createKey(), 0, Quads.flatten(change.adds()), new long[0]);
    return awaitResult(
        connection.deliverRequest(
            change.createKey(), gateway -> gateway.commit(transaction, Readers.TIMEOUT)));
  }

  /** Returns the timestamp of {@code commit}, or the code of its failure. */
  private Object awaitResult(CompletableFuture<Long> commit) {
    return simulation.await(
        commit.<Object>handle((timestamp, error) ->
            error == null ? timestamp : StoreException.from(error).getCode()));
  }

  private static Transaction createTransaction() {
    return createTransaction("urn:new:term");
  }

  private static Transaction createTransaction(String iri) {
    long term = Placeholders.create(0);
    return new Transaction(
        null,
        "user",
        Transaction.CURRENT_SNAPSHOT,
        new long[] {term, term, term, IndexOrder.DEFAULT_GRAPH},
        new long[0],
        TermBatch.fromNodes(List.of(NodeFactory.createURI(iri))));
  }

  private void startCluster(long logByteLimit) {
    startCluster(logByteLimit, ClusterSettings.DEFAULTS.retention());
  }

  private void startCluster(long logByteLimit, Duration retention) {
    ClusterSettings defaults = ClusterSettings.DEFAULTS;
    ClusterSettings settings =
        new ClusterSettings(
            3,
            retention,
            defaults.maximumQueryAge(),
            logByteLimit,
            defaults.repairDelay(),
            defaults.loadTimeout(),
            defaults.rangeByteLimit(),
            true);
    settled = SettledCluster.startCluster(Scenario.createLarge(1, 3, settings));
    simulation = settled.context().simulation();
    leader = settled.context().cluster().findMember(settled.status().leaderId()).getSession();
    client =
        settled.context().cluster().listSessions().stream()
            .filter(session -> !session.equals(leader))
            .findFirst()
            .orElseThrow();
  }
}
