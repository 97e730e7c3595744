package org.nunatak.sequencer.relay;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.protocol.ClusterMetadata;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.RelayCandidates;
import org.nunatak.protocol.Span;
import org.nunatak.rpc.Peer;
import org.nunatak.storage.key.Key;

final class RelayPlannerTest {
  private static final int NODE_LIMIT = 16;
  private static final List<Long> LOG_VOTERS = List.of(1L, 2L, 3L, 4L, 5L);

  @Test
  void choosesNoRelayInASmallCluster() {
    assertThat(
            RelayPlanner.chooseRelays(createState(NODE_LIMIT, 3), NODE_LIMIT, Set.of(), List.of()))
        .isEmpty();
  }

  @Test
  void regroupsOnlyTheMembersOfASuspectedRelay() {
    ClusterState state = createState(201, 3);
    List<NodeInfo> relays = RelayPlanner.chooseRelays(state, NODE_LIMIT, Set.of(), List.of());
    Map<Long, Peer> before =
        mapRelays(RelayPlanner.assignGroups(state, relays, Map.of(), Set.of()));
    NodeInfo failed = relays.getLast();

    List<NodeInfo> newRelays =
        RelayPlanner.chooseRelays(state, NODE_LIMIT, Set.of(failed.getNodeId()), relays);
    Map<Long, Peer> after =
        mapRelays(RelayPlanner.assignGroups(state, newRelays, before, Set.of()));

    assertThat(newRelays).hasSameSizeAs(relays).doesNotContain(failed);
    assertThat(
            before.keySet().stream()
                .filter(nodeId ->
                    !failed.peer().equals(before.get(nodeId))
                        && !Objects.equals(before.get(nodeId), after.get(nodeId))))
        .as("nodes that changed relay, of which one may have become the new relay")
        .hasSizeLessThanOrEqualTo(1);
    assertThat(RelayPlanner.chooseRelays(state, NODE_LIMIT, Set.of(), newRelays))
        .isEqualTo(newRelays);
  }

  @ParameterizedTest
  @CsvSource({
    "18, 3, 3",
    "39, 3, 6",
    "48, 3, 3",
    "48, 1, 3",
    "201, 3, 9",
    "201, 1, 9",
    "501, 3, 22"
  })
  void separatesTheVotersOfEachRangeIntoEvenGroups(int nodeCount, int zoneCount, int relayCount) {
    ClusterState state = createState(nodeCount, zoneCount);

    List<List<NodeInfo>> groups =
        RelayPlanner.assignGroups(
            state,
            RelayPlanner.chooseRelays(state, NODE_LIMIT, Set.of(), List.of()),
            Map.of(),
            Set.of());

    assertThat(groups).hasSize(relayCount);
    assertThat(groups.stream().flatMap(List::stream))
        .containsExactlyInAnyOrderElementsOf(
            state.getNodes().subList(LOG_VOTERS.size(), nodeCount));
    for (List<NodeInfo> group : groups) {
      assertThat(group.size()).isLessThanOrEqualTo(nodeCount / relayCount + 2);
      for (Range range : state.getRangeMap().getRanges()) {
        assertThat(group.stream().filter(node -> range.voters().contains(node.getNodeId())))
            .hasSizeLessThanOrEqualTo(1);
      }
    }
  }

  @Test
  void spareDedicatedRelaysReplaceSlowOnes() {
    ClusterState state = createDedicatedState();
    List<NodeInfo> relays = RelayPlanner.chooseRelays(state, NODE_LIMIT, Set.of(), List.of());
    Set<Long> slowIds =
        relays.subList(5, 9).stream().map(NodeInfo::getNodeId).collect(Collectors.toSet());

    List<NodeInfo> newRelays = RelayPlanner.chooseRelays(state, NODE_LIMIT, slowIds, relays);

    assertThat(newRelays)
        .hasSize(9)
        .allMatch(relay -> state.isDedicatedNode(relay.getNodeId()))
        .doesNotContainAnyElementsOf(relays.subList(5, 9));
    assertThat(RelayPlanner.chooseRelays(state, NODE_LIMIT, slowIds, newRelays))
        .isEqualTo(newRelays);
  }

  @Test
  void onlyDedicatedNodesRelayWhileAZoneIsSuspected() {
    ClusterState state = createDedicatedState();
    Set<Long> suspectedIds =
        state.getNodes().stream()
            .filter(node -> node.zone().equals("zone0"))
            .map(NodeInfo::getNodeId)
            .collect(Collectors.toSet());
    List<NodeInfo> relays = RelayPlanner.chooseRelays(state, NODE_LIMIT, Set.of(), List.of());
    Map<Long, Peer> before =
        mapRelays(RelayPlanner.assignGroups(state, relays, Map.of(), Set.of()));

    List<NodeInfo> newRelays = RelayPlanner.chooseRelays(state, NODE_LIMIT, suspectedIds, relays);

    assertThat(newRelays).hasSize(6).allMatch(relay -> state.isDedicatedNode(relay.getNodeId()));
    assertThat(RelayPlanner.assignGroups(state, newRelays, before, suspectedIds))
        .allSatisfy(group ->
            assertThat(group)
                .filteredOn(node -> !suspectedIds.contains(node.getNodeId()))
                .hasSizeLessThanOrEqualTo(24));
  }

  @ParameterizedTest
  @ValueSource(ints = {24, 48})
  void aZoneThatFailsAndReturnsChangesNoRelayInOtherZones(int nodeCount) {
    ClusterState state = createState(nodeCount, 3);
    List<NodeInfo> relays = RelayPlanner.chooseRelays(state, NODE_LIMIT, Set.of(), List.of());
    Map<Long, Peer> relaysByNode =
        mapRelays(RelayPlanner.assignGroups(state, relays, Map.of(), Set.of()));
    List<Long> failedIds =
        relaysByNode.keySet().stream().filter(nodeId -> nodeId % 3 == 0).sorted().toList();
    Map<Long, Peer> expected = Maps.filterKeys(relaysByNode, nodeId -> nodeId % 3 != 0);

    for (int count = failedIds.size(); count >= 0; count--) {
      Set<Long> suspectedIds = Set.copyOf(failedIds.subList(0, count));
      relays = RelayPlanner.chooseRelays(state, NODE_LIMIT, suspectedIds, relays);
      relaysByNode =
          mapRelays(RelayPlanner.assignGroups(state, relays, relaysByNode, suspectedIds));
      assertThat(relaysByNode).as("with %d suspected nodes", count).containsAllEntriesOf(expected);
    }
  }

  private static ClusterState createDedicatedState() {
    List<NodeInfo> candidates = RelayCandidates.selectNodes(createState(201, 3));
    return createState(
        201, 3, candidates.stream().mapToLong(NodeInfo::getNodeId).max().orElseThrow());
  }

  private static Map<Long, Peer> mapRelays(List<List<NodeInfo>> groups) {
    Map<Long, Peer> relaysByNode = new HashMap<>();
    for (List<NodeInfo> group : groups) {
      group.forEach(node -> relaysByNode.put(node.getNodeId(), group.getFirst().peer()));
    }
    return relaysByNode;
  }

  /** Returns a cluster in which every three consecutive nodes store one range. */
  private static ClusterState createState(int nodeCount, int zoneCount) {
    return createState(nodeCount, zoneCount, 0);
  }

  private static ClusterState createState(int nodeCount, int zoneCount, long lastEmptyNodeId) {
    List<NodeInfo> nodes = new ArrayList<>();
    List<Range> ranges = new ArrayList<>();
    for (long nodeId = 1; nodeId <= nodeCount; nodeId++) {
      Peer peer = new Peer(nodeId, "host" + nodeId, 1);
      nodes.add(new NodeInfo(peer, "zone" + nodeId % zoneCount, "", NodeInfo.State.ACTIVE));
      if (nodeId % 3 == 0 && nodeId - 2 > lastEmptyNodeId) {
        Span span = Span.of(Keyspace.SPO, new Key(nodeId, 0, 0, 0), new Key(nodeId + 3, 0, 0, 0));
        ranges.add(Range.of(span, 0, List.of(nodeId - 2, nodeId - 1, nodeId)));
      }
    }
    return ClusterState.of(
        new ClusterMetadata(
            3,
            nodes,
            LOG_VOTERS,
            ranges,
            List.of(),
            0,
            0,
            List.of(),
            List.of(),
            0,
            List.of(),
            List.of(),
            0,
            List.of(),
            List.of(),
            null));
  }
}
