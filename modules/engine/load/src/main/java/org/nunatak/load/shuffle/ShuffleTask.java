package org.nunatak.load.shuffle;

import com.google.common.collect.Comparators;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.load.protocol.NodeCalls;
import org.nunatak.load.shuffle.ShuffleMethods.Page;
import org.nunatak.load.shuffle.ShuffleMethods.PageRequest;
import org.nunatak.load.shuffle.ShuffleMethods.Request;
import org.nunatak.load.shuffle.ShuffleMethods.Source;
import org.nunatak.load.shuffle.ShuffleMethods.Task;
import org.nunatak.load.write.BulkWriters;
import org.nunatak.load.write.SegmentStager;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.RetryPolicy;
import org.nunatak.protocol.Span;
import org.nunatak.runtime.Deadline;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.SegmentReader;
import org.nunatak.storage.segment.Segment;

/** Merges the rows that all sources have in one span, a page at a time, and stages the result. */
final class ShuffleTask {
  /** A page may wait behind those of all other tasks, on a slow node. */
  private static final Duration PAGE_TIMEOUT = Duration.ofMinutes(2);

  /** Each page costs its source a seek in every run. */
  private static final int MIN_PAGE_BYTES = 4 << 10;

  private static final int MAX_PAGE_BYTES = 2 << 20;

  private final BulkWriters writers;
  private final Task task;
  private final Deadline deadline;
  private final int pageBytes;

  ShuffleTask(BulkWriters writers, Task task, Deadline deadline) {
    this.writers = writers;
    this.task = task;
    this.deadline = deadline;
    // Half of the memory holds the current and the next page of each source.
    pageBytes =
        Math.clamp(
            writers.getMergerBytes() / 4 / task.sources().size(), MIN_PAGE_BYTES, MAX_PAGE_BYTES);
  }

  /** Blocks until all segments are staged. */
  List<ReceiptSequence> stageRows() {
    deadline.checkActive();
    Gateway gateway = writers.getGateway();
    Span span = task.span();
    SegmentStager stager =
        new SegmentStager(
            writers,
            task.request().loadId(),
            task.request().shuffleId(),
            span.keyspace(),
            deadline,
            rowCount -> {
              writers.acquireMergedRows(rowCount);
              deadline.checkActive();
            });
    List<PageStream> streams = task.sources().stream().map(PageStream::new).toList();
    for (Key start = span.getStart(); start.compareTo(span.getEnd()) < 0; ) {
      List<Segment> pages = new ArrayList<>();
      Key end = span.getEnd();
      for (PageStream stream : streams) {
        Segment page = stream.awaitPage(start);
        if (page.getRowCount() > 0) {
          pages.add(page);
        }
        end = Comparators.min(end, stream.pageEnd);
      }
      stager.addRows(new SegmentReader(pages, new KeyInterval(start, end)), task.omitsUnchanged());
      start = end;
    }
    return ReceiptSequence.combineReceipts(
        stager.finishStaging(), gateway.getClusterState().getRangeMap());
  }

  /** The pages of one source. It requests each while the previous one is merged. */
  private final class PageStream {
    private final Request request;
    private @Nullable Segment page;
    private Key pageEnd = task.span().getStart();
    private CompletableFuture<Page> nextPage;

    PageStream(Source source) {
      request = new Request(task.request().loadId(), task.request().shuffleId(), source);
      nextPage = requestPage();
    }

    /** Returns the page that covers {@code key}, which is at most {@link #pageEnd}. */
    Segment awaitPage(Key key) {
      if (page == null || key.equals(pageEnd)) {
        Page received = Futures.await(nextPage, deadline);
        page =
            new Segment(
                MemorySegment.ofArray(received.segment()),
                "page of node " + request.source().nodeId());
        pageEnd = received.end();
        if (pageEnd.compareTo(task.span().getEnd()) < 0) {
          nextPage = requestPage();
        }
        // The reader pays for a page. If its source waited, the most throttled node would pace all.
        writers.acquireMergedRows(page.getRowCount());
      }
      return page;
    }

    private CompletableFuture<Page> requestPage() {
      Span remainder = Span.of(task.span().keyspace(), pageEnd, task.span().getEnd());
      return NodeCalls.callNode(
          writers.getGateway(),
          request.source().nodeId(),
          ShuffleMethods.READ_PAGE,
          new PageRequest(request, remainder, pageBytes),
          PAGE_TIMEOUT,
          RetryPolicy.BULK,
          deadline);
    }
  }
}
