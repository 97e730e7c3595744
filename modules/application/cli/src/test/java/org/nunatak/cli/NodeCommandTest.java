package org.nunatak.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.nunatak.server.monitoring.StatusReport;
import org.nunatak.server.monitoring.StatusReport.NodeReport;
import org.nunatak.server.monitoring.StatusReport.RangeReport;

class NodeCommandTest {
  @Test
  void findsWhyTheOnlyReplicaOfARangeCannotMove() {
    assertThat(findBlocker(true, true)).isEmpty();
    assertThat(findBlocker(true, false))
        .contains("0 remaining nodes are reachable, fewer than the replication factor 1");
    assertThat(findBlocker(false, true)).contains("a range of leaving has no reachable replica");
  }

  @Test
  void findsThatNoNodeTakesAReplica() {
    assertThat(findBlocker(true, true, List.of()).orElseThrow())
        .contains("no replica is being copied", "remaining has the least free disk space");
  }

  @Test
  void findsThatTheLeaderLacksAMajorityOfTheNodes() {
    List<NodeReport> nodes =
        List.of(
            createNode("leaving", "decommissioning", false),
            createNode("remaining", "active", true));
    assertThat(findBlocker(nodes, List.of("remaining"), List.of()))
        .contains("the leader hears from 1 of 2 nodes, and needs more than half");
  }

  @Test
  void anAddressNamesTheNodeThatIsAlreadyLeavingIt() {
    NodeReport leaving = createNode("host:1", "decommissioning", false);
    List<NodeReport> members =
        List.of(createNode("host:1", "lost", false), createNode("host:1", "active", true), leaving);

    assertThat(NodeCommand.findNode(members, "host:1")).isEqualTo(leaving);
    assertThat(NodeCommand.findNode(members.subList(0, 2), "host:1").state()).isEqualTo("active");
  }

  private static Optional<String> findBlocker(
      boolean isSourceReachable, boolean isTargetReachable) {
    return findBlocker(isSourceReachable, isTargetReachable, List.of("remaining"));
  }

  private static Optional<String> findBlocker(
      boolean isSourceReachable, boolean isTargetReachable, List<String> learners) {
    List<NodeReport> nodes =
        List.of(
            createNode("leaving", "decommissioning", isSourceReachable),
            createNode("remaining", "active", isTargetReachable));
    return findBlocker(nodes, List.of("leaving"), learners);
  }

  private static Optional<String> findBlocker(
      List<NodeReport> nodes, List<String> voters, List<String> learners) {
    RangeReport range = new RangeReport("spo", "", voters, List.of(), learners, List.of(), 0, 0);
    return NodeCommand.findBlocker(
        new StatusReport(
            null,
            false,
            0,
            0,
            1,
            4,
            0,
            null,
            nodes,
            List.of(range),
            List.of(),
            List.of(),
            List.of(),
            0,
            Map.of(),
            Map.of(),
            null),
        Set.of("leaving"));
  }

  private static NodeReport createNode(String name, String state, boolean isReachable) {
    return new NodeReport(
        name, name, name, "", state, null, "voter", isReachable, null, 0, 0, 0, false, 0, 0);
  }
}
