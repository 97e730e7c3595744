package org.nunatak.clustersimulation;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.TransactionId;

/**
 * No record refers to staged data that a majority of one of its ranges was told to delete: terms by
 * their sender, before or after the record, and segments by the end of their load.
 */
final class KeptStagedData implements TappedTransport.ResponseListener {
  private final RunContext context;
  private final SetMultimap<TransactionId, Long> discardingNodeIds = LinkedHashMultimap.create();
  private final Map<TransactionId, List<Range>> referencedRanges = new HashMap<>();

  KeptStagedData(RunContext context) {
    this.context = context;
  }

  @Override
  public void onResponse(TappedTransport replica, Object request, Object response) {
    if (request instanceof TransactionId batchId) {
      context.cluster().listSessions().stream()
          .filter(session -> session.getTransport().equals(replica))
          .forEach(session -> discardingNodeIds.put(batchId, session.getMember().getNodeId()));
      checkBatch(batchId);
    }
  }

  /** Sees each committed record before the model applies it. */
  void checkRecord(LogRecord record) {
    ClusterState state = context.history().getState();
    if (record instanceof LogRecord.InternStaged reference) {
      referencedRanges.put(
          reference.id(),
          reference.spans().stream()
              .flatMap(span -> state.getRangeMap().findRanges(span).stream())
              .toList());
      checkBatch(reference.id());
    } else if (record instanceof LogRecord.Publish publish) {
      for (LogRecord.StagedSpan staged : publish.spans()) {
        context
            .recorder()
            .check(
                this,
                state.isLoadOpen(publish.loadId())
                    && state.getRangeMap().findRanges(staged.span()).stream()
                        .allMatch(range -> range.hasMajority(staged.nodeIds()::contains)),
                "load %d is published, but has ended or lacks a majority in %s",
                publish.loadId(),
                staged);
      }
    }
  }

  private void checkBatch(TransactionId batchId) {
    for (Range range : referencedRanges.getOrDefault(batchId, List.of())) {
      context
          .recorder()
          .check(
              this,
              range.hasMajority(nodeId -> !discardingNodeIds.containsEntry(batchId, nodeId)),
              "the log refers to the batch %s in %s, which the nodes %s have discarded",
              batchId,
              range,
              discardingNodeIds.get(batchId));
    }
  }
}
