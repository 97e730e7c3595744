package org.nunatak.query.text;

import com.google.common.base.Throwables;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.lexicon.ShardDigest;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The index of a prefix of each lexicon shard on this node. One thread changes it, and must call
 * {@link #closeFiles} after any failure. Any thread may read its current {@link IndexVersion}.
 */
final class TextIndex {
  private static final Logger LOGGER = LoggerFactory.getLogger(TextIndex.class);

  /** The approximate heap size of a batch and its segment, for each byte of the batch. */
  private static final int HEAP_FACTOR = 3;

  /** An index over its limit shrinks to this share of it. */
  private static final double SHRINK_FACTOR = 0.9;

  private final Lexicon lexicon;
  private final Path directory;
  private final int batchBytes;
  private final MemoryAccount memory;
  private final Runnable stepListener;
  private @Nullable IndexFiles openFiles;
  private volatile IndexVersion current = IndexVersion.createEmpty();
  private volatile long fileBytes;

  /**
   * @param batchBytes the size of the terms from which one segment is built
   * @param stepListener is called every few milliseconds of a change, and may block or throw
   */
  TextIndex(
      Lexicon lexicon,
      Path directory,
      int batchBytes,
      MemoryAccount memory,
      Runnable stepListener) {
    this.lexicon = lexicon;
    this.directory = directory;
    this.batchBytes = batchBytes;
    this.memory = memory;
    this.stepListener = stepListener;
  }

  /** Returns the current version, which the caller closes. Thread-safe. */
  IndexVersion acquireVersion() {
    IndexVersion version = current;
    while (!version.reader().tryIncRef()) {
      version = current;
    }
    return version;
  }

  /** Thread-safe. */
  long getFileBytes() {
    return fileBytes;
  }

  /** Thread-safe. */
  long countUnindexedTerms(BitSet shards) {
    long[] termCounts = current.prefixes().termCounts();
    return shards.stream()
        .mapToLong(shard -> Math.max(0, lexicon.getTermCount(shard) - termCounts[shard]))
        .sum();
  }

  /** Estimates the size of the files once they cover {@code shards}. */
  double estimateFileBytes(BitSet shards) {
    return fileBytes * (1 + countUnindexedTerms(shards) / (1.0 + current.prefixes().countTerms()));
  }

  long countUncommittedTerms() {
    return openFiles == null
        ? 0
        : current.prefixes().countTerms() - openFiles.getCommittedPrefixes().countTerms();
  }

  /** Opens the last commit, unless the files are open. Deletes them if they are unreadable. */
  void openStoredFiles() throws IOException {
    if (openFiles == null && Files.isDirectory(directory)) {
      try {
        var _ = getFiles();
      } catch (IOException | RuntimeException failure) {
        Throwables.throwIfInstanceOf(failure, CancellationException.class);
        // The checksums differ between releases, so another format looks like damage.
        LOGGER.info(
            "rebuilding the text index from the lexicon, as is usual after an upgrade or a rollback;"
                + " no data is lost, and searches are slower meanwhile");
        LOGGER.debug("the stored text index cannot be opened", failure);
        deleteFiles();
      }
    }
  }

  private IndexFiles getFiles() throws IOException {
    IndexFiles files = openFiles;
    if (files == null) {
      files = IndexFiles.openFiles(directory, stepListener);
      openFiles = files;
      publishVersion(files, files.getCommittedPrefixes(), new AtomicLongArray(TermIds.SHARD_COUNT));
    }
    return files;
  }

  /** Indexes one batch of new terms of {@code shards}, and returns false if there are none. */
  boolean addSegment(BitSet shards) throws IOException {
    return addSegment(shards, _ -> Long.MAX_VALUE);
  }

  /** Like the other form, and extends each shard to at most its {@code termCountLimit}. */
  boolean addSegment(BitSet shards, IntToLongFunction termCountLimit) throws IOException {
    if (countUnindexedTerms(shards) == 0) {
      return false;
    }
    IndexFiles files = getFiles();
    ShardPrefixes prefixes = current.prefixes().createCopy();
    long dropCount = lexicon.getDropCount();
    files.addSegment(buildSegment(shards, prefixes, termCountLimit));
    boolean hasNewTerms = prefixes.countTerms() > current.prefixes().countTerms();
    publishVersion(files, prefixes, current.copyValidations(dropCount));
    return hasNewTerms;
  }

  /**
   * Like {@link #addSegment}, and passes the segment to {@code listener} before the index covers
   * it.
   */
  void addSharedSegment(BitSet shards, Consumer<SharedSegment> listener) throws IOException {
    IndexFiles files = getFiles();
    ShardPrefixes start = current.prefixes();
    ShardPrefixes end = start.createCopy();
    long dropCount = lexicon.getDropCount();
    List<SharedSegment.Piece> pieces =
        files.encodeSegment(buildSegment(shards, end, _ -> Long.MAX_VALUE));
    SharedSegment segment =
        new SharedSegment(
            new SharedSegment.Description(
                ThreadLocalRandom.current().nextLong(),
                shards.stream().toArray(),
                start,
                end,
                files.getFrequentWords().getSnapshot().copyList(),
                pieces.size()),
            pieces);
    listener.accept(segment);
    files.addSegment(segment);
    publishVersion(files, end, current.copyValidations(dropCount));
  }

  /**
   * Returns whether the segment of another node continues this index, with terms that the lexicon
   * has.
   */
  boolean canImportSegment(SharedSegment.Description segment) {
    return Arrays.stream(segment.shards())
        .allMatch(shard ->
            segment.start().getDigest(shard).equals(current.prefixes().getDigest(shard))
                && lexicon
                    .computeDigest(shard, segment.end().termCounts()[shard])
                    .equals(segment.end().getDigest(shard)));
  }

  /** Adds the segment of another node, or returns false unless {@link #canImportSegment}. */
  boolean importSegment(SharedSegment segment) throws IOException {
    IndexFiles files = getFiles();
    long dropCount = lexicon.getDropCount();
    if (!canImportSegment(segment.description())) {
      return false;
    }
    ShardPrefixes prefixes = current.prefixes().createCopy();
    Arrays.stream(segment.description().shards())
        .forEach(shard -> prefixes.setDigest(shard, segment.description().end().getDigest(shard)));
    memory.forceSetBytes(files.getHeapBytes() + 2 * segment.getByteCount());
    files.addSegment(segment);
    publishVersion(files, prefixes, current.copyValidations(dropCount));
    return true;
  }

  /** Returns the number of indexed terms of each shard. The caller must not change it. */
  long[] getTermCounts() {
    return current.prefixes().termCounts();
  }

  private InvertedSegment buildSegment(
      BitSet shards, ShardPrefixes prefixes, IntToLongFunction termCountLimit) throws IOException {
    SegmentBuilder builder = new SegmentBuilder(getFiles().getFrequentWords());
    addBatch(
        IndexBatch.readTerms(lexicon, shards, prefixes, termCountLimit, batchBytes, stepListener),
        builder);
    return builder.buildSegment(stepListener);
  }

  private void addBatch(IndexBatch batch, SegmentBuilder builder) throws IOException {
    memory.forceSetBytes(getFiles().getHeapBytes() + HEAP_FACTOR * batch.getByteCount());
    batch.addDocuments(builder, stepListener);
  }

  /** Makes the current version survive a restart. */
  void commitVersion() throws IOException {
    if (openFiles != null && openFiles.getWriter().hasUncommittedChanges()) {
      openFiles.commitDocuments(current.prefixes());
      fileBytes = openFiles.measureFileBytes();
    }
  }

  /** Removes all other shards than {@code shards}. */
  void retainShards(BitSet shards) throws IOException {
    BitSet otherShards = listLongerShards(0);
    otherShards.andNot(shards);
    removeShards(otherShards);
  }

  /** Removes those of {@code shards} that differ from the lexicon, so they are indexed again. */
  void removeInvalidShards(BitSet shards) throws IOException {
    removeShards(current.findInvalidShards(lexicon, shards));
  }

  private void removeShards(BitSet shards) throws IOException {
    if (shards.isEmpty()) {
      return;
    }
    IndexFiles files = getFiles();
    ShardPrefixes prefixes = current.prefixes().createCopy();
    for (int shard : shards.stream().toArray()) {
      long firstHash = (long) shard * TermBytes.HASHES_PER_SHARD;
      files
          .getWriter()
          .deleteDocuments(
              NumericDocValuesField.newSlowRangeQuery(
                  Tokens.HASH_FIELD, firstHash, firstHash + TermBytes.HASHES_PER_SHARD - 1));
      prefixes.setDigest(shard, ShardDigest.EMPTY);
    }
    applyDeletions(files, prefixes);
  }

  private void applyDeletions(IndexFiles files, ShardPrefixes prefixes) throws IOException {
    files.getWriter().forceMergeDeletes();
    publishVersion(files, prefixes, new AtomicLongArray(TermIds.SHARD_COUNT));
    commitVersion();
  }

  /** Keeps only {@code shards}, and of those the oldest terms that fit {@code byteLimit}. */
  void shrinkFiles(BitSet shards, long byteLimit) throws IOException {
    try {
      retainShards(shards);
      if (fileBytes > byteLimit) {
        commitVersion();
      }
      while (fileBytes > byteLimit) {
        long termCount = Longs.max(current.prefixes().termCounts());
        truncateShards((long) (SHRINK_FACTOR * termCount * byteLimit / fileBytes));
      }
    } catch (IOException failure) {
      LOGGER.info("deleting the text index, which cannot shrink: {}", failure.toString());
      deleteFiles();
    }
  }

  private void truncateShards(long termCount) throws IOException {
    long dropCount = lexicon.getDropCount();
    BitSet shards = listLongerShards(termCount);
    removeInvalidShards(shards);
    ShardPrefixes prefixes = current.prefixes().createCopy();
    shards.stream()
        .filter(shard -> prefixes.termCounts()[shard] > 0)
        .forEach(shard -> prefixes.setDigest(shard, lexicon.computeDigest(shard, termCount)));
    // After a drop, the new digests may be those of other terms than the indexed ones.
    if (termCount == 0 || dropCount != lexicon.getDropCount()) {
      deleteFiles();
      return;
    }
    IndexFiles files = getFiles();
    files
        .getWriter()
        .deleteDocuments(
            NumericDocValuesField.newSlowRangeQuery(
                Tokens.COUNTER_FIELD, Tokens.getFirstCounterValue(termCount), Long.MAX_VALUE));
    applyDeletions(files, prefixes);
  }

  /** Deletes the index, so that it is built again. */
  void deleteFiles() throws IOException {
    closeFiles();
    if (Files.isDirectory(directory)) {
      MoreFiles.deleteDirectoryContents(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    fileBytes = 0;
  }

  /** Leaves an empty version, and the last commit on disk. Running searches continue. */
  void closeFiles() {
    IndexVersion previous = current;
    current = IndexVersion.createEmpty();
    IOUtils.closeWhileHandlingException(previous, openFiles);
    openFiles = null;
    memory.forceSetBytes(0);
  }

  private void publishVersion(
      IndexFiles files, ShardPrefixes prefixes, AtomicLongArray validatedEpochs)
      throws IOException {
    DirectoryReader reader;
    // Opening a reader runs the pending merges, whose results only the next reader has.
    do {
      IndexVersion previous = current;
      reader =
          previous.reader() instanceof DirectoryReader previousReader
              ? DirectoryReader.openIfChanged(previousReader)
              : null;
      reader = reader == null ? DirectoryReader.open(files.getWriter()) : reader;
      current =
          new IndexVersion(
              reader, prefixes, files.getFrequentWords().getSnapshot(), validatedEpochs);
      previous.close();
    } while (!reader.isCurrent());
    fileBytes = files.measureFileBytes();
    memory.forceSetBytes(files.getHeapBytes());
  }

  /** Returns the shards with more than {@code termCount} indexed terms. */
  private BitSet listLongerShards(long termCount) {
    BitSet shards = new BitSet();
    for (int shard = 0; shard < TermIds.SHARD_COUNT; shard++) {
      shards.set(shard, current.prefixes().termCounts()[shard] > termCount);
    }
    return shards;
  }
}
