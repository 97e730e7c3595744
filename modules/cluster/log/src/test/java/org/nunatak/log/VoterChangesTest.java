package org.nunatak.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.nunatak.rpc.Peer;

final class VoterChangesTest {
  private static final long LEADER_ID = 1;

  @Test
  void removesAFailedVoterBeforeItsReplacementVotes() {
    assertThat(listSteps(List.of(1L, 2L, 3L), List.of(1L, 2L, 4L), Set.of(3L)))
        .containsExactly(List.of(1L, 2L), List.of(1L, 2L, 4L));
  }

  @Test
  void keepsAResponsiveVoterUntilItsReplacementVotes() {
    assertThat(listSteps(List.of(1L, 2L, 3L), List.of(1L, 2L, 4L), Set.of()))
        .containsExactly(List.of(1L, 2L, 3L, 4L), List.of(1L, 2L, 4L));
  }

  @Test
  void keepsAFailedVoterWhileNoReplacementHasCaughtUp() {
    assertThat(listSteps(List.of(1L, 2L, 3L), List.of(1L, 2L, 4L), Set.of(3L, 4L))).isEmpty();
  }

  @Test
  void replacesTwoFailedVotersOfFive() {
    assertThat(listSteps(List.of(1L, 2L, 3L, 4L, 5L), List.of(1L, 2L, 3L, 6L, 7L), Set.of(4L, 5L)))
        .containsExactly(
            List.of(1L, 2L, 3L, 5L),
            List.of(1L, 2L, 3L),
            List.of(1L, 2L, 3L, 6L),
            List.of(1L, 2L, 3L, 6L, 7L));
  }

  private static List<List<Long>> listSteps(
      List<Long> currentIds, List<Long> targetIds, Set<Long> failedIds) {
    List<List<Long>> steps = new ArrayList<>();
    Voters voters = createVoters(currentIds);
    while (true) {
      voters =
          VoterChanges.chooseNextVoters(
              voters,
              createVoters(targetIds),
              LEADER_ID,
              true,
              nodeId -> !failedIds.contains(nodeId),
              nodeId -> !failedIds.contains(nodeId));
      if (voters == null) {
        return steps;
      }
      steps.add(voters.peers().stream().map(Peer::nodeId).toList());
    }
  }

  private static Voters createVoters(List<Long> nodeIds) {
    return new Voters(
        nodeIds.stream().map(nodeId -> new Peer(nodeId, "node" + nodeId, 1)).toList());
  }
}
