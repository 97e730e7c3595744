package org.nunatak.sparql.browse;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.TextPredicate.Fragment;
import org.nunatak.query.text.TextSearch;
import org.nunatak.term.IriTemplates;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermKind;

/** The IRIs that start with {@code namespace}, and then contain {@code text} in any case. */
public record IriPattern(String namespace, String text) {
  static final RangeSet<Long> ALL_IRI_IDS =
      ImmutableRangeSet.unionOf(
          List.of(
              createTagRange(TermIds.getMintedTag(TermKind.IRI)),
              createTagRange(TermIds.TAG_TEMPLATED_IRI)));

  private static final int IRI_LENGTH_LIMIT = 500;
  private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');
  private static final CharMatcher SEPARATORS = CharMatcher.anyOf("#/:");
  private static final long TEMPLATE_ID_COUNT =
      IriTemplates.getFirstId(1) - IriTemplates.getFirstId(0);

  static String getNamespace(String iri) {
    return iri.substring(0, SEPARATORS.lastIndexIn(iri) + 1);
  }

  boolean matchesIri(String iri) {
    return iri.length() <= IRI_LENGTH_LIMIT
        && iri.startsWith(namespace)
        && iri.substring(namespace.length())
            .toLowerCase(Locale.ROOT)
            .contains(text.toLowerCase(Locale.ROOT));
  }

  /** Orders first the IRIs whose local name starts with the text, and then short ones. */
  Comparator<String> createComparator() {
    return Comparator.comparing((String iri) -> !startsLocalName(iri))
        .thenComparingInt(String::length)
        .thenComparing(Comparator.naturalOrder());
  }

  private boolean startsLocalName(String iri) {
    return iri.regionMatches(true, getNamespace(iri).length(), text, 0, text.length());
  }

  /** Returns whether the matching {@code iri} precedes all higher numbers of its template. */
  boolean precedesHigherNumbers(String iri) {
    String prefix = DIGITS.trimTrailingFrom(iri);
    return startsLocalName(iri) || !startsLocalName(prefix + getTrailingDigits(text));
  }

  /**
   * Returns a lower bound of the distance from the number of {@code iri}, which does not match, to
   * the next matching one of its template. Returns {@code Long.MAX_VALUE} if there is none.
   */
  long computeDistanceToMatch(String iri) {
    String prefix = DIGITS.trimTrailingFrom(iri);
    if (!prefix.startsWith(namespace)) {
      return DIGITS.trimTrailingFrom(namespace).equals(prefix) ? 1 : Long.MAX_VALUE;
    }
    String digits = getTrailingDigits(text);
    if (digits.equals(text)) {
      return 1;
    }
    if (!matchesIri(prefix + digits)) {
      return Long.MAX_VALUE;
    }
    // The matching numbers are those that start with the digits.
    String numberText = getTrailingDigits(iri);
    long number = Long.parseLong(numberText);
    for (int length : new int[] {numberText.length(), numberText.length() + 1}) {
      Long start = Longs.tryParse(Strings.padEnd(digits, length, '0'));
      if (start != null && start > number) {
        return start - number;
      }
    }
    return Long.MAX_VALUE;
  }

  /** Returns the IDs that may match, or none if the text index finds over {@code matchLimit}. */
  RangeSet<Long> findCandidateIds(TextSearch search, SnapshotTerms terms, int matchLimit) {
    long[] bounds = findBounds(search, terms, matchLimit);
    RangeSet<Long> ids = TreeRangeSet.create();
    List<Long> templateStartIds = new ArrayList<>();
    for (int index = 0; bounds != null && index < bounds.length; index += 2) {
      if (TermIds.isTemplated(bounds[index])
          && bounds[index + 1] - bounds[index] == TEMPLATE_ID_COUNT) {
        templateStartIds.add(bounds[index]);
      } else {
        ids.add(Range.closedOpen(bounds[index], bounds[index + 1]));
      }
    }
    terms.visitTerms(
        Longs.toArray(templateStartIds),
        (firstIri, index) ->
            addTemplatedIds(
                templateStartIds.get(index), getTrailingDigits(firstIri.getURI()).length(), ids));
    ids.removeAll(ALL_IRI_IDS.complement());
    return ids;
  }

  /**
   * Returns IDs that include every match: all IRIs if the text index finds over {@code matchLimit}.
   */
  RangeSet<Long> findAllCandidateIds(TextSearch search, SnapshotTerms terms, int matchLimit) {
    long[] bounds = findBounds(search, terms, matchLimit);
    if (bounds == null) {
      return ALL_IRI_IDS;
    }
    RangeSet<Long> ids = TreeRangeSet.create();
    for (int index = 0; index < bounds.length; index += 2) {
      ids.add(Range.closedOpen(bounds[index], bounds[index + 1]));
    }
    ids.removeAll(ALL_IRI_IDS.complement());
    return ids;
  }

  private long @Nullable [] findBounds(TextSearch search, SnapshotTerms terms, int matchLimit) {
    List<Fragment> fragments =
        List.of(new Fragment(namespace, true, false), new Fragment(text, false, false));
    return search.findTerms(
        List.of(fragments),
        TextSearch.Scope.IRIS,
        matchLimit,
        terms.timestamp(),
        terms.dictionary().deadline());
  }

  /**
   * Adds the IDs of one template whose numbers start with the text's trailing digits: for 81, those
   * of 81, 810 to 819 and so on. A {@code width} above 1 is that of numbers padded with zeros.
   */
  private void addTemplatedIds(long startId, int width, RangeSet<Long> ids) {
    String digits = getTrailingDigits(text);
    Long number = Longs.tryParse(digits);
    if (number == null) {
      ids.add(Range.closedOpen(startId, startId + TEMPLATE_ID_COUNT));
      return;
    }
    int digitCount = digits.length();
    for (long scale = 1; number < TEMPLATE_ID_COUNT / scale; scale *= 10, digitCount++) {
      if (digitCount == width || (width == 1 && !digits.startsWith("0"))) {
        ids.add(Range.closedOpen(startId + number * scale, startId + (number + 1) * scale));
      }
    }
  }

  private static String getTrailingDigits(String text) {
    return text.substring(DIGITS.negate().lastIndexIn(text) + 1);
  }

  private static Range<Long> createTagRange(int tag) {
    return Range.closedOpen(TermIds.createId(tag, 0), TermIds.createId(tag + 1, 0));
  }
}
