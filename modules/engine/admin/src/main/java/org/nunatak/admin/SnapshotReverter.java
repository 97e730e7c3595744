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
import org.nunatak.load.write.BulkWriter;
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

  SnapshotReverter(AdminReads reads, DifferenceReader differenceReader) {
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
    GraphFilter filter =
        GraphFilter.create(access.readable(), reads.getGateway().getTermResolver(), deadline);
    ObjIntConsumer<long[]> writeCheck = access.createWriteCheck(reads.getGateway().getDictionary());
    ChangeTally tally = new ChangeTally();
    if (dryRun != null) {
      dryRun.setSnapshot(baseSnapshot);
    }
    differenceReader.readDifferences(
        baseSnapshot,
        request.targetSnapshot(),
        new ChangeSelector(PatternSet.WILDCARD, PatternSet.WILDCARD, request.graphIds(), true),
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
    writer.setReadableGraphs(access.readable());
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
