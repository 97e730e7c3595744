package org.nunatak.storage.read;

import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;

/** An immutable view of a store, which keeps its files until it is closed. Thread-safe. */
public interface StoreView extends AutoCloseable {
  /**
   * Encoded versions.
   *
   * @param end the exclusive end of the keys covered, never between the versions of one key
   */
  record VersionChunk(byte[] data, Key end) {}

  /**
   * Opens a cursor over the statements that are visible at {@code snapshot}.
   *
   * @throws org.nunatak.runtime.StoreException if compaction has collected the snapshot
   */
  StatementCursor openCursor(IndexOrder order, long snapshot);

  StoredTermReader openTermReader();

  /**
   * Returns a view whose cursors and estimates include {@code rows}, and that closes them. It must
   * be closed before this view.
   */
  StoreView openPreview(SealedRows rows);

  /** Returns the timestamp of the newest version of {@code key} up to {@code snapshot}, or 0. */
  long getLastChange(IndexOrder order, Key key, long snapshot);

  /**
   * Returns a test of whether a commit in (after, through] wrote the statement with an SPO key,
   * which is at the start of its argument. The test is not thread-safe. It throws {@code
   * SNAPSHOT_COLLECTED} if the answer depends on the collected base snapshot of a replacement.
   *
   * @param replacements at least those of the interval that concern the tested statements
   */
  Predicate<long[]> createChangeTest(
      long afterTimestamp, long throughTimestamp, List<GraphReplacement> replacements);

  /**
   * Encodes the net change between two readable snapshots, for a prefix of {@code interval} with at
   * most {@code keyLimit} written keys. Each row is an add or a retraction without a timestamp.
   */
  VersionChunk exportDifferences(
      IndexOrder order,
      KeyInterval interval,
      long afterTimestamp,
      long throughTimestamp,
      int keyLimit);

  /** A statement, as its SPO key, that has appeared or disappeared. */
  record Difference(Key quad, boolean isAdded) {}

  /**
   * Lazily returns the statements of {@code interval} that are present at exactly one of the two
   * timestamps and pass {@code quadFilter}.
   */
  Stream<Difference> streamDifferences(
      IndexOrder order,
      KeyInterval interval,
      long afterTimestamp,
      long throughTimestamp,
      Predicate<long[]> quadFilter);

  /** Encodes the versions in (after, through] for a prefix of {@code interval}. */
  VersionChunk exportVersions(
      IndexOrder order,
      KeyInterval interval,
      long afterTimestamp,
      long throughTimestamp,
      int byteLimit);

  /**
   * Like {@link #exportVersions}, for {@code StatementStore.importVersions}. Omits the versions
   * that only named snapshots need.
   */
  TransferChunk exportChunk(
      IndexOrder order,
      KeyInterval interval,
      long afterTimestamp,
      long throughTimestamp,
      int byteLimit);

  /**
   * Like {@link #exportChunk}, but includes the versions of named snapshots, and does not refuse
   * timestamps below {@link #getCollectedTimestamp}. The caller must know that compaction has not
   * removed versions that it needs.
   */
  TransferChunk exportRemainingVersions(
      IndexOrder order,
      KeyInterval interval,
      long afterTimestamp,
      long throughTimestamp,
      int byteLimit);

  /**
   * Returns whether a key column of a remaining version after {@code afterTimestamp} passes {@code
   * idFilter}. Compaction may have raised older versions beyond that timestamp.
   */
  boolean containsId(
      IndexOrder order, KeyInterval interval, long afterTimestamp, LongPredicate idFilter);

  /** Returns the oldest snapshot that can be read for all keys. */
  long getCollectedTimestamp();

  /** Returns the size of the versions that only named snapshots need, by the last one that does. */
  Map<Long, Long> getRetainedBytesBySnapshot();

  /**
   * Estimates the number of statements in {@code interval} without scanning it. The result is exact
   * for compacted data, and 0 only if a snapshot of the newest versions has no statement there.
   */
  long estimateRowCount(IndexOrder order, KeyInterval interval);

  /** Estimates the number of distinct prefixes of one or two key columns in {@code interval}. */
  long estimatePrefixCount(IndexOrder order, KeyInterval interval, int prefixLength);

  /** Estimates the stored size of {@code interval} without scanning it. */
  long estimateByteCount(IndexOrder order, KeyInterval interval);

  /** Returns up to {@code count} sorted stored keys that cut {@code interval} into equal parts. */
  List<Key> sampleKeys(IndexOrder order, KeyInterval interval, int count);

  @Override
  void close();
}
