package org.nunatak.server.settings;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Sizes such as {@code 512m} and durations such as {@code 10m}. */
public final class Units {
  private static final Pattern SIZE =
      Pattern.compile("(\\d+(?:\\.\\d+)?) ?(?:([kmgt])i?)?b?", Pattern.CASE_INSENSITIVE);
  private static final Pattern DURATION = Pattern.compile("(\\d+(?:\\.\\d+)?) ?(ms|s|m|h|d|)");
  private static final String SIZE_PREFIXES = "KMGT";
  private static final Map<String, Long> MILLIS_BY_UNIT =
      Map.of("ms", 1L, "", 1000L, "s", 1000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);
  private static final double VALUE_LIMIT = 1e15;

  /** About 31 years. Longer durations are clamped, so that sums of nanoseconds cannot overflow. */
  private static final double MILLIS_LIMIT = 1e12;

  private Units() {}

  /** Formats a size with a binary prefix, as in {@code 1.5 GiB}. */
  public static String formatSize(long byteCount) {
    int exponent = Math.min((63 - Long.numberOfLeadingZeros(byteCount | 1)) / 10, 4);
    return exponent == 0
        ? byteCount + " B"
        : String.format(
            Locale.ROOT,
            "%.1f %ciB",
            byteCount / Math.pow(1024, exponent),
            SIZE_PREFIXES.charAt(exponent - 1));
  }

  /** Converts a number with an optional binary prefix k, m, g or t to bytes. */
  public static final class SizeConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      Matcher matcher = SIZE.matcher(text);
      if (matcher.matches()) {
        String prefix = matcher.group(2);
        int exponent =
            prefix == null ? 0 : SIZE_PREFIXES.indexOf(prefix.toUpperCase(Locale.ROOT)) + 1;
        double byteCount = Double.parseDouble(matcher.group(1)) * Math.pow(1024, exponent);
        if (byteCount <= VALUE_LIMIT) {
          return (long) byteCount;
        }
      }
      throw new TypeConversionException("'" + text + "' is not a size such as 512m or 4g");
    }
  }

  /** Converts a positive number with the unit ms, s (the default), m, h or d. */
  public static final class DurationConverter implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      Matcher matcher = DURATION.matcher(text);
      if (matcher.matches()) {
        double millis =
            Double.parseDouble(matcher.group(1))
                * requireNonNull(MILLIS_BY_UNIT.get(matcher.group(2)));
        if (millis >= 1) {
          return Duration.ofMillis(Math.round(Math.min(millis, MILLIS_LIMIT)));
        }
      }
      throw new TypeConversionException(
          "'" + text + "' is not a positive duration such as 500ms, 30s, 10m or 1h");
    }
  }

  /** Parses a duration, or 0 for none. */
  public static final class DurationOrZeroConverter implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      return text.matches("0s?") ? Duration.ZERO : new DurationConverter().convert(text);
    }
  }
}
