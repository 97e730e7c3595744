package org.nunatak.readcopy;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.nunatak.lexicon.TermSubset;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.DiskFile;
import org.nunatak.runtime.MappedFile;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;

/**
 * The files with the terms of copied columns. A mapping of a term and an ID never changes, so any
 * subset of them is valid at every snapshot. Thread-safe.
 */
final class ColumnTerms implements AutoCloseable {
  /** A file with terms of the shards from {@code firstShard} through {@code lastShard}. */
  record SubsetFile(
      String name,
      MappedFile mapping,
      TermSubset terms,
      int firstShard,
      int lastShard,
      int byteCount) {}

  /** The lookup of one ID takes about as long as a scan of this many bytes. */
  private static final int LOOKUP_BYTES = 1024;

  private final Disk directory;
  private final List<List<SubsetFile>> filesByShard =
      Stream.<List<SubsetFile>>generate(CopyOnWriteArrayList::new)
          .limit(TermIds.SHARD_COUNT)
          .toList();
  private final AtomicLong byteCount = new AtomicLong();
  private final AtomicLong fileCount = new AtomicLong();
  private final Consumer<Throwable> damageHandler;
  private volatile boolean isClosed;

  ColumnTerms(Disk directory, Consumer<Throwable> damageHandler) {
    this.directory = directory;
    this.damageHandler = damageHandler;
  }

  long getByteCount() {
    return byteCount.get();
  }

  /** Stores an encoded {@link TermSubset} and starts to read from it. Blocking. */
  SubsetFile addFile(byte[] bytes, int firstShard, int lastShard) {
    String name = fileCount.incrementAndGet() + ".terms";
    try (DiskFile output = directory.openFile(name)) {
      output.write(0, ByteBuffer.wrap(bytes));
      // Bounds how long a commit's fsync queues behind these writes.
      output.sync();
    }
    MappedFile mapping = directory.mapFileForRandomAccess(name);
    SubsetFile file =
        new SubsetFile(
            name,
            mapping,
            new TermSubset(mapping.getMemory(), name),
            firstShard,
            lastShard,
            bytes.length);
    byteCount.addAndGet(bytes.length);
    filesByShard.subList(firstShard, lastShard + 1).forEach(files -> files.add(file));
    if (isClosed) {
      close();
    }
    return file;
  }

  /** Stops counting {@code file} at once, and deletes it on {@code executor}. */
  void deleteFile(SubsetFile file, Executor executor) {
    byteCount.addAndGet(-file.byteCount());
    executor.execute(() -> {
      closeFile(file);
      directory.delete(file.name());
    });
  }

  /** Appends the term of the minted {@code id} to the unfinished term, if a file has it. */
  boolean copyTerm(long id, TermBatchBuilder target) {
    return searchFiles(TermIds.getShard(id), file -> file.terms().copyTerm(id, target));
  }

  /** Removes those of {@code ids} that a file other than {@code ignoredFiles} has. Blocking. */
  void removeStoredIds(TermIdSet ids, Set<SubsetFile> ignoredFiles) {
    if (ids.countIds() * LOOKUP_BYTES <= byteCount.get()) {
      ids.removeMatchingIds(id ->
          searchFiles(
              TermIds.getShard(id),
              file -> file.terms().containsId(id) && !ignoredFiles.contains(file)));
      return;
    }
    Set<SubsetFile> visitedFiles = new HashSet<>(ignoredFiles);
    for (int shard = 0; shard < TermIds.SHARD_COUNT; shard++) {
      searchFiles(
          shard,
          file -> {
            if (visitedFiles.add(file)) {
              file.terms().visitIds(ids::removeId);
            }
            return false;
          });
    }
  }

  /** Replaces each 0 in {@code ids} by the ID of that term, if a file has it. */
  void addIds(TermBatch terms, long[] ids) {
    for (int index = 0; index < ids.length && byteCount.get() > 0; index++) {
      if (ids[index] == TermIds.UNBOUND) {
        addId(terms, index, ids);
      }
    }
  }

  @Override
  public void close() {
    isClosed = true;
    filesByShard.forEach(files -> files.forEach(this::closeFile));
  }

  private void addId(TermBatch terms, int index, long[] ids) {
    int start = terms.getStart(index);
    long hash = TermBytes.computeHash(terms.data(), start, terms.getEnd(index));
    searchFiles(
        TermBytes.getShard(terms.data()[start], hash),
        file -> {
          ids[index] = file.terms().findId(terms, index, hash);
          return ids[index] != TermIds.UNBOUND;
        });
  }

  private synchronized void closeFile(SubsetFile file) {
    filesByShard
        .subList(file.firstShard(), file.lastShard() + 1)
        .forEach(files -> files.remove(file));
    file.mapping().close();
  }

  private boolean searchFiles(int shard, Predicate<SubsetFile> search) {
    for (SubsetFile file : filesByShard.get(shard)) {
      try {
        if (search.test(file)) {
          return true;
        }
      } catch (CorruptDataException | InternalError | IllegalStateException failure) {
        // A read of a file that is unmapped meanwhile throws IllegalStateException.
        if (file.mapping().getMemory().scope().isAlive()) {
          damageHandler.accept(failure);
        }
      }
    }
    return false;
  }
}
