package org.nunatak.query.access;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.nunatak.cluster.Futures;
import org.nunatak.cluster.Keyspace;
import org.nunatak.cluster.RangeMap;
import org.nunatak.cluster.Span;
import org.nunatak.expression.Deadline;
import org.nunatak.gateway.RangeReader;
import org.nunatak.query.access.SpanMessages.Counts;
import org.nunatak.query.access.SpanMessages.Estimates;
import org.nunatak.query.access.SpanMessages.Request;
import org.nunatak.query.access.SpanMessages.Samples;
import org.nunatak.replica.LocalRead;
import org.nunatak.storage.IndexOrder;
import org.nunatak.storage.Key;
import org.nunatak.storage.KeyInterval;

/** Reads the keys that this node serves from its store, and the others from their replicas. */
public final class ClusterSource implements StatementSource {

  private final SpanOperations operations;
  private final LocalRead read;
  private final LocalSource localSource;
  private final RangeMap rangeMap;
  private final Deadline deadline;
  private final StarCache subjectStars = new StarCache();
  private final StarCache objectStars = new StarCache();
  private final AtomicLong messageCount = new AtomicLong();

  /** The answer for one span. */
  record SpanResult<T>(Span span, T value) {}

  public ClusterSource(
      SpanOperations operations, LocalRead read, RangeMap rangeMap, Deadline deadline) {
    this.operations = operations;
    this.read = read;
    this.localSource = new LocalSource(read);
    this.rangeMap = rangeMap;
    this.deadline = deadline;
  }

  /** Returns the number of replies received from other nodes. */
  public long getMessageCount() {
    return messageCount.get();
  }

  @Override
  public boolean isLocal() {
    return servesOrder(IndexOrder.SPO) && servesOrder(IndexOrder.POS);
  }

  @Override
  public RowReader openReader(IndexOrder order) {
    return servesOrder(order)
        ? localSource.openReader(order)
        : new ClusterReader(this, order, Star.NONE);
  }

  @Override
  public RowReader openStarReader(IndexOrder order, Star star) {
    if (servesOrder(order)) {
      return localSource.openReader(order);
    }
    ClusterReader reader = new ClusterReader(this, order, star);
    if (order == IndexOrder.SPO) {
      return new StarReader(reader, subjectStars, order, star);
    }
    return star.followedPredicate() == Star.NO_PREDICATE
        ? reader
        : new StarReader(reader, objectStars, order, star);
  }

  @Override
  public long[] estimateRowCounts(IndexOrder order, Prefixes prefixes) {
    return servesOrder(order)
        ? localSource.estimateRowCounts(order, prefixes)
        : estimateRemoteRowCounts(order, prefixes);
  }

  @Override
  public long estimateRowCount(IndexOrder order, List<KeyInterval> intervals) {
    return Futures.await(requestRowCount(order, intervals));
  }

  @Override
  public CompletableFuture<Long> requestRowCount(IndexOrder order, List<KeyInterval> intervals) {
    List<Span> spans = cutIntervals(Keyspace.of(order), intervals);
    if (servesSpans(spans)) {
      return localSource.requestRowCount(order, intervals);
    }
    deadline.checkActive();
    return operations
        .estimate
        .read(
            read.getTimestamp(),
            spans,
            group -> Request.create(Prefixes.EMPTY_PREFIX, group, 0, 0, Star.NONE),
            deadline.getRemaining())
        .thenApply(parts -> {
          messageCount.addAndGet(parts.size());
          return parts.stream()
              .flatMap(part -> part.response().counts().stream())
              .mapToLong(counts -> counts.rowCounts()[0])
              .sum();
        });
  }

  @Override
  public List<Key> sampleKeys(IndexOrder order, List<KeyInterval> intervals, int count) {
    return KeySample.mergeSamples(readSamples(order, intervals, count), count);
  }

  /** Returns up to {@code count} evenly spaced keys of each range of {@code order}, sorted. */
  public List<Key> sampleRanges(IndexOrder order, int count) {
    return readSamples(order, List.of(KeyInterval.ALL), count).stream()
        .flatMap(sample -> sample.keys().stream())
        .toList();
  }

  private List<KeySample> readSamples(IndexOrder order, List<KeyInterval> intervals, int count) {
    List<SpanResult<KeySample>> results =
        readSpans(
            operations.sample,
            SpanHandlers::sampleKeys,
            cutIntervals(Keyspace.of(order), intervals),
            _ -> new Request(List.of(), 0, count, Star.NONE),
            Samples::samples);
    return Lists.transform(results, SpanResult::value);
  }

  private long[] estimateRemoteRowCounts(IndexOrder order, Prefixes prefixes) {
    long[] rowCounts = new long[prefixes.count()];
    for (SpanResult<Counts> result :
        readSpans(
            operations.estimate,
            SpanHandlers::estimateRowCounts,
            coverPrefixes(Keyspace.of(order), prefixes, 0),
            group -> Request.create(prefixes, group, 0, 0, Star.NONE),
            Estimates::counts)) {
      Counts counts = result.value();
      for (int i = 0; i < counts.rowCounts().length; i++) {
        rowCounts[counts.firstIndex() + i] += counts.rowCounts()[i];
      }
    }
    return rowCounts;
  }

  SpanOperations getOperations() {
    return operations;
  }

  LocalSource getLocalSource() {
    return localSource;
  }

  private boolean servesOrder(IndexOrder order) {
    return read.getServedSpans().containsAll(Keyspace.of(order));
  }

  boolean servesSpans(List<Span> spans) {
    for (Span span : spans) {
      if (!servesSpan(span)) {
        return false;
      }
    }
    return true;
  }

  private boolean servesSpan(Span span) {
    return read.getServedSpans().contains(span);
  }

  /** Returns one span per range that holds keys of the prefixes from {@code firstIndex} on. */
  List<Span> coverPrefixes(Keyspace keyspace, Prefixes prefixes, int firstIndex) {
    List<Span> spans = new ArrayList<>();
    Key position = Key.MIN;
    for (int index = firstIndex; index < prefixes.count(); ) {
      Key start = Comparators.max(position, prefixes.getStart(index));
      position = rangeMap.findRange(keyspace, start).span().getEnd();
      Key end = prefixes.getEnd(prefixes.findFirstStartingFrom(position) - 1);
      spans.add(Span.of(keyspace, start, Comparators.min(position, end)));
      index = prefixes.findFirstEndingAfter(position);
    }
    return spans;
  }

  /** Returns {@code intervals}, cut at the range boundaries. */
  List<Span> cutIntervals(Keyspace keyspace, List<KeyInterval> intervals) {
    List<Span> spans = new ArrayList<>();
    for (KeyInterval interval : intervals) {
      Span span = new Span(keyspace, interval);
      rangeMap.findRanges(span).forEach(range -> spans.add(range.span().intersect(span)));
    }
    return spans;
  }

  /**
   * Answers sorted, disjoint spans with one message per remote node, and the local ones on this
   * thread meanwhile. Returns the answers in key order; a span may have been cut into several.
   */
  <Q, R, T> List<SpanResult<T>> readSpans(
      RangeReader.Operation<Q, R> operation,
      RangeReader.Handler<Q, R> handler,
      List<Span> spans,
      Function<List<Span>, Q> createRequest,
      Function<R, List<T>> getSpanValues) {
    deadline.checkActive();
    List<Span> localSpans = new ArrayList<>();
    List<Span> remoteSpans = new ArrayList<>();
    spans.forEach(span -> (servesSpan(span) ? localSpans : remoteSpans).add(span));
    CompletableFuture<List<RangeReader.Part<R>>> replies =
        remoteSpans.isEmpty()
            ? CompletableFuture.completedFuture(List.of())
            : operation.read(
                read.getTimestamp(), remoteSpans, createRequest, deadline.getRemaining());
    List<RangeReader.Part<R>> parts = new ArrayList<>();
    if (!localSpans.isEmpty()) {
      R response = handler.handle(read, localSpans, createRequest.apply(localSpans));
      parts.add(new RangeReader.Part<>(localSpans, response));
    }
    List<RangeReader.Part<R>> remoteParts = Futures.await(replies);
    messageCount.addAndGet(remoteParts.size());
    parts.addAll(remoteParts);
    List<SpanResult<T>> results = new ArrayList<>(spans.size());
    for (RangeReader.Part<R> part : parts) {
      List<T> values = getSpanValues.apply(part.response());
      for (int i = 0; i < part.spans().size(); i++) {
        results.add(new SpanResult<>(part.spans().get(i), values.get(i)));
      }
    }
    results.sort(Comparator.comparing(result -> result.span().getStart()));
    return results;
  }
}
