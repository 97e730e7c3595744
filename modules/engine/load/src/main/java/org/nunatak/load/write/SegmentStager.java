package org.nunatak.load.write;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntConsumer;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.bulk.BulkCommits.Receipt;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.SegmentReader;
import org.nunatak.storage.segment.SegmentEncoder;
import org.nunatak.storage.segment.SegmentFormat;
import org.nunatak.storage.segment.TermProvider;
import org.nunatak.storage.segment.TermSectionEncoder;
import org.nunatak.term.TermBatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Encodes the ascending rows of one index order, and stages them in a load. Not thread-safe. */
public final class SegmentStager {
  /** Encoding continues while this many segments are sent, which hides the pauses of a replica. */
  private static final int MAX_PENDING_SEGMENT_COUNT = 2;

  private static final int MAX_FETCHED_TERM_BYTES = 3 * TermSectionEncoder.REQUEST_BYTES;
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentStager.class);

  private final Gateway gateway;
  private final long loadId;
  private final long runId;
  private final Keyspace keyspace;
  private final Deadline deadline;
  private final IntConsumer segmentListener;
  private final boolean storesTerms;
  private final int termByteLimit;
  private final SegmentCutter cutter;
  private final List<Receipt> receipts = new ArrayList<>();
  private final Deque<CompletableFuture<Receipt>> pendingReceipts = new ArrayDeque<>();
  private long nextSegmentId = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE / 2);

  /**
   * {@code segmentListener} gets the row count of each segment before it is sent. It may block or
   * throw.
   */
  public SegmentStager(
      BulkWriters writers,
      long loadId,
      long runId,
      Keyspace keyspace,
      Deadline deadline,
      IntConsumer segmentListener) {
    gateway = writers.getGateway();
    // The terms of the pending segments and of the current one are on the heap.
    termByteLimit =
        (int) Math.min(writers.getMergerBytes() / 4, TermSectionEncoder.MAX_SECTION_BYTES);
    this.loadId = loadId;
    this.runId = runId;
    this.keyspace = keyspace;
    this.deadline = deadline;
    this.segmentListener = segmentListener;
    boolean isCompact =
        gateway.getTransport().getClusterVersion().getActiveVersion()
            >= SegmentFormat.COMPACT_CLUSTER_VERSION;
    storesTerms =
        keyspace == Keyspace.SPO
            && gateway.getTermResolver().getTermAttachments().needsStoredTerms();
    cutter =
        new SegmentCutter(
            new SegmentEncoder(false, isCompact), this::findRangeEnd, this::stageSegment);
  }

  /** See {@link SegmentCutter#addRows}. */
  public void addRows(SegmentReader reader, boolean omitsUnchanged) {
    cutter.addRows(reader, omitsUnchanged);
  }

  /** Returns the receipts in key order, with consecutive segment IDs. */
  public List<Receipt> finishStaging() {
    cutter.finishSegment();
    awaitReceipts(0);
    return receipts;
  }

  private Key findRangeEnd(Key key) {
    return gateway.getClusterState().getRangeMap().findRange(keyspace, key).span().getEnd();
  }

  private void stageSegment(byte[] segment, int rowCount, Key firstKey, Key lastKey) {
    segmentListener.accept(rowCount);
    byte[] data =
        storesTerms
            ? TermSectionEncoder.addTerms(segment, this::fetchTerms, termByteLimit)
            : segment;
    awaitReceipts(MAX_PENDING_SEGMENT_COUNT - 1);
    ReplicaDiskSpace.checkReserve(gateway);
    Span span = Span.of(keyspace, firstKey, Span.ofKey(keyspace, lastKey).getEnd());
    pendingReceipts.add(
        gateway.getBulkCommits().stageSegment(loadId, nextSegmentId++, runId, span, data));
  }

  private TermBatch fetchTerms(long[] ids, KeyInterval keys) {
    try {
      return Futures.await(
          gateway.getTermResolver().getTermAttachments().fetchTerms(ids, MAX_FETCHED_TERM_BYTES),
          deadline);
    } catch (StoreException failure) {
      deadline.checkActive();
      LOGGER.warn("load {} stores rows without their terms: {}", loadId, failure.getMessage());
      return TermProvider.NONE.findTerms(ids, keys);
    }
  }

  private void awaitReceipts(int remainingCount) {
    while (pendingReceipts.size() > remainingCount) {
      receipts.add(Futures.await(pendingReceipts.remove(), deadline));
    }
  }
}
