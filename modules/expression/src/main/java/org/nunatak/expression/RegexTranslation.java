package org.nunatak.expression;

import java.util.Comparator;
import java.util.List;

/**
 * An XPath regular expression in the syntax of {@code java.util.regex}.
 *
 * @param groupNumbers the Java group of each capturing group of the source, from group 0
 * @param requiredTexts for each top-level alternative, texts that all of its matches contain. With
 *     the flag {@code i} they are ASCII in lower case, and each character stands for its case
 *     variants
 */
record RegexTranslation(
    String javaPattern, List<Integer> groupNumbers, List<List<String>> requiredTexts, Form form) {
  /** Whether a search for the only required text decides a match. */
  enum Form {
    SUBSTRING,
    PREFIX,
    GENERAL
  }

  /** Returns the longest text that every match contains, or "" if none is known. */
  String findLongestText() {
    return requiredTexts.size() > 1
        ? ""
        : requiredTexts.getFirst().stream().max(Comparator.comparingInt(String::length)).orElse("");
  }
}
