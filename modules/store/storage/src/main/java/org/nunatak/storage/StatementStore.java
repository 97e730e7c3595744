package org.nunatak.storage;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.VerifiableFiles;
import org.nunatak.storage.file.StoreDamage;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.GraphReplacement;
import org.nunatak.storage.read.StoreView;
import org.nunatak.storage.read.TransferChunk;
import org.nunatak.storage.row.Retention;
import org.nunatak.storage.row.VersionBatch;
import org.nunatak.storage.staging.DetachedRun;
import org.nunatak.storage.staging.OpenedSeal;
import org.nunatak.storage.staging.Replacement;
import org.nunatak.storage.staging.SealCoverage;
import org.nunatak.storage.staging.StagedSegments;

/**
 * All statement versions on one node. Ranges are cluster metadata and unknown here.
 *
 * <p>A version is (key, timestamp, add or retract), and the store is a set of them: adding one
 * twice changes nothing, and they may arrive in any timestamp order. One thread calls the methods
 * unless noted; none of its calls waits for the disk. A restart returns to the last checkpoint, and
 * the caller then repeats the later calls from its write-ahead log.
 */
public interface StatementStore extends StoreMaintenance, VerifiableFiles, AutoCloseable {
  /** Adds the versions of {@code batch}, which the caller may then reuse. */
  void addVersions(VersionBatch batch);

  /** Removes every version now in {@code interval}. */
  void dropInterval(IndexOrder order, KeyInterval interval);

  /**
   * Allows compaction to drop versions that no snapshot of {@code retention} can see. Every key
   * that has a version here must already have all its versions up to the watermark. A snapshot that
   * an earlier call has excluded stays excluded.
   */
  void limitRetention(Retention retention);

  /** Calls {@link #limitRetention} without named snapshots. */
  default void setWatermark(long timestamp) {
    limitRetention(Retention.startAt(timestamp));
  }

  /** Returns the oldest snapshot that stays exact through the next flush or compaction. */
  long getOldestTimestamp();

  /** Returns an immutable view of everything added so far. Cheap and thread-safe. */
  StoreView openView();

  /**
   * Makes the effect of all earlier calls, and of no later one, durable together with {@code
   * metadata}, but not before {@code prerequisite} completes. At most one checkpoint runs at a
   * time.
   */
  CompletableFuture<Void> checkpoint(byte[] metadata, CompletableFuture<Void> prerequisite);

  /** Returns the metadata of the checkpoint that was recovered, or null for a new store. */
  byte @Nullable [] getRecoveredMetadata();

  /**
   * Durably replaces the metadata of the recovered checkpoint, before any other checkpoint. A new
   * store gets an empty one. Blocking.
   */
  void replaceRecoveredMetadata(byte[] metadata);

  /**
   * Deletes the files that a crash left behind, once the caller has accepted the recovered state.
   * Those of loads stay. Blocking.
   */
  void deleteUnusedFiles();

  /**
   * Like {@link #deleteUnusedFiles}, for the files of loads. They may belong to a missing or
   * damaged seal, so the caller must know that no publication depends on one. Blocking.
   */
  void deleteUnusedLoadFiles();

  /**
   * Returns the damage that the recovery, a read or a verification has found. The store lacks the
   * files that the recovery could not open, so the caller must ask before it serves a read or
   * starts a checkpoint. Damage in a sealed load counts from its publication on.
   */
  StoreDamage findDamage();

  /**
   * Removes every version in the intervals of {@code damage}, and the unsealed loads that use its
   * files.
   */
  void dropDamage(StoreDamage damage);

  /** Returns whether a checkpoint would release a significant amount of memory or disk space. */
  boolean needsCheckpoint();

  /** Returns the heap of the memtables, including those that are being flushed. */
  long getMemtableBytes();

  /** Returns whether the caller must stop adding versions until a checkpoint completes. */
  boolean isFull();

  /**
   * Adds the versions of a chunk from {@link StoreView#exportChunk}. A checkpoint covers them if it
   * starts after the result completes.
   */
  CompletableFuture<Void> importVersions(IndexOrder order, TransferChunk chunk);

  /**
   * Like {@link #importVersions}, for a chunk with all versions of the keys from {@code start}.
   * Local statements whose retraction the source has collected are retracted at the chunk's named
   * snapshots and watermark. No local version is removed.
   */
  CompletableFuture<Void> reconcileVersions(IndexOrder order, Key start, TransferChunk chunk);

  /** Stores a segment of a load, invisible to readers. Idempotent and thread-safe. */
  CompletableFuture<Void> stageSegment(
      long loadId, long segmentId, long runId, IndexOrder order, byte[] data);

  default CompletableFuture<Void> stageSegment(
      long loadId, long segmentId, IndexOrder order, byte[] data) {
    return stageSegment(loadId, segmentId, StagedSegments.NO_RUN_ID, order, data);
  }

  /** Deletes the segments of one run of a load, unless its seal has begun. Thread-safe. */
  void discardStagedRun(long loadId, long runId);

  StagedSegments listStagedSegments(long loadId);

  /** Returns the verified bytes of a staged segment. A seal keeps those that it lists. */
  CompletableFuture<byte[]> readStagedSegment(long loadId, long segmentId);

  /**
   * Merges and warms exactly the listed segments of a load, discards its others and makes the
   * result durable regardless of checkpoints. Fails if one is missing. A later call may list
   * further segments; the earlier seal stays valid until that one completes. Idempotent and
   * thread-safe.
   */
  CompletableFuture<Void> sealLoad(
      long loadId, long[] segmentIds, SealCoverage coverage, @Nullable Replacement replacement);

  default CompletableFuture<Void> sealLoad(long loadId, long[] segmentIds) {
    return sealLoad(loadId, segmentIds, SealCoverage.ALL, null);
  }

  /**
   * Returns an SPO key in {@code interval} that the sealed load retracts and that has changed
   * according to {@link StoreView#createChangeTest}, or null. Blocking and thread-safe.
   */
  @Nullable Key findCollision(
      long loadId,
      KeyInterval interval,
      long afterTimestamp,
      long throughTimestamp,
      List<GraphReplacement> replacements);

  /**
   * Adds the rows of a sealed load at {@code timestamp}; an add wins over a retraction of the same
   * key. Returns false, and discards the load, if it is not sealed here.
   */
  boolean publishLoad(long loadId, long timestamp);

  /**
   * Returns whether {@link #publishLoad} has just added all rows that the load has in {@code
   * interval}.
   */
  boolean hasPublishedRows(long loadId, IndexOrder order, KeyInterval interval);

  /** Returns the bounds of the files that {@link #publishLoad} has just added. Reads no file. */
  List<KeyInterval> listPublishedBounds(long loadId, IndexOrder order);

  /** Returns the coverage of each sealed and unpublished load, by its ID. */
  Map<Long, SealCoverage> listSeals();

  /** Returns null unless the load is unpublished, and has an intact seal. Thread-safe. */
  @Nullable OpenedSeal openSeal(long loadId);

  /**
   * Encodes the rows that a sealed load has in a prefix of {@code interval}. Fails with {@code
   * WRONG_NODE} unless the load is unpublished and its seal covers {@code interval}. Blocking and
   * thread-safe.
   */
  TransferChunk exportLoadRows(long loadId, IndexOrder order, KeyInterval interval, int byteLimit);

  /**
   * Like {@link #exportLoadRows}, but passes each key, and whether it is retracted, to {@code
   * visitor} until that returns false.
   */
  void scanLoadRows(
      long loadId, IndexOrder order, KeyInterval interval, BiPredicate<Key, Boolean> visitor);

  /** Stores a chunk from {@link #exportLoadRows}, which a restart does not recover. Thread-safe. */
  CompletableFuture<DetachedRun> storeDetachedRun(IndexOrder order, TransferChunk chunk);

  /** Adds the rows of {@code runs}, which do not overlap, at {@code timestamp}. */
  void publishRuns(List<DetachedRun> runs, long timestamp);

  /** Deletes the staged data of every unpublished load that {@code isOpen} rejects. */
  void discardLoads(LongPredicate isOpen);

  @Override
  void close();
}
