package org.nunatak.clustersimulation;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.ClusterStatus;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.NamedSnapshot;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.Span;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.Empty;
import org.nunatak.storage.key.IndexOrder;

/**
 * Liveness, and invariants 5 to 7: once the faults end, every request completes, the cluster
 * returns to full replication by itself, each node serves requests, each replica holds exactly its
 * part of the model, and abandoned loads and old log records are released.
 */
final class Recovery {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final int CHECKED_GATEWAY_COUNT = 9;

  private final RunContext context;
  private final Checkers checkers;
  private final Workload workload;
  private final SimulatedCluster cluster;
  private @Nullable ClusterStatus lastStatus;

  Recovery(RunContext context, Checkers checkers, Workload workload) {
    this.context = context;
    this.checkers = checkers;
    this.workload = workload;
    cluster = context.cluster();
  }

  /** Waits until the cluster is settled with no open load and a log within its limit. */
  ClusterStatus awaitSettled() {
    waitUntil(
        () -> {
          lastStatus = context.simulation().await(cluster.requestStatus()).orElse(null);
          return lastStatus != null
              && cluster.isSettled(lastStatus)
              && lastStatus.metadata().loads().isEmpty()
              && lastStatus.retainedLogBytes() <= 2 * context.scenario().settings().logByteLimit();
        },
        () -> "the cluster did not settle: " + describeCluster());
    return requireNonNull(lastStatus);
  }

  void checkRecovery() {
    waitUntil(
        workload::isIdle,
        () ->
            "requests did not complete: "
                + cluster.listSessions().stream()
                    .map(session -> session + " " + session.listPendingRequests())
                    .toList()
                + describeCluster());
    awaitSettled();
    for (Member member :
        Choices.pickSeveral(context.getRandom(), cluster.listMembers(), CHECKED_GATEWAY_COUNT)) {
      awaitSuccess(
          "a transaction", member, session -> workload.getWriters().runPlainTransaction(session));
      awaitSuccess("a query", member, this::readEverything);
    }
    Member member = Choices.pick(context.getRandom(), cluster.listMembers());
    awaitSuccess("a load", member, session -> workload.getLoaders().runLoad(session, 0, true));
    awaitSuccess(
        "a read of every replica",
        member,
        session -> readAllReplicas(session, workload.getReaders().openSnapshot(session)));
    for (NamedSnapshot named : workload.getNames().listLiveSnapshots()) {
      awaitSuccess(
          "a read of every replica at " + named,
          member,
          session ->
              readAllReplicas(
                  session,
                  session.call(
                      "named snapshot",
                      gateway -> gateway.openSnapshotAt(named.position(), Readers.TIMEOUT))));
    }
    waitUntil(
        () -> !context.history().hasWaitingTasks(),
        () ->
            "a client saw a position beyond the end of the log at "
                + context.history().getPosition());
    context.simulation().runFor(POLL_INTERVAL);
    workload.getReaders().checkCollectedSnapshots();
    context.simulation().runFor(POLL_INTERVAL);
  }

  private CompletableFuture<?> readEverything(Session session) {
    Readers readers = workload.getReaders();
    long[] ids = checkers.uniqueTermIds().listIds();
    return readers
        .openSnapshot(session)
        .thenCompose(snapshot ->
            Futures.collect(
                    Stream.of(IndexOrder.values())
                        .map(order ->
                            readers.readSpan(session, snapshot, Span.ofAll(Keyspace.of(order))))
                        .toList())
                .thenCompose(_ -> readers.resolveIds(session, snapshot.getTimestamp(), ids))
                .thenRun(snapshot::close));
  }

  private CompletableFuture<?> readAllReplicas(
      Session session, CompletableFuture<Snapshot> opening) {
    return opening.thenCompose(snapshot -> {
      ClusterState state = session.getNode().getGateway().getClusterState();
      List<CompletableFuture<Void>> reads = new ArrayList<>();
      for (Range range : state.getRangeMap().getRanges()) {
        for (long nodeId : range.span().isLexicon() ? List.<Long>of() : range.getFilledReplicas()) {
          Peer peer = requireNonNull(state.findNode(nodeId)).peer();
          List<Span> spans = List.of(range.span());
          reads.add(
              session
                  .call(
                      "replica read",
                      _ ->
                          session
                              .getScan()
                              .readFrom(
                                  peer,
                                  snapshot.getTimestamp(),
                                  spans,
                                  Empty.INSTANCE,
                                  Readers.TIMEOUT))
                  .thenAccept(keys ->
                      checkers
                          .snapshotContents()
                          .checkKeys("a read on " + peer, snapshot.getTimestamp(), spans, keys)));
        }
      }
      return Futures.collect(reads).whenComplete((_, _) -> snapshot.close());
    });
  }

  /** Repeats a request that fails, since the balancer may still be moving ranges. */
  private void awaitSuccess(
      String name, Member member, Function<Session, CompletableFuture<?>> request) {
    AtomicReference<@Nullable Throwable> lastFailure = new AtomicReference<>();
    waitUntil(
        () -> {
          Session session = member.getSession();
          return session != null
              && context
                  .simulation()
                  .await(
                      request
                          .apply(session)
                          .handle((_, failure) -> {
                            lastFailure.set(failure);
                            return failure == null;
                          }));
        },
        () ->
            name
                + " on "
                + member
                + " keeps failing with "
                + lastFailure.get()
                + describeCluster());
  }

  private void waitUntil(BooleanSupplier condition, Supplier<String> message) {
    long deadlineNanos = context.getNanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      if (context.getNanoTime() > deadlineNanos) {
        throw new Violation(
            getClass().getSimpleName(), message.get() + " " + context.simulation(), null);
      }
      context.simulation().runFor(POLL_INTERVAL);
    }
  }

  private String describeCluster() {
    StringBuilder text = new StringBuilder("\nnot ready: ");
    text.append(
        cluster.listMembers().stream()
            .filter(
                member -> member.getSession() == null || !member.getSession().getNode().isReady())
            .toList());
    text.append("\nmachines: ").append(cluster.listMembers());
    ClusterStatus status = lastStatus;
    if (status != null) {
      text.append(
          "\nleader %d, position %d, log voters %s, log bytes %d, loads %s"
              .formatted(
                  status.leaderId(),
                  status.committedPosition(),
                  status.metadata().logVoters(),
                  status.retainedLogBytes(),
                  status.metadata().loads()));
      status.nodes().stream()
          .limit(CHECKED_GATEWAY_COUNT)
          .forEach(node ->
              text.append(
                  "\n%s reachable=%s %s"
                      .formatted(node.node(), node.isReachable(), node.progress())));
      status.metadata().ranges().stream()
          .filter(range -> !range.isSettled())
          .limit(5)
          .forEach(range -> text.append('\n').append(range));
    }
    return text.toString();
  }
}
