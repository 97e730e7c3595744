package org.nunatak.admin.backup;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.admin.AdminReads;
import org.nunatak.admin.AdminService;
import org.nunatak.admin.GraphSelection;
import org.nunatak.admin.ingest.LoadJobs;
import org.nunatak.admin.job.JobCheckpoint;
import org.nunatak.admin.job.JobLoads;
import org.nunatak.admin.job.JobRequest;
import org.nunatak.admin.job.JobResult;
import org.nunatak.admin.job.JobService;
import org.nunatak.admin.job.RunningJob;
import org.nunatak.admin.job.TaskDispatcher;
import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.admin.storage.SharedLocation;
import org.nunatak.admin.storage.StorageRoots;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.load.shuffle.ShuffleServer;
import org.nunatak.load.write.BulkWriter;
import org.nunatak.load.write.BulkWriters;
import org.nunatak.load.write.GraphScanner;
import org.nunatak.protocol.AccessRules;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.ClusterJob;
import org.nunatak.protocol.Futures;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.WorkClass;

/**
 * The backups, restores and jobs of a node. Every node creates one, because it also runs the tasks
 * of the others. Methods block and are thread-safe.
 */
public final class BackupService implements AutoCloseable {
  /** A data object, its frames and the client's copy, and the response of one read. */
  private static final long TASK_BYTES = 3L * FrameWriter.OBJECT_BYTE_LIMIT + (4 << 20);

  private static final int MAX_STREAMED_TASK_COUNT = 4;

  private final AdminService admin;
  private final AdminReads reads;
  private final BulkWriters bulkWriters;
  private final GraphScanner scanner;
  private final StorageRoots roots;
  private final TaskDispatcher dispatcher;
  private final IndexWriter indexWriter;
  private final BackupWriter backupWriter;
  private final BackupJobs backupJobs;
  private final ExportJobs exportJobs;
  private final ChangeCollector changeCollector;
  private final ArchiveHistories histories;
  private final RestoreLoader restoreLoader;
  private final StreamedRestoreJobs streamedRestores;
  private final LoadJobs loadJobs;
  private final JobService jobs;

  public BackupService(
      AdminService admin,
      BulkWriters bulkWriters,
      ShuffleServer shuffleServer,
      GraphScanner scanner,
      StorageRoots roots) {
    this.admin = admin;
    this.bulkWriters = bulkWriters;
    this.scanner = scanner;
    this.roots = roots;
    reads = admin.getReads();
    Gateway gateway = reads.getGateway();
    dispatcher = new TaskDispatcher(gateway, TASK_BYTES);
    indexWriter =
        new IndexWriter(
            admin.getStatementReader(),
            admin.getTermReader(),
            gateway.getBackgroundScheduler().getAccount(WorkClass.BACKUP),
            Deadline.createUnlimited(),
            () -> {});
    backupWriter = new BackupWriter(reads, admin.getTermReader(), Deadline.createUnlimited());
    backupJobs = new BackupJobs(roots, dispatcher, backupWriter, indexWriter);
    exportJobs = new ExportJobs(admin, roots, dispatcher);
    changeCollector = new ChangeCollector(reads, roots, dispatcher, indexWriter);
    histories = new ArchiveHistories(gateway, roots);
    admin.getHistory().setArchiveSource(histories::findHistory);
    restoreLoader = new RestoreLoader(reads, bulkWriters, shuffleServer, roots, dispatcher);
    streamedRestores = new StreamedRestoreJobs(gateway);
    loadJobs = new LoadJobs(gateway, roots, dispatcher);
    jobs = new JobService(gateway, this::prepareLocation, this::runJob, restoreLoader::discardRows);
  }

  public StandbyService createStandbyService() {
    return new StandbyService(this, backupJobs, roots, reads.getGateway());
  }

  public JobService getJobs() {
    return jobs;
  }

  /** Returns the backups in {@code location}, but for those of releases before 0.4.0. */
  public List<BackupSummary> listBackups(String location) {
    BackupChain chain = new BackupChain(backupJobs.openBackups(location));
    return IntStream.rangeClosed(1, chain.getBackupCount())
        .filter(number -> chain.findManifest(number) != null)
        .mapToObj(chain::readSummary)
        .toList();
  }

  /** Fails unless this node may use {@code location}, and reaches it. */
  public void checkLocation(String location) {
    var _ = roots.openStore(location).listNames("");
  }

  /** Starts at the snapshot of a closed time, from which every time can be restored. */
  public JobRequest.Archive planArchive(String location) {
    long epochMillis = jobs.getClock().fetchMillis();
    long position = Futures.await(reads.getGateway().getCommitHistory().findSnapshot(epochMillis));
    return new JobRequest.Archive(location, position, epochMillis);
  }

  /** Plans the restore of a backup, by default the last one. A null {@code graphs} selects all. */
  public JobRequest planRestore(
      String location, OptionalLong backupNumber, @Nullable GraphSelection graphs) {
    BackupChain chain = new BackupChain(backupJobs.openBackups(location));
    int number = Ints.saturatedCast(backupNumber.orElseGet(chain::getBackupCount));
    var _ = chain.readManifest(number);
    return graphs == null
        ? new JobRequest.Restore(location, number, null)
        : new JobRequest.RestoreGraphs(location, number, graphs, "");
  }

  /** Plans a restore from the archive, to its end if {@code timestamp} is empty. */
  public JobRequest planRestoreToTimestamp(String location, OptionalLong timestamp) {
    ArchiveReader archive = new ArchiveReader(backupJobs.openBackups(location));
    return timestamp.isEmpty()
        ? archive.planLatest(location)
        : archive.planTimestamp(location, timestamp.getAsLong());
  }

  public JobRequest planRestoreToTime(String location, long epochMillis) {
    return new ArchiveReader(backupJobs.openBackups(location))
        .planTime(location, epochMillis, System.currentTimeMillis());
  }

  /**
   * Answers the request of {@link BackupDirectory#addBackup}, and returns the size of the new data.
   */
  public long streamBackup(
      Snapshot snapshot,
      Attribution attribution,
      InputStream request,
      Supplier<OutputStream> response,
      Deadline deadline)
      throws IOException {
    StreamedStore store = new StreamedStore(request, response);
    BackupWriter writer = new BackupWriter(reads, admin.getTermReader(), deadline);
    BackupWriter.Plan plan =
        writer.planBackup(
            store,
            ThreadLocalRandom.current().nextLong(Long.MAX_VALUE),
            _ -> snapshot.getTimestamp(),
            attribution);
    Manifest manifest =
        writer.writeBackup(
            store,
            plan,
            tasks -> {
              IndexWriter.Result[] results = new IndexWriter.Result[tasks.size()];
              AdminReads.runInParallel(
                  IntStream.range(0, results.length).boxed().toList(),
                  Math.min(reads.getParallelism(), MAX_STREAMED_TASK_COUNT),
                  index -> {
                    deadline.checkActive();
                    snapshot.renewPin();
                    results[index] =
                        indexWriter
                            .withRequest(deadline, snapshot::renewPin)
                            .writeIndex(store, tasks.get(index));
                  });
              return List.of(results);
            },
            _ -> {});
    store.endResponse();
    return manifest.byteCount();
  }

  /** Fails if the jobs or the contents of the cluster exclude a whole restore. */
  public void checkRestorable() {
    new RestoreAdmission(admin).checkRequest();
  }

  /** Fails if the roles of the cluster exclude a whole restore by a job of {@code user}. */
  public void checkRoles(String user, List<String> groups, JobRequest.Restore request) {
    new RestoreAdmission(admin).checkRoles(user, groups, _ -> readRestoredRoles(request));
  }

  /** Like {@link #checkRoles}, for a stream with the value of {@link RoleDigests#HEADER}. */
  public void checkStreamRoles(String user, List<String> groups, String roleDigests) {
    new RestoreAdmission(admin)
        .checkRoles(user, groups, roles -> RoleDigests.selectEqualRoles(roles, roleDigests));
  }

  private List<AccessRules.GraphRole> readRestoredRoles(JobRequest.Restore request) {
    ObjectStore store = backupJobs.openBackups(request.location());
    Manifest manifest = new BackupChain(store).readManifest(request.backupNumber());
    return RestoreAttempt.readTargetCatalog(store, manifest, request.replay())
        .accessRules()
        .roles();
  }

  /**
   * Restores a stream of {@link BackupDirectory#writeRestoreStream}.
   *
   * @param graphs the graphs to replace, or null to fill an empty cluster
   */
  public RestoreReport restoreStream(
      InputStream input,
      long backupTimestamp,
      @Nullable GraphSelection graphs,
      String user,
      Deadline deadline)
      throws IOException {
    if (graphs == null) {
      return streamedRestores.runRestore(
          jobs,
          user,
          job -> {
            try (StreamRestorer restorer =
                new StreamRestorer(job, admin, bulkWriters, backupTimestamp, deadline)) {
              return restorer.restoreBackup(input);
            }
          });
    }
    try (GraphRestorer restorer = new GraphRestorer(admin, bulkWriters, graphs, deadline)) {
      return restorer.replaceGraphs(
          RestoreStream.readFrames(input, reads.getNodeCount(), restorer::addFrame), scanner, user);
    } catch (StoreException refusal) {
      // The client reads the response only after it has sent the whole backup.
      input.transferTo(OutputStream.nullOutputStream());
      throw refusal;
    }
  }

  @Override
  public void close() {
    jobs.close();
    dispatcher.close();
    roots.close();
  }

  private void prepareLocation(JobRequest request, long jobId) {
    switch (request) {
      case JobRequest.Backup _, JobRequest.Archive _ ->
          backupJobs.createMarker(request.location(), jobId);
      case JobRequest.Export _ -> exportJobs.createMarker(request.location(), jobId);
      case JobRequest.Verify _ -> backupJobs.checkVerifiable(request.location());
      case JobRequest.Load load -> loadJobs.checkRequest(load);
      default -> {} // The marker of a restore is its manifest.
    }
  }

  private JobResult runJob(RunningJob job) {
    return switch (job.getState().request()) {
      case JobRequest.Backup request -> backupJobs.writeBackup(job, _ -> request.position());
      case JobRequest.Verify(String location) -> backupJobs.verifyLocation(job, location);
      case JobRequest.Export request -> exportJobs.exportStatements(job, request);
      case JobRequest.Archive _ -> runArchive(job);
      case JobRequest.Standby request ->
          new StandbyJobs(admin, bulkWriters, roots, restoreLoader, backupJobs)
              .runJob(job, request);
      case JobRequest.Load request -> loadJobs.runJob(job, request);
      case JobRequest.Restore request when StreamedRestoreJobs.isStreamed(request) ->
          streamedRestores.runJob(job);
      case JobRequest.Restore request ->
          new RestoreAttempt(job, request, admin, roots, restoreLoader, backupJobs).restoreBackup();
      case JobRequest.RestoreGraphs request ->
          new JobLoads(reads.getGateway())
              .resolvePublication(job.getState())
              .orElseGet(() -> restoreGraphs(job, request));
    };
  }

  private JobResult runArchive(RunningJob job) {
    if (job.getState().checkpoint() == null) {
      JobResult backup =
          backupJobs.writeBackup(job, minTimestamp -> advanceArchiveStart(job, minTimestamp));
      JobRequest.Archive request = getArchiveRequest(job);
      job.saveCheckpoint(
          new JobCheckpoint.Archive(
              backup.backupNumber(), 0, backup.timestamp(), request.epochMillis(), null),
          request.position());
    }
    return new ArchiveWriter(
            job,
            getArchiveRequest(job),
            backupJobs.findLocation(job),
            roots,
            backupWriter,
            changeCollector,
            histories,
            jobs)
        .archiveChanges(jobs.getClock());
  }

  /**
   * Returns the position of an archive's first backup. The backups of a location ascend, so it
   * moves to the current snapshot if another job has stored one at {@code minTimestamp} first.
   */
  private long advanceArchiveStart(RunningJob job, long minTimestamp) {
    JobRequest.Archive request = getArchiveRequest(job);
    if (reads.toTimestamp(request.position()) < minTimestamp) {
      request = planArchive(request.location());
      try (Snapshot _ = reads.openSnapshot(OptionalLong.of(request.position()))) {
        job.replaceRequest(request);
      }
    }
    return request.position();
  }

  private static JobRequest.Archive getArchiveRequest(RunningJob job) {
    return (JobRequest.Archive) job.getState().request();
  }

  private JobResult restoreGraphs(RunningJob job, JobRequest.RestoreGraphs request) {
    if (job.getState().checkpoint() != null) {
      // The load of the earlier attempt is aborted, so the job can be cancelled again.
      job.saveCheckpoint(new JobCheckpoint.Publication(0, 0, false), ClusterJob.NO_HOLD);
    }
    ObjectStore store =
        roots.openStore(
            new SharedLocation(
                request.location(), BackupChain.getManifestName(request.backupNumber())));
    Manifest manifest = new BackupChain(store).readManifest(request.backupNumber());
    Deadline deadline = Deadline.createUnlimited();
    deadline.setCommitMessage(request.message());
    try (GraphRestorer restorer =
        new GraphRestorer(admin, bulkWriters, request.graphs(), deadline)) {
      BulkWriter writer = restorer.getWriter();
      job.watchWork(() -> writer.getSortedRowCount() + writer.getStagedRowCount());
      BackupFrame.EndRestore end = new BackupFrame.EndRestore(manifest.getTermDigests());
      Consumer<IndexReference> indexReader =
          index ->
              new FrameReader(store)
                  .readFrames(
                      index.readFrames(store),
                      RestoreStream.getFrameByteLimit(reads.getNodeCount()),
                      frame -> {
                        restorer.addFrame(frame);
                        job.recordWork(1);
                        job.saveProgress();
                      });
      if (!admin.getTermReader().hasPrefixes(end.termDigests(), deadline)) {
        manifest.termIndexes().forEach(indexReader);
        restorer.addFrame(end);
      }
      manifest.statementIndexes().forEach(indexReader);
      // The checkpoint fails after a cancellation, and if another node has taken the job over.
      writer.setPublicationGuard(loadId ->
          job.saveCheckpoint(
              new JobCheckpoint.Publication(
                  loadId, restorer.getStatementCount(), /* keepsOutcome= */ true),
              ClusterJob.NO_HOLD));
      RestoreReport report = restorer.replaceGraphs(end, scanner, job.getState().start().user());
      return new JobResult(request.backupNumber(), report.timestamp(), report.statementCount(), 0);
    }
  }
}
