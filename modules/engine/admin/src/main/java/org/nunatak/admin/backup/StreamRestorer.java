package org.nunatak.admin.backup;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.ObjIntConsumer;
import org.apache.commons.io.input.ProxyInputStream;
import org.nunatak.admin.AdminReads;
import org.nunatak.admin.AdminService;
import org.nunatak.admin.StatementReader;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.gateway.snapshot.TimelineService;
import org.nunatak.load.write.BulkWriter;
import org.nunatak.load.write.BulkWriters;
import org.nunatak.protocol.ShapeRules;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Deadline;
import org.nunatak.storage.key.IndexOrder;

/** Restores one {@link RestoreStream} into an empty cluster, through this node. */
final class StreamRestorer implements AutoCloseable {
  private final AdminService admin;
  private final BulkWriters bulkWriters;
  private final String user;
  private final Deadline deadline;
  private final TermRestorer terms;
  private final ClusterCatalog catalog;
  private BulkWriter writer;
  private List<ShapeRules.Binding> shapeBindings = List.of();
  private long statementCount;
  private long lastCommitPosition;

  StreamRestorer(AdminService admin, BulkWriters bulkWriters, String user, Deadline deadline) {
    this.admin = admin;
    this.bulkWriters = bulkWriters;
    this.user = user;
    this.deadline = deadline;
    terms = new TermRestorer(bulkWriters.getGateway());
    catalog = new ClusterCatalog(bulkWriters.getGateway(), deadline);
    writer = bulkWriters.createWriter();
  }

  RestoreReport restoreBackup(InputStream input, long backupTimestamp) throws IOException {
    admin.checkRestorable();
    TimelineService timelines = bulkWriters.getGateway().getTimelines();
    AdminReads.waitFor(timelines.beginTimeline(backupTimestamp));
    InputStream pacedInput =
        new ProxyInputStream(input) {
          // The next frame may be as large as a pending one.
          @Override
          protected void beforeRead(int byteCount) {
            terms.awaitMintCapacity(0);
          }
        };
    BackupFrame.EndRestore end =
        RestoreStream.readFrames(pacedInput, admin.getReads().getNodeCount(), this::applyFrame);
    commitStatements();
    catalog.restoreShapeBindings(shapeBindings);
    return new RestoreReport(
        timelines.toTimestamp(lastCommitPosition), statementCount, end.getTermCount());
  }

  @Override
  public void close() {
    writer.close();
  }

  private void applyFrame(BackupFrame frame) {
    switch (frame) {
      case BackupFrame.Terms shardTerms -> terms.mintTerms(shardTerms);
      case BackupFrame.Statements(byte[] segment) ->
          statementCount += addRows(segment, writer::addQuads);
      case BackupFrame.Retractions(byte[] segment) ->
          statementCount -= addRows(segment, writer::retractQuads);
      case BackupFrame.EndSnapshot(SnapshotName name) -> {
        commitStatements();
        catalog.restoreName(name);
        writer.close();
        writer = bulkWriters.createWriter();
      }
      case BackupFrame.Rules rules -> {
        catalog.restoreAccessRules(rules.accessRules());
        shapeBindings = rules.shapeBindings();
      }
      case BackupFrame.EndRestore _ -> {}
      case BackupFrame.End _, BackupFrame.Versions _ ->
          throw new CorruptDataException("the backup has an unexpected frame");
    }
  }

  private static int addRows(byte[] segment, ObjIntConsumer<long[]> sink) {
    long[] quads = StatementReader.decodeQuads(segment);
    sink.accept(quads, quads.length / IndexOrder.COLUMN_COUNT);
    return quads.length / IndexOrder.COLUMN_COUNT;
  }

  private void commitStatements() {
    terms.awaitMints();
    if (lastCommitPosition == 0) {
      admin.checkRestorable();
    }
    try (Snapshot base = admin.openSnapshot(OptionalLong.empty())) {
      lastCommitPosition = writer.commit(base.getTimestamp(), null, user, deadline);
    }
  }
}
