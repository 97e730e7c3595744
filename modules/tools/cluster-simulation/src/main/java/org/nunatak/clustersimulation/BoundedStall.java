package org.nunatak.clustersimulation;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.random.RandomGenerator;
import org.nunatak.protocol.ClusterStatus;
import org.nunatak.simulatedruntime.SimulatedNode;

/**
 * Availability: when one machine of a healthy cluster fails, every request on the other nodes
 * succeeds, within 250 ms or, if that machine led the log, within 1.5 s.
 */
final class BoundedStall {
  private static final Duration STALL_LIMIT = Duration.ofMillis(250);
  private static final Duration LEADER_STALL_LIMIT = Duration.ofMillis(1500);
  private static final Duration REQUEST_INTERVAL = Duration.ofMillis(25);
  private static final Duration WARM_UP_TIME = Duration.ofMillis(200);
  private static final Duration FAULT_TIME = Duration.ofMillis(1500);
  private static final int MIN_NODE_COUNT = 3;

  private final RunContext context;
  private final Checkers checkers;
  private final Workload workload;
  private String faultDescription = "";
  private boolean isRunning;

  BoundedStall(RunContext context, Checkers checkers, Workload workload) {
    this.context = context;
    this.checkers = checkers;
    this.workload = workload;
  }

  /** Fails one machine of a cluster that is settled as in {@code status}, and leaves it failed. */
  void checkStalls(ClusterStatus status) {
    List<Session> sessions = new ArrayList<>(context.cluster().listSessions());
    // Damage that a node has yet to notice would be a second failure.
    if (sessions.size() < MIN_NODE_COUNT
        || context.cluster().listMembers().stream().anyMatch(Member::isCorrupt)) {
      return;
    }
    RandomGenerator random = context.getRandom();
    Member victim =
        random.nextBoolean()
            ? requireNonNull(context.cluster().findMember(status.leaderId()))
            : Choices.pick(random, sessions).getMember();
    sessions.remove(victim.getSession());
    boolean isLeader = victim.getNodeId() == status.leaderId();
    Duration limit = isLeader ? LEADER_STALL_LIMIT : STALL_LIMIT;
    isRunning = true;
    Choices.repeatRandomly(
        context.simulation(),
        REQUEST_INTERVAL,
        () -> isRunning,
        () -> startRequest(Choices.pick(random, sessions), limit));
    context.simulation().runFor(WARM_UP_TIME);
    faultDescription =
        failMachine(victim.getMachine())
            + " of the "
            + (isLeader ? "leader " : "non-leader ")
            + victim;
    context.recorder().traceEvent("stall check", faultDescription);
    context.simulation().runFor(FAULT_TIME);
    isRunning = false;
    context.simulation().runFor(limit.plus(WARM_UP_TIME));
  }

  private String failMachine(SimulatedNode machine) {
    int kind = context.getRandom().nextInt(4);
    switch (kind) {
      case 0 -> machine.kill();
      case 1 -> machine.crash();
      case 2 -> machine.pause(Duration.ofHours(1));
      default -> context.simulation().getNetwork().partition(List.of(machine));
    }
    return List.of("a kill", "a power loss", "a pause", "a partition").get(kind);
  }

  private CompletableFuture<?> runQuery(Session session) {
    Readers readers = workload.getReaders();
    return context.getRandom().nextInt(4) == 0
        ? CompletableFuture.allOf(
            readers.requestTimestampBurst(session), readers.runShortQuery(session))
        : readers.runShortQuery(session);
  }

  private void startRequest(Session session, Duration limit) {
    boolean isCommit = context.getRandom().nextBoolean();
    String name = isCommit ? "commit" : "query";
    CompletableFuture<?> request =
        isCommit ? workload.getWriters().runPlainTransaction(session) : runQuery(session);
    request.whenComplete((_, failure) ->
        checkers.noInternalErrors().checkOutcome(name + " beside one failure", failure));
    context
        .simulation()
        .schedule(
            limit,
            () ->
                context
                    .recorder()
                    .check(
                        this,
                        request.state() == Future.State.SUCCESS,
                        "a %s on %s is %s after %d ms, following %s; pending are %s",
                        name,
                        session,
                        request.isDone()
                            ? request.handle((_, failure) -> "failed with " + failure).join()
                            : "still running",
                        limit.toMillis(),
                        faultDescription,
                        session.listPendingRequests()));
  }
}
