package org.nunatak.clustersimulation;

import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BiConsumer;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Range;
import org.nunatak.storage.key.Key;

/**
 * Invariant 5: ranges cover every key once, a node votes only after it has been a replica, and an
 * outgoing voter keeps its data beyond the record that replaces it. The watermark never falls.
 */
final class SafeReconfiguration implements BiConsumer<ClusterState, ClusterState> {
  private final Recorder recorder;
  private final Set<Long> lostNodeIds = new HashSet<>();

  SafeReconfiguration(Recorder recorder) {
    this.recorder = recorder;
  }

  /** Lets these nodes stop voting at once, as a forced recovery makes them. */
  void addLostNodes(Collection<Long> nodeIds) {
    lostNodeIds.addAll(nodeIds);
  }

  @Override
  public void accept(ClusterState previous, ClusterState next) {
    recorder.check(
        this,
        next.getWatermark() >= previous.getWatermark(),
        "the watermark fell from %d to %d",
        previous.getWatermark(),
        next.getWatermark());
    if (!next.getLogVoters().equals(previous.getLogVoters())) {
      recorder.traceEvent("log voters changed", next.getLogVoters());
    }
    if (next.getRangeMap().equals(previous.getRangeMap())) {
      return;
    }
    for (Keyspace keyspace : Keyspace.values()) {
      Key end = Key.MIN;
      for (Range range : next.getRangeMap().getRanges(keyspace)) {
        recorder.check(
            this, range.span().getStart().equals(end), "%s does not start at %s", range, end);
        end = range.span().getEnd();
        previous
            .getRangeMap()
            .findRanges(range.span())
            .forEach(old -> checkTransition(old, range, next));
      }
      recorder.check(this, end.equals(Key.MAX), "the ranges of %s end at %s", keyspace, end);
    }
  }

  private void checkTransition(Range old, Range range, ClusterState state) {
    if (old.equals(range)) {
      return;
    }
    recorder.check(
        this,
        range.voters().stream().allMatch(old::isStoredOn),
        "%s has a voter that was no replica in %s",
        range,
        old);
    recorder.check(
        this,
        old.voters().stream()
            .allMatch(id -> range.getFilledReplicas().contains(id) || lostNodeIds.contains(id)),
        "%s drops a voter of %s at once",
        range,
        old);
    recorder.check(
        this,
        range.getReplicas().stream().allMatch(nodeId -> state.findNode(nodeId) != null),
        "%s has a replica that is no member",
        range);
    if (!old.span().equals(range.span())) {
      recorder.countEvent(
          old.span().interval().encloses(range.span().interval())
              ? "range parts split"
              : "range parts merged");
    } else if (!old.voters().equals(range.voters())) {
      recorder.countEvent("ranges moved");
    }
  }
}
