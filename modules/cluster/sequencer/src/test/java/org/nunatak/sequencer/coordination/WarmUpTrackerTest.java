package org.nunatak.sequencer.coordination;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.nunatak.placement.ClusterObservation;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.NodeStatistics;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.Span;
import org.nunatak.rpc.Peer;

final class WarmUpTrackerTest implements ClusterObservation {
  private static final Span SPAN = Span.ofAll(Keyspace.SPO);
  private static final Range MOVE =
      new Range(SPAN, 0, List.of(1L), List.of(2L), List.of(), List.of(2L), List.of());

  private final WarmUpTracker tracker = new WarmUpTracker();
  private ClusterState state = ClusterState.EMPTY;
  private long seconds;
  private long entriesPerSecond;
  private double readWork = 1000;
  private boolean isVoterReachable = true;

  @Test
  void holdsASwitchToANewNodeUntilItIsWarm() {
    addNodes(60);
    seconds = 99;
    assertThat(tracker.isSwitchEarly(MOVE, this)).isTrue();
    seconds = 100;
    assertThat(tracker.isSwitchEarly(MOVE, this)).isFalse();
  }

  @Test
  void holdsASwitchUnderCommitsWhileReadCopiesServeAllReads() {
    readWork = 0;
    entriesPerSecond = 200;
    addNodes(60);
    assertThat(tracker.isSwitchEarly(MOVE, this)).isTrue();
  }

  @Test
  void doesNotHoldARepair() {
    addNodes(60);
    isVoterReachable = false;
    assertThat(tracker.isSwitchEarly(MOVE, this)).isFalse();
  }

  @Test
  void doesNotHoldASwitchInAnIdleCluster() {
    addNodes(60);
    readWork = 0;
    assertThat(tracker.isSwitchEarly(MOVE, this)).isFalse();
  }

  @Test
  void doesNotHoldASwitchBetweenNodesThatStartedTogether() {
    addNodes(3);
    assertThat(tracker.isSwitchEarly(MOVE, this)).isFalse();
  }

  private void addNodes(long intervalSeconds) {
    for (long nodeId = 1; nodeId <= 2; nodeId++) {
      seconds = (nodeId - 1) * intervalSeconds;
      NodeInfo node = new NodeInfo(new Peer(nodeId, "host", 1), "zone", "", NodeInfo.State.ACTIVE);
      state = state.apply(new LogRecord.PutNode(node), nodeId);
      tracker.observeMembers(this, seconds * entriesPerSecond);
    }
  }

  @Override
  public ClusterState getState() {
    return state;
  }

  @Override
  public long getLeaderId() {
    return 1;
  }

  @Override
  public long getNanoTime() {
    return Duration.ofSeconds(seconds).toNanos();
  }

  @Override
  public Duration getSilenceDuration(long nodeId) {
    return Duration.ZERO;
  }

  @Override
  public boolean isReachable(long nodeId) {
    return nodeId != 1 || isVoterReachable;
  }

  @Override
  public NodeStatistics getStatistics(long nodeId) {
    return new NodeStatistics(
        nodeId,
        0,
        0,
        List.of(new NodeStatistics.RangeStatistics(SPAN, 0, 0, null, readWork, List.of())),
        Map.of(),
        0,
        0);
  }
}
