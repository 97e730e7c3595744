package org.nunatak.admin;

import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.access.GraphAccess;
import org.nunatak.gateway.access.GraphFilter;
import org.nunatak.gateway.change.ChangeCounts;
import org.nunatak.gateway.change.ChangeTally;
import org.nunatak.gateway.change.DryRun;
import org.nunatak.load.scan.GraphTransfers;
import org.nunatak.load.scan.ScanServer;
import org.nunatak.load.write.BulkWriter;
import org.nunatak.load.write.GraphScanner;
import org.nunatak.protocol.PatternSet;
import org.nunatak.runtime.Deadline;
import org.nunatak.storage.key.IndexOrder;

/** Returns statements to an earlier snapshot. It reads only those that have changed since. */
final class SnapshotReverter {
  private static final int WIDTH = IndexOrder.COLUMN_COUNT;

  /** {@code graphIds} ascend; null selects all graphs. */
  record Request(long targetSnapshot, long @Nullable [] graphIds) {}

  private final AdminReads reads;
  private final DifferenceReader differenceReader;
  private final ScanServer scanServer;

  SnapshotReverter(AdminReads reads, DifferenceReader differenceReader, ScanServer scanServer) {
    this.scanServer = scanServer;
    this.reads = reads;
    this.differenceReader = differenceReader;
  }

  /**
   * Both snapshots must be pinned. Also commits if they do not differ, so that the timestamp is its
   * own. With {@code dryRun}, nothing is committed.
   */
  ChangeCounts revertStatements(
      Request request,
      long baseSnapshot,
      BulkWriter writer,
      String user,
      GraphAccess access,
      @Nullable DryRun dryRun,
      Deadline deadline) {
    writer.setReadableGraphs(access.readable());
    ChangeSelector selector =
        new ChangeSelector(PatternSet.WILDCARD, PatternSet.WILDCARD, request.graphIds(), true);
    GraphTransfers transfers = new GraphTransfers(scanServer);
    // Unless this node must check or return each statement, the replicas read and sort them.
    if (dryRun == null
        && access.readable().includesAll()
        && access.writable().includesAll()
        && transfers.isSupported()) {
      transfers.addReversion(
          selector.listSpans(),
          new GraphScanner.ChangeSelection(
              request.targetSnapshot(), request.graphIds(), /* isOneCommit= */ false));
      return transfers.commitAlone(writer, baseSnapshot, user, deadline);
    }
    ChangeTally tally = new ChangeTally();
    GraphFilter filter =
        GraphFilter.create(access.readable(), reads.getGateway().getTermResolver(), deadline);
    ObjIntConsumer<long[]> writeCheck = access.createWriteCheck(reads.getGateway().getDictionary());
    if (dryRun != null) {
      dryRun.setSnapshot(baseSnapshot);
    }
    differenceReader.readDifferences(
        baseSnapshot,
        request.targetSnapshot(),
        selector,
        deadline,
        changes -> {
          long[] adds = filter.selectQuads(listQuads(changes, /* isRetraction= */ false));
          long[] retractions = filter.selectQuads(listQuads(changes, /* isRetraction= */ true));
          writeCheck.accept(adds, adds.length / WIDTH);
          writeCheck.accept(retractions, retractions.length / WIDTH);
          tally.addQuads(adds, /* areRetractions= */ false);
          tally.addQuads(retractions, /* areRetractions= */ true);
          if (dryRun != null) {
            dryRun.addQuads(retractions, /* areRetractions= */ true);
            dryRun.addQuads(adds, /* areRetractions= */ false);
          } else {
            writer.addQuads(adds, adds.length / WIDTH);
            writer.retractQuads(retractions, retractions.length / WIDTH);
          }
        });
    return tally.getCounts(
        dryRun != null ? baseSnapshot : writer.commit(baseSnapshot, null, user, deadline));
  }

  private static long[] listQuads(List<ChangeFeed.Change> changes, boolean isRetraction) {
    return changes.stream()
        .filter(change -> change.isRetraction() == isRetraction)
        .flatMapToLong(change -> Arrays.stream(change.quad().toArray()))
        .toArray();
  }
}
