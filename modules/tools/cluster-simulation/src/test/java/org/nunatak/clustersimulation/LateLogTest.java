package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.ChangeWindow;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.Lineage;
import org.nunatak.rpc.Peer;
import org.nunatak.simulatedruntime.SimulatedNetwork;

/** The validation of a query on a node that has not received the log up to the current snapshot. */
final class LateLogTest {
  private final SettledCluster settled =
      SettledCluster.startCluster(Scenario.createLarge(1, 7, ClusterSettings.DEFAULTS));
  private final RunContext context = settled.context();
  private final SimulatedNetwork network = context.simulation().getNetwork();
  private final Session leader =
      context.cluster().findMember(settled.status().leaderId()).getSession();
  private final Session reader =
      context.cluster().listSessions().stream()
          .filter(session ->
              !context
                  .history()
                  .getState()
                  .getLogVoters()
                  .contains(session.getMember().getNodeId()))
          .findFirst()
          .orElseThrow();
  private final Gateway gateway = reader.getNode().getGateway();

  @Test
  void votersTellTheNodeWhatHasChanged() {
    long predicted = commitStatements();
    context.simulation().runFor(Duration.ofMillis(20));
    commitStatements();
    context.simulation().runFor(Duration.ofMillis(20));
    blockReader();
    long current = commitStatements();
    network.heal();
    AtomicInteger callCount = new AtomicInteger();
    network.setRequestListener(ChangeWindow.METHOD.name(), (_, _) -> callCount.incrementAndGet());

    new CompleteChangeWindows(context).checkWindow(reader, predicted, current);
    ChangeWindow window =
        context.simulation().await(gateway.getSnapshotPredictor().findChanges(predicted, current));

    assertThat(gateway.getAppliedPosition()).isLessThan(current);
    assertThat(callCount).hasValue(1);
    assertThat(window.summaries())
        .hasSizeGreaterThan(1)
        .allMatch(summary -> summary.keys() != null);
    context.simulation().runFor(Duration.ofSeconds(1));
    assertThat(context.recorder().getCounts()).containsKey(CompleteChangeWindows.EVENT_NAME);
  }

  @Test
  void anythingMayHaveChangedIfNoVoterAnswers() {
    long predicted = commitStatements();
    context.simulation().runFor(Duration.ofMillis(20));
    blockReader();
    long current = commitStatements();

    assertThat(
            context
                .simulation()
                .await(gateway.getSnapshotPredictor().findChanges(predicted, current)))
        .isEqualTo(ChangeWindow.UNKNOWN);
  }

  @Test
  void voterRefusesAnotherHistoryAndUncommittedPositions() {
    long first = commitStatements();
    context.simulation().runFor(Duration.ofMillis(20));
    Lineage.Point point = gateway.getLeaderTracker().getAppliedPoint();
    long last = commitStatements();
    assertThat(point.position()).isBetween(first, last - 1);

    assertThat(callLeader(new ChangeWindow.Request(point.position(), point.hash(), last)))
        .isCompleted();
    assertThat(callLeader(new ChangeWindow.Request(point.position(), point.hash() + 1, last)))
        .isCompletedExceptionally();
    assertThat(callLeader(new ChangeWindow.Request(point.position(), point.hash(), last + 100)))
        .isCompletedExceptionally();
  }

  private CompletableFuture<ChangeWindow> callLeader(ChangeWindow.Request request) {
    Peer peer = leader.getMember().getMachine().createPeer(leader.getMember().getNodeId());
    CompletableFuture<ChangeWindow> window =
        gateway.getTransport().call(peer, ChangeWindow.METHOD, request, Readers.TIMEOUT);
    context.simulation().runFor(Duration.ofMillis(20));
    return window;
  }

  private void blockReader() {
    context
        .cluster()
        .listMembers()
        .forEach(member -> network.blockLink(member.getMachine(), reader.getMember().getMachine()));
  }

  private long commitStatements() {
    Writers writers = settled.workload().getWriters();
    context
        .simulation()
        .await(
            writers
                .createChange(leader, 10, 0)
                .thenCompose(change -> writers.commitChange(leader, change, Readers.TIMEOUT)));
    return leader.getNode().getGateway().getKnownTimestamp();
  }
}
