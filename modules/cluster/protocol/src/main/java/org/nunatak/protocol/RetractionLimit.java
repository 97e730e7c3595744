package org.nunatak.protocol;

import com.google.common.base.Ascii;
import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.nunatak.runtime.StoreException;

/** How much a replacement may retract: statements in all, or a percentage of each graph. */
public record RetractionLimit(long amount, boolean isPercentage) {
  /** A percentage is stored in these parts of one percent. */
  private static final int PERCENT_DIGIT_COUNT = 4;

  private static final long ALL_STATEMENTS = 1_000_000;
  private static final Pattern SYNTAX = Pattern.compile("\\d{1,18}|(\\d{1,3}(\\.\\d{1,4})?)%");

  /** Parses a count such as {@code 5000}, or a percentage such as {@code 2.5%}. */
  public static RetractionLimit parseLimit(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    if (matcher.matches() && matcher.group(1) == null) {
      return new RetractionLimit(Long.parseLong(text), false);
    }
    long amount =
        matcher.matches()
            ? new BigDecimal(matcher.group(1)).movePointRight(PERCENT_DIGIT_COUNT).longValueExact()
            : Long.MAX_VALUE;
    if (amount > ALL_STATEMENTS) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "max-retracted is '%s', expected a count such as 5000, or a percentage from 0%% to 100%%"
              .formatted(Ascii.truncate(text, 40, "...")));
    }
    return new RetractionLimit(amount, true);
  }

  public boolean allowsAnything() {
    return isPercentage && amount >= ALL_STATEMENTS;
  }

  /** Returns whether {@code retractedCount} of {@code statementCount} statements are too many. */
  public boolean isExceeded(long retractedCount, long statementCount) {
    return isPercentage
        ? retractedCount * ALL_STATEMENTS > amount * statementCount
        : retractedCount > amount;
  }

  /** Returns the text that {@link #parseLimit} reads. */
  @Override
  public String toString() {
    return isPercentage
        ? BigDecimal.valueOf(amount, PERCENT_DIGIT_COUNT).stripTrailingZeros().toPlainString() + "%"
        : Long.toString(amount);
  }
}
