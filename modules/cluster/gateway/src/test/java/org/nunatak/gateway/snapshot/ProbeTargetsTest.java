package org.nunatak.gateway.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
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

  private final ProbeTargets targets = new ProbeTargets();

  @BeforeEach
  void recordLatencies() {
    for (int index = 0; index < VOTERS.size(); index++) {
      targets.recordAnswer(VOTERS.get(index), 0, LATENCY_MILLIS[index] * NANOS_PER_MILLI);
    }
    targets.recordConfirmation(new Offer(1, 1, VOTERS, 1, Role.DELEGATING_LEADER));
  }

  @Test
  void sparesTheLeaderOnlyIfItHasDelegated() {
    assertThat(chooseNodeIds(0)).containsExactly(4L, 3L, 5L);

    targets.recordConfirmation(new Offer(1, 1, VOTERS, 1, Role.LEADER));
    assertThat(chooseNodeIds(0)).containsExactly(1L, 4L, 3L);
  }

  @Test
  void usesTheLeaderWhileTwoFollowersAreLate() {
    targets.recordProbe(VOTERS.get(3), 0);

    assertThat(chooseNodeIds(2)).containsExactly(4L, 3L, 5L);
    assertThat(chooseNodeIds(30)).containsExactly(1L, 3L, 5L);
  }

  @Test
  void samplesASlowFollowerInAdditionToAMajority() {
    assertThat(Stream.generate(() -> chooseNodeIds(0)).limit(16))
        .filteredOn(nodeIds -> nodeIds.contains(2L))
        .containsExactly(List.of(4L, 3L, 5L, 2L));
  }

  private List<Long> chooseNodeIds(long nowMillis) {
    return targets.chooseTargets(nowMillis * NANOS_PER_MILLI).targets().stream()
        .map(Peer::nodeId)
        .toList();
  }
}
