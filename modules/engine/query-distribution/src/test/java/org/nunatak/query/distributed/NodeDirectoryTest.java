package org.nunatak.query.distributed;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nunatak.query.distributed.StageMessages.NodeStatus;
import org.nunatak.rpc.Peer;
import org.nunatak.simulatedruntime.SimulatedNode;
import org.nunatak.simulatedruntime.Simulation;

class NodeDirectoryTest {
  private final Simulation simulation = new Simulation(1);
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final List<Peer> peers = new ArrayList<>();

  @Test
  void stagesUseCopiesWhileThreeQuartersOfTheNodesReportThem() {
    IntStream.range(0, 8).forEach(index -> addNode(index >= 2));
    NodeDirectory directory =
        new NodeDirectory(nodes.getFirst().getTransport(), simulation::getNanoTime);
    simulation.await(directory.pollNodes(peers));
    assertThat(peers).filteredOn(directory::isHolder).isEqualTo(peers.subList(2, 8));
    assertThat(peers).filteredOn(directory::isReserved).isEqualTo(peers.subList(0, 2));
    assertThat(directory.hasRequiredHolders()).isTrue();

    nodes.getLast().kill();
    directory.pollNodes(peers);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(directory.hasRequiredHolders()).as("before the next poll is due").isTrue();

    assertThat(directory.pollNodes(peers)).as("a later poll delays no query").isDone();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(directory.hasRequiredHolders()).isFalse();
  }

  private void addNode(boolean isHolder) {
    SimulatedNode node = simulation.addNode("node" + nodes.size());
    nodes.add(node);
    peers.add(node.createPeer(nodes.size()));
    node.getTransport().setIdentity(1, nodes.size());
    node.getTransport()
        .register(
            StageMessages.POLL_NODE,
            Runnable::run,
            _ -> CompletableFuture.completedFuture(new NodeStatus(isHolder, !isHolder)));
  }
}
