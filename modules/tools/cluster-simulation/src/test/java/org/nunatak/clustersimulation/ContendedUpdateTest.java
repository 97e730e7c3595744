package org.nunatak.clustersimulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.gateway.access.AccessService;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.gateway.snapshot.SnapshotService;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.IdempotencyKey;
import org.nunatak.protocol.LogFetch;
import org.nunatak.protocol.LogStream;
import org.nunatak.protocol.PatternSet;
import org.nunatak.protocol.TermProbe;
import org.nunatak.runtime.Authorization;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.simulatedruntime.Latency;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermIds;

/** An update that takes a second to read a predicate, beside commits that keep changing it. */
final class ContendedUpdateTest {
  private static final Duration EVALUATION_TIME = Duration.ofSeconds(1);
  private static final Duration COMMIT_INTERVAL = Duration.ofNanos(500_000);
  private static final Duration USUAL_LATENCY = Duration.ofMillis(100);
  private static final long READ_PREDICATE = createId(1);
  private static final long OTHER_PREDICATE = createId(2);
  private static final long WRITTEN_PREDICATE = createId(3);
  private static final long GUARD_PREDICATE = createId(4);

  private final SettledCluster settled =
      SettledCluster.startCluster(Scenario.createLarge(1, 3, ClusterSettings.DEFAULTS));
  private final RunContext context = settled.context();
  private final Simulation simulation = context.simulation();
  private final Session updater =
      context.cluster().listSessions().stream()
          .filter(session -> session.getMember().getNodeId() != settled.status().leaderId())
          .findFirst()
          .orElseThrow();
  private final Map<Long, Duration> longestLatencyByPredicate = new HashMap<>();
  private long lastSubjectNumber = 100;
  private int evaluationCount;
  private long lastEvaluatedSnapshot;

  /** Until then, the snapshot may precede the leadership. */
  @BeforeEach
  void runFirstCommit() {
    simulation.await(settled.workload().getWriters().runPlainTransaction(updater));
  }

  @Test
  void aReservationHoldsBackOnlyMatchingCommitsForOneEvaluation() {
    runCommitsDuring(startUpdate(List.of(createScan(READ_PREDICATE))), updater);

    assertThat(evaluationCount).isEqualTo(2);
    assertOnlyMatchingCommitsWaited();
  }

  /**
   * Otherwise a query could see that commit, such as a lock, and then an update that ignores it.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUpdateFollowsASingleChangeOfItsReads(boolean hasContendedReads) {
    CompletableFuture<Long> update =
        startUpdate(List.of(createScan(READ_PREDICATE), createScan(GUARD_PREDICATE)));
    CompletableFuture<Long> guardCommit =
        context
            .delay(EVALUATION_TIME.dividedBy(2))
            .thenCompose(_ -> startCommit(updater, GUARD_PREDICATE));

    if (hasContendedReads) {
      runCommitsDuring(update, updater);
    }
    simulation.await(update);

    assertThat(lastEvaluatedSnapshot).isGreaterThanOrEqualTo(simulation.await(guardCommit));
    assertThat(evaluationCount).isEqualTo(2);
    assertThat(longestLatencyByPredicate.get(GUARD_PREDICATE)).isLessThan(USUAL_LATENCY);
    if (hasContendedReads) {
      assertOnlyMatchingCommitsWaited();
    }
  }

  @Test
  void oneChangeDuringEachEvaluationDoesNotStarveAnUpdate() {
    CompletableFuture<Long> update = startUpdate(List.of(createScan(READ_PREDICATE)));
    simulation.runFor(EVALUATION_TIME.dividedBy(2));
    while (!update.isDone()) {
      simulation.await(startCommit(updater, READ_PREDICATE));
      simulation.runFor(EVALUATION_TIME);
    }

    simulation.await(update);
    assertThat(evaluationCount).isEqualTo(2);
    // The second change arrives in the middle of the reserved evaluation.
    assertThat(longestLatencyByPredicate.get(READ_PREDICATE))
        .isLessThan(EVALUATION_TIME.dividedBy(2).plus(USUAL_LATENCY));
  }

  @Test
  void heldCommitsLeaveTheCommitWindowToOthers() {
    CompletableFuture<Long> update = startReservedUpdate();
    List<CompletableFuture<Long>> heldCommits =
        Stream.generate(() -> startCommit(updater, READ_PREDICATE)).limit(600).toList();
    simulation.runFor(USUAL_LATENCY);

    simulation.await(startCommit(updater, OTHER_PREDICATE));

    assertThat(longestLatencyByPredicate.get(OTHER_PREDICATE)).isLessThan(USUAL_LATENCY);
    assertThat(heldCommits).noneMatch(CompletableFuture::isDone);
    simulation.await(update);
    heldCommits.forEach(simulation::await);
    assertThat(evaluationCount).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHeldCommitConfirmsItsGrantsAfterAChangeOfRoles(boolean isRevoked) {
    CompletableFuture<Long> update = startReservedUpdate();
    AccessService access = AccessRulesTest.getService(updater.getMember());
    Deadline deadline = new Deadline(Readers.TIMEOUT, context::getNanoTime);
    deadline.setAuthorization(new RoleAuthorization(access, isRevoked));
    Transaction transaction = registerTransaction(READ_PREDICATE);
    CompletableFuture<Long> commit =
        updater.call("commit", gateway -> gateway.commit(transaction, deadline));
    simulation.runFor(USUAL_LATENCY);
    simulation.await(access.commitRules(AccessRulesTest.createRules(1), Readers.TIMEOUT));
    assertThat(commit).isNotDone();

    long updateTimestamp = simulation.await(update);

    if (isRevoked) {
      assertThatThrownBy(() -> simulation.await(commit))
          .satisfies(failure ->
              assertThat(StoreException.from(failure).getCode())
                  .isEqualTo(StoreException.Code.FORBIDDEN));
    } else {
      assertThat(simulation.await(commit)).isGreaterThan(updateTimestamp);
    }
  }

  @Test
  void aSenderThatHasNotAppliedAChangeOfRolesCommits() {
    updater.getTransport().setCallDelay(LogFetch.METHOD.name(), CompletableFuture::new);
    updater.getTransport().setCallDelay(LogStream.FROM_VOTER.open().name(), CompletableFuture::new);
    simulation.runFor(Duration.ofSeconds(5));
    Member leader = context.cluster().findMember(settled.status().leaderId());
    simulation.await(
        AccessRulesTest.getService(leader)
            .commitRules(AccessRulesTest.createRules(1), Readers.TIMEOUT));
    AccessService access = AccessRulesTest.getService(updater.getMember());
    Deadline deadline = new Deadline(Readers.TIMEOUT, context::getNanoTime);
    deadline.setAuthorization(new RoleAuthorization(access, false));
    Transaction transaction = registerTransaction(OTHER_PREDICATE);

    simulation.await(updater.call("commit", gateway -> gateway.commit(transaction, deadline)));

    assertThat(access.getLocalRules().revision()).isZero();
  }

  /** Grants that the first change of roles revokes if {@code isRevoked}. */
  private record RoleAuthorization(AccessService access, boolean isRevoked)
      implements Authorization {
    @Override
    public CompletableFuture<Void> confirmCurrent() {
      return access
          .requestRules(SnapshotService.NO_TICKET, Readers.TIMEOUT)
          .thenAccept(rules -> {
            if (isRevoked && rules.revision() > 0) {
              throw new StoreException(StoreException.Code.FORBIDDEN, "revoked");
            }
          });
    }

    @Override
    public boolean allowsStorageOrder() {
      return true;
    }
  }

  /** Returns an update that holds {@link #READ_PREDICATE} for three quarters of an evaluation. */
  private CompletableFuture<Long> startReservedUpdate() {
    CompletableFuture<Long> update = startUpdate(List.of(createScan(READ_PREDICATE)));
    simulation.runFor(EVALUATION_TIME.dividedBy(2));
    simulation.await(startCommit(updater, READ_PREDICATE));
    simulation.runFor(EVALUATION_TIME.multipliedBy(3).dividedBy(4));
    return update;
  }

  @Test
  void theSnapshotAfterAConflictHasTheConflictingCommit() {
    context
        .cluster()
        .listSessions()
        .forEach(session ->
            session.getMember().getMachine().setIoLatency(Latency.ofMicros(100, 30_000)));
    for (int round = 0; round < 200; round++) {
      checkSnapshotAfterConflict();
    }
  }

  private void checkSnapshotAfterConflict() {
    Session leader = context.cluster().findMember(settled.status().leaderId()).getSession();
    long base = simulation.await(startCommit(updater, OTHER_PREDICATE));
    Change first = createChange(base, READ_PREDICATE);
    long[] quads = Quads.flatten(first.adds());
    context.history().registerCommit(first);
    CompletableFuture<Long> commit =
        leader.call(
            "commit",
            gateway ->
                gateway.commit(new Transaction(null, 0, quads, new long[0]), Readers.TIMEOUT));
    CompletableFuture<Long> snapshot =
        leader.call(
            "retract",
            gateway ->
                gateway
                    .commit(new Transaction(null, base, new long[0], quads), Readers.TIMEOUT)
                    .handle((_, failure) -> StoreException.from(failure).getCode())
                    .thenCompose(code -> {
                      assertThat(code).isEqualTo(StoreException.Code.CONFLICT);
                      return gateway.requestTimestamp(SnapshotService.NO_TICKET, Readers.TIMEOUT);
                    }));

    assertThat(simulation.await(snapshot)).isGreaterThanOrEqualTo(simulation.await(commit));
  }

  @Test
  void hashCollisionsOfManyPatternsCauseNoEvaluation() {
    List<Key> reads =
        LongStream.range(0, 4_000)
            .mapToObj(number ->
                new Key(createId(1_000_000 + number), READ_PREDICATE, PatternSet.WILDCARD, 0))
            .toList();

    runCommitsDuring(startUpdate(reads), updater);

    assertThat(evaluationCount).isOne();
    assertThat(Collections.max(longestLatencyByPredicate.values())).isLessThan(USUAL_LATENCY);
  }

  @Test
  void theReservationOfACrashedNodeEndsWithItsLease() {
    Session other =
        requireNonNull(
            requireNonNull(context.cluster().findMember(settled.status().leaderId())).getSession());
    startUpdate(List.of(createScan(READ_PREDICATE)));
    simulation.runFor(EVALUATION_TIME.dividedBy(2));
    simulation.await(startCommit(other, READ_PREDICATE));
    simulation.runFor(EVALUATION_TIME);

    updater.getMember().getMachine().crash();
    simulation.await(startCommit(other, READ_PREDICATE));

    assertThat(longestLatencyByPredicate.get(READ_PREDICATE))
        .isBetween(EVALUATION_TIME, EVALUATION_TIME.multipliedBy(3));
  }

  @Test
  void aSpeculativeEvaluationSendsNoProbe() {
    Long probeCount = simulation.getNetwork().getMessageCounts().get(TermProbe.METHOD.name());

    simulation.await(startSpeculativeUpdate(Duration.ofMinutes(1)));

    assertThat(evaluationCount).isOne();
    assertThat(simulation.getNetwork().getMessageCounts().get(TermProbe.METHOD.name()))
        .isEqualTo(probeCount);
  }

  /** A current evaluation would be aborted with the short timeout. */
  @ParameterizedTest
  @CsvSource({"true, 60", "false, 3"})
  void anOutdatedEvaluationIsNotAborted(boolean hasContendedReads, int timeoutSeconds) {
    Session leader = context.cluster().findMember(settled.status().leaderId()).getSession();
    simulation.getNetwork().partition(List.of(updater.getMember().getMachine()));
    long missedTimestamp = simulation.await(startCommit(leader, READ_PREDICATE));

    CompletableFuture<Long> update = startSpeculativeUpdate(Duration.ofSeconds(timeoutSeconds));
    simulation.runFor(Duration.ofMillis(10));
    long firstSnapshot = lastEvaluatedSnapshot;
    simulation.getNetwork().heal();
    if (hasContendedReads) {
      runCommitsDuring(update, leader);
    }
    simulation.await(update);

    assertThat(firstSnapshot).isBetween(1L, missedTimestamp - 1);
    assertThat(lastEvaluatedSnapshot).isGreaterThanOrEqualTo(missedTimestamp);
    // Only the conflict of a current evaluation leads to a reservation.
    assertThat(evaluationCount).isEqualTo(hasContendedReads ? 3 : 2);
    if (hasContendedReads) {
      assertOnlyMatchingCommitsWaited();
    } else {
      assertThat(longestLatencyByPredicate.get(READ_PREDICATE)).isLessThan(USUAL_LATENCY);
    }
  }

  private void assertOnlyMatchingCommitsWaited() {
    assertThat(longestLatencyByPredicate.get(OTHER_PREDICATE)).isLessThan(USUAL_LATENCY);
    assertThat(longestLatencyByPredicate.get(READ_PREDICATE))
        .isBetween(EVALUATION_TIME, EVALUATION_TIME.plus(USUAL_LATENCY));
  }

  private CompletableFuture<Long> startSpeculativeUpdate(Duration timeout) {
    Writers writers = settled.workload().getWriters();
    return writers.runUpdate(
        updater,
        new IdempotencyKey("update", 1),
        timeout,
        retry ->
            evaluateUpdate(
                writers.requestBaseTimestamp(updater, retry), List.of(createScan(READ_PREDICATE))));
  }

  private CompletableFuture<Change> evaluateUpdate(CompletableFuture<Long> base, List<Key> reads) {
    evaluationCount++;
    return base.thenCompose(snapshot -> {
      lastEvaluatedSnapshot = snapshot;
      return context
          .delay(EVALUATION_TIME)
          .thenApply(_ -> createChange(snapshot, WRITTEN_PREDICATE).withReads(reads));
    });
  }

  private CompletableFuture<Long> startUpdate(List<Key> reads) {
    return settled
        .workload()
        .getWriters()
        .runUpdate(
            updater,
            new IdempotencyKey("update", 1),
            Duration.ofMinutes(1),
            _ -> evaluateUpdate(settled.workload().getReaders().requestTimestamp(updater), reads));
  }

  /** Half of the commits change {@link #READ_PREDICATE}. */
  private void runCommitsDuring(CompletableFuture<Long> update, Session session) {
    List<CompletableFuture<?>> commits = new ArrayList<>();
    while (!update.isDone()) {
      commits.add(startCommit(session, commits.size() % 2 == 0 ? READ_PREDICATE : OTHER_PREDICATE));
      simulation.runFor(COMMIT_INTERVAL);
    }
    simulation.await(update);
    commits.forEach(simulation::await);
  }

  private CompletableFuture<Long> startCommit(Session session, long predicate) {
    Transaction transaction = registerTransaction(predicate);
    long startNanos = context.getNanoTime();
    return session
        .call("commit", gateway -> gateway.commit(transaction, Readers.TIMEOUT))
        .whenComplete((_, _) ->
            longestLatencyByPredicate.merge(
                predicate, Duration.ofNanos(context.getNanoTime() - startNanos), Comparators::max));
  }

  private Transaction registerTransaction(long predicate) {
    Change change = createChange(0, predicate);
    context.history().registerCommit(change);
    return new Transaction(null, 0, Quads.flatten(change.adds()), new long[0]);
  }

  private Change createChange(long snapshot, long predicate) {
    long subject = createId(++lastSubjectNumber);
    return new Change(snapshot, List.of(new Key(subject, predicate, subject, 0)), List.of());
  }

  private static Key createScan(long predicate) {
    return new Key(PatternSet.WILDCARD, predicate, PatternSet.WILDCARD, 0);
  }

  private static long createId(long number) {
    return TermIds.createId(TermIds.TAG_INTEGER, number);
  }
}
