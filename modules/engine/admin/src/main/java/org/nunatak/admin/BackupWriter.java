package org.nunatak.admin;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.nunatak.protocol.Keyspace;
import org.nunatak.runtime.StoreException;
import org.nunatak.term.TermBatch;

/** Streams what one snapshot holds beyond an earlier backup. */
final class BackupWriter {
  private final AdminReads reads;
  private final StatementReader statementReader;
  private final TermReader termReader;

  BackupWriter(AdminReads reads, StatementReader statementReader, TermReader termReader) {
    this.reads = reads;
    this.statementReader = statementReader;
    this.termReader = termReader;
  }

  /** Fails unless a backup of this cluster can extend {@code base}. */
  void checkBase(BackupContents base) {
    long clusterId = reads.getGateway().getClusterId();
    long baseClusterId = base.manifest().clusterId();
    if (baseClusterId != clusterId && baseClusterId != BackupManifest.EMPTY.clusterId()) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "the earlier backup is of cluster %d, but this is cluster %d; use another directory"
              .formatted(baseClusterId, clusterId));
    }
    if (!termReader.hasPrefixes(base.termDigests())) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "the earlier backup has terms that this cluster lacks or stores under other IDs, as after"
              + " a recovery or a start from copied data directories; use another directory");
    }
  }

  void writeBackup(long snapshot, BackupManifest base, OutputStream output) throws IOException {
    BackupStream.writeHeader(output);
    Consumer<BackupFrame> sink = frame -> writeFrame(frame, output);
    int parallelism = reads.getParallelism();

    long[] termCounts = termReader.countTerms(snapshot);
    // A replica that is behind the base's source still holds every term of this snapshot.
    Arrays.setAll(termCounts, shard -> Math.max(termCounts[shard], base.termCounts()[shard]));
    // A term may take 1/32 of the heap, so only one worker at a time holds a long one.
    Object longTermLock = new Object();
    AdminReads.runInParallel(
        IntStream.range(0, termCounts.length).boxed().toList(),
        parallelism,
        shard -> {
          for (long index = base.termCounts()[shard]; index < termCounts[shard]; ) {
            index += writeTerms(snapshot, shard, index, termCounts[shard], longTermLock, sink);
          }
        });

    Set<String> baseHashes = new HashSet<>(base.segmentHashes());
    Queue<String> hashes = new ConcurrentLinkedQueue<>();
    AdminReads.runInParallel(
        reads.getRangeSpans(Keyspace.SPO),
        parallelism,
        span ->
            statementReader.readSegments(
                snapshot,
                span,
                segment -> {
                  BackupFrame.Statements frame = new BackupFrame.Statements(segment);
                  String hash = frame.computeHash();
                  hashes.add(hash);
                  if (!baseHashes.contains(hash)) {
                    sink.accept(frame);
                  }
                }));
    sink.accept(
        new BackupFrame.End(
            new BackupManifest(
                reads.getGateway().getClusterId(),
                reads.toTimestamp(snapshot),
                termCounts,
                List.copyOf(hashes))));
  }

  /** Writes a non-empty prefix of the terms [firstIndex, endIndex), and returns its length. */
  private int writeTerms(
      long snapshot,
      int shard,
      long firstIndex,
      long endIndex,
      Object longTermLock,
      Consumer<BackupFrame> sink) {
    TermBatch terms =
        termReader.readTerms(snapshot, shard, new TermReader.Request(firstIndex, endIndex, false));
    if (terms.getCount() > 0) {
      sink.accept(new BackupFrame.Terms(shard, firstIndex, terms));
      return terms.getCount();
    }
    synchronized (longTermLock) {
      TermBatch longTerm =
          termReader.readTerms(snapshot, shard, new TermReader.Request(firstIndex, endIndex, true));
      sink.accept(new BackupFrame.Terms(shard, firstIndex, longTerm));
      return longTerm.getCount();
    }
  }

  private static void writeFrame(BackupFrame frame, OutputStream output) {
    byte[] bytes = BackupStream.encodeFrame(frame);
    try {
      synchronized (output) {
        output.write(bytes);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
