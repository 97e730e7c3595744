package org.nunatak.sparql.update;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.query.access.Prefixes;
import org.nunatak.query.access.RowReader;
import org.nunatak.query.access.SortedChanges;
import org.nunatak.query.access.StatementSource;
import org.nunatak.query.table.Batch;
import org.nunatak.replica.LocalRead;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.Empty;
import org.nunatak.sparql.ChangeCounts;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.read.StoreView;

/** Counts the statements that an update makes appear and disappear. Thread-safe. */
public final class ChangeCounter {
  private final RangeReader.Operation<Empty, ChangeCounts> countRead;

  public ChangeCounter(Gateway gateway, Executor executor) {
    countRead =
        gateway
            .getRangeReader()
            .register(
                RpcMethod.ofBulk("update.countChanges", Empty.class, ChangeCounts.class),
                executor,
                (read, spans, _) -> {
                  gateway.getClusterState().checkReadable(read.getTimestamp() - 1);
                  return countLocalChanges(read, spans);
                });
  }

  /** Asks the replicas, so that concurrent adds count once, and a retry gets the same counts. */
  public CompletableFuture<ChangeCounts> countCommittedChanges(long timestamp, Duration timeout) {
    return countRead
        .read(timestamp, List.of(Span.ofAll(Keyspace.SPO)), _ -> Empty.INSTANCE, timeout)
        .thenApply(parts ->
            new ChangeCounts(
                timestamp,
                parts.stream().mapToLong(part -> part.response().addedCount()).sum(),
                parts.stream().mapToLong(part -> part.response().retractedCount()).sum()));
  }

  private static ChangeCounts countLocalChanges(LocalRead read, List<Span> spans) {
    long timestamp = read.getTimestamp();
    Map<Boolean, Long> counts =
        spans.stream()
            .flatMap(span ->
                read.getView()
                    .streamDifferences(
                        IndexOrder.SPO, span.interval(), timestamp - 1, timestamp, _ -> true))
            .collect(
                Collectors.partitioningBy(StoreView.Difference::isAdded, Collectors.counting()));
    return new ChangeCounts(
        timestamp, counts.getOrDefault(true, 0L), counts.getOrDefault(false, 0L));
  }

  /** Compares {@code changes}, in SPO order, with {@code source}, which reads {@code snapshot}. */
  static ChangeCounts countPendingChanges(
      SortedChanges changes, StatementSource source, long snapshot, Deadline deadline) {
    RowReader reader = source.openReader(IndexOrder.SPO);
    long addedCount = 0;
    long retractedCount = 0;
    for (int startRow = 0; startRow < changes.getRowCount(); startRow += Batch.MAX_ROW_COUNT) {
      deadline.checkActive();
      int rowCount = Math.min(Batch.MAX_ROW_COUNT, changes.getRowCount() - startRow);
      long[][] columns = new long[IndexOrder.COLUMN_COUNT][rowCount];
      for (int index = 0; index < rowCount; index++) {
        long[] quad = changes.getKey(startRow + index).toArray();
        for (int column = 0; column < quad.length; column++) {
          columns[column][index] = quad[column];
        }
        addedCount += changes.isAdded(startRow + index) ? 1 : 0;
      }

      reader.seekPrefixes(new Prefixes(columns, columns.length, rowCount), 0);
      int[] presentIndexes = new int[rowCount];
      int presentCount = reader.readRows(new long[columns.length][], presentIndexes, rowCount);
      for (int match = 0; match < presentCount; match++) {
        if (changes.isAdded(startRow + presentIndexes[match])) {
          addedCount--;
        } else {
          retractedCount++;
        }
      }
    }
    return new ChangeCounts(snapshot, addedCount, retractedCount);
  }
}
