package org.nunatak.load.service;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.apache.jena.graph.NodeFactory;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.Snapshot;
import org.nunatak.load.encode.QuadEncoder;
import org.nunatak.load.parse.InvalidLineHandler;
import org.nunatak.load.parse.RdfParser;
import org.nunatak.load.parse.RdfSource;
import org.nunatak.load.protocol.LoadMethods.Part;
import org.nunatak.load.protocol.LoadMethods.PartResult;
import org.nunatak.load.protocol.LoadMethods.Samples;
import org.nunatak.load.protocol.LoadMethods.SessionProgress;
import org.nunatak.load.protocol.LoadMethods.StagedData;
import org.nunatak.load.write.BulkWriter;
import org.nunatak.load.write.BulkWriters;
import org.nunatak.load.write.GraphScanner;
import org.nunatak.load.write.Retries;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.IndexOrder;
import org.nunatak.term.TermBatch;

/** The parts that one loader has sent to this node. Thread-safe. */
final class LoadSession implements AutoCloseable {
  private static final Duration SNAPSHOT_TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_PENDING_BATCH_COUNT = 5;
  private static final int MAX_INVALID_LINE_BYTES = 96 << 20;

  private final Gateway gateway;
  private final BulkWriter writer;
  private final long startNanos = System.nanoTime();
  private final LongAdder quadCount = new LongAdder();
  private volatile long lastContactNanos = startNanos;
  private volatile String phase = "parsing";
  private volatile long loadId;

  /** Keeps the retracted versions readable until the load is validated. */
  private @Nullable Snapshot retractionSnapshot;

  private boolean isClosed;

  LoadSession(BulkWriters writers) {
    gateway = writers.getGateway();
    writer = writers.createWriter();
  }

  /** Interns the new terms whenever there are {@code internTermCount}, and at the end. */
  PartResult addPart(Part part, InputStream input, QuadEncoder encoder, int internTermCount)
      throws IOException {
    LongAdder partQuadCount = new LongAdder();
    LongAdder invalidLineCount = new LongAdder();
    ByteArrayOutputStream invalidLines = new ByteArrayOutputStream();
    InvalidLineHandler skipLine =
        (message, data, start, end) -> {
          if (invalidLines.size() > MAX_INVALID_LINE_BYTES) {
            throw new StoreException(
                StoreException.Code.LIMIT_EXCEEDED,
                message + "; too many lines are invalid to skip them");
          }
          invalidLineCount.increment();
          invalidLines.writeBytes(
              ("# " + message.replaceAll("[\r\n]", " ") + "\n").getBytes(StandardCharsets.UTF_8));
          invalidLines.write(data, start, end - start);
          invalidLines.write('\n');
        };
    List<long[]> pendingQuads = new ArrayList<>();
    RdfParser.parseDocument(
        input,
        part.source(),
        batch -> {
          pendingQuads.add(encoder.encodeKnownTerms(batch));
          partQuadCount.add(batch.getCount() / IndexOrder.COLUMN_COUNT);
          if (encoder.hasNewTerms(internTermCount)
              || pendingQuads.size() == MAX_PENDING_BATCH_COUNT) {
            addQuads(pendingQuads, encoder);
          }
        },
        part.skipsInvalidLines() ? skipLine : null);
    addQuads(pendingQuads, encoder);
    return new PartResult(partQuadCount.sum(), invalidLineCount.sum(), invalidLines.toByteArray());
  }

  private void addQuads(List<long[]> pendingQuads, QuadEncoder encoder) {
    encoder.resolveNewTerms(pendingQuads);
    for (long[] quads : pendingQuads) {
      writer.addQuads(quads, quads.length / IndexOrder.COLUMN_COUNT);
      quadCount.add(quads.length / IndexOrder.COLUMN_COUNT);
    }
    pendingQuads.clear();
  }

  void retractGraph(@Nullable String graphIri, InternBatcher dictionary, GraphScanner scanner) {
    RdfSource.checkAbsolute("graph", graphIri);
    long graphId =
        graphIri == null
            ? IndexOrder.DEFAULT_GRAPH
            : dictionary
                .internTerms(TermBatch.fromNodes(List.of(NodeFactory.createURI(graphIri))))[0];
    Snapshot snapshot = Retries.awaitWithRetries(() -> gateway.openSnapshot(SNAPSHOT_TIMEOUT));
    synchronized (this) {
      if (isClosed || retractionSnapshot != null) {
        snapshot.close();
        throw new StoreException(
            StoreException.Code.CANCELLED, "the session is closed or already replaces a graph");
      }
      retractionSnapshot = snapshot;
    }
    scanner.scanGraph(
        graphId,
        snapshot.getTimestamp(),
        quads -> writer.retractQuads(quads, quads.length / IndexOrder.COLUMN_COUNT));
  }

  Samples sort() {
    Samples samples = new Samples(writer.finishSorting());
    phase = "sorted";
    return samples;
  }

  StagedData stage(long stagedLoadId) {
    loadId = stagedLoadId;
    phase = "staging";
    // The group has prepared the ranges; this waits until the local range map shows them.
    Retries.awaitWithRetries(() -> gateway.getBulkCommits().prepareRanges(stagedLoadId, List.of()));
    StagedData stagedData =
        new StagedData(writer.stage(stagedLoadId), writer.getRetractionCheck(getBaseSnapshot()));
    phase = "staged";
    writer.close();
    return stagedData;
  }

  private synchronized long getBaseSnapshot() {
    return retractionSnapshot == null ? 0 : retractionSnapshot.getTimestamp();
  }

  SessionProgress getProgress() {
    return new SessionProgress(writer.getSortedRowCount(), writer.getStagedRowCount());
  }

  LoadStatus getStatus() {
    return new LoadStatus(
        loadId,
        phase,
        quadCount.sum(),
        Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
  }

  void recordContact() {
    lastContactNanos = System.nanoTime();
  }

  boolean isIdleFor(Duration timeout) {
    return System.nanoTime() - lastContactNanos > timeout.toNanos();
  }

  @Override
  public synchronized void close() {
    writer.close();
    if (retractionSnapshot != null && !isClosed) {
      retractionSnapshot.close();
    }
    isClosed = true;
  }
}
