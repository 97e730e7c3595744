package org.nunatak.query.access;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.CandidateIntervals;
import org.nunatak.expression.QueryTerms;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.algebra.Restriction;
import org.nunatak.query.algebra.ValueSearch;
import org.nunatak.query.table.Buffers;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.term.TermIds;

/** The ID intervals that can satisfy the restrictions on one position of a triple pattern. */
public record ValueRanges(int position, long[] bounds) {
  private static final int MAX_ADJACENT_KEY_COUNT = 1 << 20;

  /**
   * A number has an interval per numeric type, so a long list gives millions, which take seconds to
   * sort and to seek. Alternatives with more intervals than this do not limit the scan.
   */
  private static final int MAX_INTERVAL_COUNT = 1 << 19;

  private static final long FIRST_TEMPLATED_ID = TermIds.createId(TermIds.TAG_TEMPLATED_IRI, 0);

  /** Returns the ranges of the first restricted position. */
  public static @Nullable ValueRanges findRanges(
      Pattern.Quad quad, long[] constants, Map<Integer, long[]> textCandidates, QueryTerms terms) {
    ValueRanges ranges = null;
    for (Restriction restriction : quad.restrictions()) {
      int position = 0;
      while (quad.operands()[position] != restriction.slot()) {
        position++;
      }
      if (ranges != null && ranges.position != position) {
        continue;
      }
      long[] bounds = findBounds(restriction, constants, terms);
      long[] candidates =
          restriction.text() == null ? null : textCandidates.get(restriction.text().index());
      if (candidates != null) {
        long[] textBounds = combineBounds(candidates, Buffers.NO_LONGS, 1);
        bounds = bounds == null ? textBounds : combineBounds(bounds, textBounds, 2);
      }
      if (bounds != null) {
        ranges =
            new ValueRanges(
                position, ranges == null ? bounds : combineBounds(ranges.bounds, bounds, 2));
      }
    }
    ValueSearch search = textCandidates.isEmpty() ? null : ValueSearch.findSearch(quad);
    long[] values = search == null ? null : textCandidates.get(search.getIndex());
    if (values == null || (ranges != null && ranges.position != Pattern.Quad.OBJECT)) {
      return ranges;
    }
    long[] bounds = combineBounds(values, Buffers.NO_LONGS, 1);
    return new ValueRanges(
        Pattern.Quad.OBJECT, ranges == null ? bounds : combineBounds(ranges.bounds, bounds, 2));
  }

  /** Returns the keys with the one {@code prefix} that {@code path} can limit to these ranges. */
  public static List<KeyInterval> getIntervals(
      @Nullable ValueRanges ranges, AccessPath path, Prefixes prefix) {
    if (ranges == null || ranges.position != path.getNextPosition()) {
      return List.of(prefix.getInterval(0));
    }
    List<KeyInterval> intervals = new ArrayList<>();
    for (int i = 0; i < ranges.bounds.length; i += 2) {
      intervals.add(prefix.getInterval(ranges.bounds[i], ranges.bounds[i + 1]));
    }
    return List.copyOf(intervals);
  }

  /**
   * Returns the subjects in these ranges if they can be listed, and if no index has the subject
   * directly after the constants of {@code quad}. Otherwise returns null.
   */
  public long @Nullable [] findSeekKeys(Pattern.Quad quad) {
    if (position != Pattern.Quad.SUBJECT
        || !Operands.isConstant(quad.operands()[Pattern.Quad.PREDICATE])
        || Operands.isConstant(quad.operands()[Pattern.Quad.OBJECT])) {
      return null;
    }
    LongArrayList subjects = new LongArrayList();
    for (int i = 0; i < bounds.length; i += 2) {

      boolean holdsOnlyLiterals =
          TermIds.isLiteral(bounds[i])
              && (bounds[i + 1] <= FIRST_TEMPLATED_ID || bounds[i] > FIRST_TEMPLATED_ID);
      if (!holdsOnlyLiterals && !TermIds.isLocal(bounds[i])) {
        if (bounds[i + 1] - bounds[i] > MAX_ADJACENT_KEY_COUNT) {
          return null;
        }
        LongStream.range(bounds[i], bounds[i + 1]).forEach(subjects::add);
      }
    }
    return subjects.toLongArray();
  }

  private static long @Nullable [] findBounds(
      Restriction restriction, long[] constants, QueryTerms terms) {
    if (!restriction.kinds().isEmpty()) {
      return combineBounds(CandidateIntervals.findByKind(restriction.kinds()), Buffers.NO_LONGS, 1);
    }
    if (restriction.alternatives().isEmpty()) {
      return null;
    }
    LongArrayList pairs = new LongArrayList();
    for (Restriction.Bound bound : restriction.alternatives()) {
      long constant = bound.getValue(constants, terms);
      long[] candidates =
          bound.isOnText()
              ? CandidateIntervals.findByText(constant, terms)
              : CandidateIntervals.find(bound.comparison(), constant, terms);
      if (candidates == null || pairs.size() / 2 > MAX_INTERVAL_COUNT) {
        return null;
      }
      pairs.addElements(pairs.size(), candidates);
    }
    return combineBounds(pairs.toLongArray(), Buffers.NO_LONGS, 1);
  }

  /** Returns the disjoint intervals of the IDs that at least {@code depth} intervals contain. */
  private static long[] combineBounds(long[] first, long[] second, int depth) {
    int eventCount = first.length + second.length;
    long[] values = Arrays.copyOf(first, eventCount);
    System.arraycopy(second, 0, values, first.length, second.length);
    long[] depthChanges = new long[eventCount];
    Arrays.setAll(depthChanges, i -> i % 2 == 0 ? 1 : -1);
    LongArrays.quickSort(values, depthChanges);
    LongArrayList bounds = new LongArrayList();
    long currentDepth = 0;
    for (int i = 0; i < eventCount; i++) {
      currentDepth += depthChanges[i];
      boolean isLastAtValue = i + 1 == eventCount || values[i + 1] != values[i];
      if (isLastAtValue && (currentDepth >= depth) != (bounds.size() % 2 == 1)) {
        bounds.add(values[i]);
      }
    }
    return bounds.toLongArray();
  }
}
