package org.nunatak.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.nunatak.simulatedruntime.Latency;
import org.nunatak.simulatedruntime.SimulatedNetwork;

/** Entries with long terms, which exceed a batch. */
final class LargeEntryTest {
  private static final int PAYLOAD_BYTES = 2 << 20;

  private final LogCluster cluster = new LogCluster(1, 3, 3);
  private final LogNode leader = cluster.awaitLeader();
  private final SimulatedNetwork network = cluster.simulation.getNetwork();

  /** The round trip is longer than the resend interval. */
  @Test
  void sendsEachEntryOnceAndBesideTheHeartbeats() {
    cluster.commitEntries(1, cluster.nodes);
    network.setOrderedLatency(Latency.ofMicros(150_000, 151_000));

    commitLargeEntries(3);

    assertThat(network.getByteCounts().get("log.message")).isLessThan(PAYLOAD_BYTES);
    assertThat(network.getByteCounts().get("log.bulkMessage"))
        .isBetween(6L * PAYLOAD_BYTES, 7L * PAYLOAD_BYTES);
  }

  @Test
  void repeatsLostTransfers() {
    network.setLossProbability(0.15);

    commitLargeEntries(5);

    assertThat(network.getByteCounts().get("log.bulkMessage")).isGreaterThan(11L * PAYLOAD_BYTES);
  }

  @Test
  void sharesOnePayloadAmongReadersAfterARestart() {
    commitLargeEntries(1);
    long position = cluster.getCommittedPosition();
    leader.machine.kill();
    leader.start(false);
    cluster.simulation.runUntil(() -> leader.deliveredPosition >= position, LogCluster.TIMEOUT);

    byte[] payload = leader.log.read(position, 0).getFirst().payload();

    assertThat(payload.length).isEqualTo(PAYLOAD_BYTES);
    assertThat(leader.log.read(position, 0).getFirst().payload()).isSameAs(payload);
  }

  private void commitLargeEntries(int entryCount) {
    cluster.simulation.runFor(Duration.ofSeconds(1));
    long lastPosition = cluster.getCommittedPosition() + 2L * entryCount;
    for (int index = 0; index < entryCount; index++) {
      leader.appendIfLeader(new byte[10]);
      leader.appendIfLeader(new byte[PAYLOAD_BYTES]);
    }
    cluster.simulation.runUntil(
        () -> cluster.nodes.stream().allMatch(node -> node.deliveredPosition >= lastPosition),
        Duration.ofMinutes(5));
  }
}
