package org.nunatak.storage;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.IntSupplier;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.DiskAccount;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.ScrubbedFile;
import org.nunatak.runtime.WorkClass;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.storage.compaction.Compactor;
import org.nunatak.storage.compaction.RunWriter;
import org.nunatak.storage.compaction.TermBackfill;
import org.nunatak.storage.compaction.VersionReconciler;
import org.nunatak.storage.file.RecoveredFiles;
import org.nunatak.storage.file.SegmentDirectory;
import org.nunatak.storage.file.SegmentFile;
import org.nunatak.storage.file.StoreDamage;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.memtable.Memtable;
import org.nunatak.storage.read.ChunkExporter;
import org.nunatak.storage.read.CollisionSearch;
import org.nunatak.storage.read.GraphReplacement;
import org.nunatak.storage.read.LsmView;
import org.nunatak.storage.read.MemtableSpiller;
import org.nunatak.storage.read.SliceTerms;
import org.nunatak.storage.read.StoreView;
import org.nunatak.storage.read.TransferChunk;
import org.nunatak.storage.read.VersionCursor;
import org.nunatak.storage.row.Retention;
import org.nunatak.storage.row.Rows;
import org.nunatak.storage.row.VersionBatch;
import org.nunatak.storage.row.VersionFilter;
import org.nunatak.storage.segment.SegmentEncoder;
import org.nunatak.storage.segment.TermProvider;
import org.nunatak.storage.staging.DetachedRun;
import org.nunatak.storage.staging.LoadStager;
import org.nunatak.storage.staging.OpenedSeal;
import org.nunatak.storage.staging.Replacement;
import org.nunatak.storage.staging.SealCoverage;
import org.nunatak.storage.staging.SealedLoad;
import org.nunatak.storage.staging.StagedSegments;
import org.nunatak.storage.state.OrderState;
import org.nunatak.storage.state.Partition;
import org.nunatak.storage.state.SegmentIndex;
import org.nunatak.storage.state.Slice;
import org.nunatak.storage.state.StateManager;
import org.nunatak.storage.state.StoreState;

/** A statement store made of memtables and key-partitioned segment files; see docs/storage.md. */
public final class LsmStore implements StatementStore {
  /** A flush moves shadowed versions out of the readers' way, so it should not wait for long. */
  private static final long MAX_FLUSH_BYTES = 24 << 20;

  /** The memtable bytes of one statement in three index orders. */
  private static final int STATEMENT_BYTES = 3 * Rows.WIDTH * Long.BYTES;

  /** Batches the compactions that a moving watermark causes. */
  private static final Duration WATERMARK_DELAY = Duration.ofSeconds(1);

  private final long memtableByteLimit;
  private final long flushByteCount;
  private final int segmentRowCount;
  private final SegmentDirectory directory;
  private final ScrubbedFile manifestFile;
  private final StateManager states;
  private final LoadStager loads;
  private final MemtableSpiller spiller;
  private final Compactor compactor;
  private final Checkpointer checkpointer;
  private final byte @Nullable [] recoveredMetadata;
  private final List<String> unusedNames = new ArrayList<>();
  private final List<String> unusedLoadNames = new ArrayList<>();

  /** Keeps the intact segments of a damaged load, so that putting the others back restores it. */
  private final Queue<SegmentFile> retainedLoadFiles = new ConcurrentLinkedQueue<>();

  /** What the recovery could not open, until it is dropped. */
  private StoreDamage recoveryDamage;

  /**
   * Opens the store in {@code directory} at its last checkpoint, or creates it.
   *
   * @throws CorruptDataException if the manifest is damaged; see {@link #findDamage} for other
   *     files
   */
  public static StatementStore open(
      Environment environment, Disk directory, long memtableByteLimit) {
    return open(environment, directory, memtableByteLimit, SegmentEncoder.TARGET_ROW_COUNT);
  }

  /** Opens a store that cuts its segments at {@code segmentRowCount} rows. */
  public static LsmStore open(
      Environment environment, Disk directory, long memtableByteLimit, int segmentRowCount) {
    return new LsmStore(environment, directory, memtableByteLimit, segmentRowCount);
  }

  /** The writer's batch, which keeps its buffers, and their sorted copy. */
  private final MemoryAccount batchMemory;

  private LsmStore(
      Environment environment, Disk disk, long memtableByteLimit, int segmentRowCount) {
    batchMemory = environment.getMemory().getSystemAccount().openChild("versions being added");
    this.memtableByteLimit = memtableByteLimit;
    this.segmentRowCount = segmentRowCount;
    flushByteCount = Math.clamp(memtableByteLimit / 6, 1, MAX_FLUSH_BYTES);
    directory = new SegmentDirectory(environment, disk);
    manifestFile = Manifest.locateFile(disk);
    spiller = new MemtableSpiller(directory, memtableByteLimit / 4);
    EventLoop eventLoop = environment.createEventLoop("compaction");
    loads =
        new LoadStager(
            directory,
            eventLoop,
            environment.getBackgroundScheduler().getAccount(WorkClass.LOAD_MERGE),
            segmentRowCount);
    RecoveredFiles files = new RecoveredFiles(directory);
    try {
      // After a process crash, the manifest that is read here may not be durable yet.
      disk.syncDirectory();
      Manifest manifest = Manifest.readFile(manifestFile);
      recoveredMetadata = manifest == null ? null : manifest.metadata();
      states =
          new StateManager(
              manifest == null
                  ? Collections.nCopies(IndexOrder.values().length, SegmentIndex.EMPTY)
                  : manifest.openIndexes(files),
              manifest == null ? Retention.ALL : manifest.getRetention(),
              view ->
                  new Memtable(
                      view, flushByteCount / STATEMENT_BYTES, environment.getBackgroundExecutor()));
      Set<SegmentFile> indexFiles = files.listOpenFiles();
      loads.recoverLoads(files);
      recoveryDamage = files.getDamage();
      // A missing seal is not part of recoveryDamage: only the caller's log can show it.
      retainedLoadFiles.addAll(Sets.difference(files.listOpenFiles(), indexFiles));
      retainedLoadFiles.forEach(SegmentFile::retain);
      for (String name : files.listUnusedNames()) {
        (LoadStager.isLoadFile(name) ? unusedLoadNames : unusedNames).add(name);
      }
    } catch (RuntimeException failure) {
      directory.close();
      throw failure;
    } finally {
      files.releaseFiles();
    }
    compactor =
        new Compactor(
            states, directory, eventLoop, environment.getBackgroundScheduler(), segmentRowCount);
    checkpointer =
        new Checkpointer(states, loads, directory, manifestFile, eventLoop, segmentRowCount);
    compactor.requestCompactionAfter(WATERMARK_DELAY);
  }

  @Override
  public void addVersions(VersionBatch batch) {
    batchMemory.forceSetBytes(2 * batch.estimateBytes());
    if (!batch.isEmpty()) {
      states.addRows(batch.sortRows(), batch.getMinTimestamp(), batch.getMaxTimestamp());
    }
  }

  @Override
  public void dropInterval(IndexOrder order, KeyInterval interval) {
    states.dropInterval(order, interval);
    compactor.requestCompaction();
  }

  @Override
  public long getOldestTimestamp() {
    try (StoreView view = openView()) {
      return Math.max(states.getWatermark(), view.getCollectedTimestamp());
    }
  }

  @Override
  public void limitRetention(Retention retention) {
    if (states.limitRetention(retention)) {
      compactor.requestCompactionAfter(WATERMARK_DELAY);
    }
  }

  @Override
  public StoreView openView() {
    return openLsmView();
  }

  @Override
  public CompletableFuture<Void> checkpoint(byte[] metadata, CompletableFuture<Void> prerequisite) {
    return checkpointer
        .writeCheckpoint(metadata, prerequisite)
        .thenRun(compactor::requestCompaction)
        .thenCompose(_ -> directory.runTask(spiller::handleFlush));
  }

  @Override
  public byte @Nullable [] getRecoveredMetadata() {
    return recoveredMetadata;
  }

  @Override
  public void replaceRecoveredMetadata(byte[] metadata) {
    Manifest manifest =
        Objects.requireNonNullElseGet(
            Manifest.readFile(manifestFile), Manifest::describeEmptyStore);
    new Manifest(
            metadata, manifest.collectedTimestamp(), manifest.orders(), manifest.namedSnapshots())
        .writeFile(directory.getDisk(), manifestFile);
  }

  @Override
  public void deleteUnusedFiles() {
    unusedNames.forEach(name -> directory.getDisk().delete(name));
    unusedNames.clear();
  }

  @Override
  public void deleteUnusedLoadFiles() {
    // A load whose seal was damaged may have been sealed again under the same name.
    unusedLoadNames.removeIf(loads::hasSealFile);
    unusedLoadNames.forEach(name -> directory.getDisk().delete(name));
    unusedLoadNames.clear();
    releaseLoadFiles();
  }

  private void releaseLoadFiles() {
    for (SegmentFile file = retainedLoadFiles.poll();
        file != null;
        file = retainedLoadFiles.poll()) {
      file.release();
    }
  }

  @Override
  public StoreDamage findDamage() {
    Set<String> damagedNames = directory.getVerifier().getDamagedNames();
    if (damagedNames.isEmpty()) {
      return recoveryDamage;
    }
    Map<IndexOrder, List<KeyInterval>> intervalsByOrder = new EnumMap<>(IndexOrder.class);
    StoreState state = states.peekState();
    for (IndexOrder order : IndexOrder.values()) {
      List<KeyInterval> intervals =
          new ArrayList<>(state.getOrder(order).index().findIntervals(damagedNames));
      intervals.addAll(recoveryDamage.intervals().getOrDefault(order, List.of()));
      if (!intervals.isEmpty()) {
        intervalsByOrder.put(order, intervals);
      }
    }
    if (intervalsByOrder.isEmpty() && loads.findUnsealedLoads(damagedNames).isEmpty()) {
      // Only open views, seals and the last checkpoint use the files.
      return recoveryDamage;
    }
    Set<String> fileNames = new TreeSet<>(damagedNames);
    fileNames.addAll(recoveryDamage.fileNames());
    return new StoreDamage(fileNames, intervalsByOrder);
  }

  @Override
  public void dropDamage(StoreDamage damage) {
    states.dropDamage(damage);
    loads.discardUnsealedLoads(damage.fileNames());
    recoveryDamage = StoreDamage.NONE;
    compactor.requestCompaction();
  }

  @Override
  public void checkFileSizes() {
    directory.getVerifier().checkFileSizes();
  }

  @Override
  public List<Task> listVerificationTasks() {
    List<Task> tasks = new ArrayList<>(directory.getVerifier().listVerificationTasks());
    tasks.addAll(manifestFile.listVerificationTasks());
    return tasks;
  }

  @Override
  public boolean needsCheckpoint() {
    return countMemtableBytes(false) >= flushByteCount || checkpointer.isCleanupDue();
  }

  @Override
  public long getMemtableBytes() {
    return countMemtableBytes(true);
  }

  @Override
  public boolean isFull() {
    // A merge of memtable runs briefly doubles their size.
    return 2 * countMemtableBytes(true) > memtableByteLimit;
  }

  @Override
  public CompletableFuture<Void> importVersions(IndexOrder order, TransferChunk chunk) {
    return importChunk(order, chunk, (slices, _) -> slices);
  }

  @Override
  public CompletableFuture<Void> reconcileVersions(
      IndexOrder order, Key start, TransferChunk chunk) {
    KeyInterval interval = new KeyInterval(start, chunk.end());
    return importChunk(
        order,
        chunk,
        (slices, writer) -> {
          try (LsmView view = openLsmView()) {
            return new VersionReconciler(view, order, interval, slices, chunk.retention())
                .reconcileVersions(writer);
          }
        });
  }

  @Override
  public CompletableFuture<Void> stageSegment(
      long loadId, long segmentId, long runId, IndexOrder order, byte[] data) {
    return loads.stageSegment(loadId, segmentId, runId, order, data);
  }

  @Override
  public void discardStagedRun(long loadId, long runId) {
    loads.discardRun(loadId, runId);
  }

  @Override
  public StagedSegments listStagedSegments(long loadId) {
    return loads.listSegments(loadId);
  }

  @Override
  public CompletableFuture<byte[]> readStagedSegment(long loadId, long segmentId) {
    return loads.readSegment(loadId, segmentId);
  }

  @Override
  public CompletableFuture<Void> sealLoad(
      long loadId, long[] segmentIds, SealCoverage coverage, @Nullable Replacement replacement) {
    return loads
        .sealLoad(loadId, segmentIds, coverage, replacement)
        .thenCompose(_ -> loads.checkSealIntact(loadId));
  }

  @Override
  public @Nullable Key findCollision(
      long loadId,
      KeyInterval interval,
      long afterTimestamp,
      long throughTimestamp,
      List<GraphReplacement> replacements) {
    List<SegmentFile> files =
        loads.retainSealedFiles(loadId, IndexOrder.SPO, interval, SealedLoad::listRetractionFiles);
    if (files.isEmpty()) {
      return null;
    }
    try (LsmView view = openLsmView()) {
      CollisionSearch search =
          new CollisionSearch(view, afterTimestamp, throughTimestamp, replacements);
      for (SegmentFile file : files) {
        Key collision = search.findCollision(file, interval);
        if (collision != null) {
          return collision;
        }
      }
      return null;
    } finally {
      files.forEach(SegmentFile::release);
    }
  }

  @Override
  public boolean publishLoad(long loadId, long timestamp) {
    checkArgument(timestamp > 0, "timestamp=%s is not positive", timestamp);
    boolean isPublished =
        loads.publishLoad(
            loadId,
            sealed -> {
              for (IndexOrder order : IndexOrder.values()) {
                states.addRun(order, Slice.ofAll(sealed.getRun(order), timestamp));
              }
            });
    compactor.requestCompaction();
    return isPublished;
  }

  @Override
  public boolean hasPublishedRows(long loadId, IndexOrder order, KeyInterval interval) {
    return loads.hasPublishedRows(loadId, order, interval);
  }

  @Override
  public List<KeyInterval> listPublishedBounds(long loadId, IndexOrder order) {
    return Slice.ofAll(loads.listPublishedFiles(loadId, order), 0).stream()
        .map(Slice::getBounds)
        .toList();
  }

  @Override
  public Map<Long, SealCoverage> listSeals() {
    return loads.listSeals();
  }

  @Override
  public @Nullable OpenedSeal openSeal(long loadId) {
    return loads.openSeal(loadId);
  }

  @Override
  public TransferChunk exportLoadRows(
      long loadId, IndexOrder order, KeyInterval interval, int byteLimit) {
    List<SegmentFile> files = retainLoadFiles(loadId, order, interval);
    try {
      return new ChunkExporter(
              SegmentIndex.EMPTY.addRun(Slice.ofAll(files, 0)),
              List.of(),
              VersionFilter.ALL,
              Retention.ALL)
          .exportChunk(interval, byteLimit);
    } finally {
      files.forEach(SegmentFile::release);
    }
  }

  @Override
  public void scanLoadRows(
      long loadId, IndexOrder order, KeyInterval interval, BiPredicate<Key, Boolean> visitor) {
    List<SegmentFile> files = retainLoadFiles(loadId, order, interval);
    try {
      VersionCursor cursor =
          VersionCursor.mergeSegments(
              files.stream().map(SegmentFile::getSegment).toList(), interval);
      while (cursor.advance()) {
        if (!visitor.test(Key.of(cursor.row, 0), Rows.isRetraction(cursor.getVersion()))) {
          return;
        }
      }
    } finally {
      files.forEach(SegmentFile::release);
    }
  }

  private List<SegmentFile> retainLoadFiles(long loadId, IndexOrder order, KeyInterval interval) {
    return loads.retainSealedFiles(
        loadId,
        order,
        interval,
        sealed ->
            sealed.getRun(order).stream()
                .filter(file -> Slice.of(file, 0).getBounds().overlaps(interval))
                .toList());
  }

  @Override
  public CompletableFuture<DetachedRun> storeDetachedRun(IndexOrder order, TransferChunk chunk) {
    List<Slice> slices = new ArrayList<>();
    return directory
        .runTask(() -> slices.addAll(chunk.writeSlices(directory)))
        .thenApply(_ -> new DetachedRun(order, slices));
  }

  @Override
  public void publishRuns(List<DetachedRun> runs, long timestamp) {
    for (IndexOrder order : IndexOrder.values()) {
      List<Slice> slices =
          runs.stream()
              .filter(run -> run.order == order)
              .flatMap(run -> run.slices.stream())
              .map(slice -> new Slice(slice.file(), slice.firstRow(), slice.rowLimit(), timestamp))
              .toList();
      if (!slices.isEmpty()) {
        states.importSlices(order, slices, Retention.ALL);
      }
    }
    compactor.requestCompaction();
  }

  @Override
  public void discardLoads(LongPredicate isOpen) {
    loads.discardLoads(isOpen);
  }

  @Override
  public void close() {
    batchMemory.close();
    manifestFile.stopRepairs();
    directory.close();
    states.close();
    checkpointer.close();
    loads.close();
    releaseLoadFiles();
  }

  @Override
  public Statistics getStatistics() {
    long currentBytes = 0;
    long historyBytes = 0;
    long rowCount = 0;
    double weightedDepth = 0;
    try (LsmView view = openLsmView()) {
      for (IndexOrder order : IndexOrder.values()) {
        for (Partition partition : view.getIndex(order).getPartitions()) {
          currentBytes += partition.slices().stream().mapToLong(Slice::getByteCount).sum();
          rowCount += partition.getRowCount();
          weightedDepth += (double) partition.getDepth() * partition.getRowCount();
        }
        historyBytes +=
            view.getIndex(order).getHistory().stream()
                .mapToLong(entry -> entry.slice().getByteCount())
                .sum();
      }
    }
    return new Statistics(
        currentBytes,
        historyBytes,
        countMemtableBytes(true),
        weightedDepth / Math.max(1, rowCount),
        compactor.getCompactedRowCount());
  }

  @Override
  public void setReclaimableBytes(LongSupplier reclaimableBytes) {
    loads.setReclaimableBytes(reclaimableBytes);
  }

  @Override
  public void setLoadThreadLimit(IntSupplier threadLimit) {
    loads.setMergeThreadLimit(threadLimit);
  }

  @Override
  public void setClusterVersion(IntSupplier activeVersion) {
    directory.setClusterVersion(activeVersion);
  }

  @Override
  public void setTermProviders(TermProvider flushProvider, TermProvider compactionProvider) {
    checkpointer.setTermProvider(flushProvider);
    compactor.setTermProvider(compactionProvider);
  }

  @Override
  public void setBackfillSource(TermBackfill.Source source, int byteLimit) {
    compactor.setBackfillSource(source, byteLimit);
  }

  @Override
  public void setDiskAccount(DiskAccount account) {
    account.setCompactionBytes(compactor::getLargestPartitionBytes);
    directory.setDiskAccount(account);
  }

  @Override
  public void setCompactionAdmission(LongPredicate admission) {
    compactor.setAdmission(admission);
  }

  /** Returns the current state, whose files must not be read. */
  StoreState peekState() {
    return states.peekState();
  }

  private LsmView openLsmView() {
    return new LsmView(states.retainState(), spiller);
  }

  /** Adds the slices that {@code selector} takes from those of the chunk, or writes itself. */
  private CompletableFuture<Void> importChunk(
      IndexOrder order,
      TransferChunk chunk,
      BiFunction<List<Slice>, RunWriter, List<Slice>> selector) {
    StateManager.Task task = states.beginImport(order);
    return directory
        .runTask(() -> {
          List<Slice> slices = chunk.writeSlices(directory);
          RunWriter writer =
              new RunWriter(directory, "imported", segmentRowCount, true)
                  .withTerms(SliceTerms.of(slices));
          try {
            states.installImport(task, selector.apply(slices, writer), chunk.retention());
          } finally {
            slices.forEach(slice -> slice.file().release());
            writer.finish().forEach(SegmentFile::release);
          }
        })
        .whenComplete((_, _) -> states.endTask(task))
        .thenRun(compactor::requestCompaction);
  }

  private long countMemtableBytes(boolean includesFrozen) {
    long byteCount = 0;
    for (OrderState order : states.peekState().orders()) {
      byteCount += order.active().getView().getByteCount();
      if (includesFrozen) {
        byteCount += order.frozen().getByteCount();
      }
    }
    return byteCount;
  }
}
