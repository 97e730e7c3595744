package org.nunatak.expression;

/**
 * One element of the structure of a regular expression.
 *
 * @param text a character's pattern or an assertion in the syntax of {@code java.util.regex}, or a
 *     quantifier
 */
record RegexToken(Kind kind, String text) {
  enum Kind {
    /** Matches one character. */
    CHARACTER,
    /** An anchor or a word boundary. */
    ASSERTION,
    QUANTIFIER,
    ALTERNATIVE,
    GROUP_START,
    GROUP_END,
    /** A back-reference, a lookaround or an atomic group. */
    IRREGULAR
  }
}
