package org.nunatak.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.nunatak.admin.ChangeFeed.Change;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.protocol.Span;
import org.nunatak.replica.LocalRead;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Deadline;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.read.SegmentReader;
import org.nunatak.storage.read.StoreView.VersionChunk;
import org.nunatak.storage.row.Rows;
import org.nunatak.storage.segment.SegmentEncoder;

/** Reads the net change between two snapshots, from the versions that were written between them. */
final class DifferenceReader {
  private static final int KEYS_PER_READ = 1 << 14;

  record Request(long earlierSnapshot, ChangeSelector selector) {}

  private final AdminReads reads;
  private final RangeReader.Operation<Request, VersionChunk> differenceRead;

  DifferenceReader(AdminReads reads) {
    this.reads = reads;
    differenceRead =
        reads.registerScan(
            RpcMethod.ofBulk("admin.readDifference", Request.class, VersionChunk.class),
            (read, spans, request) -> exportChunk(read, spans.getFirst(), request));
  }

  /**
   * Passes the changes that turn {@code fromSnapshot} into {@code toSnapshot} to {@code consumer},
   * in batches. Either may be the earlier one, and both must be pinned.
   */
  void readDifferences(
      long fromSnapshot,
      long toSnapshot,
      ChangeSelector selector,
      Deadline deadline,
      Consumer<List<Change>> consumer) {
    Request request = new Request(Math.min(fromSnapshot, toSnapshot), selector);
    boolean isReversed = toSnapshot < fromSnapshot;
    for (Span span : selector.listSpans()) {
      AdminReads.scanSpan(
          span,
          remainder -> {
            VersionChunk chunk =
                reads.readFirstRange(
                    differenceRead,
                    Math.max(fromSnapshot, toSnapshot),
                    remainder,
                    request,
                    deadline);
            List<Change> changes = new ArrayList<>();
            ChangeChunks.decodeChunk(
                chunk,
                span.keyspace().getOrder(),
                change ->
                    changes.add(
                        new Change(
                            toSnapshot, change.quad(), change.isRetraction() != isReversed)));
            consumer.accept(changes);
            return chunk.end();
          });
    }
  }

  private static VersionChunk exportChunk(LocalRead read, Span span, Request request) {
    IndexOrder order = span.keyspace().getOrder();
    VersionChunk chunk =
        read.getView()
            .exportDifferences(
                order,
                span.interval(),
                request.earlierSnapshot(),
                read.getTimestamp(),
                KEYS_PER_READ);
    SegmentEncoder encoder = new SegmentEncoder();
    for (SegmentReader reader = new SegmentReader(chunk.data()); reader.next(); ) {
      if (request.selector().includesQuad(ChangeChunks.toQuad(order, reader.getKey()))) {
        encoder.addVersion(reader.getKey().toArray(), Rows.encodeVersion(0, reader.isRetraction()));
      }
    }
    return new VersionChunk(encoder.finish(), chunk.end());
  }
}
