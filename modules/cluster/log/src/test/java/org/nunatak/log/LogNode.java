package org.nunatak.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.EventLoop;
import org.nunatak.simulatedruntime.SimulatedNode;

/** A simulated machine that runs only a log, and checks what it is told against all others. */
final class LogNode implements ReplicatedLog.Listener, AppliedLog {
  private static final LogOptions SMALL_LIMITS = new LogOptions(4096, 2048, 1024);

  final SimulatedNode machine;
  private final LogCluster cluster;
  private final Map<Long, byte[]> appendedPayloads = new HashMap<>();
  Peer peer;
  ReplicatedLog log;
  EventLoop loop;
  long deliveredPosition;
  AppliedLog.End appliedEnd = AppliedLog.EMPTY.getEnd();
  List<Peer> members = List.of();
  private boolean isLeader;
  private long truncationPosition;

  LogNode(LogCluster cluster, SimulatedNode machine, long nodeId) {
    this.cluster = cluster;
    this.machine = machine;
    peer = machine.createPeer(nodeId);
  }

  void start(boolean isBootstrap) {
    machine.restart();
    isLeader = false;
    deliveredPosition = 0;
    appendedPayloads.clear();
    Environment environment = machine.getEnvironment();
    machine.getTransport().setIdentity(1, peer.nodeId());
    loop = environment.createEventLoop("log");
    log =
        RaftLog.open(
            environment,
            loop,
            environment.getDisk().openDirectory("log"),
            machine.getTransport(),
            peer,
            isBootstrap,
            this,
            SMALL_LIMITS);
    truncationPosition = log.getFirstPosition();
  }

  boolean isLeader() {
    return isLeader && machine.isRunning();
  }

  void appendIfLeader(byte[] payload) {
    loop.execute(() -> {
      if (isLeader) {
        appendedPayloads.put(log.append(payload), payload);
      }
    });
  }

  @Override
  public void onCommitted(List<LogEntry> entries) {
    for (LogEntry entry : entries) {
      if (entry.position() != deliveredPosition + 1) {
        assertThat(entry.position())
            .isGreaterThan(deliveredPosition)
            .isIn(cluster.truncationPositions);
      }
      deliveredPosition = entry.position();
      cluster.recordEntry(entry);
      byte[] appendedPayload = appendedPayloads.remove(entry.position());
      if (appendedPayload != null) {
        assertThat(entry.payload()).isEqualTo(appendedPayload);
      }
    }
    Long position = cluster.truncationPositions.floor(deliveredPosition);
    if (position > truncationPosition) {
      truncationPosition = position;
      log.truncateBefore(position);
    }
  }

  @Override
  public AppliedLog getAppliedLog() {
    return this;
  }

  @Override
  public End getEnd() {
    return appliedEnd;
  }

  @Override
  public List<Peer> listMembers() {
    return members;
  }

  @Override
  public boolean isOverwritten(End other) {
    return false;
  }

  @Override
  public void onSynced() {
    assertThat(log.getSyncedPosition()).isLessThanOrEqualTo(deliveredPosition);
  }

  @Override
  public void onLeadershipGained() {
    assertThat(isLeader).isFalse();
    isLeader = true;
    cluster.electionCauses.add(log.getElectionCause());
  }

  @Override
  public void onLeadershipLost() {
    assertThat(isLeader).isTrue();
    isLeader = false;
    appendedPayloads.clear();
  }
}
