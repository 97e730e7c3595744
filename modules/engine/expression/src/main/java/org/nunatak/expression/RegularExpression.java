package org.nunatak.expression;

import static java.util.Objects.requireNonNull;

import java.nio.charset.StandardCharsets;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;

/** A compiled XPath regular expression whose matching obeys the deadline. Not thread-safe. */
final class RegularExpression {
  /** The bytes that the backtracking matcher reads in the time that an automaton takes to build. */
  private static final int AUTOMATON_THRESHOLD_BYTES = 64 << 10;

  private static final int MAX_TABLE_PATTERN_LENGTH = 4096;

  /** A token with its text, and a node of the matcher. */
  private static final int BYTES_PER_PATTERN_CHARACTER = 96;

  private final RegexTranslation translation;
  private final Matcher matcher;
  private final MonitoredText input = new MonitoredText();
  private final boolean quoted;
  private final boolean ignoresCase;

  /** Text that every match contains, in lower case if case is ignored. */
  private final Text requiredText;

  private final Text lowerCaseText = new Text();
  private @Nullable Boolean matchesEmptyString;
  private @Nullable AsciiAutomaton automaton;
  private long searchedByteCount;

  private RegularExpression(String pattern, String flags, boolean replaces) {
    quoted = flags.contains("q");
    translation = RegexTranslator.translatePattern(pattern, flags, !replaces);
    ignoresCase = translation.ignoresCase();
    matcher = compileJavaPattern(translation.javaPattern()).matcher("");
    matcher.useTransparentBounds(true);
    requiredText = Text.wrapBytes(translation.findLongestText().getBytes(StandardCharsets.UTF_8));
  }

  /**
   * For a pattern that starts with text, the JDK builds a Boyer-Moore table in quadratic time. An
   * empty group before a long one prevents that.
   */
  private static Pattern compileJavaPattern(String pattern) {
    return Pattern.compile(
        pattern.length() > MAX_TABLE_PATTERN_LENGTH ? "(?:)" + pattern : pattern);
  }

  /** Returns an estimate of the heap that remains after {@link #releaseInput}. */
  long estimateRetainedBytes() {
    return (long) BYTES_PER_PATTERN_CHARACTER * translation.javaPattern().length()
        + lowerCaseText.data.length
        + (automaton == null ? 0 : automaton.getTableBytes());
  }

  /** Returns the compiled pattern, or null if {@code pattern} or {@code flags} is invalid. */
  static @Nullable RegularExpression compilePattern(
      String pattern, String flags, boolean replaces) {
    try {
      return new RegularExpression(pattern, flags, replaces);
    } catch (PatternSyntaxException invalidPattern) {
      // The JDK reports this as a syntax error, although the pattern is valid.
      if (invalidPattern.getDescription().startsWith("Stack overflow")) {
        throw new StoreException(
            StoreException.Code.LIMIT_EXCEEDED,
            "a regular expression of %d characters is too long to compile"
                .formatted(pattern.length()));
      }
      return null;
    }
  }

  boolean findMatch(Text text, Deadline deadline) {
    if (requiredText.getLength() > 0
        && (automaton == null || !automaton.isAnchoredAtStart())
        && (!ignoresCase || lowerCaseText.setConvertedCase(text, false))) {
      Text searched = ignoresCase ? lowerCaseText : text;
      if (translation.form() == RegexTranslation.Form.PREFIX) {
        return searched.matchesAt(searched.start, requiredText);
      }
      boolean isFound = searched.findText(requiredText, deadline) >= 0;
      if (!isFound || translation.form() == RegexTranslation.Form.SUBSTRING) {
        return isFound;
      }
    }
    AsciiAutomaton.Outcome outcome = runAutomaton(text);
    if (outcome != AsciiAutomaton.Outcome.UNDECIDED) {
      return outcome == AsciiAutomaton.Outcome.MATCH;
    }
    input.setText(text.toString(), deadline);
    return runMatcher(matcher::find);
  }

  /** Drops the copies of the last input, whose reservation ends. */
  void releaseInput() {
    input.text = "";
    lowerCaseText.clearIfLong();
  }

  private AsciiAutomaton.Outcome runAutomaton(Text text) {
    if (searchedByteCount < AUTOMATON_THRESHOLD_BYTES) {
      searchedByteCount += text.getLength();
      if (searchedByteCount >= AUTOMATON_THRESHOLD_BYTES) {
        automaton = AsciiAutomaton.compileTokens(translation.tokens());
      }
    }
    return automaton == null ? AsciiAutomaton.Outcome.UNDECIDED : automaton.searchText(text);
  }

  /** Implements fn:replace. Returns null if the pattern or the replacement is not allowed. */
  @Nullable String replaceMatches(
      Text text, String replacement, StringReservation reservation, Deadline deadline) {
    if (matchesEmptyString == null) {
      input.setText("", deadline);
      matchesEmptyString = runMatcher(matcher::find);
    }
    ReplacementTemplate parts =
        quoted
            ? ReplacementTemplate.createLiteral(replacement)
            : ReplacementTemplate.parseReplacement(replacement, translation.groupNumbers());
    if (matchesEmptyString || parts == null) {
      return null;
    }
    input.setText(text.toString(), deadline);
    return runMatcher(() -> replaceAll(parts, reservation, deadline));
  }

  private String replaceAll(
      ReplacementTemplate replacement, StringReservation reservation, Deadline deadline) {
    StringBuilder result = new StringBuilder();
    int copiedEnd = 0;
    while (matcher.find()) {
      ReplacementTemplate.appendText(
          result, input.text, /* start= */ copiedEnd, /* end= */ matcher.start(), reservation);
      replacement.appendTo(result, input.text, matcher, reservation, deadline);
      copiedEnd = matcher.end();
    }
    ReplacementTemplate.appendText(result, input.text, copiedEnd, input.text.length(), reservation);
    return result.toString();
  }

  /** The matcher recurses once per repetition of a group, as in (A|C|G|T)+ on a long sequence. */
  private <T> T runMatcher(Supplier<T> operation) {
    try {
      matcher.reset(input);
      return operation.get();
    } catch (StackOverflowError overflow) {
      return DeepStack.runRepeatableTask(
          () -> {
            matcher.reset(input);
            return operation.get();
          },
          "a regular expression exceeded the stack size on a string of %d characters"
              .formatted(input.text.length()),
          requireNonNull(input.deadline));
    }
  }

  /** Checks the deadline while the matcher reads. */
  private static final class MonitoredText implements CharSequence {
    private String text = "";
    private @Nullable Deadline deadline;
    private int accessCount;

    void setText(String newText, Deadline newDeadline) {
      text = newText;
      deadline = newDeadline;
    }

    @Override
    public int length() {
      countAccess();
      return text.length();
    }

    @Override
    public char charAt(int index) {
      countAccess();
      return text.charAt(index);
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.substring(start, end);
    }

    @Override
    public String toString() {
      return text;
    }

    @SuppressWarnings("ThreadPriorityCheck") // Virtual threads are not preempted.
    private void countAccess() {
      if ((++accessCount & 0x3FFFF) == 0) {
        requireNonNull(deadline).checkActive();
        Thread.yield();
      }
    }
  }
}
