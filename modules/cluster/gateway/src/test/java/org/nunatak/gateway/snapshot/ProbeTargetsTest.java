package org.nunatak.gateway.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.nunatak.protocol.PeerHealth;
import org.nunatak.protocol.TermProbe.Offer;
import org.nunatak.protocol.TermProbe.Role;
import org.nunatak.rpc.Peer;

final class ProbeTargetsTest {
  private static final long NANOS_PER_MILLI = 1_000_000;
  private static final long[] LATENCY_MILLIS = {1, 20, 4, 3, 5};
  private static final List<Peer> VOTERS =
      LongStream.rangeClosed(1, 5)
          .mapToObj(nodeId -> new Peer(nodeId, "voter", (int) nodeId))
          .toList();

  private long nowNanos;
  private final PeerHealth health = new PeerHealth(() -> nowNanos);
  private final ProbeTargets targets = new ProbeTargets(health, /* selfId= */ 9, () -> nowNanos);

  @BeforeEach
  void recordLatencies() {
    for (int count = 0; count < 40; count++) {
      for (int index = 0; index < VOTERS.size(); index++) {
        long latencyNanos = LATENCY_MILLIS[index] * NANOS_PER_MILLI;
        targets.observeProbe(
            VOTERS.get(index), () -> CompletableFuture.completedFuture(nowNanos += latencyNanos));
      }
    }
    targets.recordConfirmation(new Offer(1, 1, VOTERS, 1, Role.DELEGATING_LEADER));
  }

  @Test
  void sparesTheLeaderOnlyIfItHasDelegated() {
    assertThat(chooseNodeIds(targets)).containsExactlyInAnyOrder(3L, 4L, 5L);

    targets.recordConfirmation(new Offer(1, 1, VOTERS, 1, Role.LEADER));
    assertThat(chooseNodeIds(targets)).containsExactlyInAnyOrder(1L, 3L, 4L);
  }

  @Test
  void usesTheLeaderWhileTwoFollowersAreLate() {
    targets.observeProbe(VOTERS.get(3), CompletableFuture::new);
    assertThat(chooseNodeIds(targets)).containsExactlyInAnyOrder(3L, 4L, 5L);

    targets.observeProbe(VOTERS.get(3), CompletableFuture::new);
    assertThat(chooseNodeIds(targets)).containsExactlyInAnyOrder(1L, 3L, 5L);
  }

  @Test
  void usesTheLeaderWhileOneFollowerIsSlowAndAnotherOverdue() {
    targets.observeProbe(VOTERS.get(3), CompletableFuture::new);
    nowNanos += 2 * NANOS_PER_MILLI;
    assertThat(chooseNodeIds(targets)).containsExactlyInAnyOrder(3L, 4L, 5L);

    nowNanos += 28 * NANOS_PER_MILLI;
    assertThat(chooseNodeIds(targets)).containsExactlyInAnyOrder(1L, 3L, 5L);
  }

  @Test
  void triesASlowFollowerAgain() {
    nowNanos += 2000 * NANOS_PER_MILLI;

    assertThat(chooseNodeIds(targets)).contains(2L);
  }

  @Test
  void aVoterAsksItself() {
    ProbeTargets voterTargets = new ProbeTargets(health, /* selfId= */ 5, () -> nowNanos);
    voterTargets.recordConfirmation(new Offer(1, 1, VOTERS, 1, Role.LEADER));

    assertThat(chooseNodeIds(voterTargets)).containsExactly(1L, 5L, 3L);
  }

  private static List<Long> chooseNodeIds(ProbeTargets targets) {
    return targets.chooseTargets().targets().stream().map(Peer::nodeId).toList();
  }
}
