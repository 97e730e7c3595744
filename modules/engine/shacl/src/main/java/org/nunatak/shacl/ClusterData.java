package org.nunatak.shacl;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.apache.jena.graph.Node;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.bulk.BulkCommits.RetractionCheck;
import org.nunatak.gateway.dictionary.RequestDictionary;
import org.nunatak.gateway.read.QuadPages;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.PatternSet;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.memory.HeapReservation;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermPartReader;

/**
 * The statements of a snapshot, as they would be after publishing {@code load}, if there is one.
 *
 * @param rebasedCheck present if the load is rebased, and so leaves its graphs as if nothing had
 *     changed them since its base snapshot
 */
record ClusterData(
    Gateway gateway,
    long timestamp,
    LogRecord.@Nullable Publish load,
    @Nullable RetractionCheck rebasedCheck,
    boolean isBulk,
    Deadline deadline)
    implements DataSource {
  private static final int BYTES_PER_QUAD = 192;
  private static final int SAMPLE_ROW_LIMIT = 64;
  private static final int BYTES_PER_TERM = 256;
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(1);

  /** Creates the statements of a snapshot without a load. */
  ClusterData(Gateway gateway, long timestamp, boolean isBulk, Deadline deadline) {
    this(gateway, timestamp, null, null, isBulk, deadline);
  }

  boolean isRebased(long graphId) {
    return rebasedCheck != null
        && Arrays.binarySearch(rebasedCheck.replacedGraphIds(), graphId) >= 0;
  }

  private ClusterData selectBaseSnapshot() {
    return new ClusterData(
        gateway, requireNonNull(rebasedCheck).baseSnapshot(), load, null, isBulk, deadline);
  }

  /** Returns the keys that start with {@code prefix}. */
  static Span createSpan(Keyspace keyspace, long... prefix) {
    long[] key = Arrays.copyOf(prefix, IndexOrder.COLUMN_COUNT);
    Key start = Key.of(key, 0);
    key[prefix.length - 1]++;
    return Span.of(keyspace, start, Key.of(key, 0));
  }

  @Override
  public void readMatches(Map<Key, Set<Key>> quadsByPattern, MemoryAccount memory) {
    List<Key> patterns = listStoredPatterns(quadsByPattern);
    List<Span> spans = patterns.stream().map(ClusterData::findSpan).toList();
    long[] graphIds = listGraphIds(patterns);
    boolean readsAllGraphs = graphIds.length == 0;
    if (readsAllGraphs || !Arrays.stream(graphIds).allMatch(this::isRebased)) {
      for (QuadPages.Page page : readAllPages(new QuadPages.Stored(), graphIds, spans, memory)) {
        updateMatches(
            quadsByPattern,
            page.adds(),
            readsAllGraphs,
            (matches, quad) -> {
              if (!isRebased(quad.fourth())) {
                matches.add(quad);
              }
            });
      }
    }
    if (rebasedCheck != null
        && (readsAllGraphs || Arrays.stream(graphIds).anyMatch(this::isRebased))) {
      for (QuadPages.Page page :
          selectBaseSnapshot().readAllPages(new QuadPages.Stored(), graphIds, spans, memory)) {
        updateMatches(
            quadsByPattern,
            page.adds(),
            readsAllGraphs,
            (matches, quad) -> {
              if (isRebased(quad.fourth())) {
                matches.add(quad);
              }
            });
      }
    }
    if (load != null) {
      List<QuadPages.Page> staged =
          readAllPages(
              new QuadPages.Staged(load.loadId()), graphIds, selectStagedSpans(spans), memory);
      staged.forEach(
          page -> updateMatches(quadsByPattern, page.retractions(), readsAllGraphs, Set::remove));
      staged.forEach(page -> updateMatches(quadsByPattern, page.adds(), readsAllGraphs, Set::add));
    }
  }

  /**
   * Like {@link #readMatches} without a load, but reads few matches of each pattern in one round.
   * Returns the patterns that may have more.
   */
  Set<Key> readFirstMatches(Map<Key, Set<Key>> quadsByPattern, MemoryAccount memory) {
    List<Key> patterns = listStoredPatterns(quadsByPattern);
    if (patterns.isEmpty()) {
      return Set.of();
    }
    List<QuadPages.Page> pages =
        readPages(
            new QuadPages.Query(
                new QuadPages.Stored(), listGraphIds(patterns), isBulk, SAMPLE_ROW_LIMIT),
            patterns.stream().map(ClusterData::findSpan).toList());
    reservePages(pages, memory);
    pages.forEach(
        page -> updateMatches(quadsByPattern, page.adds(), /* readsAllGraphs= */ false, Set::add));
    SpanSet remainder = SpanSet.of(listRemainingSpans(pages));
    return patterns.stream()
        .filter(pattern -> !remainder.intersect(findSpan(pattern)).isEmpty())
        .collect(Collectors.toSet());
  }

  /** No stored statement has the term of a placeholder. */
  private static List<Key> listStoredPatterns(Map<Key, Set<Key>> quadsByPattern) {
    return quadsByPattern.keySet().stream()
        .filter(pattern -> Longs.min(pattern.toArray()) >= 0)
        .toList();
  }

  /** Returns none if a pattern matches all graphs. */
  private static long[] listGraphIds(List<Key> patterns) {
    long[] graphIds = patterns.stream().mapToLong(Key::fourth).sorted().distinct().toArray();
    return Longs.contains(graphIds, ReferenceGraphs.ANY_GRAPH) ? new long[0] : graphIds;
  }

  /** Returns whether a named graph has no statements but {@code retractions}. */
  boolean isGraphEmpty(long graphId, Set<Key> retractions) {
    if (isRebased(graphId)) {
      return selectBaseSnapshot().isGraphEmpty(graphId, retractions);
    }
    long[] graphIds = {graphId};
    List<Span> spans = graphId < 0 ? List.of() : List.of(createSpan(Keyspace.GSPO, graphId));
    while (!spans.isEmpty()) {
      Set<Key> quads = new HashSet<>();
      List<QuadPages.Page> stored = readPages(new QuadPages.Stored(), graphIds, spans);
      stored.forEach(page -> quads.addAll(DataSource.listQuads(page.adds())));
      List<Span> remainingSpans = listRemainingSpans(stored);
      List<Span> stagedSpans =
          load == null
              ? List.of()
              : selectStagedSpans(
                  SpanSet.of(spans).subtract(SpanSet.of(remainingSpans)).getSpans());
      while (!stagedSpans.isEmpty()) {
        List<QuadPages.Page> staged =
            readPages(new QuadPages.Staged(requireNonNull(load).loadId()), graphIds, stagedSpans);
        if (staged.stream().anyMatch(page -> page.adds().length > 0)) {
          return false;
        }
        staged.forEach(page -> DataSource.listQuads(page.retractions()).forEach(quads::remove));
        stagedSpans = listRemainingSpans(staged);
      }
      if (!retractions.containsAll(quads)) {
        return false;
      }
      spans = remainingSpans;
    }
    return true;
  }

  private static List<Span> listRemainingSpans(List<QuadPages.Page> pages) {
    return pages.stream().flatMap(page -> page.remainingSpans().stream()).toList();
  }

  private static void updateMatches(
      Map<Key, Set<Key>> quadsByPattern,
      long[] quads,
      boolean readsAllGraphs,
      BiConsumer<Set<Key>, Key> update) {
    for (Key quad : DataSource.listQuads(quads)) {
      for (Key pattern :
          readsAllGraphs
              ? DataSource.listPatternsOfAllGraphs(quad)
              : DataSource.listPatterns(quad)) {
        Set<Key> matches = quadsByPattern.get(pattern);
        if (matches != null) {
          update.accept(matches, quad);
        }
      }
    }
  }

  private static Span findSpan(Key pattern) {
    if (pattern.first() == PatternSet.WILDCARD) {
      return createSpan(Keyspace.POS, pattern.second(), pattern.third());
    }
    long[] prefix =
        pattern.second() == PatternSet.WILDCARD
            ? new long[] {pattern.first()}
            : new long[] {pattern.first(), pattern.second()};
    return pattern.fourth() == IndexOrder.DEFAULT_GRAPH
            || pattern.fourth() == ReferenceGraphs.ANY_GRAPH
        ? createSpan(Keyspace.SPO, prefix)
        : createSpan(Keyspace.GSPO, Longs.concat(new long[] {pattern.fourth()}, prefix));
  }

  /** Returns the parts of {@code spans} in which the load may have rows. */
  List<Span> selectStagedSpans(List<Span> spans) {
    return SpanSet.of(Lists.transform(requireNonNull(load).spans(), LogRecord.StagedSpan::span))
        .intersect(SpanSet.of(spans));
  }

  List<QuadPages.Page> readAllPages(
      QuadPages.Source source, long[] graphIds, List<Span> spans, MemoryAccount memory) {
    List<QuadPages.Page> allPages = new ArrayList<>();
    for (List<Span> remaining = spans; !remaining.isEmpty(); ) {
      List<QuadPages.Page> pages = readPages(source, graphIds, remaining);
      reservePages(pages, memory);
      allPages.addAll(pages);
      remaining = listRemainingSpans(pages);
    }
    return allPages;
  }

  private static void reservePages(List<QuadPages.Page> pages, MemoryAccount memory) {
    for (QuadPages.Page page : pages) {
      long cellCount = (long) page.adds().length + page.retractions().length;
      memory.reserveBytes(cellCount / IndexOrder.COLUMN_COUNT * BYTES_PER_QUAD);
    }
  }

  List<QuadPages.Page> readPages(QuadPages.Source source, long[] graphIds, List<Span> spans) {
    return readPages(new QuadPages.Query(source, graphIds, isBulk), spans);
  }

  private List<QuadPages.Page> readPages(QuadPages.Query query, List<Span> spans) {
    deadline.checkActive();
    return Futures.await(
        gateway
            .getQuadPages()
            .readPages(query, SpanSet.of(spans).getSpans(), timestamp, READ_TIMEOUT),
        deadline);
  }

  @Override
  public void readTerms(long[] ids, MemoryAccount memory, BiConsumer<Long, Node> consumer) {
    try (HeapReservation reservation = new HeapReservation(deadline)) {
      TermPartReader reader =
          new TermPartReader(
              new RequestDictionary(gateway.getTermResolver(), deadline), reservation);
      for (int next = 0; next < ids.length; ) {
        TermBatch part = reader.readPart(ids, next, ids.length, 1);
        memory.reserveBytes((long) part.getCount() * BYTES_PER_TERM + 2L * part.getByteCount());
        for (int index = 0; index < part.getCount(); index++) {
          consumer.accept(ids[next++], part.getNode(index));
        }
      }
    }
  }
}
