package org.nunatak.sequencer;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.nunatak.log.AppliedLog;
import org.nunatak.protocol.AppliedHistory;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Lineage;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.rpc.Peer;

/**
 * Shows the log what the replica of this node has applied.
 *
 * @param discoveredPeers the nodes of this cluster that have called or answered, members or not
 */
public record ReplicaLog(
    Supplier<AppliedHistory> history,
    Supplier<ClusterState> state,
    Supplier<List<Peer>> discoveredPeers,
    boolean mayHaveLaterMembers,
    boolean mayHaveUnknownMembers)
    implements AppliedLog {
  @Override
  public End getEnd() {
    AppliedHistory applied = history.get();
    return new End(applied.lineage().getLastLeadershipId(), applied.position(), applied.hash());
  }

  @Override
  public List<Peer> listMembers() {
    List<Peer> members = state.get().getNodes().stream().map(NodeInfo::peer).toList();
    return members.size() > 1 || !mayHaveLaterMembers
        ? members
        : Stream.concat(members.stream(), discoveredPeers.get().stream()).toList();
  }

  @Override
  public boolean isOverwritten(End other) {
    AppliedHistory applied = history.get();
    Lineage lineage = applied.lineage();
    Lineage.Point point = new Lineage.Point(other.historyId(), other.position(), other.hash());
    Lineage.Mark mark = lineage.findMark(point.position());
    // A point beyond the applied position may be in a later leadership.
    boolean isComparable =
        point.position() <= applied.position()
            && point.leadershipId() > Lineage.NO_LEADERSHIP
            && mark != null
            && mark.leadershipId() > Lineage.NO_LEADERSHIP;
    return (isComparable || lineage.findEnd(point.leadershipId()) > 0)
        && lineage.checkPoint(point) == Lineage.Verdict.CONTRADICTED;
  }
}
