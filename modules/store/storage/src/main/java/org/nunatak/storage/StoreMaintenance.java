package org.nunatak.storage;

import java.util.function.IntSupplier;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.nunatak.runtime.DiskAccount;
import org.nunatak.storage.compaction.TermBackfill;
import org.nunatak.storage.segment.TermProvider;

/** Observes and paces the background work of a store. Thread-safe. */
public interface StoreMaintenance {
  /**
   * The shape of a store, summed over its index orders.
   *
   * @param historyBytes the size of the versions that only old snapshots read
   * @param meanDepth the number of segment runs that a seek consults, weighted by rows
   * @param compactedRowCount the rows that compactions have read since the store was opened
   */
  record Statistics(
      long currentBytes,
      long historyBytes,
      long memtableBytes,
      double meanDepth,
      long compactedRowCount) {}

  Statistics getStatistics();

  /** Sets the number of background threads, at least 1, that may merge the segments of a load. */
  void setLoadThreadLimit(IntSupplier threadLimit);

  /** Sets the size of other data on the disk that shrinks as the merge of a load fills it. */
  void setReclaimableBytes(LongSupplier reclaimableBytes);

  /** Sets the account that the store shares with the other writers to its disk. */
  void setDiskAccount(DiskAccount account);

  /** Supplies the active cluster version. Until this call, the store writes its oldest formats. */
  void setClusterVersion(IntSupplier activeVersion);

  /**
   * Supplies the terms that flushes store with their SPO rows, and those that compactions add to
   * the terms of their inputs. The providers must not block.
   */
  void setTermProviders(TermProvider flushProvider, TermProvider compactionProvider);

  /** Lets compactions add up to {@code byteLimit} of terms to each SPO partition without any. */
  void setBackfillSource(TermBackfill.Source source, int byteLimit);

  /** Postpones each compaction for whose input size, in bytes, {@code admission} is false. */
  void setCompactionAdmission(LongPredicate admission);
}
