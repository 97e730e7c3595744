package org.nunatak.load.write;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.jena.sys.JenaSystem;
import org.nunatak.gateway.Gateway;
import org.nunatak.load.parse.ParseBudget;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.SystemEnvironment;
import org.nunatak.runtime.WorkAccount;
import org.nunatak.runtime.WorkClass;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.shacl.ShapeService;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.segment.SegmentEncoder;

/** Creates the {@link BulkWriter}s of one node, which share its threads, memory and rate. */
public final class BulkWriters implements AutoCloseable {
  static {
    // Jena's class initializers deadlock if two threads are the first to use it.
    JenaSystem.init();
  }

  /** The quads per second that a load may always process, on all of its nodes together. */
  public static final long DEFAULT_GUARANTEED_RATE = 750_000;

  /** The approximate CPU time for parsing, encoding and sorting a quad. */
  private static final int NANOS_PER_ADDED_QUAD = 1000;

  /** A retracted quad is usually read from a replica, and so only sorted. */
  private static final int NANOS_PER_RETRACTED_QUAD = 300;

  private static final int NANOS_PER_MERGED_ROW = 50;

  private static final int MIN_RUN_QUAD_COUNT = 4096;
  private static final int QUAD_BYTES = IndexOrder.COLUMN_COUNT * Long.BYTES;

  /** The unsorted quads of all writers together may fill at least this many runs. */
  private static final int MIN_PENDING_RUN_COUNT = 2;

  /** A merge of this many runs is permitted with any memory limit. */
  static final int MIN_MERGE_WIDTH_LIMIT = 512;

  /** Twice the block buffers of one run in a merge, since pages take the other half. */
  private static final int MERGE_BYTES_PER_RUN = 32 << 10;

  private static final int SERVING_MERGE_THREAD_COUNT = 2;

  private final Gateway gateway;
  private final ShapeService shapes;
  private final Disk directory;
  private final long memoryByteLimit;
  private final MemoryAccount account;
  private final DocumentEncoder documentEncoder;
  private final int sorterCount;
  private final int runQuadCount;
  private final long totalPendingQuadLimit;
  private final ExecutorService sortExecutor;
  private final ExecutorService mergeExecutor;
  private final Semaphore sortPermits;
  private final ThreadLocal<QuadSorter> sorters = ThreadLocal.withInitial(QuadSorter::new);
  private final WorkAccount workAccount;
  private final AtomicLong nextFileNumber = new AtomicLong();

  /** The open writers. */
  private final Map<BulkWriter, Double> rateShares = new ConcurrentHashMap<>();

  private long guaranteedRate = DEFAULT_GUARANTEED_RATE;

  /**
   * Empties {@code scratchDirectory}, which it uses exclusively. Sorting takes two thirds of {@code
   * memoryByteLimit}; the rest is for parsers. All of it is reserved while a writer is open.
   */
  public BulkWriters(Gateway gateway, Disk scratchDirectory, long memoryByteLimit) {
    this.gateway = gateway;
    shapes = new ShapeService(gateway);
    directory = scratchDirectory;
    directory.listNames().forEach(directory::delete);
    this.memoryByteLimit = memoryByteLimit;
    account = gateway.getMemory().openRequest(ParseBudget.LOAD_USER);
    workAccount = gateway.getBackgroundScheduler().getAccount(WorkClass.LOAD);
    documentEncoder = new DocumentEncoder(gateway, memoryByteLimit / 3);
    int coreCount = Runtime.getRuntime().availableProcessors();
    sorterCount = Math.clamp(Math.min(Math.ceilDiv(coreCount, 3), memoryByteLimit >> 25), 1, 8);
    long bytesPerQuad =
        (long) sorterCount * (QuadSorter.BYTES_PER_QUAD + QUAD_BYTES)
            + MIN_PENDING_RUN_COUNT * QUAD_BYTES;
    runQuadCount =
        Math.clamp(
            memoryByteLimit * 2 / 3 / bytesPerQuad,
            MIN_RUN_QUAD_COUNT,
            SegmentEncoder.TARGET_ROW_COUNT);
    totalPendingQuadLimit =
        (long) MIN_PENDING_RUN_COUNT * runQuadCount
            + Math.max(0, memoryByteLimit * 2 / 3 - bytesPerQuad * runQuadCount) / QUAD_BYTES;
    sortPermits = new Semaphore(sorterCount, true);
    sortExecutor = LoadThreads.createPool("load-sort-", sorterCount);
    mergeExecutor = LoadThreads.createPool("load-merge-", getMergerCount());
  }

  public BulkWriter createWriter() {
    RunFile file = new RunFile(directory, createFileName(".runs"));
    BulkWriter writer = new BulkWriter(this, file);
    rateShares.put(writer, 1.0);
    updateShares();
    return writer;
  }

  /** Returns the directory for files of {@link #createFileName}, which a restart deletes. */
  public Disk getScratchDirectory() {
    return directory;
  }

  /** Returns the size of the sorted runs of all open writers. */
  public long sumRunBytes() {
    return rateShares.keySet().stream().mapToLong(BulkWriter::getRunByteCount).sum();
  }

  public String createFileName(String extension) {
    return nextFileNumber.getAndIncrement() + extension;
  }

  /** Sets the quads per second that a load always gets, on all of its nodes together. */
  public synchronized void setGuaranteedRate(long quadsPerSecond) {
    guaranteedRate = quadsPerSecond;
    updateShares();
  }

  /** Blocks until the scheduler permits adding {@code quadCount} quads, or retracting them. */
  void acquireQuads(long quadCount, boolean areRetracted) {
    workAccount.acquireNanos(
        quadCount * (areRetracted ? NANOS_PER_RETRACTED_QUAD : NANOS_PER_ADDED_QUAD));
  }

  /** Blocks until the scheduler permits merging {@code rowCount} rows of one order. */
  public void acquireMergedRows(long rowCount) {
    workAccount.acquireNanos(rowCount * NANOS_PER_MERGED_ROW);
  }

  public Gateway getGateway() {
    return gateway;
  }

  /** Returns the service through which all of this node's writes commit. */
  public ShapeService getShapes() {
    return shapes;
  }

  public DocumentEncoder getDocumentEncoder() {
    return documentEncoder;
  }

  /** Returns the number of unsorted quads at which a writer must sort them. */
  int getPendingQuadLimit() {
    return Math.clamp(
        totalPendingQuadLimit / Math.max(1, rateShares.size()), MIN_RUN_QUAD_COUNT, runQuadCount);
  }

  /** Waits for an idle sorter and then runs {@code task} with it in the background. */
  CompletableFuture<Void> startSort(Consumer<QuadSorter> task) {
    sortPermits.acquireUninterruptibly();
    return CompletableFuture.runAsync(() -> task.accept(sorters.get()), sortExecutor)
        .whenComplete((_, _) -> sortPermits.release());
  }

  /** Returns the number of runs that one merge may read at a time. */
  int getMergeWidthLimit() {
    return Math.clamp(
        getMergerBytes() / MERGE_BYTES_PER_RUN, MIN_MERGE_WIDTH_LIMIT, Integer.MAX_VALUE);
  }

  /** Returns the memory of one merge, which sorting no longer needs by then. */
  public long getMergerBytes() {
    return memoryByteLimit * 2 / 3 / getMergerCount();
  }

  public int getMergerCount() {
    return Math.clamp(memoryByteLimit >> 24, 1, Runtime.getRuntime().availableProcessors());
  }

  /** Returns the threads with which this node's replicas may merge staged segments now. */
  public int getMergeThreadLimit() {
    // One background thread stays free for flushes and compactions.
    return gateway.getOverloadController().isServingClients()
        ? SERVING_MERGE_THREAD_COUNT
        : SystemEnvironment.BACKGROUND_THREAD_COUNT - 1;
  }

  public Executor getMergeExecutor() {
    return mergeExecutor;
  }

  void updateRateShare(BulkWriter writer, double share) {
    rateShares.replace(writer, share);
    updateShares();
  }

  void releaseWriter(BulkWriter writer) {
    rateShares.remove(writer);
    updateShares();
  }

  private synchronized void updateShares() {
    double sum = rateShares.values().stream().mapToDouble(Double::doubleValue).sum();
    double rateShare = sum == 0 ? 1 : Math.min(1, sum);
    // Each row is merged on the node that has sorted it, and then with the rows of other nodes.
    int nanosPerQuad = NANOS_PER_ADDED_QUAD + 2 * IndexOrder.values().length * NANOS_PER_MERGED_ROW;
    workAccount.setGuaranteedCores(rateShare * guaranteedRate * nanosPerQuad / 1e9);
    account.forceSetBytes(rateShares.isEmpty() ? 0 : memoryByteLimit);
  }

  @Override
  public void close() {
    documentEncoder.close();
    sortExecutor.shutdown();
    mergeExecutor.shutdown();
  }
}
