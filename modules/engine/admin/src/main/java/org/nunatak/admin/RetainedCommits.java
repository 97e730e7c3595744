package org.nunatak.admin;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.PatternSet;
import org.nunatak.protocol.Span;
import org.nunatak.replica.LocalRead;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Deadline;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.read.SegmentReader;
import org.nunatak.storage.read.StoreView;

/** Reads commits from the replicas, which also check them for later writes. */
final class RetainedCommits {
  /**
   * {@code conflictPosition} is the last later commit that wrote a statement of {@code changes}, or
   * 0.
   */
  record CheckedChunk(StoreView.VersionChunk changes, long conflictPosition) {}

  /** {@code graphIds} ascend; null selects all graphs. */
  record Request(long position, long @Nullable [] graphIds) {}

  private final AdminReads reads;
  private final RangeReader.Operation<Request, CheckedChunk> commitRead;

  RetainedCommits(AdminReads reads) {
    this.reads = reads;
    commitRead =
        reads.registerScan(
            RpcMethod.ofBulk("admin.readCommit", Request.class, CheckedChunk.class),
            (read, spans, request) -> readChunk(read, spans.getFirst(), request));
  }

  /** The snapshot {@code position - 1} must be pinned. */
  CommitSource openCommit(long position, Deadline deadline) {
    return new CommitSource() {
      @Override
      public void scanChanges(Consumer<ChangeFeed.Change> consumer) {
        var _ = findLaterWrite(null, position, consumer);
      }

      @Override
      public long findLaterWrite(
          long @Nullable [] graphIds, long snapshot, Consumer<ChangeFeed.Change> consumer) {
        long[] conflictPosition = {0};
        AdminReads.scanSpan(
            Span.ofAll(Keyspace.SPO),
            remainder -> {
              CheckedChunk chunk =
                  reads.readFirstRange(
                      commitRead, snapshot, remainder, new Request(position, graphIds), deadline);
              conflictPosition[0] = Math.max(conflictPosition[0], chunk.conflictPosition());
              if (conflictPosition[0] == 0) {
                ChangeChunks.decodeChunk(chunk.changes(), IndexOrder.SPO, consumer);
              }
              return chunk.changes().end();
            });
        return conflictPosition[0];
      }

      @Override
      public @Nullable Attribution findAttribution(long laterPosition) {
        return AttributionReader.readAttribution(reads, laterPosition, deadline);
      }
    };
  }

  private static CheckedChunk readChunk(LocalRead read, Span span, Request request) {
    long position = request.position();
    StoreView view = read.getView();
    StoreView.VersionChunk changes =
        ChangeChunks.exportChunk(
            view,
            span,
            new ChangeFeed.Window(position - 1, position),
            new ChangeSelector(PatternSet.WILDCARD, PatternSet.WILDCARD, request.graphIds(), true));
    Predicate<long[]> hasLaterVersion =
        view.createChangeTest(position, read.getTimestamp(), List.of());
    long conflictPosition = 0;
    for (SegmentReader reader = new SegmentReader(changes.data()); reader.next(); ) {
      if (hasLaterVersion.test(reader.getKey().toArray())) {
        conflictPosition =
            Math.max(
                conflictPosition,
                view.getLastChange(IndexOrder.SPO, reader.getKey(), read.getTimestamp()));
      }
    }
    return new CheckedChunk(changes, conflictPosition);
  }
}
