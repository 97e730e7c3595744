package org.nunatak.admin;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.access.GraphAccess;
import org.nunatak.gateway.access.GraphFilter;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.load.write.BulkWriter;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.replica.LocalRead;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Deadline;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.read.SegmentReader;
import org.nunatak.storage.read.StatementCursor;
import org.nunatak.storage.read.StoreView;

/** Returns statements to an earlier snapshot. It reads only those that have changed since. */
final class SnapshotReverter {
  private static final int WIDTH = IndexOrder.COLUMN_COUNT;
  private static final int READ_BYTE_LIMIT = 128 << 10;

  /** {@code graphIds} ascend; null selects all graphs. */
  record Request(long targetSnapshot, long @Nullable [] graphIds) {}

  /** The quads to add and to retract from the start of the span to {@code end}. */
  record Difference(long[] adds, long[] retractions, Key end) {}

  private final AdminReads reads;
  private final RangeReader.Operation<Request, Difference> differenceRead;

  SnapshotReverter(AdminReads reads) {
    this.reads = reads;
    differenceRead =
        reads.registerScan(
            RpcMethod.ofBulk("admin.readDifference", Request.class, Difference.class),
            (read, spans, request) -> readDifference(read, spans.getFirst(), request));
  }

  /** Both snapshots must be pinned. Commits nothing if they do not differ. */
  UndoReport revertStatements(
      Request request,
      long baseSnapshot,
      BulkWriter writer,
      String user,
      GraphAccess access,
      Deadline deadline) {
    GraphFilter filter = GraphFilter.create(access.readable(), reads.getGateway(), deadline);
    ObjIntConsumer<long[]> writeCheck = access.createWriteCheck(reads.getGateway().getDictionary());
    LongAdder addCount = new LongAdder();
    LongAdder retractionCount = new LongAdder();
    AdminReads.scanSpan(
        Span.ofAll(Keyspace.SPO),
        remainder -> {
          deadline.checkActive();
          Difference difference =
              reads.readFirstRange(differenceRead, baseSnapshot, remainder, request);
          long[] adds = filter.selectQuads(difference.adds());
          long[] retractions = filter.selectQuads(difference.retractions());
          writeCheck.accept(adds, adds.length / WIDTH);
          writeCheck.accept(retractions, retractions.length / WIDTH);
          writer.addQuads(adds, adds.length / WIDTH);
          writer.retractQuads(retractions, retractions.length / WIDTH);
          addCount.add(adds.length / WIDTH);
          retractionCount.add(retractions.length / WIDTH);
          return difference.end();
        });
    access.confirmGrants();
    boolean isUnchanged = addCount.sum() + retractionCount.sum() == 0;
    return new UndoReport(
        reads.toTimestamp(
            isUnchanged ? baseSnapshot : writer.commit(baseSnapshot, null, user, deadline)),
        addCount.sum(),
        retractionCount.sum());
  }

  private static Difference readDifference(LocalRead read, Span span, Request request) {
    StatementCursor target = read.getView().openCursor(IndexOrder.SPO, request.targetSnapshot());
    StatementCursor base = read.openUnsampledCursor(IndexOrder.SPO);
    StoreView.VersionChunk changes =
        read.getView()
            .exportVersions(
                IndexOrder.SPO,
                span.interval(),
                request.targetSnapshot(),
                read.getTimestamp(),
                READ_BYTE_LIMIT);
    LongArrayList adds = new LongArrayList();
    LongArrayList retractions = new LongArrayList();
    Key previous = null;
    for (SegmentReader reader = new SegmentReader(changes.data()); reader.next(); ) {
      Key quad = reader.getKey();
      if (!quad.equals(previous) && isSelected(quad, request.graphIds())) {
        boolean wasPresent = ChangeChunks.hasKey(target, quad);
        if (wasPresent != ChangeChunks.hasKey(base, quad)) {
          (wasPresent ? adds : retractions).addAll(LongArrayList.wrap(quad.toArray()));
        }
      }
      previous = quad;
    }
    return new Difference(adds.toLongArray(), retractions.toLongArray(), changes.end());
  }

  private static boolean isSelected(Key quad, long @Nullable [] graphIds) {
    return graphIds == null || Arrays.binarySearch(graphIds, quad.fourth()) >= 0;
  }
}
