package org.nunatak.expression;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Deadline;

/** The parsed replacement string of fn:replace. */
final class ReplacementTemplate {
  private static final int NO_GROUP = -1;
  private static final int DEADLINE_CHECK_MASK = 0xFFFF;

  /** Literal text, followed by the match of a Java group unless that is {@link #NO_GROUP}. */
  private record Part(String text, int group) {}

  private final List<Part> parts;
  private int appendedPartCount;

  private ReplacementTemplate(List<Part> parts) {
    this.parts = parts;
  }

  static ReplacementTemplate createLiteral(String text) {
    return new ReplacementTemplate(List.of(new Part(text, NO_GROUP)));
  }

  /**
   * Returns null if {@code source} is invalid.
   *
   * @param groupNumbers the Java group of each group of the pattern, from group 0
   */
  static @Nullable ReplacementTemplate parseReplacement(String source, List<Integer> groupNumbers) {
    List<Part> parts = new ArrayList<>();
    StringBuilder text = new StringBuilder();
    for (int index = 0; index < source.length(); ) {
      char next = source.charAt(index++);
      if (next == '\\') {
        if (index == source.length() || "\\$".indexOf(source.charAt(index)) < 0) {
          return null;
        }
        text.append(source.charAt(index++));
      } else if (next != '$') {
        text.append(next);
      } else if (getDigit(source, index) < 0) {
        return null;
      } else {
        // A digit that would make the number exceed both 9 and the group count is literal text.
        int limit = Math.max(9, groupNumbers.size() - 1);
        int number = 0;
        while (getDigit(source, index) >= 0 && 10 * number + getDigit(source, index) <= limit) {
          number = 10 * number + getDigit(source, index++);
        }
        int group = number < groupNumbers.size() ? groupNumbers.get(number) : NO_GROUP;
        parts.add(new Part(text.toString(), group));
        text.setLength(0);
      }
    }
    parts.add(new Part(text.toString(), NO_GROUP));
    return new ReplacementTemplate(parts);
  }

  /** Appends the replacement of {@code match}, a match in {@code input}. */
  void appendTo(
      StringBuilder result,
      String input,
      MatchResult match,
      StringReservation reservation,
      Deadline deadline) {
    for (Part part : parts) {
      appendText(result, part.text, 0, part.text.length(), reservation);
      if (part.group != NO_GROUP && match.start(part.group) >= 0) {
        appendText(result, input, match.start(part.group), match.end(part.group), reservation);
      }

      if ((++appendedPartCount & DEADLINE_CHECK_MASK) == 0) {
        deadline.checkActive();
      }
    }
  }

  /** Appends {@code text[start, end)} to {@code result}, whose new length it reserves first. */
  static void appendText(
      StringBuilder result, String text, int start, int end, StringReservation reservation) {
    long length = (long) result.length() + end - start;
    StringFunctions.checkLength(length);
    reservation.reserveLength(length);
    result.append(text, start, end);
  }

  private static int getDigit(String source, int index) {
    return index < source.length() ? "0123456789".indexOf(source.charAt(index)) : -1;
  }
}
