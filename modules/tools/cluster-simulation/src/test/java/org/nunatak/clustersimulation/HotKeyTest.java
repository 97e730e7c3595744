package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.commit.ConflictRetry;
import org.nunatak.gateway.commit.ReadSet;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.gateway.commit.UpdateChain;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.IdempotencyKey;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.PatternSet;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.Submission;
import org.nunatak.protocol.TransactionId;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.ProgramVersion;
import org.nunatak.runtime.StoreException;
import org.nunatak.simulatedruntime.Latency;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/**
 * Concurrent increments of one counter. Each also stores a receipt with the value that it wrote, so
 * a serial order exists exactly if the receipts have the values from 1 to the counter, once each.
 */
final class HotKeyTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final long COUNTER = createId(1_000_000);
  private static final long[] READS = {
    COUNTER, COUNTER, PatternSet.WILDCARD, IndexOrder.DEFAULT_GRAPH
  };

  /** A request of the client {@code clientNumber}. A keyed client may send several. */
  private record Request(int clientNumber, CompletableFuture<Long> result) {}

  private final List<Request> requests = new ArrayList<>();
  private Simulation simulation;
  private SimulatedCluster cluster;
  private RandomGenerator random;
  private int failurePercent;
  private int evaluationCount;
  private int chainedCount;
  private int submissionCount;

  @Test
  void aBurstCommitsInChainsWithConstantWorkPerUpdate() {
    startCluster(1, ProgramVersion.CURRENT);
    long startNanos = simulation.getNanoTime();

    for (int clientNumber = 0; clientNumber < 2000; clientNumber++) {
      sendIncrement(clientNumber, null);
    }
    awaitRequests();

    assertThat(requests).allMatch(request -> request.result().state() == Future.State.SUCCESS);
    // A first evaluation may be reported as held, and be refused twice before the queue exists.
    assertThat(evaluationCount).isLessThanOrEqualTo(2000 * 2);
    assertThat(submissionCount).isLessThanOrEqualTo(2000 * 4);
    assertThat(Duration.ofNanos(simulation.getNanoTime() - startNanos))
        .isLessThan(Duration.ofSeconds(2));
    assertSerialOrder();
  }

  @Test
  void updatesCommitOneByOneBeforeTheFinalization() {
    startCluster(1, new ProgramVersion("previous", 5, 5));

    for (int clientNumber = 0; clientNumber < 100; clientNumber++) {
      sendIncrement(clientNumber, null);
    }
    awaitRequests();

    assertThat(requests).allMatch(request -> request.result().state() == Future.State.SUCCESS);
    assertThat(chainedCount).isZero();
    assertSerialOrder();
  }

  /** Evaluations fail, keys repeat, and submissions overtake each other, repeat and are lost. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void chainsStaySerializableUnderFaults(long seed) {
    startCluster(seed, ProgramVersion.CURRENT);
    failurePercent = 2;
    simulation.getNetwork().setDuplicationProbability(0.05);
    simulation.getNetwork().setStragglers(0.05, Latency.ofMicros(1000, 50_000));
    for (int clientNumber = 0; clientNumber < 600; clientNumber++) {
      IdempotencyKey key =
          random.nextBoolean() ? new IdempotencyKey("key " + clientNumber, clientNumber) : null;
      sendIncrement(clientNumber, key);
      if (key != null && random.nextInt(5) == 0) {
        sendIncrement(clientNumber, key);
      }
      if (clientNumber % 40 == 0) {
        delaySubmission(cluster.pickSession());
      }
      if (clientNumber % 150 == 100) {
        restartLeader();
      }
      simulation.runFor(Duration.ofMillis(random.nextInt(8)));
    }
    awaitRequests();

    assertThat(chainedCount).isGreaterThan(100);
    assertSerialOrder();
  }

  /** The reservation keeps its ID when its first update is evaluated again. */
  @Test
  void aLateSubmissionOfAnEndedChainDoesNotJoinTheNextOne() {
    startCluster(1, ProgramVersion.CURRENT);
    TappedTransport leader = findLeader().getSession().getTransport();
    var request =
        new LeaderMethods.AcquisitionRequest(
            1, new LeaderMethods.ReservationRequest(1, READS, 1000, Long.MAX_VALUE));
    var ended = simulation.await(leader.callHandler(LeaderMethods.ACQUIRE_RESERVATION, request));
    var next = simulation.await(leader.callHandler(LeaderMethods.ACQUIRE_RESERVATION, request));
    simulation.await(leader.callHandler(LeaderMethods.SUBMIT, createSubmission(next, 0)));

    assertThatThrownBy(() ->
            simulation.await(leader.callHandler(LeaderMethods.SUBMIT, createSubmission(ended, 1))))
        .hasMessageContaining("a chain that has ended");
    assertThat(
            simulation.await(leader.callHandler(LeaderMethods.SUBMIT, createSubmission(next, 1))))
        .isInstanceOf(Submission.Committed.class);
  }

  private Submission createSubmission(LeaderMethods.Acquisition acquisition, int index) {
    long[] adds = {COUNTER, COUNTER, createId(index), IndexOrder.DEFAULT_GRAPH};
    long position = acquisition.position();
    return new Submission(
        new LogRecord.Commit(TransactionId.createRandom(random), adds, new long[0]),
        null,
        "updater",
        position,
        position,
        null,
        new Submission.Reads(
            READS, position, new Submission.ChainLink(acquisition.chainToken(), index, true)),
        1,
        Submission.ANY_TERM,
        null,
        Submission.ANY_REVISION,
        "");
  }

  @ParameterizedTest
  @EnumSource(
      names = {"INVALID_INPUT", "INTERNAL", "FORBIDDEN", "LIMIT_EXCEEDED", "SNAPSHOT_COLLECTED"})
  void aSpeculativeEvaluationThatFailsIsRepeated(StoreException.Code code) {
    startCluster(1, ProgramVersion.CURRENT);

    CompletableFuture<String> result =
        ConflictRetry.runUpdate(
            cluster.pickSession().getNode().getGateway().getUpdateQueues(),
            new Deadline(TIMEOUT),
            Runnable::run,
            retry -> {
              if (retry.trySpeculate()) {
                throw new StoreException(code, "outdated data");
              }
              return CompletableFuture.completedFuture("current data");
            });

    assertThat(result).isCompletedWithValue("current data");
  }

  private void startCluster(long seed, ProgramVersion program) {
    RunContext context =
        RunContext.create(Scenario.createLarge(seed, 4, SettledCluster.createSettings(3)), _ -> {});
    simulation = context.simulation();
    cluster = context.cluster();
    random = simulation.getRandom();
    cluster.setProgram(program);
    cluster.setHaltListener((_, cause) -> {
      throw new AssertionError(cause);
    });
    cluster.start();
    simulation.runFor(Duration.ofSeconds(10));
    cluster.addSubmissionListener((_, _, _) -> submissionCount++);
  }

  /** The sender repeats the submission, and its first copy arrives much later. */
  private void delaySubmission(Session session) {
    session
        .getTransport()
        .holdNextCall(LeaderMethods.SUBMIT)
        .thenAccept(call -> {
          simulation.schedule(Duration.ofMillis(random.nextInt(1500)), call::breakConnection);
          simulation.schedule(Duration.ofMillis(random.nextInt(3000)), call::deliverRequest);
        });
  }

  private Member findLeader() {
    return cluster.findMember(
        simulation.await(cluster.pickSession().getNode().getClusterStatus()).leaderId());
  }

  private void restartLeader() {
    Member leader = findLeader();
    leader.getMachine().crash();
    cluster.startMember(leader);
    simulation.runFor(Duration.ofSeconds(2));
  }

  private void sendIncrement(int clientNumber, @Nullable IdempotencyKey key) {
    Session session = cluster.pickSession();
    Deadline deadline = new Deadline(TIMEOUT, session.getLoop()::getNanoTime);
    requests.add(
        new Request(
            clientNumber,
            session.call(
                "update",
                gateway ->
                    ConflictRetry.runUpdate(
                        gateway.getUpdateQueues(),
                        deadline,
                        session.getLoop(),
                        retry -> evaluateIncrement(session, clientNumber, key, deadline, retry)))));
  }

  private CompletableFuture<Long> evaluateIncrement(
      Session session,
      int clientNumber,
      @Nullable IdempotencyKey key,
      Deadline deadline,
      ConflictRetry retry) {
    evaluationCount++;
    Gateway gateway = session.getNode().getGateway();
    UpdateChain.Member member = retry.getChainMember();
    return (member == null
            ? gateway.openSnapshot(TIMEOUT)
            : gateway.openPeerSnapshot(member.getSnapshot()))
        .thenComposeAsync(
            snapshot ->
                readCounter(session, snapshot.getTimestamp(), member)
                    .thenComposeAsync(
                        values -> {
                          if (member != null && random.nextInt(100) < failurePercent) {
                            throw new StoreException(
                                StoreException.Code.LIMIT_EXCEEDED, "injected");
                          }
                          Transaction transaction =
                              createIncrement(
                                  clientNumber, key, snapshot.getTimestamp(), values, retry);
                          retry.allowChaining();
                          if (member != null && member.mayHaveSuccessor(3)) {
                            chainedCount++;
                            member.startSuccessor(transaction.adds(), transaction.retractions());
                          }
                          return gateway.commit(transaction, deadline);
                        },
                        session.getLoop())
                    .whenComplete((_, _) -> snapshot.close()),
            session.getLoop());
  }

  private static Transaction createIncrement(
      int clientNumber,
      @Nullable IdempotencyKey key,
      long snapshot,
      List<Key> values,
      ConflictRetry retry) {
    long value = createId(values.stream().mapToLong(HotKeyTest::getValue).max().orElse(0) + 1);
    List<Key> adds =
        List.of(
            new Key(COUNTER, COUNTER, value, IndexOrder.DEFAULT_GRAPH),
            new Key(createId(clientNumber), COUNTER, value, IndexOrder.DEFAULT_GRAPH));
    return new Transaction(
        key,
        "updater",
        snapshot,
        Quads.flatten(adds),
        Quads.flatten(values),
        TermBatch.EMPTY,
        new ReadSet(snapshot, READS, retry, GraphScope.ALL));
  }

  /** The stored value is read once per chain. */
  private CompletableFuture<List<Key>> readCounter(
      Session session, long timestamp, UpdateChain.@Nullable Member member) {
    Span span = Span.of(Keyspace.SPO, new Key(COUNTER, 0, 0, 0), new Key(COUNTER + 1, 0, 0, 0));
    if (member == null) {
      return readQuads(session, timestamp, span);
    }
    record StoredValues(CompletableFuture<List<Key>> future) {}
    return member
        .getSharedState(
            StoredValues.class, () -> new StoredValues(readQuads(session, timestamp, span)))
        .future()
        .thenApply(stored -> {
          Map<Key, Boolean> presenceByQuad = new HashMap<>(member.getPresenceByQuad());
          stored.forEach(quad -> presenceByQuad.putIfAbsent(quad, true));
          return presenceByQuad.keySet().stream()
              .filter(quad -> quad.first() == COUNTER && presenceByQuad.get(quad))
              .sorted()
              .toList();
        });
  }

  private static CompletableFuture<List<Key>> readQuads(
      Session session, long timestamp, Span span) {
    return session
        .getScan()
        .read(timestamp, List.of(span), _ -> Empty.INSTANCE, TIMEOUT)
        .thenApply(parts ->
            parts.stream().flatMap(part -> Quads.toKeys(part.response()).stream()).toList());
  }

  private void awaitRequests() {
    simulation.runUntil(
        () -> requests.stream().allMatch(request -> request.result().isDone()),
        TIMEOUT.multipliedBy(2));
  }

  private void assertSerialOrder() {
    simulation.runFor(Duration.ofSeconds(10));
    Session session = cluster.pickSession();
    List<Key> quads;
    try (var snapshot = simulation.await(session.getNode().getGateway().openSnapshot(TIMEOUT))) {
      quads =
          simulation.await(readQuads(session, snapshot.getTimestamp(), Span.ofAll(Keyspace.SPO)));
    }
    List<Key> receipts = quads.stream().filter(quad -> quad.first() != COUNTER).toList();
    assertThat(quads.stream().filter(quad -> quad.first() == COUNTER).map(HotKeyTest::getValue))
        .containsExactly((long) receipts.size());
    assertThat(receipts.stream().mapToLong(HotKeyTest::getValue).sorted().toArray())
        .isEqualTo(LongStream.rangeClosed(1, receipts.size()).toArray());
    assertThat(receipts).extracting(Key::first).doesNotHaveDuplicates();
    Set<Long> committedClients = new HashSet<>(receipts.stream().map(Key::first).toList());
    Set<Long> possibleClients = new HashSet<>();
    for (Request request : requests) {
      long client = createId(request.clientNumber());
      if (request.result().state() == Future.State.SUCCESS) {
        assertThat(committedClients).contains(client);
      }
      if (request.result().state() != Future.State.FAILED
          || StoreException.from(request.result().exceptionNow()).getCode()
              == StoreException.Code.TIMEOUT) {
        possibleClients.add(client);
      }
    }
    assertThat(possibleClients).containsAll(committedClients);
  }

  private static long createId(long value) {
    return TermIds.createId(TermIds.TAG_INTEGER, value);
  }

  private static long getValue(Key quad) {
    return TermIds.getPayload(quad.third());
  }
}
