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
import org.nunatak.admin.job.JobCheckpoint;
import org.nunatak.admin.job.JobResult;
import org.nunatak.admin.job.RunningJob;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.load.write.BulkWriter;
import org.nunatak.load.write.BulkWriters;
import org.nunatak.protocol.AccessRules;
import org.nunatak.protocol.ClusterJob;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Deadline;
import org.nunatak.storage.key.IndexOrder;

/** Restores one {@link RestoreStream} into an empty cluster, through this node. */
final class StreamRestorer implements AutoCloseable {
  private final RunningJob job;
  private final AdminService admin;
  private final RestoreAdmission admission;
  private final BulkWriters bulkWriters;

  private final Deadline deadline;
  private final TermRestorer terms;
  private final ClusterCatalog catalog;
  private BulkWriter writer;
  private BackupFrame.Rules rules = new BackupFrame.Rules(AccessRules.EMPTY, List.of());
  private final long backupTimestamp;
  private boolean hasTimeline;
  private long statementCount;
  private long lastCommitPosition;

  StreamRestorer(
      RunningJob job,
      AdminService admin,
      BulkWriters bulkWriters,
      long backupTimestamp,
      Deadline deadline) {
    this.job = job;
    this.backupTimestamp = backupTimestamp;
    admission = new RestoreAdmission(admin);
    this.admin = admin;
    this.bulkWriters = bulkWriters;

    this.deadline = deadline;
    terms = new TermRestorer(bulkWriters.getGateway());
    catalog = new ClusterCatalog(bulkWriters.getGateway(), deadline);
    writer = bulkWriters.createWriter();
  }

  RestoreReport restoreBackup(InputStream input) throws IOException {
    admission.checkJob(job);
    // A cluster with terms keeps its timestamps until those of the backup prove not to conflict.
    if (!TermConflictCheck.hasTerms(admin)) {
      beginTimeline();
    }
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
    long timestamp = admin.getReads().toTimestamp(lastCommitPosition);
    job.beginCompletion(new JobResult(0, timestamp, statementCount, 0));
    catalog.restoreShapeBindings(rules.shapeBindings(), job);
    catalog.restoreAccessRules(rules.accessRules(), job);
    return new RestoreReport(timestamp, statementCount, end.getTermCount());
  }

  @Override
  public void close() {
    writer.close();
  }

  private void beginTimeline() {
    if (!hasTimeline) {
      job.checkOwned();
      AdminReads.waitFor(
          bulkWriters
              .getGateway()
              .getTimelines()
              .beginTimeline(backupTimestamp, admission.checkEmpty()));
      hasTimeline = true;
    }
  }

  private void applyFrame(BackupFrame frame) {
    job.checkOwned();

    switch (frame) {
      case BackupFrame.Terms shardTerms -> terms.mintTerms(shardTerms);
      case BackupFrame.Statements(byte[] segment) ->
          statementCount += addRows(segment, writer::addQuads);
      case BackupFrame.Retractions(byte[] segment) ->
          statementCount -= addRows(segment, writer::retractQuads);
      case BackupFrame.EndSnapshot(SnapshotName name) -> {
        commitStatements();
        catalog.restoreName(name, job);
        writer.close();
        writer = bulkWriters.createWriter();
      }
      case BackupFrame.Rules backupRules -> rules = backupRules;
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
      admission.checkEmpty();
      beginTimeline();
    }
    // The checkpoint fails after a cancellation, and if another node has ended the job.
    writer.setPublicationGuard(loadId ->
        job.saveCheckpoint(new JobCheckpoint.Restore(0, 0, 0, loadId), ClusterJob.NO_HOLD));
    try (Snapshot base = admin.openSnapshot(OptionalLong.empty())) {
      lastCommitPosition =
          writer.commit(base.getTimestamp(), null, job.getState().start().user(), deadline);
    }
  }
}
