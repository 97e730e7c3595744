package org.nunatak.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.engine.binding.BindingFactory;
import org.apache.jena.sparql.expr.E_Equals;
import org.apache.jena.sparql.expr.E_Function;
import org.apache.jena.sparql.expr.E_LogicalAnd;
import org.apache.jena.sparql.expr.E_LogicalOr;
import org.apache.jena.sparql.expr.E_NotEquals;
import org.apache.jena.sparql.expr.E_OneOf;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprLib;
import org.apache.jena.sparql.expr.ExprList;
import org.apache.jena.sparql.expr.ExprVar;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.function.FunctionEnvBase;
import org.apache.jena.sparql.sse.SSE;
import org.apache.jena.sparql.util.ExprUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.term.InlineLiterals;
import org.nunatak.term.MemoryDictionary;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermIds;

class ExpressionTest {
  private static final List<Var> VARIABLES = List.of(Var.alloc("a"), Var.alloc("b"));

  private final SampleTerms samples = new SampleTerms();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "?a = ?b",
        "?a != ?b",
        "IF(isIRI(?a), 0, ?a < ?b)",
        "IF(isIRI(?a), 0, ?a >= ?b)",
        "sameTerm(?a, ?b)",
        "?a = 7 || ?b = 'a'",
        "?a IN (1, ?b, <http://example.org/item7>)",
        "?a NOT IN (?b, 'Ab')",
        "IF(DATATYPE(?a) = xsd:string, 0, ?a + ?b)",
        "?a * ?b",
        "-?a",
        "?a IN (7, ?b, 1.0)",
        "?a NOT IN (?b, 0)",
        "isLiteral(?a) || isBlank(?b)",
        "IF(?a + 1 > ?b || !BOUND(?b), ?a * 2, -?b)",
        "IF(isIRI(?a), 0, !(?a - 1 != ?b) && ?b > 0)",
        "ABS(?a) * 2 > ?b",
        "STR(?a) = STR(?b)",
        "LANG(?a)",
        "DATATYPE(?a)",
        "isNumeric(?a)",
        "isLiteral(?a) && isIRI(?b)",
        "LANGMATCHES(LANG(?a), 'EN')",
        "LANGMATCHES(LANG(?a), '*')",
        "CONTAINS(?a, ?b)",
        "STRSTARTS(?a, ?b)",
        "STRENDS(?a, ?b)",
        "STRBEFORE(?a, ?b)",
        "STRAFTER(STR(?a), STR(?b))",
        "LCASE(?a)",
        "UCASE(?a)",
        "STRLEN(?a)",
        "CONCAT(?a, ?b)",
        "SUBSTR(?a, 2)",
        "REGEX(?a, '^a', 'i')",
        "REGEX(?a, 'B', 'i')",
        "REGEX(STR(?a), '.*ITEM[0-9]+$', 'i')",
        "REGEX(STR(?a), '.*(b|c)\\\\.?')",
        "REGEX(STR(?a), '(?i)(A|[)m])+.$')",
        "REGEX(STR(?a), STR(?b))",
        "REPLACE(?a, '(a)(b?)', '$2$1')",
        "YEAR(?a) + MONTH(?a) + DAY(?a)",
        "COALESCE(?c, ?a * 1, ?b)",
        "BOUND(?c)",
        "STRDT(STR(?a), xsd:integer) = ?b",
        "STRLANG(?a, 'EN') = ?b",
        "MD5(?a)",
        "ABS(?a / -7)",
        "-(?a / 7)",
        "?a / 3 * ?b",
        "?a / 3 + ?b / 7",
        "?a / 3 < ?b / 3",
        "?a / 1024 / 7",
        "?a * 1e-19 * ?b",
        "STR(?a / 3)",
        "DATATYPE(?a * ?b)",
        "IF(DATATYPE(?a) = xsd:dateTime, HOURS(?a) * 100 + MINUTES(?a), 0)",
        "IF(ABS(?b) < 9, SUBSTR(?a, ?b, 2), 0)",
        "UCASE(STR(?a))"
      })
  void agreesWithJenaOnAllPairs(String text) {
    Expr expr = ExprUtils.parse(text);
    long[][] columns = samples.createPairs();
    int rowCount = columns[0].length;
    long[] results = new long[rowCount];
    Expression.compile(expr, VARIABLES::indexOf)
        .evaluate(columns, rowCount, results, samples.terms, true);
    for (int row = 0; row < rowCount; row++) {
      Node a = samples.terms.getNode(columns[0][row]);
      Node b = samples.terms.getNode(columns[1][row]);
      if (comparesOutsideSpecification(a, b) || comparesOutsideSpecification(b, a)) {
        continue;
      }
      NodeValue expected =
          ExprLib.evalOrNull(
              expr,
              BindingFactory.binding(VARIABLES.get(0), a, VARIABLES.get(1), b),
              new FunctionEnvBase());
      assertThat(results[row] == 0 ? null : samples.terms.getNode(results[row]))
          .as("a=%s b=%s", a, b)
          .isEqualTo(expected == null ? null : expected.asNode());
    }
  }

  /** Jena orders a literal without a value against itself, and a year against a dateTime. */
  private static boolean comparesOutsideSpecification(Node a, Node b) {
    return a.isLiteral()
        && b.isLiteral()
        && ((a.equals(b)
                && (!a.getLiteral().isWellFormed() || a.getLiteralDatatypeURI().endsWith("/type")))
            || (a.getLiteralDatatypeURI().endsWith("gYear")
                && b.getLiteralDatatypeURI().endsWith("dateTime")));
  }

  /** Checks the evaluators that work on IDs and bytes against the general XPath evaluator. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "?a - ?b; $a - $b",
        "?a * ?b; $a * $b",
        "ABS(?a / ?b) > 0.333; abs($a div $b) gt 0.333",
        "ABS(?a); abs($a)",
        "FLOOR(?a); floor($a)",
        "CEIL(?a); ceiling($a)",
        "ROUND(?a); round($a)",
        "ROUND(-?a); round(-$a)",
        "ROUND(?a / 4); round($a div 4.0)",
        "ROUND(?a / -14); round($a div -14)",
        "FLOOR(?a / -3); floor($a div -3)",
        "CEIL(?a / 3); ceiling($a div 3.0)",
        "xsd:integer(?a / 3); xs:integer($a div 3)",
        "xsd:string(?a); xs:string($a)",
        "xsd:integer(?a); xs:integer($a)",
        "xsd:int(?a); xs:int($a)",
        "xsd:double(?a); xs:double($a)",
        "xsd:float(?a) * ?b - 0.1; xs:float($a) * $b - 0.1",
        "xsd:decimal(xsd:string(?a)); xs:decimal(xs:string($a))",
        "xsd:double(xsd:string(?a)); xs:double(xs:string($a))",
        "xsd:byte(xsd:string(?a)); xs:byte(xs:string($a))",
        "xsd:date(?a); xs:date($a)",
        "SECONDS(xsd:dateTime(?a)); seconds-from-dateTime(xs:dateTime($a)) * 1.0",
        "xsd:dateTime(?a) < xsd:dateTime(?b); xs:dateTime($a) lt xs:dateTime($b)",
        "ENCODE_FOR_URI(xsd:string(?a)); encode-for-uri(xs:string($a))",
        "SUBSTR('abcdefgh', fn:numeric-mod(?a, 100), fn:numeric-mod(?b, 100)); substring('abcdefgh', $a mod 100, $b mod 100)"
      })
  void agreesWithXPathOnAllPairs(String text, String xpath) {
    long[][] columns = samples.createPairs();
    long[] results = new long[columns[0].length];
    Expression.compile(ExprUtils.parse(text), VARIABLES::indexOf)
        .evaluate(columns, results.length, results, samples.terms, true);
    XPathCall oracle = new XPathCall("(" + xpath + ")");
    for (int row = 0; row < results.length; row++) {
      long[] ids = {columns[0][row], columns[1][row]};
      TermBatch terms = samples.terms.getTerms(ids, 2);
      List<Value> operands =
          List.of(new Value().setTerm(0, terms, 0), new Value().setTerm(0, terms, 1));
      // SPARQL casts IRIs, unknown datatypes and years, which XPath does not.
      if (operands.stream().allMatch(operand -> operand.getXsdValue() != null)
          && !terms.getNode(0).getLiteralDatatypeURI().endsWith("gYear")) {
        Value expected = oracle.computeResult(operands, new Value());
        TermBatchBuilder expectedTerm = new TermBatchBuilder();
        if (expected != null) {
          expected.addTo(expectedTerm);
        }
        assertThat(results[row] == 0 ? null : samples.terms.getNode(results[row]))
            .as("a=%s b=%s", terms.getNode(0), terms.getNode(1))
            .isEqualTo(expected == null ? null : expectedTerm.build().getNode(0));
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      value = {
        "'1' + '2';",
        "xsd:double('NaN') > 1; false",
        "-0.0e0 = 0.0e0; true",
        "1 / 0.0;",
        "!'x'^^xsd:integer; true",
        "?c NOT IN (); true",
        "STR(BNODE());",
        "NOW() = NOW(); true",
        "fn:abs(-1); 1",
        "STRLANG('a', 'en US');",
        "xsd:boolean('0'^^xsd:boolean); false",
        "REGEX('a', STR('('));",
        "<urn:a> <= <urn:a>;"
      })
  void followsSpecificationWhereJenaDiffers(String text, String expected) {
    TermBatch result =
        Expression.compile(ExprUtils.parse(text), VARIABLES::indexOf)
            .evaluateTerms(new long[0][], 1, samples.terms);
    assertThat(result.isUnbound(0) ? null : result.getNode(0))
        .isEqualTo(expected == null ? null : SSE.parseNode(expected));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "REGEX('aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa', '(.*a){40}[b]')",
        "REGEX('', '((){2000000000}){2000000000}')"
      })
  void runawayRegexObeysDeadline(String text) {
    QueryTerms terms =
        new QueryTerms(new MemoryDictionary(), 0, new Deadline(Duration.ofMillis(20)));
    Expression expression = Expression.compile(ExprUtils.parse(text), VARIABLES::indexOf);
    assertThatThrownBy(() -> expression.filter(new long[0][], 1, new int[1], terms))
        .isInstanceOf(StoreException.class)
        .hasMessageContaining("timeout");
  }

  @ParameterizedTest
  @ValueSource(strings = {"<", "<=", "=", "!=", ">=", ">"})
  void batchFilterAgreesWithRowEvaluation(String operator) {
    Expression expression =
        Expression.compile(ExprUtils.parse("?a " + operator + " ?b"), VARIABLES::indexOf);
    int rowCount = samples.ids.length;
    for (long constantId : samples.ids) {
      long[][] columns = {
        samples.ids, LongStream.generate(() -> constantId).limit(rowCount).toArray()
      };
      assertFilterAgreesWithEvaluation(expression, columns, samples.terms);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "REGEX(STR(?a), ?b, 'i')",
        "LANG(?a) NOT IN ('de', ?b) && !BOUND(?c)",
        "STR(?a) = ?b || xsd:integer(?a) - -1 > 7",
        "IF(isIRI(?a), STRLEN(STR(?a)) > 20, COALESCE(?c, SUBSTR(?a, 1, 1) = 'A'))"
      })
  void portableFilterAgreesWithLocalFilter(String text) {
    MemoryDictionary dictionary = new MemoryDictionary();
    AtomicInteger requestCount = new AtomicInteger();
    QueryTerms terms =
        new QueryTerms(
            dictionary,
            0,
            samples.terms.getDeadline(),
            (source, ids, deadline) -> {
              PortableFilter filter = source.get();
              byte[] outcomes =
                  filter.testTerms(
                      PortableFilter.compileText(filter.text()),
                      ids,
                      new QueryTerms(dictionary, 0, deadline));
              outcomes[requestCount.incrementAndGet()] = PortableFilter.UNDECIDED;
              return outcomes;
            });
    long[] ids = dictionary.internTerms(TermBatch.fromNodes(samples.nodes));
    long constantId = terms.resolveNodes(List.of(SSE.parseNode("'a'")))[0];
    long[][] columns = {ids, LongStream.generate(() -> constantId).limit(ids.length).toArray()};
    assertFilterAgreesWithEvaluation(
        Expression.compile(ExprUtils.parse(text), VARIABLES::indexOf), columns, terms);
    assertThat(requestCount).hasPositiveValue();
  }

  private static void assertFilterAgreesWithEvaluation(
      Expression expression, long[][] columns, QueryTerms terms) {
    int rowCount = columns[0].length;
    long[] results = new long[rowCount];
    expression.evaluate(columns, rowCount, results, terms, true);
    int[] selected = new int[rowCount];
    int selectedCount = expression.filter(columns, rowCount, selected, terms);
    assertThat(Arrays.copyOf(selected, selectedCount))
        .as("b=%s", terms.getNode(columns[1][0]))
        .isEqualTo(
            IntStream.range(0, rowCount)
                .filter(row -> results[row] == InlineLiterals.TRUE)
                .toArray());
  }

  @Test
  void hashedMembershipAgreesWithComparisons() {
    Random random = new Random(1);
    int rowCount = samples.ids.length;
    for (int trial = 0; trial < 2000; trial++) {
      // Few distinct members leave many rows false, and each member is a constant or a parameter.
      int[] choices = random.ints(1 + random.nextInt(6), 0, rowCount).toArray();
      List<Var> variables = new ArrayList<>(VARIABLES);
      List<long[]> columns = new ArrayList<>(List.of(samples.ids, samples.ids.clone()));
      LongArrays.shuffle(columns.getLast(), random);
      Expr operand = ExprUtils.parse(trial % 3 == 0 ? "STRDT(STR(?a), DATATYPE(?a))" : "?a");
      ExprList members = new ExprList();
      Expr chain = NodeValue.FALSE;
      for (int index = 0; index < HashedMembership.MIN_MEMBER_COUNT; index++) {
        int choice = choices[index % choices.length];
        Expr member = NodeValue.makeNode(samples.nodes.get(choice));
        if (index == 0 && trial % 5 == 0) {
          member = new ExprVar(VARIABLES.getLast());
        } else if (choice % 2 == trial % 2) {
          variables.add(Var.alloc("p" + index));
          columns.add(new long[] {samples.ids[choice]});
          member = new ExprVar(variables.getLast());
        }
        members.add(member);
        chain = new E_LogicalOr(chain, new E_Equals(operand, member));
      }
      long[][] inputs = columns.toArray(long[][]::new);
      long[] expected = new long[rowCount];
      long[] actual = new long[rowCount];
      Expression.compile(chain, variables::indexOf)
          .evaluate(inputs, rowCount, expected, samples.terms, true);
      Expression.compile(new E_OneOf(operand, members), variables::indexOf)
          .evaluate(inputs, rowCount, actual, samples.terms, true);
      assertThat(actual).as("trial %d: %s", trial, members).isEqualTo(expected);
    }
  }

  @Test
  void repeatedGroupMatchesLongString() {
    Expr expr = ExprUtils.parse("REPLACE('" + "ACGT".repeat(10_000) + "', '^(A|C|G|T)+$', 'DNA')");
    TermBatch result =
        Expression.compile(expr, VARIABLES::indexOf).evaluateTerms(new long[0][], 1, samples.terms);
    assertThat(result.getNode(0).getLiteralLexicalForm()).isEqualTo("DNA");
  }

  @Test
  void candidateIntervalsAndOrderAgreeWithComparisons() {
    long[][] columns = samples.createPairs();
    int[] selected = new int[columns[0].length];
    TermOrder order = new TermOrder(samples.terms);
    for (String operator : List.of("<", "<=", "=", ">=", ">")) {
      Expr expr = ExprUtils.parse("?a " + operator + " ?b && true");
      Comparison comparison = Comparison.fromExpr(expr.getFunction().getArg(1));
      int count =
          Expression.compile(expr, VARIABLES::indexOf)
              .filter(columns, selected.length, selected, samples.terms);
      assertThat(count).isPositive();
      for (int index = 0; index < count; index++) {
        long a = columns[0][selected[index]];
        long b = columns[1][selected[index]];
        String description = samples.terms.getNode(a) + operator + samples.terms.getNode(b);
        long[] bounds = CandidateIntervals.find(comparison, b, samples.terms);
        if (bounds != null && !TermIds.isLocal(a)) {
          assertThat(bounds).isSorted();
          assertThat(LongStream.of(bounds).filter(bound -> bound <= a).count())
              .as(description)
              .isOdd();
        }
        if (comparison == Comparison.LESS) {
          assertThat(order.compare(a, b)).as(description).isNegative();
          int[] ranks =
              TermOrder.rankTerms(samples.terms, new long[] {a, b}, 2, TermOrder.Criterion.VALUE);
          assertThat(ranks[0]).as(description).isLessThan(ranks[1]);
        }
      }
    }
  }

  @Test
  void equalValuesHaveOneEqualityKey() {
    long[][] columns = samples.createPairs();
    Expr differs =
        new E_LogicalAnd(
            ExprUtils.parse("?a = ?b"),
            new E_NotEquals(
                new E_Function(Expression.EQUALITY_KEY_IRI, new ExprList(new ExprVar("a"))),
                new E_Function(Expression.EQUALITY_KEY_IRI, new ExprList(new ExprVar("b")))));
    assertThat(
            Expression.compile(differs, VARIABLES::indexOf)
                .filter(columns, columns[0].length, new int[columns[0].length], samples.terms))
        .isZero();
  }
}
