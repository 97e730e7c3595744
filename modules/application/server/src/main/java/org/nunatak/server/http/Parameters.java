package org.nunatak.server.http;

import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The parameters of a query string and of a URL-encoded form. */
public final class Parameters {
  private static final int PARAMETER_COUNT_LIMIT = 10_000;

  /** Accepted everywhere: a deadline, and the cache-busting value that jQuery adds. */
  private static final Set<String> COMMON_NAMES = Set.of("timeout", "_");

  private final Map<String, List<String>> valuesByName = new HashMap<>();
  private int parameterCount;

  /**
   * Adds the pairs in {@code encoded}, which it overwrites. Unlike {@code URLDecoder}, this rejects
   * malformed UTF-8 rather than replacing it, which would store a different term.
   */
  public void addEncoded(byte[] encoded) {
    for (int start = 0, end; start < encoded.length; start = end + 1) {
      end = findByte(encoded, '&', start, encoded.length);
      if (end == start) {
        continue;
      }
      if (++parameterCount > PARAMETER_COUNT_LIMIT) {
        throw new HttpException(
            413, "the request exceeds the limit of " + PARAMETER_COUNT_LIMIT + " parameters");
      }
      int separator = findByte(encoded, '=', start, end);
      addValue(
          decodeComponent(encoded, start, separator),
          decodeComponent(encoded, Math.min(separator + 1, end), end));
    }
  }

  public void addValue(String name, String value) {
    valuesByName.computeIfAbsent(name, _ -> new ArrayList<>(1)).add(value);
  }

  public void setValue(String name, String value) {
    valuesByName.remove(name);
    addValue(name, value);
  }

  /** Refuses the request with 400 if it has a parameter that is not in {@code expectedNames}. */
  public void checkNames(Set<String> expectedNames) {
    for (String name : valuesByName.keySet()) {
      if (!expectedNames.contains(name) && !COMMON_NAMES.contains(name)) {
        throw new HttpException(
            400,
            "parameter '%s' does not apply to this request, expected %s"
                .formatted(
                    Ascii.truncate(name, 100, "..."),
                    expectedNames.isEmpty()
                        ? "none"
                        : "any of " + String.join(", ", new TreeSet<>(expectedNames))));
      }
    }
  }

  /** Removes a parameter all of whose values are empty. */
  public void removeIfEmpty(String name) {
    if (getNonEmpty(name).isEmpty()) {
      valuesByName.remove(name);
    }
  }

  /** Returns the values of a parameter that are not empty, as those of blank form fields are. */
  public List<String> getNonEmpty(String name) {
    List<String> values = getAll(name);
    return values.isEmpty() ? values : values.stream().filter(value -> !value.isEmpty()).toList();
  }

  public List<String> getAll(String name) {
    return valuesByName.getOrDefault(name, List.of());
  }

  /** Returns the value of a parameter that may occur at most once. */
  public @Nullable String get(String name) {
    List<String> values = getAll(name);
    if (values.size() > 1) {
      throw new HttpException(
          400, "parameter " + name + " occurs " + values.size() + " times, expected at most once");
    }
    return values.isEmpty() ? null : values.getFirst();
  }

  public String getRequired(String name) {
    String value = get(name);
    if (value == null) {
      throw createMissingException(name);
    }
    return value;
  }

  /** Returns the value of a parameter that must be a non-negative integer. */
  public OptionalLong getLong(String name) {
    String value = get(name);
    if (value == null) {
      return OptionalLong.empty();
    }
    Long number = Longs.tryParse(value);
    if (number == null || number < 0) {
      throw createInvalidValueException(name, value, "a non-negative integer");
    }
    return OptionalLong.of(number);
  }

  public long getRequiredLong(String name) {
    return getLong(name).orElseThrow(() -> createMissingException(name));
  }

  /** Returns whether a parameter is present with no value or with the value {@code true}. */
  public boolean getFlag(String name) {
    String value = get(name);
    return switch (value) {
      case null -> false;
      case "false" -> false;
      case "", "true" -> true;
      default -> throw createInvalidValueException(name, value, "true or false");
    };
  }

  /** Returns the value of a parameter that must be a positive, possibly fractional, number. */
  public Optional<Duration> getSeconds(String name) {
    String value = get(name);
    if (value == null) {
      return Optional.empty();
    }
    Double seconds = Doubles.tryParse(value);
    if (seconds == null || !(seconds > 0)) {
      throw createInvalidValueException(name, value, "a positive number of seconds");
    }
    return Optional.of(Duration.ofNanos((long) (Math.min(seconds, 1e9) * 1e9)));
  }

  /** Decodes UTF-8, and answers malformed input with 400. */
  static String decodeUtf8(byte[] bytes, int offset, int length) {
    String text = new String(bytes, offset, length, StandardCharsets.UTF_8);
    if (text.indexOf('\ufffd') >= 0 && !Utf8.isWellFormed(bytes, offset, length)) {
      throw new HttpException(400, "the request is not valid UTF-8");
    }
    return text;
  }

  public static HttpException createInvalidValueException(
      String name, String value, String expected) {
    return new HttpException(
        400, "parameter " + name + " is '" + value + "', expected " + expected);
  }

  private static HttpException createMissingException(String name) {
    return new HttpException(400, "parameter " + name + " is missing");
  }

  private static int findByte(byte[] bytes, char target, int start, int end) {
    int index = start;
    while (index < end && bytes[index] != target) {
      index++;
    }
    return index;
  }

  private static String decodeComponent(byte[] bytes, int start, int end) {
    int writeIndex = start;
    for (int index = start; index < end; index++) {
      int value = bytes[index];
      if (value == '+') {
        value = ' ';
      } else if (value == '%') {
        value =
            index + 2 < end
                ? (Character.digit(bytes[index + 1], 16) << 4)
                    | Character.digit(bytes[index + 2], 16)
                : -1;
        if (value < 0) {
          throw new HttpException(400, "malformed percent-encoding at offset " + index);
        }
        index += 2;
      }
      bytes[writeIndex++] = (byte) value;
    }
    return decodeUtf8(bytes, start, writeIndex - start);
  }
}
