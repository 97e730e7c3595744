package org.nunatak.sequencer.admission;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.nunatak.protocol.LogRecord.StagedSpan;
import org.nunatak.protocol.ProgressReport;
import org.nunatak.protocol.Range;
import org.nunatak.sequencer.leader.LeaderContext;

/**
 * Decides whether enough replicas have staged a batch of terms. A replica that misses a batch gets
 * a gap, and discards later batches until it has copied their shards. It therefore counts again
 * only once it has reported a later position without a gap. See journal/load-failures.md.
 */
final class StagingQuorums {
  private final LeaderContext context;

  /** Any node may have missed a batch up to this position, under an earlier leader. */
  private final long startPosition;

  private final Map<Long, Long> missedPositionsByNode = new HashMap<>();

  StagingQuorums(LeaderContext context) {
    this.context = context;
    startPosition = context.appender().getLastPosition();
  }

  /** Returns whether a majority of each range's voters has the batch and all earlier ones. */
  boolean hasQuorum(StagedSpan staged) {
    return findRanges(staged).stream()
        .allMatch(range ->
            range.hasMajority(
                nodeId -> staged.nodeIds().contains(nodeId) && hasEarlierBatches(nodeId, range)));
  }

  /** Records the replicas that lack the batch whose reference is at {@code position}. */
  void addReference(List<StagedSpan> spans, long position) {
    for (StagedSpan staged : spans) {
      findRanges(staged).stream()
          .flatMap(range -> range.getReplicas().stream())
          .filter(nodeId -> !staged.nodeIds().contains(nodeId))
          .forEach(nodeId -> missedPositionsByNode.put(nodeId, position));
    }
  }

  private boolean hasEarlierBatches(long nodeId, Range range) {
    long missedPosition = missedPositionsByNode.getOrDefault(nodeId, startPosition);
    ProgressReport progress = context.nodes().getProgress(nodeId);
    return progress != null
        && progress.isDurable(range.span(), Math.max(missedPosition, progress.durablePosition()));
  }

  private List<Range> findRanges(StagedSpan staged) {
    return context.getState().getRangeMap().findRanges(staged.span());
  }
}
