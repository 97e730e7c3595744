package org.nunatak.expression;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import net.sf.saxon.regex.ARegularExpression;
import net.sf.saxon.str.StringView;
import net.sf.saxon.trans.XPathException;
import org.junit.jupiter.api.Test;
import org.nunatak.runtime.Deadline;

/** Compares the translation to Java's syntax with Saxon's own engine for XPath's syntax. */
class RegularExpressionTest {
  private static final List<String> PATTERN_TOKENS =
      List.of(
          "a",
          "b",
          "ab",
          "A",
          "é",
          "😀",
          " ",
          "#",
          "&&",
          "-",
          ".",
          "*",
          "+",
          "?",
          "|",
          "(",
          "(?:",
          ")",
          "(a|b)",
          "[",
          "[^",
          "]",
          "[a-c]",
          "-[b]",
          "$",
          "{2}",
          "{0,1}",
          "\\.",
          "\\w",
          "\\W",
          "\\d",
          "\\s",
          "\\i",
          "\\C",
          "\\[",
          "\\n",
          "\\p{Lu}",
          "\\P{IsBasicLatin}");
  private static final List<String> INPUT_TOKENS =
      List.of("a", "b", "ab", "A", "B", "c", "é", "É", "😀", " ", "_", "&", "-", ".", "[", "2");
  private static final List<String> FLAGS = List.of("", "", "i", "s", "x", "q", "iq");

  private final Deadline deadline = new Deadline(Duration.ofMinutes(5));

  @Test
  void findsTheLongestRequiredText() {
    assertThat(
            RegexTranslator.translatePattern("^ab[x-z]+\\.cde?(f|g)", "", true).findLongestText())
        .isEqualTo(".cd");
  }

  @Test
  void matchesWhatSaxonMatches() {
    Random random = new Random(1);
    List<String> differences = new ArrayList<>();
    for (int trial = 0; trial < 40_000; trial++) {
      // Saxon misses matches of an optional atom before an anchor, as of a?^ in "a".
      String pattern = (random.nextInt(4) == 0 ? "^" : "") + generateText(random, PATTERN_TOKENS);
      String flags = FLAGS.get(random.nextInt(FLAGS.size()));
      RegularExpression actual = RegularExpression.compilePattern(pattern, flags, false);
      ARegularExpression expected = compileWithSaxon(pattern, flags);
      for (int inputIndex = 0; expected != null && inputIndex < 10; inputIndex++) {
        String input = generateText(random, INPUT_TOKENS);
        Text text = Text.wrapBytes(input.getBytes(StandardCharsets.UTF_8));
        if (actual == null
            || actual.findMatch(text, deadline) != expected.containsMatch(StringView.of(input))) {
          differences.add(
              "/%s/%s on '%s'%s"
                  .formatted(pattern, flags, input, actual == null ? " invalid" : ""));
          break;
        }
      }
    }
    assertThat(differences).isEmpty();
  }

  private static ARegularExpression compileWithSaxon(String pattern, String flags) {
    try {
      return new ARegularExpression(
          StringView.of(pattern), flags, "XP31/XSD11", new ArrayList<>(), null);
    } catch (XPathException invalidPattern) {
      return null;
    }
  }

  private static String generateText(Random random, List<String> tokens) {
    return random
        .ints(1 + random.nextInt(6), 0, tokens.size())
        .mapToObj(tokens::get)
        .collect(Collectors.joining());
  }
}
