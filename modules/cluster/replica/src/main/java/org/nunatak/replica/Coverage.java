package org.nunatak.replica;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.nunatak.protocol.Gap;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.row.VersionBatch;

/**
 * The keys of one node. Immutable.
 *
 * @param stored the keys for which the node applies the log
 * @param served the stored keys that are in no gap
 */
public record Coverage(SpanSet stored, List<Gap> gaps, SpanSet served) {
  private static final IndexOrder[] ORDERS = IndexOrder.values();

  public static Coverage of(SpanSet stored, List<Gap> gaps) {
    SpanSet missing = SpanSet.of(gaps.stream().map(Gap::span).toList());
    return new Coverage(stored, List.copyOf(gaps), stored.subtract(missing));
  }

  /** Returns the coverage of {@code newStored}, with the parts of the gaps that lie in it. */
  public Coverage withStored(SpanSet newStored) {
    List<Gap> remaining = new ArrayList<>();
    for (Gap gap : gaps) {
      newStored.intersect(gap.span()).forEach(span -> remaining.add(gap.withSpan(span)));
    }
    return of(newStored, remaining);
  }

  public Coverage addGaps(List<Span> spans, long afterTimestamp, long throughPosition) {
    List<Gap> allGaps = new ArrayList<>(gaps);
    spans.forEach(span -> allGaps.add(new Gap(span, afterTimestamp, throughPosition)));
    return of(stored, allGaps);
  }

  /** Removes {@code span} from the gaps that satisfy {@code isAffected}. */
  public Coverage removeGaps(Span span, Predicate<Gap> isAffected) {
    SpanSet removed = SpanSet.of(List.of(span));
    List<Gap> remaining = new ArrayList<>();
    for (Gap gap : gaps) {
      if (gap.span().overlaps(span) && isAffected.test(gap)) {
        SpanSet.of(List.of(gap.span()))
            .subtract(removed)
            .getSpans()
            .forEach(part -> remaining.add(gap.withSpan(part)));
      } else {
        remaining.add(gap);
      }
    }
    return of(stored, remaining);
  }

  /** Returns whether {@code part} is still part of a gap. */
  boolean isOpen(Gap part) {
    return gaps.stream()
        .anyMatch(gap ->
            gap.hasSameCause(part)
                && gap.span().overlaps(part.span())
                && gap.span().interval().encloses(part.span().interval()));
  }

  List<Gap> findGaps(Span span) {
    return gaps.stream().filter(gap -> gap.span().overlaps(span)).toList();
  }

  /** Returns the longest prefix of {@code span} in which no gap starts or ends. */
  Span findUniformPrefix(Span span) {
    Key end =
        findGaps(span).stream()
            .flatMap(gap -> Stream.of(gap.span().getStart(), gap.span().getEnd()))
            .filter(key -> key.compareTo(span.getStart()) > 0 && span.interval().contains(key))
            .min(Comparator.naturalOrder())
            .orElse(span.getEnd());
    return Span.of(span.keyspace(), span.getStart(), end);
  }

  /** Returns whether the node has everything in {@code span} up to {@code position}. */
  boolean isCompleteThrough(Span span, long position) {
    return stored.contains(span) && gaps.stream().noneMatch(gap -> gap.affects(span, position));
  }

  /** Adds the versions of the stored keys that {@code commit} changes to {@code versions}. */
  public void addVersions(LogRecord.Commit commit, long position, VersionBatch versions) {
    for (IndexOrder order : ORDERS) {
      addVersions(order, commit.adds(), position, false, versions);
      addVersions(order, commit.retractions(), position, true, versions);
    }
  }

  private void addVersions(
      IndexOrder order, long[] quads, long position, boolean isRetraction, VersionBatch versions) {
    for (int offset = 0; offset < quads.length; offset += IndexOrder.COLUMN_COUNT) {
      if (stored.containsQuad(order, quads, offset)) {
        versions.addVersion(order, quads, offset, position, isRetraction);
      }
    }
  }
}
