package org.nunatak.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.util.ExprUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.memory.DerivedValues;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.runtime.memory.StackMemory;
import org.nunatak.term.MemoryDictionary;

/** The time, stack and retained heap of expressions over long strings. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ExpressionLimitsTest {
  private static final String NORMALIZE_UNICODE =
      "<" + Functions.FN_NAMESPACE + "normalize-unicode>";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "STRLEN(?a) > 0",
        "SUBSTR(?a, 900000, 1) = 'A'",
        "SHA512(?a) = ''",
        "<http://www.w3.org/2005/xpath-functions#translate>(?a, 'A', 'T') = ''",
        "?a <= STR(?a)",
        "REGEX(?a, '[CG]')"
      })
  void oneRowWithALongStringChecksTheDeadline(String text) {
    Deadline deadline = Deadline.createUnlimited();
    QueryTerms terms = new QueryTerms(new MemoryDictionary(), 0, deadline);
    long[][] columns = createRow(terms, "A".repeat(1_000_000));
    deadline.cancel();

    assertThatThrownBy(() -> compileText(text).filter(columns, 1, new int[1], terms))
        .hasMessageContaining("cancelled");
  }

  @Test
  void refusesToNormalizeAVeryLongRunOfCombiningMarks() {
    Expression expression = compileText("STRLEN(" + NORMALIZE_UNICODE + "(?a)) > 0");

    assertThat(testString(expression, "e\u0301\u0316".repeat(20_000))).isTrue();
    assertThatThrownBy(
            () -> testString(expression, "a" + "\u0301".repeat(6000) + "\u0316".repeat(6000)))
        .hasMessageContaining("combining marks");
  }

  /** Each would take several minutes in quadratic time. */
  @ParameterizedTest
  @CsvSource({
    "STRLEN(UCASE(?a)) = 4000000, ß, 2000000",
    "STRLEN(LCASE(?a)) = 4000000, İ, 2000000",
    "STRLEN(LCASE(?a)) = 200000, Σ, 200000",
    "'!REGEX(\"b\", ?a)', a, 1000000"
  })
  void takesLinearTime(String text, String character, int count) {
    assertThat(testString(compileText(text), character.repeat(count))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"?a", "xsd:token(?a)", "xsd:NCName(?a)", "STRDT(?a, xsd:language)"})
  void castToLanguageAllocatesNoStatePerSubtag(String argument) {
    Expression expression = compileText("STR(xsd:language(" + argument + ")) = ?a");
    String tag = "a-".repeat(500_000) + "a";
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    assertThat(testString(expression, "en-GB")).isTrue();
    long initialBytes = threads.getCurrentThreadAllocatedBytes();

    assertThat(testString(expression, tag)).isTrue();

    assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes)
        .isLessThan(40L * tag.length());
  }

  @ParameterizedTest
  @CsvSource({
    "' en-GB ', true",
    "abcdefgh-12345678-x, true",
    "abcdefghi, false",
    "a-123456789, false",
    "a1, false",
    "a-, false",
    "-a, false",
    "a--b, false",
    "a b, false",
    "é, false",
    "'', false"
  })
  void castToLanguageValidatesEachSubtag(String tag, boolean expected) {
    for (String argument :
        List.of("?a", "xsd:token(?a)", "xsd:normalizedString(?a)", "xsd:anyURI(?a)")) {
      String text =
          "sameTerm(xsd:language(%s), '%s'^^xsd:language)".formatted(argument, tag.trim());

      assertThat(testString(compileText(text), tag)).as(text).isEqualTo(expected);
    }
  }

  @Test
  void aValidPatternThatIsTooLongToCompileFailsTheQuery() {
    assertThatThrownBy(() -> testString(compileText("REGEX(?a, ?a, 'i')"), "a".repeat(300_000)))
        .hasMessageContaining("too long to compile");
  }

  @Test
  void convertsTheCaseOfALongStringLikeTheJdk() {
    List<String> characters = List.of("Σ", "Α", "ß", "İ", "𐐀", "𐐨", "a", " ", "1", "ΐ");
    for (int seed = 0; seed < 200; seed++) {
      String text =
          new Random(seed)
              .ints(1000, 0, characters.size())
              .mapToObj(characters::get)
              .collect(Collectors.joining());

      assertThat(CaseConversion.convertCase(text, true, () -> {}))
          .isEqualTo(text.toUpperCase(Locale.ROOT));
      assertThat(CaseConversion.convertCase(text, false, () -> {}))
          .isEqualTo(text.toLowerCase(Locale.ROOT));
    }
  }

  @Test
  void aDeepMatchWaitsWhileOthersHoldAllStacks() {
    Expression expression = compileText("REGEX(?a, '^(A|C|G|T)+$')");
    String sequence = "ACGT".repeat(5000);
    NodeMemory memory = new NodeMemory(1 << 30);
    Function<Duration, Deadline> startRequest =
        timeout -> Deadline.startRequest(timeout, memory.openRequest("alice"));
    StackMemory stacks = memory.getStacks();
    try (var _ = stacks.reserveStack(stacks.getMaxStackBytes(), Deadline.createUnlimited())) {
      assertThatThrownBy(
              () -> testString(expression, sequence, startRequest.apply(Duration.ofSeconds(1))))
          .hasMessageContaining("timeout");
    }
    assertThat(testString(expression, sequence.repeat(2), startRequest.apply(Duration.ofHours(1))))
        .isTrue();
    assertThat(memory.getDirectAccount().getUsedBytes()).isZero();
  }

  /** The first has a long input, and the second a long pattern. */
  @ParameterizedTest
  @CsvSource({
    "'REGEX(?a, \"\\\\bacgt[ab]\", \"i\")', 1000000, true",
    "'REGEX(\"x\", ?a)', 50000, false"
  })
  void idleExpressionsRetainABoundedHeap(String text, int repeatCount, boolean expected) {
    String sequence = "ACGT".repeat(repeatCount);
    long initialBytes = measureLiveHeap();
    List<Expression> expressions = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      expressions.add(compileText(text));
      testString(expressions.getLast(), sequence);
    }

    assertThat(measureLiveHeap() - initialBytes)
        .isLessThan(2 * NodeMemory.getProcessHeapBytes() / DerivedValues.HEAP_DIVISOR);
    assertThat(testString(expressions.getFirst(), sequence)).isEqualTo(expected);
  }

  private static long measureLiveHeap() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  private static Expression compileText(String text) {
    return Expression.compile(ExprUtils.parse(text), List.of(Var.alloc("a"))::indexOf);
  }

  private static boolean testString(Expression expression, String string) {
    return testString(expression, string, Deadline.createUnlimited());
  }

  private static boolean testString(Expression expression, String string, Deadline deadline) {
    QueryTerms terms = new QueryTerms(new MemoryDictionary(), 0, deadline);
    return expression.filter(createRow(terms, string), 1, new int[1], terms) == 1;
  }

  private static long[][] createRow(QueryTerms terms, String string) {
    return new long[][] {terms.resolveNodes(List.of(NodeFactory.createLiteralString(string)))};
  }
}
