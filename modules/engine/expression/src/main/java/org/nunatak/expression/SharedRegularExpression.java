package org.nunatak.expression;

import static java.util.Objects.requireNonNull;

import java.nio.charset.StandardCharsets;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Deadline;

/** The regular expression of SPARQL's REGEX, for use outside a query. Thread-safe. */
public final class SharedRegularExpression {
  private final String pattern;
  private final String flags;
  private final Queue<RegularExpression> idleExpressions = new ConcurrentLinkedQueue<>();

  private SharedRegularExpression(String pattern, String flags) {
    this.pattern = pattern;
    this.flags = flags;
  }

  /** Returns null if {@code pattern} or {@code flags} is invalid. */
  public static @Nullable SharedRegularExpression compilePattern(String pattern, String flags) {
    return RegularExpression.compilePattern(pattern, flags, false) == null
        ? null
        : new SharedRegularExpression(pattern, flags);
  }

  public boolean findMatch(String text, Deadline deadline) {
    RegularExpression expression = idleExpressions.poll();
    if (expression == null) {
      expression = requireNonNull(RegularExpression.compilePattern(pattern, flags, false));
    }
    boolean isFound =
        expression.findMatch(Text.wrapBytes(text.getBytes(StandardCharsets.UTF_8)), deadline);
    expression.releaseInput();
    idleExpressions.add(expression);
    return isFound;
  }
}
