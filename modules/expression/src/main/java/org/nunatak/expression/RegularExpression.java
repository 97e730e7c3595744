package org.nunatak.expression;

import static java.util.Objects.requireNonNull;

import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.jena.sparql.expr.ExprEvalException;
import org.apache.jena.sparql.expr.RegexEngine;
import org.jspecify.annotations.Nullable;

/** A compiled pattern whose matching obeys the deadline. Not thread-safe. */
final class RegularExpression {
  private static final Pattern PLAIN_TEXT =
      Pattern.compile("\\^?[\\x20-\\x7E&&[^\\\\^$.|?*+()\\[\\]{}]]*");

  /** Matches a closing parenthesis as group 1, and the constructs in which one is not a token. */
  private static final Pattern GROUP_END =
      Pattern.compile(
          "\\\\Q.*?(?:\\\\E|\\z)|\\\\.|\\[\\^?]?(?:\\\\.|[^]])*+]|\\(\\?[a-zA-Z-]+\\)|(\\))",
          Pattern.DOTALL);

  private final Matcher matcher;
  private final MonitoredText input = new MonitoredText();
  private final boolean quoted;
  private final boolean ignoresCase;
  private final boolean anchored;

  /** The text to search for, if the pattern has no operator but a leading anchor. */
  private final @Nullable Text plainText;

  /** Text that every match contains, in lower case if case is ignored. */
  private final Text requiredText = new Text();

  private final Text lowerCaseText = new Text();

  private RegularExpression(String pattern, String flags) {
    quoted = flags.contains("q");
    ignoresCase = flags.contains("i");
    anchored = pattern.startsWith("^");
    String monitoredPattern =
        quoted ? pattern : GROUP_END.matcher(pattern).replaceAll(RegularExpression::addProbe);
    matcher = RegexEngine.makePattern("regex", monitoredPattern, flags).matcher("");
    matcher.useTransparentBounds(true);
    if ((flags.isEmpty() || flags.equals("i")) && PLAIN_TEXT.matcher(pattern).matches()) {
      byte[] bytes =
          (ignoresCase ? pattern.toLowerCase(Locale.ROOT) : pattern)
              .getBytes(StandardCharsets.UTF_8);
      plainText = new Text();
      plainText.setRange(bytes, anchored ? 1 : 0, bytes.length);
    } else {
      plainText = null;
    }
    if (!quoted && !flags.contains("x")) {
      String required = RequiredText.findText(pattern);
      byte[] bytes =
          (ignoresCase ? required.toLowerCase(Locale.ROOT) : required)
              .getBytes(StandardCharsets.UTF_8);
      requiredText.setRange(bytes, 0, bytes.length);
    }
  }

  /** Removes a leading {@code .*}, which makes a search quadratic without changing its outcome. */
  static String simplifySearch(String pattern, String flags) {
    return pattern.length() > 2
            && pattern.startsWith(".*")
            && "?*+{".indexOf(pattern.charAt(2)) < 0
            && !flags.contains("q")
            && !flags.contains("x")
        ? pattern.substring(2)
        : pattern;
  }

  /** Returns the compiled pattern, or null if {@code pattern} or {@code flags} is invalid. */
  static @Nullable RegularExpression compilePattern(String pattern, String flags) {
    try {
      return new RegularExpression(pattern, flags);
    } catch (ExprEvalException invalidPattern) {
      return null;
    }
  }

  boolean findMatch(Text text, Deadline deadline) {
    if ((plainText != null || requiredText.getLength() > 0)
        && (!ignoresCase || lowerCaseText.setConvertedCase(text, false))) {
      Text searched = ignoresCase ? lowerCaseText : text;
      if (plainText != null) {
        return anchored
            ? searched.matchesAt(searched.start, plainText)
            : searched.findText(plainText, deadline) >= 0;
      }
      if (searched.findText(requiredText, deadline) < 0) {
        return false;
      }
    }
    input.setText(text.toString(), deadline);
    return runMatcher(matcher::find);
  }

  /** Implements fn:replace. Returns null if the pattern or the replacement is not allowed. */
  @Nullable String replaceMatches(Text text, String replacement, Deadline deadline) {
    input.setText(text.toString(), deadline);
    return runMatcher(() -> replaceAll(replacement)).orElse(null);
  }

  private Optional<String> replaceAll(String replacement) {
    StringBuilder result = new StringBuilder();
    try {
      // XPath forbids a pattern that matches the empty string, but queries rely on ".*".
      for (boolean first = true; matcher.find(); first = false) {
        if (first || matcher.end() > matcher.start()) {
          matcher.appendReplacement(
              result, quoted ? Matcher.quoteReplacement(replacement) : replacement);
          StringFunctions.checkLength(result.length());
        }
      }
    } catch (IllegalArgumentException | IndexOutOfBoundsException invalidReplacement) {
      return Optional.empty();
    }
    return Optional.of(matcher.appendTail(result).toString());
  }

  /** An empty lookahead reads the input's length, so even a loop over empty groups is monitored. */
  private static String addProbe(MatchResult token) {
    return token.group(1) != null ? "(?=))" : "$0";
  }

  /** The matcher recurses once per repetition of a group, as in (A|C|G|T)+ on a long sequence. */
  private <T> T runMatcher(Supplier<T> operation) {
    try {
      matcher.reset(input);
      return operation.get();
    } catch (StackOverflowError overflow) {
      matcher.reset(input);
      return DeepStack.runTask(
          operation,
          "a regular expression exceeded the stack size on a string of %d characters"
              .formatted(input.text.length()));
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
