package org.nunatak.sequencer.time;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nunatak.protocol.ClockState;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.EventLoop;
import org.nunatak.simulatedruntime.SimulatedNode;
import org.nunatak.simulatedruntime.Simulation;

final class VoterClocksTest {
  private static final long LEADER_ERROR_MILLIS = 45_000;

  private final Simulation simulation = new Simulation(1);

  @Test
  void theLocalClockDoesNotDecideAloneWhenAllOtherVotersAreReplaced() {
    SimulatedNode leader = simulation.addNode("leader");
    Peer self = leader.createPeer(1);
    leader.getTransport().setIdentity(1, self.nodeId());
    List<Peer> others = IntStream.rangeClosed(2, 5).mapToObj(this::startVoter).toList();
    EventLoop loop = leader.getEnvironment().createEventLoop("log");
    VoterClocks clocks =
        new VoterClocks(
            loop,
            leader.getTransport(),
            self.nodeId(),
            () -> getTrueMillis() + LEADER_ERROR_MILLIS,
            /* monotonicClockId= */ 1);
    ClusterClock clock =
        new ClusterClock(clocks, new ClockReference(loop::getNanoTime), ClockState.INITIAL, 0);
    clocks.requestSamples(List.of(self, others.get(0), others.get(1)), clock);
    simulation.runFor(Duration.ofMillis(300));

    for (int round = 0; round < 3; round++) {
      clocks.requestSamples(List.of(self, others.get(2), others.get(3)), clock);
      assertThat(clock.readTime().orElseThrow()).isCloseTo(getTrueMillis(), within(10L));
      simulation.runFor(Duration.ofMillis(300));
    }
    assertThat(clocks.estimateTimes()).hasSize(3);
  }

  private Peer startVoter(int nodeId) {
    SimulatedNode node = simulation.addNode("voter" + nodeId);
    node.getTransport().setIdentity(1, nodeId);
    VoterClocks.registerHandler(
        node.getEnvironment().createEventLoop("log"),
        node.getTransport(),
        this::getTrueMillis,
        /* monotonicClockId= */ nodeId,
        new ClockReference(simulation::getNanoTime));
    return node.createPeer(nodeId);
  }

  private long getTrueMillis() {
    return Duration.ofNanos(simulation.getNanoTime()).toMillis();
  }
}
