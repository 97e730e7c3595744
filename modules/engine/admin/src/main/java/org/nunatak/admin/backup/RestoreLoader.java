package org.nunatak.admin.backup;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.admin.AdminReads;
import org.nunatak.admin.StatementReader;
import org.nunatak.admin.job.JobState;
import org.nunatak.admin.job.RunningJob;
import org.nunatak.admin.job.TaskDispatcher;
import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.admin.storage.SharedLocation;
import org.nunatak.admin.storage.StorageRoots;
import org.nunatak.gateway.bulk.BulkCommit;
import org.nunatak.gateway.bulk.BulkCommits;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.load.protocol.LoadMethods.RunSetAddress;
import org.nunatak.load.protocol.LoadSummary;
import org.nunatak.load.shuffle.SharedRuns;
import org.nunatak.load.shuffle.Shuffle;
import org.nunatak.load.shuffle.ShuffleServer;
import org.nunatak.load.write.BulkWriter;
import org.nunatak.load.write.BulkWriters;
import org.nunatak.load.write.KeySampler;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.KeySample;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;

/**
 * Mints stored terms and commits stored rows, with all nodes. Methods block and are thread-safe.
 */
final class RestoreLoader {
  private static final int WIDTH = IndexOrder.COLUMN_COUNT;
  private static final int LONG_FRAME_BYTES = 2 << 20;

  record TermTask(SharedLocation location, IndexReference index) {}

  /** Rows for one commit. */
  sealed interface Rows {
    /** The statements of frames, or the last version that each has in {@code window}. */
    record Stored(RowSelection selection, ReplayWindow window) implements Rows {}

    /** Quads, none of which is in both arrays. */
    record Listed(long[] adds, long[] retractions) implements Rows {}
  }

  /**
   * Identifies one attempt at a commit. A later one of the same job has a higher {@code
   * jobVersion}.
   */
  record AttemptId(long jobId, long jobVersion) {}

  record SortTask(SharedLocation location, AttemptId attemptId, Rows rows) {}

  /** Addresses the rows of the {@code taskCount} sort tasks that a node has completed. */
  record WriterTask(
      AttemptId attemptId, long nodeId, int taskCount, long loadId, long baseSnapshot) {}

  record Samples(List<KeySample> samples) {}

  record StagedRows(
      List<BulkCommits.Receipt> receipts, BulkCommits.@Nullable RetractionCheck check) {}

  private record OpenWriter(
      long jobVersion, BulkWriter writer, AtomicInteger taskCount, List<SharedRuns> sharedRuns) {}

  private static final RpcMethod<TermTask, Empty> MINT_TERMS =
      RpcMethod.ofBulk("admin.mintTerms", TermTask.class, Empty.class);
  private static final RpcMethod<SortTask, Empty> SORT_ROWS =
      RpcMethod.ofBulk("admin.sortRows", SortTask.class, Empty.class);
  private static final RpcMethod<WriterTask, Samples> SAMPLE_ROWS =
      RpcMethod.ofBulk("admin.sampleRows", WriterTask.class, Samples.class);
  private static final RpcMethod<WriterTask, StagedRows> STAGE_ROWS =
      RpcMethod.ofBulk("admin.stageRows", WriterTask.class, StagedRows.class);

  /** Needs cluster version 6. */
  private static final RpcMethod<WriterTask, RunSetAddress> SHARE_ROWS =
      RpcMethod.ofBulk("admin.shareRows", WriterTask.class, RunSetAddress.class);

  /** Deletes the runs of a completed shuffle, which take as much space as the restored rows. */
  private static final RpcMethod<WriterTask, Empty> RELEASE_ROWS =
      RpcMethod.ofBulk("admin.releaseRows", WriterTask.class, Empty.class);

  private final AdminReads reads;
  private final BulkWriters bulkWriters;
  private final ShuffleServer shuffleServer;
  private final StorageRoots roots;
  private final TaskDispatcher dispatcher;
  private final Object longTermLock = new Object();

  // Guarded by this.
  private final Map<Long, OpenWriter> writersByJob = new HashMap<>();

  RestoreLoader(
      AdminReads reads,
      BulkWriters bulkWriters,
      ShuffleServer shuffleServer,
      StorageRoots roots,
      TaskDispatcher dispatcher) {
    this.shuffleServer = shuffleServer;
    this.reads = reads;
    this.bulkWriters = bulkWriters;
    this.roots = roots;
    this.dispatcher = dispatcher;
    dispatcher.registerWorkCounter(this::countRows);
    dispatcher.registerTask(MINT_TERMS, this::runTermTask);
    dispatcher.registerTask(SORT_ROWS, this::sortRows);
    dispatcher.registerTask(SHARE_ROWS, this::shareRows);
    dispatcher.registerTask(
        RELEASE_ROWS,
        task -> {
          closeWriter(openWriter(task.attemptId()));
          return Empty.INSTANCE;
        });
    dispatcher.registerTask(SAMPLE_ROWS, task -> new Samples(getWriter(task).finishSorting()));
    dispatcher.registerTask(
        STAGE_ROWS,
        task -> {
          try (BulkWriter writer = getWriter(task)) {
            return new StagedRows(
                writer.stage(task.loadId()), writer.getRetractionCheck(task.baseSnapshot()));
          }
        });
  }

  /** Mints the terms of {@code indexes}, no two of which have the same shard. */
  void mintTerms(RunningJob job, SharedLocation location, List<IndexReference> indexes) {
    dispatcher.runTasks(
        job,
        MINT_TERMS,
        indexes.stream()
            .filter(index -> !index.isEmpty() && !index.termDigests().isEmpty())
            .map(index -> new TermTask(location, index))
            .toList(),
        _ -> List.of());
  }

  /**
   * Commits {@code rows} as one load.
   *
   * @param loadIdSaver stores a checkpoint with the ID of the load, or 0, so that the job's next
   *     owner can abort it
   */
  void commitRows(
      RunningJob job, SharedLocation location, List<Rows> rows, LongConsumer loadIdSaver) {
    if (rows.isEmpty()) {
      return;
    }
    // The checkpoint gives this attempt a version of its own.
    loadIdSaver.accept(0);
    AttemptId attemptId = new AttemptId(job.getId(), job.getVersion());
    Multiset<Long> taskCounts = HashMultiset.create();
    dispatcher
        .runStatefulTasks(
            job,
            SORT_ROWS,
            rows.stream().map(part -> new SortTask(location, attemptId, part)).toList(),
            _ -> List.of())
        .forEach(completion -> taskCounts.add(completion.nodeId()));
    KeySampler sampler = new KeySampler();
    callWriters(job, SAMPLE_ROWS, attemptId, taskCounts, 0, 0)
        .forEach(samples -> sampler.addSamples(samples.samples()));
    BulkCommit commit =
        reads
            .getGateway()
            .getBulkCommits()
            .beginLoad(sampler.getSamples(BulkWriter.SAMPLE_COUNT), Duration.ZERO);
    try (Snapshot base = reads.openSnapshot(OptionalLong.empty())) {
      long loadId = Futures.await(commit.getLoadId());
      List<StagedRows> staged =
          taskCounts.elementSet().size() > 1
                  && reads.getGateway().getTransport().getClusterVersion().getActiveVersion() >= 6
              ? List.of(shuffleRows(job, attemptId, taskCounts, loadId, base.getTimestamp()))
              : callWriters(job, STAGE_ROWS, attemptId, taskCounts, loadId, base.getTimestamp());
      loadIdSaver.accept(loadId);
      Futures.await(
          commit.publishLoad(
              staged.stream().flatMap(part -> part.receipts().stream()).toList(),
              staged.stream()
                  .map(StagedRows::check)
                  .filter(Objects::nonNull)
                  .reduce(BulkCommits.RetractionCheck::combineWith)
                  .orElse(null),
              null,
              job.getState().getCommitUser()));
    } catch (RuntimeException error) {
      StoreException failure = StoreException.from(error);
      commit.abortLoad(failure);
      // The leader aborts the load of a node that it has not heard from, and a new load may
      // succeed.
      throw failure.getCode() == StoreException.Code.CANCELLED
          ? new StoreException(
              StoreException.Code.UNAVAILABLE, String.valueOf(failure.getMessage()))
          : failure;
    }
  }

  /** Merges the runs of all nodes once, so that the replicas get disjoint segments. */
  private StagedRows shuffleRows(
      RunningJob job,
      AttemptId attemptId,
      Multiset<Long> taskCounts,
      long loadId,
      long baseSnapshot) {
    Shuffle shuffle =
        new Shuffle(
            reads.getGateway(),
            loadId,
            Set.copyOf(callWriters(job, SHARE_ROWS, attemptId, taskCounts, loadId, baseSnapshot)),
            /* isWholeLoad= */ true);
    Shuffle.Result result;
    try {
      result =
          dispatcher.awaitStatefulWork(
              job,
              taskCounts.elementSet(),
              CompletableFuture.supplyAsync(shuffle::stageRows, Thread::startVirtualThread),
              () ->
                  new JobState.TaskCounts(shuffle.getCompletedTaskCount(), shuffle.getTaskCount()));
    } finally {
      shuffle.cancelShuffle();
    }
    var _ = callWriters(job, RELEASE_ROWS, attemptId, taskCounts, loadId, baseSnapshot);
    return new StagedRows(result.listReceipts(), result.getCheck());
  }

  private RunSetAddress shareRows(WriterTask task) {
    BulkWriter writer = getWriter(task);
    SharedRuns runs =
        shuffleServer.shareRuns(
            task.loadId(),
            writer,
            () ->
                new SharedRuns.Metadata(
                    writer.getRetractionCheck(task.baseSnapshot()), LoadSummary.EMPTY));
    synchronized (this) {
      OpenWriter open = writersByJob.get(task.attemptId().jobId());
      if (open != null && open.writer().equals(writer)) {
        open.sharedRuns().add(runs);
      } else {
        runs.close();
      }
    }
    return new RunSetAddress(task.nodeId(), runs.getRunSetId());
  }

  private synchronized void closeWriter(OpenWriter open) {
    open.sharedRuns().forEach(SharedRuns::close);
    open.writer().close();
  }

  /** Deletes the rows that this node has sorted for a job. */
  synchronized void discardRows(long jobId) {
    OpenWriter open = writersByJob.remove(jobId);
    if (open != null) {
      closeWriter(open);
    }
  }

  private synchronized long countRows(long jobId) {
    OpenWriter open = writersByJob.get(jobId);
    if (open == null) {
      return 0;
    }
    double readFraction = open.sharedRuns().stream().mapToDouble(SharedRuns::getReadFraction).sum();
    return (long) (open.writer().getSortedRowCount() * (1 + readFraction))
        + open.writer().getStagedRowCount();
  }

  private <R> List<R> callWriters(
      RunningJob job,
      RpcMethod<WriterTask, R> method,
      AttemptId attemptId,
      Multiset<Long> taskCounts,
      long loadId,
      long baseSnapshot) {
    List<WriterTask> tasks =
        taskCounts.elementSet().stream()
            .map(nodeId ->
                new WriterTask(attemptId, nodeId, taskCounts.count(nodeId), loadId, baseSnapshot))
            .toList();
    return dispatcher.runStatefulTasks(job, method, tasks, task -> List.of(task.nodeId())).stream()
        .map(TaskDispatcher.Completion::result)
        .toList();
  }

  private Empty runTermTask(TermTask task) {
    ObjectStore store = roots.openStore(task.location());
    List<FrameReference> frames = TermRestorer.interleaveShards(task.index().readFrames(store));
    // A term may take a sixth of the heap, so only one task at a time has long ones.
    if (frames.stream().anyMatch(frame -> frame.contentSize() > LONG_FRAME_BYTES)) {
      synchronized (longTermLock) {
        mintFrames(store, frames);
      }
    } else {
      mintFrames(store, frames);
    }
    return Empty.INSTANCE;
  }

  private void mintFrames(ObjectStore store, List<FrameReference> frames) {
    TermRestorer terms = new TermRestorer(reads.getGateway());
    new FrameReader(store)
        .readFrames(
            frames,
            RestoreStream.getFrameByteLimit(reads.getNodeCount()),
            frame -> {
              terms.mintTerms((BackupFrame.Terms) frame);
              terms.awaitMintCapacity(0);
            });
    terms.awaitMints();
  }

  private Empty sortRows(SortTask task) {
    OpenWriter open = openWriter(task.attemptId());
    switch (task.rows()) {
      case Rows.Listed listed -> addRows(open.writer(), listed);
      case Rows.Stored(RowSelection selection, ReplayWindow window) -> {
        ObjectStore store = roots.openStore(task.location());
        new FrameReader(store)
            .readFrames(
                selection.listFrames(store),
                BackupStream.FRAME_BYTE_LIMIT,
                frame -> {
                  if (frame instanceof BackupFrame.Versions versions) {
                    RowBatcher batcher = new RowBatcher(listed -> addRows(open.writer(), listed));
                    window.selectLastVersions(versions, batcher::addRow);
                    batcher.flushRows();
                  } else {
                    long[] quads =
                        StatementReader.decodeQuads(((BackupFrame.Statements) frame).segment());
                    addRows(
                        open.writer(),
                        selection.isRetraction()
                            ? new Rows.Listed(new long[0], quads)
                            : new Rows.Listed(quads, new long[0]));
                  }
                });
      }
    }
    open.taskCount().incrementAndGet();
    return Empty.INSTANCE;
  }

  private static void addRows(BulkWriter writer, Rows.Listed rows) {
    writer.addQuads(rows.adds(), rows.adds().length / WIDTH);
    writer.retractQuads(rows.retractions(), rows.retractions().length / WIDTH);
  }

  private synchronized OpenWriter openWriter(AttemptId attemptId) {
    OpenWriter open = writersByJob.get(attemptId.jobId());
    if (open == null || open.jobVersion() < attemptId.jobVersion()) {
      discardRows(attemptId.jobId());
      open =
          new OpenWriter(
              attemptId.jobVersion(),
              bulkWriters.createWriter(),
              new AtomicInteger(),
              new ArrayList<>());
      writersByJob.put(attemptId.jobId(), open);
    } else if (open.jobVersion() > attemptId.jobVersion()) {
      throw new StoreException(StoreException.Code.UNAVAILABLE, "a later attempt has begun");
    }
    return open;
  }

  /** Fails if the node has lost rows in a restart. */
  private synchronized BulkWriter getWriter(WriterTask task) {
    OpenWriter open = openWriter(task.attemptId());
    if (open.taskCount().get() != task.taskCount()) {
      throw new StoreException(
          StoreException.Code.UNAVAILABLE,
          "it has the rows of %d tasks, expected %d"
              .formatted(open.taskCount().get(), task.taskCount()));
    }
    return open.writer();
  }
}
