package org.nunatak.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.rpc.Peer;

/** A set of voters is written as its one-digit node IDs, and a joint configuration as old+new. */
final class VoterChangesTest {
  private static final long LEADER_ID = 1;
  private static final int MAX_NODE_ID = 7;

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "replaces a failed voter,                123,     124,   3,  123+124 124",
    "replaces a responsive voter,            123,     124,   '', 123+124 124",
    "waits for the replacement,              123,     124,   34, ''",
    "replaces two failed voters,             12345,   12367, 45, 12345+12367 12367",
    "replaces the failed voter first,        12345,   12367, 47, 12345+12365 12365",
    "does not grow to an even count,         123,     12345, 5,  ''",
    "grows as far as nodes are ready,        1,       12345, 5,  1+123 123",
    "rejects a target without a majority,    12345,   145,   45, ''",
    "completes without the incoming voter,   123+124, 124,   34, 124",
    "reverts if the new voters have failed,  123+145, 145,   45, 123",
    "leaves its own removal to a successor,  123,     234,   '', 123+234",
    "reverts an obsolete removal of itself,  123+234, 123,   '', 123"
  })
  void choosesSteps(
      String description, String current, String target, String failedIds, String expectedSteps) {
    assertThat(
            listSteps(current, target, failedIds).stream()
                .map(VoterChangesTest::formatVoters)
                .collect(Collectors.joining(" ")))
        .isEqualTo(expectedSteps);
  }

  @ParameterizedTest
  @CsvSource({
    "123, 124, 3",
    "123, 124, ''",
    "123, 145, ''",
    "1, 123, ''",
    "123, 12345, 3",
    "12345, 123, 5",
    "12345, 12367, 45"
  })
  void survivesAllFailuresThatBothEndsSurvive(String current, String target, String failedIds) {
    List<Voters> steps = listSteps(current, target, failedIds);
    assertThat(steps).endsWith(parseVoters(target));

    for (int bits = 0; bits < 2 << MAX_NODE_ID; bits++) {
      int survivorBits = bits;
      LongPredicate isSurvivor = nodeId -> ((survivorBits >> nodeId) & 1) != 0;
      if (parseVoters(current).hasMajority(isSurvivor)
          && parseVoters(target).hasMajority(isSurvivor)) {
        assertThat(steps).allMatch(voters -> voters.hasMajority(isSurvivor));
      } else {
        assertThat(steps.getFirst().hasMajority(isSurvivor)).isFalse();
      }
    }
  }

  @Test
  void updatesAnAddressInBothSets() {
    Peer moved = new Peer(2, "moved", 1);
    Voters target = new Voters(List.of(createPeer(1), moved, createPeer(4)));

    Voters next =
        new VoterChanges(target, LEADER_ID, true, _ -> true, _ -> true)
            .chooseNextVoters(parseVoters("123+124"));

    assertThat(next.getNewVoters()).isEqualTo(target);
    assertThat(next.getPeers()).containsExactly(createPeer(1), moved, createPeer(3), createPeer(4));
  }

  private static List<Voters> listSteps(String current, String target, String failedIds) {
    LongPredicate isRunning = nodeId -> !parseVoters(failedIds).containsNode(nodeId);
    VoterChanges changes =
        new VoterChanges(parseVoters(target), LEADER_ID, true, isRunning, isRunning);
    List<Voters> steps = new ArrayList<>();
    Voters voters = changes.chooseNextVoters(parseVoters(current));
    while (voters != null) {
      steps.add(voters);
      voters = changes.chooseNextVoters(voters);
    }
    return steps;
  }

  private static Voters parseVoters(String text) {
    int index = text.indexOf('+');
    return index >= 0
        ? Voters.createJoint(
            parseVoters(text.substring(0, index)), parseVoters(text.substring(index + 1)))
        : new Voters(text.chars().mapToObj(digit -> createPeer(digit - '0')).toList());
  }

  private static String formatVoters(Voters voters) {
    return voters.isJoint()
        ? formatVoters(voters.getOldVoters()) + "+" + formatVoters(voters.getNewVoters())
        : voters.getPeers().stream()
            .map(peer -> Long.toString(peer.nodeId()))
            .collect(Collectors.joining());
  }

  private static Peer createPeer(long nodeId) {
    return new Peer(nodeId, "node" + nodeId, 1);
  }
}
