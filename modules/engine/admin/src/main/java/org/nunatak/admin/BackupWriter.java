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
import org.nunatak.term.TermIds;

/** Streams what one snapshot holds beyond an earlier backup. */
final class BackupWriter {
  private static final int MAX_PARALLELISM = 16;

  private final AdminReads reads;
  private final StatementReader statementReader;
  private final TermReader termReader;

  BackupWriter(AdminReads reads, StatementReader statementReader, TermReader termReader) {
    this.reads = reads;
    this.statementReader = statementReader;
    this.termReader = termReader;
  }

  /** Fails unless a backup of this cluster can extend {@code base}. */
  void checkBase(BackupManifest base) {
    long clusterId = reads.getGateway().getClusterId();
    if (base.termCounts().length != TermIds.SHARD_COUNT
        || (base.clusterId() != clusterId
            && base.clusterId() != BackupManifest.EMPTY.clusterId())) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "the earlier backup is of cluster %d, but this is cluster %d; use another directory"
              .formatted(base.clusterId(), clusterId));
    }
  }

  void writeBackup(long snapshot, BackupManifest base, OutputStream output) throws IOException {
    BackupStream.writeHeader(output);
    Consumer<BackupFrame> sink = frame -> writeFrame(frame, output);
    int parallelism =
        Math.min(reads.getGateway().getClusterState().getNodes().size() + 1, MAX_PARALLELISM);

    long[] termCounts = termReader.countTerms(snapshot);
    // A replica that is behind the base's source still holds every term of this snapshot.
    Arrays.setAll(termCounts, shard -> Math.max(termCounts[shard], base.termCounts()[shard]));
    AdminReads.runInParallel(
        IntStream.range(0, termCounts.length).boxed().toList(),
        parallelism,
        shard -> {
          for (long index = base.termCounts()[shard]; index < termCounts[shard]; ) {
            TermBatch terms = termReader.readTerms(snapshot, shard, index, termCounts[shard]);
            sink.accept(new BackupFrame.Terms(shard, index, terms));
            index += terms.getCount();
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
                reads.getGateway().getClusterId(), snapshot, termCounts, List.copyOf(hashes))));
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
