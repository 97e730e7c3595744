package org.nunatak.admin.backup;

import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.admin.job.JobCheckpoint;
import org.nunatak.admin.job.JobRequest;
import org.nunatak.admin.job.JobResult;
import org.nunatak.admin.job.JobState;
import org.nunatak.admin.job.RunningJob;
import org.nunatak.admin.job.TaskDispatcher;
import org.nunatak.admin.job.Workers;
import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.admin.storage.SharedLocation;
import org.nunatak.admin.storage.StorageRoots;
import org.nunatak.protocol.ClusterJob;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.WorkAccount;

/** Writes and verifies backups on the nodes. Methods block. */
final class BackupJobs {
  record WriteTask(SharedLocation location, IndexWriter.Task task) {}

  /** Verifies an index, or an archive record and its indexes. */
  record VerifyTask(SharedLocation location, String objectName) {}

  /** Verifies frames that a new backup may reuse, or that a restore needs. */
  record BaseTask(SharedLocation location, List<IndexReference> indexes) {}

  private static final RpcMethod<BaseTask, Long> VERIFY_BASE =
      RpcMethod.ofBulk("admin.verifyBase", BaseTask.class, Long.class);
  private static final RpcMethod<BaseTask, Long> VERIFY_FRAMES =
      RpcMethod.ofBulk("admin.verifyFrames", BaseTask.class, Long.class);

  private static final RpcMethod<BaseTask, Empty> CHECK_OBJECTS =
      RpcMethod.ofBulk("admin.checkObjects", BaseTask.class, Empty.class);

  private static final RpcMethod<VerifyTask, Long> VERIFY_SUPERSEDED_INDEX =
      RpcMethod.ofBulk("admin.verifySupersededIndex", VerifyTask.class, Long.class);

  private static final RpcMethod<WriteTask, IndexWriter.Result> WRITE_INDEX =
      RpcMethod.ofBulk("admin.writeIndex", WriteTask.class, IndexWriter.Result.class);
  private static final RpcMethod<VerifyTask, Long> VERIFY_OBJECT =
      RpcMethod.ofBulk("admin.verifyObject", VerifyTask.class, Long.class);

  private static final String JOB_DIRECTORY = "jobs/";

  private final StorageRoots roots;
  private final JobMarkers markers;
  private final TaskDispatcher dispatcher;
  private final BackupWriter writer;

  BackupJobs(
      StorageRoots roots, TaskDispatcher dispatcher, BackupWriter writer, IndexWriter indexWriter) {
    this.roots = roots;
    this.dispatcher = dispatcher;
    this.writer = writer;
    markers = new JobMarkers(writer.reads().getGateway(), roots);
    dispatcher.registerTask(
        WRITE_INDEX,
        request -> indexWriter.writeIndex(roots.openStore(request.location()), request.task()));
    dispatcher.registerTask(
        VERIFY_BASE,
        task ->
            chargeBytes(
                indexWriter.workAccount(),
                new FrameReader(roots.openStore(task.location())).verifyBase(task.indexes())));
    dispatcher.registerTask(
        VERIFY_SUPERSEDED_INDEX,
        task ->
            chargeBytes(
                indexWriter.workAccount(),
                new FrameReader(roots.openStore(task.location()))
                    .verifySupersededIndex(task.objectName())));
    dispatcher.registerTask(
        CHECK_OBJECTS,
        task -> {
          new FrameReader(roots.openStore(task.location())).checkObjects(task.indexes());
          return Empty.INSTANCE;
        });
    dispatcher.registerTask(
        VERIFY_FRAMES,
        task -> new FrameReader(roots.openStore(task.location())).verifyIndexes(task.indexes()));
    dispatcher.registerTask(
        VERIFY_OBJECT,
        task ->
            new LocationVerifier(roots.openStore(task.location())).verifyObject(task.objectName()));
  }

  /**
   * Waits until {@code account} permits the work of reading {@code byteCount}, and returns that.
   */
  private static long chargeBytes(WorkAccount account, long byteCount) {
    account.acquireNanos(byteCount * WorkAccount.NANOS_PER_BYTE);
    return byteCount;
  }

  void createMarker(String location, long jobId) {
    markers.createMarker(location, JOB_DIRECTORY, jobId);
  }

  /** Returns the location of a backup or an archive. */
  SharedLocation findLocation(RunningJob job) {
    return markers.findLocation(job, JOB_DIRECTORY, getPlanName(job));
  }

  private static String getPlanName(RunningJob job) {
    return JOB_DIRECTORY + job.getId() + ".plan";
  }

  /**
   * Plans again if the manifest of another job takes the planned number, as the delayed last write
   * of a failed job can.
   */
  JobResult writeBackup(RunningJob job, BackupWriter.PositionSelector selector) {
    SharedLocation shared = findLocation(job);
    ObjectStore store = roots.openStore(shared);
    for (String planName = getPlanName(job); ; ) {
      BackupWriter.Plan plan =
          BackupWriter.Plan.FORMAT.computeIfAbsent(
              store,
              planName,
              () -> writer.planBackup(store, job.getId(), selector, job.getState().start()));
      Manifest manifest = runPlan(job, shared, store, plan);
      new BackupChain(store).storeReceipt(plan.number());
      if (manifest.jobId() == job.getId()) {
        return createResult(plan, manifest);
      }
      job.abandonCompletion(plan.number());
      long position = selector.selectPosition(manifest.snapshot());
      if (manifest.snapshot() > writer.reads().toTimestamp(position)) {
        throw new StoreException(
            StoreException.Code.CONFLICT,
            "a backup of a later snapshot has become number %d of %s; start this one again"
                .formatted(plan.number(), store));
      }
      planName = getPlanName(job) + "-" + plan.number();
    }
  }

  /** Returns the manifest with the number of {@code plan}, which may be that of another job. */
  private Manifest runPlan(
      RunningJob job, SharedLocation shared, ObjectStore store, BackupWriter.Plan plan) {
    verifyChain(job, shared, new BackupChain(store), plan.number() - 1);
    Workers workers = new Workers(writer.reads().getGateway());
    return writer.writeBackup(
        store,
        plan,
        // The tasks of the lexicon are the last and the longest.
        tasks ->
            dispatcher
                .runTasks(
                    job,
                    WRITE_INDEX,
                    tasks.reversed().stream().map(task -> new WriteTask(shared, task)).toList(),
                    request -> workers.listReplicas(request.task().span()))
                .reversed(),
        contents -> {
          awaitEarlierBackups(job, plan.position());
          checkObjects(job, shared, contents);
          job.beginCompletion(createResult(plan, contents));
        });
  }

  /**
   * The snapshots of a location ascend, so a manifest at {@code position} would fail the running
   * backup jobs of earlier ones. It would not fail an archive, which can move its start.
   */
  private void awaitEarlierBackups(RunningJob job, long position) {
    for (ClusterJob other : writer.reads().getGateway().getClusterState().getMetadata().jobs()) {
      JobState state = JobState.decodeState(other);
      if (state.status() == JobState.Status.RUNNING
          && state.request() instanceof JobRequest.Backup backup
          && backup.position() < position
          && StorageRoots.isSameLocation(backup.location(), job.getState().request().location())) {
        job.awaitOtherJob(other.id());
      }
    }
  }

  /** Reads backups 1 to {@code baseNumber}, unless the next one is full. */
  private void verifyChain(
      RunningJob job, SharedLocation shared, BackupChain chain, int baseNumber) {
    Manifest base = chain.findBaseManifest(baseNumber);
    if (base == null) {
      return;
    }
    var _ =
        dispatcher.runTasks(
            job,
            VERIFY_BASE,
            base.groupIndexesBySpan().stream()
                .map(indexes -> new BaseTask(shared, indexes))
                .toList(),
            _ -> List.of());
    var _ =
        dispatcher.runTasks(
            job,
            VERIFY_SUPERSEDED_INDEX,
            chain.listSupersededIndexNames(baseNumber, base).stream()
                .map(name -> new VerifyTask(shared, name))
                .toList(),
            _ -> List.of());
  }

  /** The base was verified before the backup, which may have taken hours. */
  private void checkObjects(RunningJob job, SharedLocation shared, Manifest manifest) {
    var _ =
        dispatcher.runUncachedTasks(
            job,
            CHECK_OBJECTS,
            manifest.groupIndexesBySpan().stream()
                .map(indexes -> new BaseTask(shared, indexes))
                .toList());
  }

  private static JobResult createResult(BackupWriter.Plan plan, Manifest manifest) {
    return new JobResult(
        plan.number(), manifest.snapshot(), manifest.getStatementCount(), manifest.byteCount());
  }

  /** Opens {@code location} with its last manifest as the marker, if it has one. */
  ObjectStore openBackups(String location) {
    ObjectStore store = roots.openStore(location);
    int number = new BackupChain(store).getBackupCount();
    return number == 0
        ? store
        : roots.openStore(new SharedLocation(location, BackupChain.getManifestName(number)));
  }

  /** Reads the frames of {@code indexes} and the records of {@code replay} with all nodes. */
  void verifyRestore(
      RunningJob job,
      SharedLocation location,
      List<IndexReference> indexes,
      JobRequest.@Nullable Replay replay) {

    var _ =
        dispatcher.runTasks(
            job,
            VERIFY_FRAMES,
            IndexReference.groupBySpan(indexes).stream()
                .map(group -> new BaseTask(location, group))
                .toList(),
            _ -> List.of());
    if (replay != null) {
      var _ =
          dispatcher.runTasks(
              job,
              VERIFY_OBJECT,
              LongStream.rangeClosed(replay.firstSequence(), replay.lastSequence())
                  .mapToObj(sequence ->
                      new VerifyTask(
                          location,
                          new ArchiveRecord.Id(replay.archiveId(), sequence).getObjectName()))
                  .toList(),
              _ -> List.of());
    }
  }

  /** Refuses a location without a backup, so that its job can take that for an outage. */
  void checkVerifiable(String location) {
    BackupChain chain = new BackupChain(openBackups(location));
    if (chain.getBackupCount() == 0) {
      var _ = chain.readManifest(0);
    }
  }

  JobResult verifyLocation(RunningJob job, String location) {
    int number = new BackupChain(roots.openStore(location)).getBackupCount();
    if (number == 0) {
      throw new StoreException(
          StoreException.Code.UNAVAILABLE,
          "%s lacks the backups that it had when the job started".formatted(location));
    }
    SharedLocation shared = new SharedLocation(location, BackupChain.getManifestName(number));
    BackupChain chain = new BackupChain(roots.openStore(shared));
    Manifest manifest = chain.readManifest(number);
    LocationVerifier verifier = new LocationVerifier(chain.store());
    for (ClusterJob other : writer.reads().getGateway().getClusterState().getMetadata().jobs()) {
      if (JobState.decodeState(other).checkpoint() instanceof JobCheckpoint.Archive archive) {
        verifier.verifyArchiveEnd(other.id(), archive);
      }
    }
    List<VerifyTask> tasks =
        verifier.verifyStructure().stream().map(name -> new VerifyTask(shared, name)).toList();
    long byteCount =
        dispatcher.runTasks(job, VERIFY_OBJECT, tasks, _ -> List.of()).stream()
            .mapToLong(Long::longValue)
            .sum();
    return new JobResult(number, manifest.snapshot(), manifest.getStatementCount(), byteCount);
  }
}
