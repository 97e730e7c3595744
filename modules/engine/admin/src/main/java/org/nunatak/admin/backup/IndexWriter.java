package org.nunatak.admin.backup;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.nunatak.admin.StatementReader;
import org.nunatak.admin.TermReader;
import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.lexicon.ShardDigest;
import org.nunatak.protocol.Span;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.WorkAccount;
import org.nunatak.term.TermBatch;

/**
 * Backs up one span: the unit of work that one node does. Methods block and are thread-safe.
 *
 * @param frameListener runs after each frame that a task has read
 */
record IndexWriter(
    StatementReader statementReader,
    TermReader termReader,
    WorkAccount workAccount,
    Deadline deadline,
    Runnable frameListener) {
  // The approximate CPU time of scanning, encoding and hashing.
  private static final long NANOS_PER_ROW = 100;
  private static final long NANOS_PER_TERM_BYTE = 20;

  /**
   * Backs up {@code span} at {@code position} as the index {@code indexName}.
   *
   * @param bases the verified indexes whose frames need not be written again
   * @param termCounts the length of each shard of a lexicon span
   */
  record Task(
      long position, Span span, String indexName, List<IndexReference> bases, long[] termCounts) {}

  record Result(IndexReference index, long addedByteCount) {}

  /** The terms of {@code shard} after those of {@code start}, up to {@code endIndex}. */
  record TermInterval(int shard, ShardDigest start, long endIndex) {}

  /** A term may take 1/32 of the heap, so only one thread at a time holds a long one. */
  private static final Semaphore LONG_TERM_LOCK = new Semaphore(1);

  IndexWriter withRequest(Deadline requestDeadline, Runnable requestListener) {
    return new IndexWriter(
        statementReader, termReader, workAccount, requestDeadline, requestListener);
  }

  /** Returns the stored result if an earlier attempt has completed the task. */
  Result writeIndex(ObjectStore store, Task task) {
    Optional<FrameIndex> storedIndex = FrameIndex.FORMAT.adoptValue(store, task.indexName());
    if (storedIndex.isPresent()) {
      return createResult(task, storedIndex.get());
    }
    List<FrameReference> baseFrames =
        task.bases().stream().flatMap(base -> base.readFrames(store).stream()).toList();
    FrameWriter writer = new FrameWriter(store, task.indexName());
    FrameIndex index =
        task.span().isLexicon()
            ? writeShards(task, baseFrames, writer)
            : writeSegments(task, baseFrames, writer);
    if (task.bases().size() == 1 && index.frames().equals(baseFrames)) {
      return new Result(
          index.createReference(task.span(), task.bases().getFirst().objectName()), 0);
    }
    return createResult(
        task,
        index.frames().isEmpty()
            ? index
            : FrameIndex.FORMAT.computeIfAbsent(store, task.indexName(), () -> index));
  }

  /** Writes the terms of {@code interval}, and returns the digest through the last one. */
  ShardDigest writeTerms(
      long position, TermInterval interval, FrameWriter writer, Consumer<FrameReference> consumer) {
    ShardDigest digest = interval.start();
    while (digest.termCount() < interval.endIndex()) {
      TermInterval remainder = new TermInterval(interval.shard(), digest, interval.endIndex());
      List<FrameReference> frames = new ArrayList<>();
      digest = writeTermFrame(position, remainder, /* allowsLongTerm= */ false, writer, frames);
      if (frames.isEmpty()) {
        deadline.acquirePermits(LONG_TERM_LOCK, 1);
        try {
          digest = writeTermFrame(position, remainder, /* allowsLongTerm= */ true, writer, frames);
        } finally {
          LONG_TERM_LOCK.release();
        }
      }
      frames.forEach(consumer);
    }
    return digest;
  }

  private ShardDigest writeTermFrame(
      long position,
      TermInterval interval,
      boolean allowsLongTerm,
      FrameWriter writer,
      List<FrameReference> frames) {
    long firstIndex = interval.start().termCount();
    TermBatch terms =
        termReader.readTerms(
            position,
            interval.shard(),
            new TermReader.Request(firstIndex, interval.endIndex(), allowsLongTerm),
            deadline);
    if (terms.getCount() > 0) {
      frames.add(
          writer.addFrame(
              BackupStream.encodeFrame(new BackupFrame.Terms(interval.shard(), firstIndex, terms)),
              interval.shard(),
              terms.getByteCount()));
    }
    return interval.start().appendTerms(terms);
  }

  private static Result createResult(Task task, FrameIndex index) {
    return new Result(index.createReference(task.span(), task.indexName()), index.addedByteCount());
  }

  private FrameIndex writeShards(Task task, List<FrameReference> baseFrames, FrameWriter writer) {
    List<FrameReference> frames = new ArrayList<>(baseFrames);
    List<ShardDigest> digests = new ArrayList<>();
    for (int index = 0; index < task.termCounts().length; index++) {
      ShardDigest start =
          task.bases().isEmpty()
              ? ShardDigest.EMPTY
              : task.bases().getFirst().termDigests().get(index);
      digests.add(
          writeTerms(
              task.position(),
              new TermInterval(
                  task.span().getFirstShard() + index, start, task.termCounts()[index]),
              writer,
              frame -> {
                frames.add(frame);
                frameListener.run();
                workAccount.acquireNanos(frame.contentSize() * NANOS_PER_TERM_BYTE, deadline);
              }));
    }
    return new FrameIndex(writer.storeFrames(frames), digests, writer.getByteCount());
  }

  private FrameIndex writeSegments(Task task, List<FrameReference> baseFrames, FrameWriter writer) {
    Map<FrameReference.Hash, FrameReference> baseFramesByHash = new HashMap<>();
    baseFrames.forEach(frame -> baseFramesByHash.put(frame.hash(), frame));
    List<FrameReference> frames = new ArrayList<>();
    statementReader.readSegments(
        task.position(),
        task.span(),
        deadline,
        segment -> {
          byte[] encoded = BackupStream.encodeFrame(new BackupFrame.Statements(segment));
          FrameReference.Hash hash = FrameReference.Hash.computeHash(encoded, 0, encoded.length);
          FrameReference stored = baseFramesByHash.get(hash);
          frames.add(
              stored != null
                  ? stored
                  : writer.addFrame(
                      encoded, hash, FrameReference.NO_SHARD, StatementReader.countRows(segment)));
          frameListener.run();
          workAccount.acquireNanos(frames.getLast().contentSize() * NANOS_PER_ROW, deadline);
        });
    return new FrameIndex(writer.storeFrames(frames), List.of(), writer.getByteCount());
  }
}
