package org.nunatak.expression;

import java.util.Locale;

/**
 * Converts the case of a string in linear time. The JDK copies its whole result for each character
 * that becomes several, such as U+00DF, and scans the whole word for each capital sigma.
 */
public final class CaseConversion {
  private static final int CHUNK_LENGTH = 256;

  /** The characters on each side of a chunk that decide whether a sigma in it ends a word. */
  private static final int CONTEXT_LENGTH = 32;

  private static final char CAPITAL_SIGMA = 'Σ';

  private CaseConversion() {}

  /** {@code deadlineCheck} runs between the chunks of a long {@code text}. */
  public static String convertCase(String text, boolean upperCase, Runnable deadlineCheck) {
    if (text.length() <= CHUNK_LENGTH) {
      return upperCase ? text.toUpperCase(Locale.ROOT) : text.toLowerCase(Locale.ROOT);
    }
    StringBuilder result = new StringBuilder(text.length());
    for (int start = 0; start < text.length(); ) {
      deadlineCheck.run();
      int end = alignIndex(text, start + CHUNK_LENGTH);
      result.append(
          upperCase
              ? text.substring(start, end).toUpperCase(Locale.ROOT)
              : convertToLowerCase(text, start, end));
      start = end;
    }
    return result.toString();
  }

  private static String convertToLowerCase(String text, int start, int end) {
    String chunk = text.substring(start, end);
    if (chunk.indexOf(CAPITAL_SIGMA) < 0) {
      return chunk.toLowerCase(Locale.ROOT);
    }
    String prefix = text.substring(alignIndex(text, start - CONTEXT_LENGTH), start);
    String suffix = text.substring(end, alignIndex(text, end + CONTEXT_LENGTH));
    String converted = (prefix + chunk + suffix).toLowerCase(Locale.ROOT);
    return converted.substring(
        prefix.toLowerCase(Locale.ROOT).length(),
        converted.length() - suffix.toLowerCase(Locale.ROOT).length());
  }

  /** Returns the nearest index in {@code text} that splits no surrogate pair. */
  private static int alignIndex(String text, int index) {
    int aligned = Math.clamp(index, 0, text.length());
    return aligned > 0 && aligned < text.length() && Character.isLowSurrogate(text.charAt(aligned))
        ? aligned + 1
        : aligned;
  }
}
