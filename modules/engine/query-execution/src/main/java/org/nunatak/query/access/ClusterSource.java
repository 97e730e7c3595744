package org.nunatak.query.access;

import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.ReadCopies;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.RangeMap;
import org.nunatak.protocol.Span;
import org.nunatak.query.access.SpanMessages.Counts;
import org.nunatak.query.access.SpanMessages.Estimates;
import org.nunatak.query.access.SpanMessages.Request;
import org.nunatak.query.access.SpanMessages.Samples;
import org.nunatak.replica.LocalRead;
import org.nunatak.runtime.Deadline;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.term.TermBatch;

/**
 * Reads the keys that this node serves or has copied from its own files, and the others from their
 * replicas.
 */
public final class ClusterSource implements StatementSource {

  private final SpanOperations operations;
  private final long snapshot;
  private final LocalData local;
  private final @Nullable SeekSampler sampler;
  private final RangeMap rangeMap;
  private final Deadline deadline;
  private final Supplier<QueryStars> stars;
  private final LastSubjectRead lastSubjectRead = new LastSubjectRead();
  private final AtomicLong messageCount = new AtomicLong();

  /** The answer for one span. */
  record SpanResult<T>(Span span, T value) {}

  /** Creates a source that reports its first seeks to {@code copies}, unless that is null. */
  public ClusterSource(
      SpanOperations operations,
      LocalRead read,
      @Nullable LocalRead copyRead,
      @Nullable ReadCopies copies,
      RangeMap rangeMap,
      Deadline deadline) {
    this.operations = operations;
    this.snapshot = read.getTimestamp();
    this.local = new LocalData(read, copyRead);
    this.sampler = copies == null ? null : new SeekSampler(copies::recordLookup);
    this.rangeMap = rangeMap;
    this.deadline = deadline;
    this.stars = Suppliers.memoize(() -> new QueryStars(operations, snapshot));
  }

  /** Returns the number of replies received from other nodes. */
  public long getMessageCount() {
    return messageCount.get();
  }

  @Override
  public boolean isLocal() {
    return local.findStore(IndexOrder.SPO) != null && local.findStore(IndexOrder.POS) != null;
  }

  @Override
  public RowReader openReader(IndexOrder order) {
    LocalData.Store store = local.findStore(order);
    return addSampling(
        order,
        store != null
            ? store.source().openReader(order)
            : new ClusterReader(this, order, Star.NONE));
  }

  @Override
  public RowReader openStarReader(IndexOrder order, Star star, Supplier<List<FetchTree>> trees) {
    return local.findStore(order) != null
        ? openReader(order)
        : addSampling(
            order, new StarReader(this, new ClusterReader(this, order, star), order, star, trees));
  }

  private RowReader addSampling(IndexOrder order, RowReader reader) {
    return sampler != null && sampler.isActive()
        ? new SampledReader(reader, order, sampler)
        : reader;
  }

  LastSubjectRead getLastSubjectRead() {
    return lastSubjectRead;
  }

  QueryStars getStars() {
    return stars.get();
  }

  @Override
  public void startFetch(List<FetchTree.Task> tasks) {
    getStars().startTasks(Lists.transform(tasks, local::removeLocalLeaves), needsTerms());
  }

  /** Returns whether {@link #findIds} may be called, and can save time. */
  public boolean canFetchFromTerms() {
    return operations.taskRouter.isEnabled() && !isLocal();
  }

  /**
   * Looks up a few short {@code terms} that are neither inline nor templated, like a dictionary at
   * the snapshot. The lexicon's replicas start {@code tasks}, whose nodes are indexes in {@code
   * terms}.
   */
  public long[] findIds(TermBatch terms, List<FetchTree.Task> tasks) {
    return Futures.await(
        getStars().findIds(terms, tasks, needsTerms(), deadline.getRemaining()), deadline);
  }

  @Override
  public long[] estimateRowCounts(IndexOrder order, Prefixes prefixes) {
    LocalData.Store store = local.findStore(order);
    return store != null
        ? store.source().estimateRowCounts(order, prefixes)
        : estimateRemoteRowCounts(order, prefixes);
  }

  @Override
  public long estimateRowCount(IndexOrder order, List<KeyInterval> intervals) {
    return Futures.await(requestRowCount(order, intervals));
  }

  @Override
  public CompletableFuture<Long> requestRowCount(IndexOrder order, List<KeyInterval> intervals) {
    List<Span> spans = cutIntervals(Keyspace.of(order), intervals);
    LocalData.Store store = local.findStore(spans);
    if (store != null) {
      return store.source().requestRowCount(order, intervals);
    }
    deadline.checkActive();
    return operations
        .estimate
        .read(
            snapshot,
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
  public long estimateObjectCount(long predicate) {
    List<Span> spans =
        cutIntervals(Keyspace.POS, List.of(Prefixes.createInterval(new long[] {predicate})));
    return readSpans(
            operations.countObjects,
            SpanHandlers::estimateObjectCounts,
            spans,
            _ -> predicate,
            Longs::asList)
        .stream()
        .mapToLong(SpanResult::value)
        .sum();
  }

  @Override
  public List<Key> sampleKeys(IndexOrder order, List<KeyInterval> intervals, int count) {
    return IntervalSample.mergeSamples(readSamples(order, intervals, count), count);
  }

  /** Returns up to {@code count} evenly spaced keys of each range of {@code order}, sorted. */
  public List<Key> sampleRanges(IndexOrder order, int count) {
    return readSamples(order, List.of(KeyInterval.ALL), count).stream()
        .flatMap(sample -> sample.keys().stream())
        .toList();
  }

  private List<IntervalSample> readSamples(
      IndexOrder order, List<KeyInterval> intervals, int count) {
    List<SpanResult<IntervalSample>> results =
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

  /** Returns whether decoding an ID may take a message. */
  boolean needsTerms() {
    return !operations.termAttachments.isLexiconLocal();
  }

  LocalData getLocalData() {
    return local;
  }

  /**
   * Returns the keys of the prefixes from {@code firstIndex} on, as one span per range and copy. It
   * may omit prefixes that no statement can have.
   */
  List<Span> coverPrefixes(Keyspace keyspace, Prefixes prefixes, int firstIndex) {
    List<Span> spans = new ArrayList<>();
    Key position = Key.MIN;
    for (int index = firstIndex; index < prefixes.count(); ) {
      if (keyspace == Keyspace.SPO
          && prefixes.length() > 0
          && !Star.canBeSubject(prefixes.columns()[0][index])) {
        index++;
        continue;
      }
      Key start = Comparators.max(position, prefixes.getStart(index));
      position =
          Comparators.min(
              rangeMap.findRange(keyspace, start).span().getEnd(),
              local.findNextCopyBound(keyspace, start));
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
    List<Span> remoteSpans = new ArrayList<>();
    IdentityHashMap<LocalData.Store, List<Span>> spansByStore = new IdentityHashMap<>(2);
    for (Span span : spans) {
      LocalData.Store store = local.findStore(List.of(span));
      (store == null ? remoteSpans : spansByStore.computeIfAbsent(store, _ -> new ArrayList<>()))
          .add(span);
    }
    CompletableFuture<List<RangeReader.Part<R>>> replies =
        remoteSpans.isEmpty()
            ? CompletableFuture.completedFuture(List.of())
            : operation.read(snapshot, remoteSpans, createRequest, deadline.getRemaining());
    List<RangeReader.Part<R>> parts = new ArrayList<>();
    spansByStore.forEach((store, localSpans) ->
        parts.add(
            new RangeReader.Part<>(
                localSpans,
                handler.handle(store.read(), localSpans, createRequest.apply(localSpans)))));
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
