package org.nunatak.query.distributed;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nunatak.rpc.Peer;
import org.nunatak.simulator.SimulatedNode;
import org.nunatak.simulator.Simulation;

class CopyHoldersTest {
  private final Simulation simulation = new Simulation(1);
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final List<Peer> peers = new ArrayList<>();

  @Test
  void stagesUseCopiesWhileHalfOfTheNodesReportThem() {
    IntStream.range(0, 8).forEach(index -> addNode(index >= 4));
    CopyHolders holders = new CopyHolders(nodes.getFirst().getTransport(), simulation::getNanoTime);
    simulation.await(holders.pollNodes(peers));
    assertThat(peers).filteredOn(holders::isHolder).isEqualTo(peers.subList(4, 8));
    assertThat(holders.hasEnoughHolders()).isTrue();

    nodes.getLast().kill();
    holders.pollNodes(peers);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(holders.hasEnoughHolders()).as("before the next poll is due").isTrue();

    assertThat(holders.pollNodes(peers)).as("a later poll delays no query").isDone();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(holders.hasEnoughHolders()).isFalse();
  }

  private void addNode(boolean isHolder) {
    SimulatedNode node = simulation.addNode("node" + nodes.size());
    nodes.add(node);
    peers.add(node.createPeer(nodes.size()));
    node.getTransport().setIdentity(1, nodes.size());
    node.getTransport()
        .register(
            StageMessages.POLL_COPIES,
            Runnable::run,
            _ -> CompletableFuture.completedFuture(isHolder));
  }
}
