package org.nunatak.sequencer.time;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.protocol.ClockState;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.EventLoop;
import org.nunatak.simulatedruntime.SimulatedNode;
import org.nunatak.simulatedruntime.Simulation;

final class VoterClocksTest {
  private static final long LEADER_ERROR_MILLIS = 45_000;

  private final Simulation simulation = new Simulation(1);
  private final List<SimulatedNode> voterNodes = new ArrayList<>();
  private Peer self;
  private VoterClocks clocks;
  private ClusterClock clock;

  @Test
  void theLocalClockDoesNotDecideAloneWhenAllOtherVotersAreReplaced() {
    startLeader(LEADER_ERROR_MILLIS);
    List<Peer> others = IntStream.rangeClosed(2, 5).mapToObj(this::startVoter).toList();
    clocks.requestSamples(List.of(self, others.get(0), others.get(1)), clock);
    simulation.runFor(Duration.ofMillis(300));

    for (int round = 0; round < 3; round++) {
      clocks.requestSamples(List.of(self, others.get(2), others.get(3)), clock);
      assertThat(clock.readTime().orElseThrow()).isCloseTo(getTrueMillis(), within(10L));
      simulation.runFor(Duration.ofMillis(300));
    }
    assertThat(clocks.estimateTimes()).hasSize(3);
  }

  /** Keep-alive messages have their own connection, so a leader can outlast such a silence. */
  @ParameterizedTest
  @ValueSource(longs = {0, LEADER_ERROR_MILLIS, -LEADER_ERROR_MILLIS})
  void theTimeContinuesWhileNoVoterAnswers(long leaderErrorMillis) {
    simulation.runFor(Duration.ofMinutes(1));
    List<Peer> voters =
        new ArrayList<>(IntStream.rangeClosed(2, 5).mapToObj(this::startVoter).toList());
    startLeader(leaderErrorMillis);
    voters.add(self);

    for (int round = 0; round < 30; round++) {
      if (round == 3) {
        voterNodes.forEach(node -> node.pause(Duration.ofSeconds(6)));
      }
      clocks.requestSamples(voters, clock);
      simulation.runFor(Duration.ofMillis(300));
      assertThat(clock.readTime().orElseThrow()).isCloseTo(getTrueMillis(), within(10L));
    }
  }

  private void startLeader(long errorMillis) {
    SimulatedNode leader = simulation.addNode("leader");
    self = leader.createPeer(1);
    leader.getTransport().setIdentity(1, self.nodeId());
    EventLoop loop = leader.getEnvironment().createEventLoop("log");
    clocks =
        new VoterClocks(
            loop,
            leader.getTransport(),
            self.nodeId(),
            () -> getTrueMillis() + errorMillis,
            /* monotonicClockId= */ 1);
    clock = new ClusterClock(clocks, new ClockReference(loop::getNanoTime), ClockState.INITIAL, 0);
  }

  private Peer startVoter(int nodeId) {
    SimulatedNode node = simulation.addNode("voter" + nodeId);
    voterNodes.add(node);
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
