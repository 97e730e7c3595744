package org.nunatak.bench.workload;

import com.google.common.base.Ascii;
import com.google.common.base.CaseFormat;
import java.util.HashSet;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Gives the variables of one shape distinct names, in one of several styles. */
final class VariableNamer {
  private enum Style {
    WORD,
    SNAKE_CASE,
    ABBREVIATION,
    NUMBERED
  }

  private final RandomGenerator random;
  private final Style style;
  private final char letter;
  private final Set<String> names = new HashSet<>();

  VariableNamer(RandomGenerator random) {
    this.random = random;
    this.style = Style.values()[random.nextInt(Style.values().length)];
    this.letter = (char) random.nextInt('a', 'z' + 1);
  }

  /**
   * Returns an unused name for {@code meaning}, which is in camel case and has 3 letters or more.
   */
  String createName(String meaning) {
    String stem =
        switch (style) {
          case WORD -> CaseFormat.UPPER_CAMEL.to(CaseFormat.LOWER_CAMEL, meaning);
          case SNAKE_CASE ->
              letter + "_" + CaseFormat.UPPER_CAMEL.to(CaseFormat.LOWER_UNDERSCORE, meaning);
          case ABBREVIATION -> Ascii.toLowerCase(meaning.substring(0, random.nextInt(1, 4)));
          case NUMBERED -> letter + Integer.toString(names.size());
        };
    String name = stem;
    for (int suffix = 2; !names.add(name); suffix++) {
      name = stem + suffix;
    }
    return name;
  }
}
