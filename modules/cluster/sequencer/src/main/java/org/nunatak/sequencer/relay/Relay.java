package org.nunatak.sequencer.relay;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Heartbeat;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.protocol.Pacing;
import org.nunatak.protocol.ProgressReport;
import org.nunatak.protocol.RelayMethods;
import org.nunatak.protocol.Submission;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.Cancellable;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.StoreException;

/**
 * The relay role of one node. It forwards the leader's heartbeats and the log to a group of nodes,
 * and their progress reports and submissions to the leader. Confined to the control loop.
 */
public final class Relay {
  private static final Duration SUBMISSION_TIMEOUT = Duration.ofSeconds(1);

  private record HeldSubmission(
      Submission submission, CompletableFuture<Submission.Result> result) {}

  private final EventLoop loop;
  private final Transport transport;
  private final LeaderTracker leaderTracker;
  private final Supplier<ClusterState> state;
  private final long bootId;
  private final ProgressBuffer reports;
  private final Queue<HeldSubmission> submissions = new ArrayDeque<>();
  private @Nullable Cancellable flushTimer;
  private long flushNanos;

  /** The committed position in the first heartbeat that this process has forwarded. */
  private long startPosition = Long.MAX_VALUE;

  private Relay(
      EventLoop loop,
      Transport transport,
      LeaderTracker leaderTracker,
      Peer self,
      Supplier<ClusterState> state,
      long bootId) {
    this.state = state;
    this.bootId = bootId;
    this.loop = loop;
    this.transport = transport;
    this.leaderTracker = leaderTracker;
    reports = new ProgressBuffer(self.nodeId());
  }

  /** Registers the role, which is passive until the leader assigns it. */
  public static void registerHandlers(
      Environment environment,
      EventLoop loop,
      Transport transport,
      LeaderTracker leaderTracker,
      Peer self,
      Supplier<ClusterState> state) {
    RelayTimer timer = new RelayTimer(loop, environment.getCommitTimer());
    LogRelay logRelay =
        new LogRelay(environment, loop, transport, leaderTracker, self, state, timer);
    leaderTracker.addListener(_ -> logRelay.updateRole());
    long bootId = environment.getRandom().nextLong(Heartbeat.NOT_RELAYED + 1, Long.MAX_VALUE);
    Relay relay = new Relay(loop, transport, leaderTracker, self, state, bootId);
    transport.register(RelayMethods.FORWARD_HEARTBEAT, loop, relay::forwardHeartbeat);
    transport.register(
        RelayMethods.FORWARD_PROGRESS,
        loop,
        report -> {
          timer.recordReport(report);
          return relay.addReport(report);
        });
    transport.register(RelayMethods.FORWARD_SUBMISSION, loop, relay::addSubmission);
  }

  private CompletableFuture<Empty> forwardHeartbeat(RelayMethods.GroupHeartbeat group) {
    if (startPosition == Long.MAX_VALUE) {
      startPosition = group.heartbeat().committedPosition();
    }
    reports.setMembers(
        group.members().stream()
            .map(Peer::nodeId)
            .filter(nodeId -> !group.heartbeat().getSuspectedNodeIds().contains(nodeId))
            .collect(Collectors.toSet()));
    Heartbeat heartbeat = group.heartbeat().withRelay(group.heartbeat().relay(), bootId);
    for (Peer member : group.members()) {
      transport.send(member, LeaderTracker.HEARTBEAT, heartbeat);
    }
    return CompletableFuture.completedFuture(Empty.INSTANCE);
  }

  private CompletableFuture<Empty> addReport(ProgressReport report) {
    flushWithin(reports.addReport(report, getRoundInterval()));
    return CompletableFuture.completedFuture(Empty.INSTANCE);
  }

  private CompletableFuture<Submission.Result> addSubmission(Submission submission) {
    // An earlier process may have passed this call on, and the leader could not recognize a copy.
    if (submission.firstAttemptPosition() <= startPosition) {
      throw new StoreException(
          StoreException.Code.TIMEOUT,
          "the submission at position %d may precede the start of the relay"
              .formatted(submission.firstAttemptPosition()));
    }
    HeldSubmission held = new HeldSubmission(submission, new CompletableFuture<>());
    submissions.add(held);
    flushWithin(getRoundInterval());
    return held.result();
  }

  private Duration getRoundInterval() {
    return Pacing.getRoundInterval(leaderTracker.getRelayFanOut(state.get()));
  }

  private void flushWithin(Duration delay) {
    long deadlineNanos = loop.getNanoTime() + delay.toNanos();
    if (delay.isZero()) {
      flushMessages();
    } else if (flushTimer == null || deadlineNanos - flushNanos < 0) {
      cancelFlushTimer();
      flushNanos = deadlineNanos;
      flushTimer = loop.schedule(delay, this::flushMessages);
    }
  }

  private void flushMessages() {
    cancelFlushTimer();
    Peer leader = leaderTracker.getLeader();
    RpcMethod<Submission, Submission.Result> method =
        transport.getClusterVersion().getActiveVersion() >= 6
            ? LeaderMethods.SUBMIT_RELAYED
            : LeaderMethods.SUBMIT;
    for (HeldSubmission held = submissions.poll(); held != null; held = submissions.poll()) {
      if (leader == null) {
        held.result()
            .completeExceptionally(
                new StoreException(StoreException.Code.WRONG_NODE, "the relay has no leader"));
      } else {
        Futures.forward(
            transport.call(leader, method, held.submission(), SUBMISSION_TIMEOUT), held.result());
      }
    }
    LeaderMethods.GroupProgress progress = new LeaderMethods.GroupProgress(reports.removeReports());
    if (leader != null && !progress.reports().isEmpty()) {
      transport.send(leader, LeaderMethods.REPORT_GROUP_PROGRESS, progress);
    }
  }

  private void cancelFlushTimer() {
    if (flushTimer != null) {
      flushTimer.cancel();
      flushTimer = null;
    }
  }
}
