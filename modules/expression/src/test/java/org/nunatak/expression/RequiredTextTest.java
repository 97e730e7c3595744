package org.nunatak.expression;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class RequiredTextTest {
  private static final List<String> TOKENS =
      List.of(
          "a", "b", "ab", "c", ".", "*", "+", "?", "|", "(", ")", "[", "]", "^", "$", "{2}",
          "{0,1}", "\\.", "\\w", "\\x61", "\\[", "\\Q", "-");

  @Test
  void findsTheLongestRun() {
    assertThat(RequiredText.findText("^ab[x-z]+\\.cde?(f|g)")).isEqualTo(".cd");
  }

  @Test
  void everyMatchContainsTheText() {
    Random random = new Random(1);
    for (int trial = 0; trial < 100_000; trial++) {
      String pattern = generateText(random, TOKENS);
      String input = generateText(random, List.of("a", "b", "ab", "c", ".", "]", "[", "2"));
      try {
        if (Pattern.compile(pattern).matcher(input).find()) {
          assertThat(input).as(pattern).contains(RequiredText.findText(pattern));
        }
      } catch (PatternSyntaxException invalidPattern) {
        assertThat(RequiredText.findText(pattern)).isNotNull();
      }
    }
  }

  private static String generateText(Random random, List<String> tokens) {
    return random
        .ints(1 + random.nextInt(7), 0, tokens.size())
        .mapToObj(tokens::get)
        .collect(Collectors.joining());
  }
}
