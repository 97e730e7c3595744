package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.gateway.context.LeaderClient;
import org.nunatak.gateway.context.SubmissionAttempts;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.ClusterStatus;
import org.nunatak.protocol.Heartbeat;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.protocol.Lineage;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.RelayMethods;
import org.nunatak.protocol.Retrier;
import org.nunatak.protocol.Submission;
import org.nunatak.protocol.Timeline;
import org.nunatak.protocol.TransactionId;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.EventLoop;
import org.nunatak.simulatedruntime.SimulatedNode;
import org.nunatak.simulatedruntime.Simulation;

/** Commits whose first attempt never reaches the leader. */
final class ResubmissionTest {
  private RunContext context;
  private Simulation simulation;
  private Writers writers;
  private Member leader;
  private Session client;

  @Test
  void commitsAfterTheLogHasReleasedThePositionOfTheFirstAttempt() {
    startCluster(Duration.ofMillis(100));
    Change change = simulation.await(writers.createChange(client, 1, 0));
    simulation.getNetwork().blockLink(client.getMember().getMachine(), leader.getMachine());
    CompletableFuture<Long> commit = writers.commitChange(client, change, Readers.TIMEOUT);
    simulation.runFor(Duration.ofMillis(1500));

    simulation.getNetwork().heal();
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(commit).isCompleted();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsARequestAsSoonAsAHeartbeatShowsThatItsReceiverHasRestarted(boolean isRelayed) {
    simulation = new Simulation(1);
    SimulatedNode node = simulation.addNode("node");
    Transport transport = node.getTransport();
    transport.setIdentity(1, 1);
    Peer peer = node.createPeer(1);
    EventLoop loop = node.getEnvironment().createEventLoop("control");
    LeaderClient leaderClient = createClient(loop, transport);
    AtomicInteger attemptCount = new AtomicInteger();
    for (var method : List.of(LeaderMethods.SUBMIT, RelayMethods.FORWARD_SUBMISSION)) {
      transport.register(
          method,
          loop,
          _ -> {
            attemptCount.incrementAndGet();
            return new CompletableFuture<>();
          });
    }
    IntConsumer sendHeartbeat =
        runNumber -> {
          long term = isRelayed ? 1 : runNumber;
          long relayBootId = isRelayed ? runNumber : Heartbeat.NOT_RELAYED;
          sendHeartbeat(transport, peer, term, relayBootId);
        };
    sendHeartbeat.accept(1);
    submitCommit(leaderClient, loop, Readers.TIMEOUT);

    for (int runNumber : List.of(1, 1, 2, 2)) {
      sendHeartbeat.accept(runNumber);

      assertThat(attemptCount).hasValue(runNumber);
    }
  }

  private LeaderClient createClient(EventLoop loop, Transport transport) {
    return new LeaderClient(
        loop,
        simulation.getRandom(),
        transport,
        new LeaderTracker(loop, transport),
        new Retrier(loop, simulation.getRandom()));
  }

  private static CompletableFuture<Submission.Result> submitCommit(
      LeaderClient leaderClient, EventLoop loop, Duration timeout) {
    LogRecord.Commit commit =
        new LogRecord.Commit(new TransactionId(1, 1, false), new long[0], new long[0]);
    return leaderClient.submit(
        new Submission(commit, null, "user", 0, 0, null),
        new SubmissionAttempts(new Deadline(timeout, loop::getNanoTime), null));
  }

  private void sendHeartbeat(Transport transport, Peer peer, long term, long relayBootId) {
    transport.send(
        peer,
        LeaderTracker.HEARTBEAT,
        new Heartbeat(
            peer,
            term,
            Lineage.EMPTY,
            1,
            1,
            new Timeline(List.of()),
            0,
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            1,
            true,
            true,
            peer,
            relayBootId,
            0,
            Map.of(),
            false,
            false));
    simulation.runFor(LeaderTracker.HEARTBEAT_INTERVAL);
  }

  private void startCluster(Duration retention) {
    ClusterSettings defaults = ClusterSettings.DEFAULTS;
    ClusterSettings settings =
        new ClusterSettings(
            3,
            retention,
            defaults.maximumQueryAge(),
            defaults.logByteLimit(),
            defaults.repairDelay(),
            defaults.loadTimeout(),
            defaults.rangeByteLimit(),
            true);
    SettledCluster settled = SettledCluster.startCluster(Scenario.createLarge(1, 3, settings));
    context = settled.context();
    simulation = context.simulation();
    Workload workload = settled.workload();
    writers = workload.getWriters();
    ClusterStatus status = settled.status();
    leader = context.cluster().findMember(status.leaderId());
    client =
        context.cluster().listSessions().stream()
            .filter(session -> !session.getMember().equals(leader))
            .findFirst()
            .orElseThrow();
  }
}
