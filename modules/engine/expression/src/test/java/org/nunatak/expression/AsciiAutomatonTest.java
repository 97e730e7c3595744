package org.nunatak.expression;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.expression.AsciiAutomaton.Outcome;

class AsciiAutomatonTest {
  private static final List<String> ATOMS =
      List.of(
          "a",
          "a",
          "b",
          "b",
          "K",
          "é",
          ".",
          "[ab]",
          "[^a]",
          "[a-z-[b]]",
          "\\w",
          "\\s",
          "^",
          "$",
          "\\b",
          "\\Qa.\\E",
          "(?i)a",
          "(?=a)",
          "(a)\\1");
  private static final List<String> QUANTIFIERS =
      List.of(
          "", "", "", "", "", "", "", "?", "*", "+", "+?", "*+", "{0}", "{2}", "{0,2}", "{2,}",
          "{1,3}");
  private static final List<String> CHARACTERS =
      List.of("a", "a", "a", "b", "b", "b", "A", "k", ".", " ", "\n");

  private final Random random = new Random(1);

  @Test
  void neverContradictsTheBacktrackingMatcher() {
    Multiset<Outcome> outcomes = HashMultiset.create();
    for (int patternIndex = 0; patternIndex < 10_000; patternIndex++) {
      String pattern =
          (patternIndex % 3 == 0 ? "^" : "")
              + generatePattern(2)
              + (patternIndex % 4 == 0 ? "$" : "");
      String flags = chooseItem(List.of("", "", "i", "s", "m", "q"));
      RegexTranslation translation;
      try {
        translation = RegexTranslator.translatePattern(pattern, flags, true);
      } catch (PatternSyntaxException referenceToOpenGroup) {
        continue;
      }
      AsciiAutomaton automaton = AsciiAutomaton.compileTokens(translation.tokens());
      Pattern oracle = Pattern.compile(translation.javaPattern());
      for (int textIndex = 0; automaton != null && textIndex < 40; textIndex++) {
        String text = generateText(textIndex % 8) + (textIndex % 10 == 0 ? "é" : "");
        Outcome outcome = searchText(automaton, text);
        outcomes.add(outcome);
        assertThat(outcome)
            .as("/%s/%s on '%s'", pattern, flags, text)
            .isNotEqualTo(oracle.matcher(text).find() ? Outcome.NO_MATCH : Outcome.MATCH);
      }
    }
    assertThat(outcomes.count(Outcome.MATCH)).isGreaterThan(10_000);
    assertThat(outcomes.count(Outcome.NO_MATCH)).isGreaterThan(10_000);
  }

  @ParameterizedTest
  @CsvSource({"63, NO_MATCH", "64, MATCH"})
  void usesAllPositions(int textLength, Outcome expected) {
    assertThat(searchText(compilePattern("a{64}"), "a".repeat(textLength))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "cell kinase, MATCH",
    "cell kinases, NO_MATCH",
    "a cell kinase, NO_MATCH",
    "xé, NO_MATCH"
  })
  void decidesPatternsWithAnchors(String text, Outcome expected) {
    assertThat(searchText(compilePattern("^cell .*(ase|tion)$"), text)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a{65}", "a.{20}b", "a(((){999}){999}){999}", "a*", "(a)\\1", "a(?!b)"})
  void leavesOtherPatternsToTheMatcher(String pattern) {
    assertThat(compilePattern(pattern)).isNull();
  }

  private static AsciiAutomaton compilePattern(String pattern) {
    return AsciiAutomaton.compileTokens(
        RegexTranslator.translatePattern(pattern, "", true).tokens());
  }

  private static Outcome searchText(AsciiAutomaton automaton, String text) {
    return automaton.searchText(Text.wrapBytes(text.getBytes(StandardCharsets.UTF_8)));
  }

  private String generatePattern(int depth) {
    StringBuilder pattern = new StringBuilder();
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      boolean isGroup = depth > 0 && random.nextInt(4) == 0;
      pattern.append(isGroup ? "(" + generatePattern(depth - 1) + ")" : chooseItem(ATOMS));
      pattern.append(chooseItem(QUANTIFIERS)).append(random.nextInt(8) == 0 ? "|" : "");
    }
    return pattern.toString();
  }

  private String generateText(int length) {
    return Stream.generate(() -> chooseItem(CHARACTERS))
        .limit(length)
        .collect(Collectors.joining());
  }

  private String chooseItem(List<String> items) {
    return items.get(random.nextInt(items.size()));
  }
}
