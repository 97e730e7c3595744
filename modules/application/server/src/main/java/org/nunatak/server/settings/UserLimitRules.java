package org.nunatak.server.settings;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.nunatak.runtime.admission.UserLimits;
import org.nunatak.server.http.Role;
import picocli.CommandLine.TypeConversionException;

/** The setting {@code user-limits}: entries such as {@code role:read memory=1g cores=4}. */
public final class UserLimitRules {
  private static final String EVERYBODY = "*";
  private static final String ROLE_PREFIX = "role:";
  private static final long MIN_MEMORY_BYTES = 1 << 20;
  private static final Splitter WORD_SPLITTER = Splitter.onPattern("\\s+").omitEmptyStrings();

  private final Map<String, Map<String, Double>> valuesBySubject = new HashMap<>();

  /** Throws an {@link IllegalArgumentException} that names the invalid entry, if there is one. */
  public UserLimitRules(List<String> entries) {
    for (String entry : entries) {
      List<String> words = WORD_SPLITTER.splitToList(entry);
      checkArgument(
          words.size() > 1
              && words
                  .getFirst()
                  .matches("\\*|role:(restricted|read|write|admin)|(?!role:)[\\w.@:%/-]+"),
          "user-limits has '%s', expected a user, an address, role:ROLE or *, and then limits such as memory=1g",
          entry);
      Map<String, Double> values = new HashMap<>();
      for (String word : words.subList(1, words.size())) {
        String[] parts = word.split("=", 2);
        double value = parts.length == 2 ? parseValue(parts[0], parts[1]) : 0;
        checkArgument(
            value > 0 && values.put(parts[0], value) == null,
            "user-limits has '%s', expected requests=COUNT, long-queries=COUNT, memory=SIZE of at least 1m or cores=NUMBER, each positive and at most once",
            word);
      }
      checkArgument(
          valuesBySubject.put(words.getFirst(), values) == null,
          "user-limits names %s twice",
          words.getFirst());
    }
  }

  /** Takes each limit from the entry of the user, or else of the role, or else of everybody. */
  public UserLimits findLimits(String userName, Role role) {
    Map<String, Double> values = new HashMap<>();
    for (String subject : List.of(EVERYBODY, ROLE_PREFIX + role, userName)) {
      values.putAll(valuesBySubject.getOrDefault(subject, Map.of()));
    }
    return new UserLimits(
        values.getOrDefault("requests", Double.MAX_VALUE).intValue(),
        values.getOrDefault("long-queries", Double.MAX_VALUE).intValue(),
        values.getOrDefault("memory", Double.MAX_VALUE).longValue(),
        values.getOrDefault("cores", Double.MAX_VALUE));
  }

  /** Returns 0 for an unknown {@code name} or an invalid {@code text}. */
  private static double parseValue(String name, String text) {
    try {
      return switch (name) {
        case "requests", "long-queries" -> Integer.parseInt(text);
        case "cores" -> Double.parseDouble(text);
        case "memory" -> {
          double byteCount = new Units.SizeConverter().convert(text).doubleValue();
          yield byteCount < MIN_MEMORY_BYTES ? 0 : byteCount;
        }
        default -> 0;
      };
    } catch (NumberFormatException | TypeConversionException _) {
      return 0;
    }
  }
}
