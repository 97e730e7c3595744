package org.nunatak.expression;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.util.Comparator;
import java.util.List;

/**
 * An XPath regular expression in the syntax of {@code java.util.regex}.
 *
 * @param groupNumbers the Java group of each capturing group of the source, from group 0
 * @param requiredTexts for each top-level alternative, texts that all of its matches contain
 * @param ignoresCase whether a match may have case variants of their characters instead
 */
record RegexTranslation(
    String javaPattern,
    List<Integer> groupNumbers,
    List<List<String>> requiredTexts,
    boolean ignoresCase,
    Form form,
    List<RegexToken> tokens) {
  /** Whether a search for the only required text decides a match. */
  enum Form {
    SUBSTRING,
    PREFIX,
    GENERAL
  }

  /**
   * Returns the longest text that every match contains, or "" if none is known. If case is ignored,
   * it is ASCII in lower case.
   */
  String findLongestText() {
    if (requiredTexts.size() > 1) {
      return "";
    }
    return requiredTexts.getFirst().stream()
        .filter(text -> !ignoresCase || CharMatcher.ascii().matchesAllOf(text))
        .map(text -> ignoresCase ? Ascii.toLowerCase(text) : text)
        .max(Comparator.comparingInt(String::length))
        .orElse("");
  }
}
