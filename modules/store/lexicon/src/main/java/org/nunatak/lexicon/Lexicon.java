package org.nunatak.lexicon;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.DiskAccount;
import org.nunatak.runtime.VerifiableFiles;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermSignature;

/**
 * The lexicon shards on one node. A shard is an append-only sequence of distinct terms, and the ID
 * of a term holds its shard and its index in that sequence, so replicas that intern the same
 * batches in the same order mint the same IDs.
 *
 * <p>One writer thread calls the methods that are not marked thread-safe; none of its calls waits
 * for a disk write. Thread-safe methods take no lock and see every completed {@link #intern}.
 */
public interface Lexicon extends VerifiableFiles, AutoCloseable {
  /** Returns the ID of each term, minting IDs for absent terms in batch order. */
  default long[] intern(TermBatch terms) {
    return intern(terms, SearchStarts.NONE);
  }

  /** Like the other form, for some or all of the terms that {@code starts} were found for. */
  long[] intern(TermBatch terms, SearchStarts starts);

  /**
   * Does most of the reading that interning {@code terms} needs, in advance, by advancing {@code
   * knownStarts}. Thread-safe.
   */
  SearchStarts findSearchStarts(TermBatch terms, SearchStarts knownStarts);

  /**
   * Records the ends of the shards before a lookup. Called after that lookup, the result gives the
   * starts for the terms that were absent. Thread-safe.
   */
  Supplier<SearchStarts> recordShardEnds();

  /** Empties a shard. Only a later checkpoint makes this durable. */
  void dropShard(int shard);

  /**
   * Keeps the first {@code termCount} terms of a longer shard. Only a later checkpoint makes this
   * durable. It reads only the kept terms of the file that holds the first removed one. No
   * checkpoint or merge may be running. Blocking.
   */
  void truncateShard(int shard, long termCount);

  /** Returns a number that changes whenever a shard is dropped. Thread-safe. */
  long getDropCount();

  /**
   * Returns the shards in which a read or a verification has found damage, until they are dropped.
   */
  BitSet findDamagedShards();

  /**
   * Returns whether the recovery lost a segment, so that some shards hold only a prefix of their
   * checkpoint.
   */
  boolean hasLostSegments();

  /**
   * Deletes the files that a crash left behind, once the caller has accepted the recovered state.
   * Blocking.
   */
  void deleteUnusedFiles();

  /**
   * Makes all earlier calls durable. After a crash, each shard holds a prefix of its sequence that
   * includes the last completed checkpoint. Checkpoints may overlap, and complete in order.
   */
  default CompletableFuture<Void> checkpoint() {
    return checkpoint(CompletableFuture.completedFuture(null));
  }

  /** Like the other form, but writes nothing before {@code prerequisite} has succeeded. */
  CompletableFuture<Void> checkpoint(CompletableFuture<Void> prerequisite);

  /** Returns whether a checkpoint would release a significant amount of memory. */
  boolean needsCheckpoint();

  /** Returns whether the memory limit is reached, so that interning should await a checkpoint. */
  boolean isFull();

  /** Sets the account that merges share with the other writers to the disk. Thread-safe. */
  void setDiskAccount(DiskAccount account);

  /**
   * Supplies the active cluster version. Until this call, the lexicon writes its oldest formats.
   */
  void setClusterVersion(IntSupplier activeVersion);

  /** Returns the ID of each term, or 0 for an absent one. Thread-safe. */
  default long[] findIds(TermBatch terms) {
    return findIds(terms, SearchStarts.NONE);
  }

  /** Like the other form, for some or all of the terms that {@code starts} were found for. */
  long[] findIds(TermBatch terms, SearchStarts starts);

  /**
   * Returns the terms of the longest prefix of the first {@code count} IDs that has at most {@code
   * byteLimit} bytes; an unknown ID gets an empty entry. Thread-safe.
   */
  TermBatch getTerms(long[] ids, int count, int byteLimit);

  /** Returns all terms of the first {@code count} IDs, which the caller knows to be small. */
  default TermBatch getTerms(long[] ids, int count) {
    return getTerms(ids, count, Integer.MAX_VALUE);
  }

  /** Receives the term of {@code id} at {@code index} of {@code terms}. */
  @FunctionalInterface
  interface TermVisitor {
    /** {@code terms} is null if the term is too long to be read. */
    void visitTerm(long id, @Nullable TermBatch terms, int index);
  }

  /**
   * Visits the terms of the first {@code count} IDs in order, and reads at most {@code byteLimit}
   * bytes at a time. Thread-safe.
   */
  default void visitTerms(long[] ids, int count, int byteLimit, TermVisitor visitor) {
    int idLimit = 256;
    for (int start = 0; start < count; ) {
      long[] partIds = Arrays.copyOfRange(ids, start, Math.min(count, start + idLimit));
      TermBatch terms = getTerms(partIds, partIds.length, byteLimit);
      if (terms.getCount() == 0) {
        visitor.visitTerm(ids[start++], null, 0);
      }
      for (int index = 0; index < terms.getCount(); index++) {
        visitor.visitTerm(ids[start++], terms, index);
      }
    }
  }

  /** Thread-safe. */
  long getTermCount(int shard);

  /**
   * Returns consecutive terms from {@code firstIndex}: at least one unless the shard ends there,
   * and no more once they reach {@code byteLimit} bytes. Thread-safe.
   */
  TermBatch readTerms(int shard, long firstIndex, int byteLimit);

  /** Returns the ID of the term with {@code signature}, or 0. Thread-safe. */
  long findId(TermSignature signature);

  /**
   * Returns the digest of the first {@code termCount} terms of {@code shard}, or of all its terms
   * if it has fewer. For a whole shard it reads no term, and otherwise those on the heap and at
   * most 1,023 others. A segment of version 2 stores no digests, so its terms are read once after
   * each start. Blocking and thread-safe.
   */
  ShardDigest computeDigest(int shard, long termCount);

  /**
   * Returns the files, oldest first. They hold all terms up to the last checkpoint. Thread-safe.
   */
  List<TermFile> listFiles();

  /**
   * Returns unverified bytes of a listed file, for a {@link TermFileSet}. Fails with {@code
   * WRONG_NODE} if it is no longer in use. Blocking and thread-safe.
   */
  byte[] readFile(long number, long offset, int byteCount);

  /**
   * Returns a chunk of a file with stored terms that continue some of {@code shards} from their
   * {@code firstIndexes}. If the extract of {@code position} no longer exists, it starts another
   * one. Returns null if less than {@code byteLimit} remains in runs from those indexes on; {@link
   * #readTerms} then has the remainder. Blocking and thread-safe.
   */
  @Nullable ExtractChunk readExtract(
      int[] shards, long[] firstIndexes, ExtractChunk.Position position, int byteLimit);

  /** Returns a new file for the chunks of one extract. */
  SegmentImport startImport();

  /**
   * Appends the terms of a completely written import, or returns false if it is damaged, does not
   * continue its shards, or follows an {@link #intern} into them without a checkpoint in between.
   */
  boolean addImport(SegmentImport segmentImport);

  /** Returns the stored size of a shard, with its indexes. Thread-safe. */
  long getByteCount(int shard);

  @Override
  void close();
}
