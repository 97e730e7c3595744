package org.nunatak.query.text;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.TextPredicate.Fragment;
import org.nunatak.query.algebra.TextRestriction;
import org.nunatak.runtime.Since;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;
import org.nunatak.term.Words;

/**
 * The terms whose {@link FoldedText} contains all fragments of one of the alternatives.
 *
 * @param alternatives each passes {@link FragmentTranslator#isSelective}
 * @param appliesToAllTerms whether IRIs and typed literals count, besides strings
 * @param skipsLiterals whether only IRIs are needed
 */
record TextQuery(
    List<List<byte[]>> alternatives,
    boolean appliesToAllTerms,
    @Since(value = 5, ignorable = true) boolean skipsLiterals) {
  // Dropping a fragment, or a part of one, only adds candidates. These limits bound the work.
  private static final int MAX_FRAGMENT_COUNT = 8;
  private static final int MAX_FRAGMENT_LENGTH = 256;

  /** The folded characters of the inline literals with the tags from one to another. */
  private record Alphabet(String characters, int firstTag, int lastTag) {}

  private static final List<Alphabet> INLINE_ALPHABETS =
      List.of(
          new Alphabet("truefals", TermIds.TAG_BOOLEAN, TermIds.TAG_BOOLEAN),
          new Alphabet("0123456789+-.:tz", TermIds.TAG_DATE, TermIds.TAG_DATE_TIME),
          new Alphabet("0123456789+-.e", TermIds.TAG_INTEGER, TermIds.TAG_FLOAT));

  /** Returns null if an index cannot narrow the search for {@code alternatives}. */
  static @Nullable TextQuery createQuery(
      List<List<Fragment>> alternatives, TextSearch.Scope scope) {
    if (alternatives.size() > TextRestriction.MAX_ALTERNATIVE_COUNT) {
      return null;
    }
    List<List<byte[]>> folded = new ArrayList<>();
    for (List<Fragment> fragments : alternatives) {
      List<byte[]> longest =
          fragments.stream()
              .map(FoldedText::foldFragment)
              .filter(text -> text.length > 0)
              .sorted(Comparator.comparingInt((byte[] text) -> -text.length))
              .limit(MAX_FRAGMENT_COUNT)
              .map(text -> FoldedText.truncateText(text, MAX_FRAGMENT_LENGTH))
              .toList();
      if (!FragmentTranslator.isSelective(longest)) {
        return null;
      }
      folded.add(longest);
    }
    return new TextQuery(folded, scope != TextSearch.Scope.STRINGS, scope == TextSearch.Scope.IRIS);
  }

  /** Returns the parts of the alternatives that the template of a matching IRI contains. */
  List<List<byte[]>> listTemplateAlternatives() {
    return Lists.transform(
        alternatives,
        fragments ->
            Lists.transform(fragments, text -> Arrays.copyOf(text, findNumberStart(text))));
  }

  /**
   * Tests the term at {@code index} of {@code terms}; a template passes if one of its IRIs might.
   * It overwrites {@code buffer}.
   */
  boolean matchesTerm(TermBatch terms, int index, TermBatchBuilder buffer) {
    buffer.clear();
    FoldedText.appendTerm(terms, index, buffer);
    boolean isTemplate = terms.data()[terms.getStart(index)] == TermBytes.TEMPLATE;
    return testFragments(fragment ->
        Words.findBytes(
                buffer.getData(),
                0,
                buffer.getSizeInBytes(),
                fragment,
                0,
                isTemplate ? findNumberStart(fragment) : fragment.length,
                () -> {})
            >= 0);
  }

  /** Returns [start, end) pairs of IDs that include each inline literal that passes. */
  long[] findInlineBounds() {
    return findInlineBounds(characters ->
        appliesToAllTerms
            && !skipsLiterals
            && testFragments(fragment -> usesOnly(characters, fragment)));
  }

  /** Returns the pairs of the inline literals whose possible characters pass {@code test}. */
  static long[] findInlineBounds(Predicate<String> test) {
    return INLINE_ALPHABETS.stream()
        .filter(alphabet -> test.test(alphabet.characters))
        .flatMapToLong(alphabet ->
            LongStream.of(
                TermIds.createId(alphabet.firstTag, 0), TermIds.createId(alphabet.lastTag + 1, 0)))
        .toArray();
  }

  private boolean testFragments(Predicate<byte[]> test) {
    for (List<byte[]> fragments : alternatives) {
      int index = 0;
      while (index < fragments.size() && test.test(fragments.get(index))) {
        index++;
      }
      if (index == fragments.size()) {
        return true;
      }
    }
    return false;
  }

  private static boolean usesOnly(String alphabet, byte[] fragment) {
    for (byte next : fragment) {
      if (next != FoldedText.START_MARKER
          && next != FoldedText.END_MARKER
          && alphabet.indexOf(next) < 0) {
        return false;
      }
    }
    return true;
  }

  /** Returns the start of the end of {@code fragment} that the number of an IRI could supply. */
  private static int findNumberStart(byte[] fragment) {
    int end = fragment.length - (fragment[fragment.length - 1] == FoldedText.END_MARKER ? 1 : 0);
    while (end > 0 && fragment[end - 1] >= '0' && fragment[end - 1] <= '9') {
      end--;
    }
    return end;
  }
}
