package org.nunatak.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.nunatak.cluster.Gap;
import org.nunatak.cluster.Span;
import org.nunatak.cluster.SpanSet;

/**
 * The keys of one node. Immutable.
 *
 * @param stored the keys for which the node applies the log
 * @param served the stored keys that are in no gap
 */
record Coverage(SpanSet stored, List<Gap> gaps, SpanSet served) {
  static Coverage of(SpanSet stored, List<Gap> gaps) {
    SpanSet missing = SpanSet.of(gaps.stream().map(Gap::span).toList());
    return new Coverage(stored, List.copyOf(gaps), stored.subtract(missing));
  }

  /** Returns the coverage of {@code newStored}, with the parts of the gaps that lie in it. */
  Coverage withStored(SpanSet newStored) {
    List<Gap> remaining = new ArrayList<>();
    for (Gap gap : gaps) {
      newStored.intersect(gap.span()).forEach(span -> remaining.add(gap.withSpan(span)));
    }
    return of(newStored, remaining);
  }

  Coverage addGaps(List<Span> spans, long afterTimestamp, long throughPosition) {
    List<Gap> allGaps = new ArrayList<>(gaps);
    spans.forEach(span -> allGaps.add(new Gap(span, afterTimestamp, throughPosition)));
    return of(stored, allGaps);
  }

  /** Removes {@code span} from the gaps that satisfy {@code isAffected}. */
  Coverage removeGaps(Span span, Predicate<Gap> isAffected) {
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

  /** Returns whether the node has everything in {@code span} up to {@code position}. */
  boolean isCompleteThrough(Span span, long position) {
    return stored.contains(span) && gaps.stream().noneMatch(gap -> gap.affects(span, position));
  }

  boolean hasStatementGap() {
    return gaps.stream().anyMatch(gap -> !gap.span().isLexicon());
  }
}
