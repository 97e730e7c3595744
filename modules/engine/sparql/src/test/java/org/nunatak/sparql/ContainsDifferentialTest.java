package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares random queries that have {@code bif:contains} in nested scopes with equivalent queries
 * that have {@code REGEX}. Unrelated scopes reuse the names of the variables. {@code -DqueryCount}
 * sets the number of queries.
 */
class ContainsDifferentialTest {
  private static final int QUERY_COUNT = Integer.getInteger("queryCount", 150);
  private static final String PREFIXES =
      "PREFIX bif: <bif:> PREFIX xsd: <http://www.w3.org/2001/XMLSchema#> ";
  private static final List<String> WORDS = List.of("red", "kinase", "gene", "absent");
  private static final Pattern SEARCH = Pattern.compile("SEARCH\\((\\w+)\\)");

  /** Patterns that bind {@code ?t} to a stored string, a computed one, or nothing. */
  private static final List<String> SOURCES =
      List.of(
          "?s :label ?t",
          "?s a :T OPTIONAL { ?s :label ?t }",
          "{ ?s :label ?t } UNION { ?s :synonym [] }",
          "?s a :T OPTIONAL { ?s :label ?u } BIND(CONCAT(?u, ' gene') AS ?t)",
          "VALUES (?s ?t) { (:a UNDEF) (:b 'red gene') (:c 'new kinase') (:d 7) }",
          "{ ?s :label ?t } UNION { ?s :synonym ?u BIND(UCASE(?u) AS ?t) }",
          "?s :label ?t { SELECT ?s { ?s a :T BIND('red' AS ?t) } }");

  private static TestCluster cluster;

  @BeforeAll
  static void loadLabels(@TempDir Path directory) {
    cluster = new TestCluster(directory, 1);
    cluster.runUpdate(
        PREFIXES
            + """
            INSERT DATA {
              :a a :T ; :label 'red kinase' ; :value '2020-01-01'^^xsd:date .
              :b a :T ; :label 'Blue Kinase' ; :value true .
              :c a :T ; :label 'red gene' ; :value 1 .
              :d a :T ; :synonym 'red kinase' ; :value 'unknown' , :a .
              GRAPH :g { :a :label 'red kinase' , 'named gene' } }
            """);
  }

  @AfterAll
  static void closeCluster() {
    cluster.close();
  }

  /** Equivalent texts, with {@code bif:contains} and without it. */
  private record Variants(String actual, String expected) {
    Variants embedIn(String template) {
      return new Variants(template.formatted(actual), template.formatted(expected));
    }
  }

  @Test
  void searchPatternsMatchRegexFilters() {
    compareQueries("?s ?t ?hit", ContainsDifferentialTest::generateSearch);
  }

  @Test
  void searchesThatMustBindTheirVariableMatchRegexFilters() {
    compareQueries("?s ?t ?hit", ContainsDifferentialTest::generateBindingSearch);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          VALUES ?t { 'new gene' 'red gene' } { SELECT ?t { ?t bif:contains 'gene' } LIMIT 9 } | red gene
          VALUES ?t { 'new gene' 'named gene' 'red gene' } GRAPH ?g { ?t bif:contains 'gene' } | named gene
          { SELECT ?t { VALUES ?t { 'a gene' 'b' 'c' } } ORDER BY ?t LIMIT 2 } MINUS { ?t bif:contains 'gene' } | b
          { SELECT ?u { ?s :label ?u } ORDER BY ?u LIMIT 2 } BIND(UCASE(?u) AS ?t) MINUS { ?t bif:contains 'gene' } | BLUE KINASE
          { SELECT ?u (SAMPLE(?s) AS ?any) { ?s :label ?u } GROUP BY ?u } BIND(UCASE(?u) AS ?t) MINUS { ?t bif:contains 'kinase' } | RED GENE
          ?s :label ?u BIND(RAND() AS ?random) BIND(UCASE(?u) AS ?t) MINUS { ?t bif:contains 'kinase' } | RED GENE
          VALUES ?t { 'b' 'c' 'zzz' } MINUS { ?t bif:contains 'zzz' } { :a a :T OPTIONAL { ?t bif:contains 'zzz' } } | b, c
          VALUES ?t { 'b' 'c' 'zzz' } MINUS { ?t bif:contains 'zzz' } { { ?t bif:contains 'absent' } UNION { :a a ?type } MINUS { :a a ?type . ?t bif:contains 'zzz' } } | b, c
          { SELECT ?u { VALUES ?u { 'b' 'c' 'zzz' } } ORDER BY ?u LIMIT 2 } BIND(STR(?u) AS ?t) { { ?t bif:contains 'absent' } UNION { :a a ?type } MINUS { :a a ?type . ?t bif:contains 'zzz' } } | b, c
          { SELECT ?t { VALUES ?t { 'b' 'zzz' } } ORDER BY ?t LIMIT 1 } { :a a :T OPTIONAL { ?t bif:contains 'zzz' } } | b
          VALUES ?t { 'b' 'red gene' 'zzz' } MINUS { ?t bif:contains 'zzz' } { ?t bif:contains 'b OR red' . :a a ?type MINUS { :a a ?type OPTIONAL { ?t bif:contains 'zzz' } } } UNION { ?t bif:contains 'b' } | b
          GRAPH ?g { ?s :label ?u BIND(UCASE(?u) AS ?t) FILTER(RAND() < 2) } MINUS { ?t bif:contains 'gene' } | RED KINASE
          VALUES ?t { 'new gene' 'old gene' } { ?t bif:contains 'gene' FILTER EXISTS { ?t bif:contains 'new' } } | new gene
          VALUES ?t { 'new gene' 'old gene' } FILTER EXISTS { ?t bif:contains 'gene' MINUS { ?t bif:contains 'old' } } | new gene
          VALUES ?t { 'new gene' 'red gene' } FILTER EXISTS { SELECT ?t { ?t bif:contains 'gene' } LIMIT 9 } | red gene
          VALUES ?t { 'new gene' 'old gene' } FILTER EXISTS { VALUES ?t { 'new gene' } { SELECT ?t { ?t bif:contains 'gene' } } } | new gene
          VALUES (?t ?u) { ('new gene' 'x') ('old gene' 'y') } MINUS { ?t bif:contains 'gene' . ?u bif:contains 'x' } | old gene
          :c :label ?u FILTER EXISTS { BIND('x' AS ?v) { SELECT ?v { ?v bif:contains 'x' } } } BIND(?u AS ?t) | red gene
          { VALUES ?t { 'new gene' 'red x' } } UNION { ?t bif:contains 'red' } { VALUES ?t { 'red y' 'z' } } UNION { ?t bif:contains 'gene' } | new gene, red gene, red y
          { VALUES ?t { 'red x gene' } } UNION { ?t bif:contains 'red' } { VALUES ?t { 'red x gene' } } UNION { ?t bif:contains 'gene' } | red gene, red x gene, red x gene, red x gene
          { VALUES ?t { 'red x gene' UNDEF } { ?t bif:contains 'red' } } { VALUES ?t { 'red y gene' UNDEF } { ?t bif:contains 'gene' } } | red gene, red x gene, red y gene
          ?s :label ?u BIND(CONCAT(?u, ' ', STRUUID()) AS ?v) MINUS { ?v bif:contains 'kinase' } BIND(?u AS ?t) | red gene
          ?s :label ?u BIND(CONCAT(?u, ' ', STRUUID()) AS ?v) { SELECT ?v { ?v bif:contains 'gene' } } BIND(?u AS ?t) | red gene
          GRAPH ?g { ?s :label ?u BIND(CONCAT(?u, ' ', STRUUID()) AS ?v) { SELECT ?v (COUNT(*) AS ?n) { ?v bif:contains 'gene' } GROUP BY ?v } } BIND(?u AS ?t) | named gene
          { SELECT (GROUP_CONCAT(?u) AS ?v) { ?s :label ?u } } { SELECT ?v { ?v bif:contains 'blue AND gene' } } BIND('found' AS ?t) | found
          { SELECT ?t { VALUES ?t { 'b' 'zzz' } } ORDER BY STRLEN(?t) LIMIT 1 } { :a a :T OPTIONAL { ?t bif:contains 'zzz' } } | b
          { SELECT * { VALUES ?u { 'b' 'c' 'z' } } ORDER BY ?u LIMIT 1 } BIND(CONCAT(?u, 'x') AS ?t) { :a a :T OPTIONAL { ?t bif:contains 'zx' } } | bx
          ?s :label ?t FILTER EXISTS { BIND(UCASE(?t) AS ?v) MINUS { ?v bif:contains 'kinase' } } | red gene
          ?s :label ?t FILTER EXISTS { BIND(CONCAT(?t, ' ', STRUUID()) AS ?v) { SELECT ?v { ?v bif:contains 'blue' } } } | Blue Kinase
          VALUES (?s ?t) { (:a 'a') (:c 'c') (UNDEF 'any') } FILTER EXISTS { ?s :label ?u BIND(CONCAT(?u, ' ', STRUUID()) AS ?v) { SELECT ?v { ?v bif:contains 'gene' } } } | c, any
          VALUES (?s ?t) { (:a 'a') (:c 'c') (UNDEF 'any') } FILTER NOT EXISTS { ?s :label ?u BIND(CONCAT(?u, ' ', STRUUID()) AS ?v) MINUS { ?v bif:contains 'red OR blue' } } | a, c, any
          VALUES ?t { 'new gene' } FILTER EXISTS { VALUES ?t { UNDEF } MINUS { ?t bif:contains 'gene' } } | new gene
          """)
  void searchOfComputedValueFindsExpectedStrings(String pattern, String expectedStrings) {
    assertThat(cluster.selectLines(PREFIXES + "SELECT ?t { %s }".formatted(pattern)))
        .map(line -> line.replace("\"", ""))
        .containsExactlyInAnyOrder(expectedStrings.split(", "));
  }

  @Test
  void searchesInExistsMatchRegexFilters() {
    compareQueries("?s ?t ?hit", ContainsDifferentialTest::generateSubstitutedSearch);
  }

  @Test
  void consecutiveSearchesMatchRegexFilters() {
    compareQueries(
        "?s ?t ?hit0 ?hit1 ?hit2", ContainsDifferentialTest::generateConsecutiveSearches);
  }

  @Test
  void searchesOfConsecutiveAssignmentsMatchRegexFilters() {
    compareQueries(
        "?s ?t0 ?t1 ?t2 ?hit0 ?hit1 ?hit2",
        ContainsDifferentialTest::generateConsecutiveAssignments);
  }

  /** Each string has a suffix that no second evaluation of its BIND would repeat. */
  @Test
  void searchesOfRandomStringsMatchRegexFilters() {
    compareQueries("?s ?t ?hit0 ?hit1 ?hit2", ContainsDifferentialTest::generateRandomAssignments);
  }

  @ParameterizedTest
  @Timeout(60)
  @ValueSource(
      strings = {
        "MINUS { ?t bif:contains 'word#' }",
        "OPTIONAL { ?t bif:contains 'word#' BIND(STRLEN(?t) AS ?length#) } FILTER(!BOUND(?length#))",
        "BIND(LCASE(?t) AS ?t#) MINUS { ?t# bif:contains 'word#' }",
        "BIND(LCASE(?t) AS ?t#) OPTIONAL { ?t# bif:contains 'word#' BIND(STRLEN(?t#) AS ?length#) } FILTER(!BOUND(?length#))",
        "BIND(CONCAT(?t, ' x') AS ?t#) { SELECT ?t# { ?t# bif:contains 'x NOT word#' } }",
        "BIND(CONCAT(?t, COALESCE(STR(?length@), '')) AS ?t#) OPTIONAL { ?t# bif:contains 'word#' BIND(STRLEN(?t#) AS ?length#) } FILTER(!BOUND(?length#))",
        "BIND(LCASE(COALESCE(?t@, ?t)) AS ?t#) { SELECT ?t# { ?t# bif:contains 'gene' } }"
      })
  void answersManyConsecutiveSearches(String clause) {
    assertThat(cluster.selectLines(repeatClause(clause, 24))).containsExactly("\"new gene\"");
  }

  @Test
  @Timeout(60)
  void answersManyConsecutiveOptionalSubqueries() {
    String clause = "BIND(LCASE(?t) AS ?t#) OPTIONAL { SELECT ?t# { ?t# bif:contains 'word#' } }";

    assertThat(cluster.selectLines(repeatClause(clause, 24)))
        .containsExactlyInAnyOrder("\"new gene\"", "\"word1\"", "\"word23\"");
  }

  /** Without the first search, or without the limits, a join has 900 million rows. */
  @Test
  @Timeout(60)
  void searchesDoNotEnlargeTheJoinThatComputesTheirValue(@TempDir Path directory) {
    String update =
        IntStream.range(0, 30_000)
            .mapToObj(":n%1$d :label 'word%1$d gene' ; :name 'other%1$d' ."::formatted)
            .collect(Collectors.joining(" ", "INSERT DATA { ", " }"));
    String query =
        """
        SELECT ?pair {
          ?s :label ?label BIND(LCASE(?label) AS ?lower)
          { SELECT ?lower { ?lower bif:contains 'word7' } }
          ?other :name ?name BIND(CONCAT(?label, ' ', ?name) AS ?pair)
          { SELECT ?pair { ?pair bif:contains 'other9' } }
        }
        """;
    String limitedQuery =
        """
        SELECT ?pair {
          { SELECT ?label { [] :label ?label } LIMIT 2 } { SELECT ?name { [] :name ?name } LIMIT 2 }
          BIND(CONCAT(?label, ' ', ?name) AS ?pair) MINUS { ?pair bif:contains 'absent' }
        }
        """;
    try (TestCluster largeCluster = new TestCluster(directory, 1)) {
      largeCluster.runUpdate(PREFIXES + update);

      assertThat(largeCluster.selectLines(PREFIXES + query))
          .containsExactly("\"word7 gene other9\"");
      assertThat(largeCluster.selectLines(PREFIXES + limitedQuery)).hasSize(4);
    }
  }

  @Test
  void copiesDoNotCountTowardTheSearchLimit() {
    String clause = "BIND(LCASE(?t) AS ?t#) MINUS { ?t# bif:contains 'word#' }";

    assertThat(cluster.selectLines(repeatClause(clause, 64))).containsExactly("\"new gene\"");
    assertThatThrownBy(() -> cluster.selectLines(repeatClause(clause, 65)))
        .hasMessageContaining("limit of 64 text searches");
  }

  @Test
  @Timeout(60)
  void refusesNestedCopiesBeforeBuildingThem() {
    String pattern =
        "VALUES ?t { 'a' } MINUS { { ?t bif:contains 'a' } UNION { ".repeat(24) + "} }".repeat(24);
    assertThatThrownBy(() -> cluster.selectLines(PREFIXES + "ASK { %s }".formatted(pattern)))
        .hasMessageContaining("limit of 256 text searches, including the copies");
  }

  /**
   * Repeats {@code clause} in a query. Its index replaces {@code #}, and the previous one
   * {@code @}.
   */
  private static String repeatClause(String clause, int clauseCount) {
    return IntStream.range(0, clauseCount)
        .mapToObj(index ->
            clause.replace("#", String.valueOf(index)).replace("@", String.valueOf(index - 1)))
        .collect(
            Collectors.joining(
                " ", PREFIXES + "SELECT ?t { VALUES ?t { 'new gene' 'word1' 'word23' } ", " }"));
  }

  @Test
  void functionResultsMatchRegexResults() {
    compareQueries("?s ?hit", ContainsDifferentialTest::generateComparison);
  }

  private static void compareQueries(String variables, Function<Random, Variants> generator) {
    Random random = new Random(1);
    for (int index = 0; index < QUERY_COUNT; index++) {
      Variants query =
          generator.apply(random).embedIn(PREFIXES + "SELECT " + variables + " { %s }");
      assertThat(cluster.selectLines(query.actual()))
          .as("query %d: %s", index, query.actual())
          .containsExactlyInAnyOrderElementsOf(cluster.selectLines(query.expected()));
    }
  }

  private static Variants generateSearch(Random random) {
    String source = chooseElement(random, SOURCES);
    String group = generateGroup(random, random.nextInt(3));
    String template =
        chooseElement(
            random,
            List.of(
                "{ %s } { %s }",
                "{ %2$s } { %1$s }",
                "{ %s } OPTIONAL { %s }",
                "{ %s } FILTER EXISTS { %s }",
                "{ %s } FILTER NOT EXISTS { ?s a :T FILTER EXISTS { %s } }",
                "{ %s } BIND(EXISTS { %s } AS ?hit)",
                "{ %s } FILTER EXISTS { GRAPH :g { %s } }",
                "{ %s } FILTER NOT EXISTS { GRAPH :g { %s } }"));
    return createVariants(random, source, group, template);
  }

  /** Generates a search that MINUS, a subquery or an operator that reads {@code ?t} encloses. */
  private static Variants generateBindingSearch(Random random) {
    String source = chooseElement(random, SOURCES);
    String group = generateBindingGroup(random);
    String template =
        chooseElement(
            random,
            List.of(
                "{ %s } { %s }",
                "{ %2$s } { %1$s }",
                "{ %s } OPTIONAL { %s }",
                "{ %s } MINUS { %s }",
                "{ %s } GRAPH :g { %s }",
                "{ %s } MINUS { GRAPH :g { %s } }"));
    return createVariants(random, source, group, template);
  }

  private static String generateBindingGroup(Random random) {
    return chooseElement(
            random,
            List.of(
                "%s",
                "SELECT ?s ?t { %s }",
                "SELECT DISTINCT ?t { %s }",
                "SELECT ?t (COUNT(*) AS ?hit) { %s } GROUP BY ?t",
                "{ %s } FILTER(STRLEN(?t) > 8)",
                "{ %s } BIND(STRLEN(?t) AS ?hit)",
                "{ %s } OPTIONAL { ?hit :synonym ?t }",
                "{ %s } MINUS { [] :synonym ?t }"))
        .formatted(generateGroup(random, random.nextInt(3)));
  }

  /** Generates an EXISTS whose operators compare the solutions of its searches. */
  private static Variants generateSubstitutedSearch(Random random) {
    String group =
        chooseElement(
                random,
                List.of(
                    "%s",
                    "{ %s } MINUS { %s }",
                    "VALUES ?t { 'red gene' 'new kinase' } { %s }",
                    "VALUES ?t { 'red gene' 'new kinase' } MINUS { %s }"))
            .formatted(generateBindingGroup(random), generateGroup(random, random.nextInt(2)));
    String template =
        chooseElement(
            random, List.of("{ %s } FILTER EXISTS { %s }", "{ %s } FILTER NOT EXISTS { %s }"));
    return compareWithKnownStrings(template.formatted(generateBoundSource(random), group));
  }

  /** Generates three operators in one group, each with a search of the same computed value. */
  private static Variants generateConsecutiveSearches(Random random) {
    StringBuilder pattern = new StringBuilder("{ %s }".formatted(generateBoundSource(random)));
    for (int index = 0; index < 3; index++) {
      pattern.append(
          chooseElement(
                  random,
                  List.of(
                      " MINUS { %s }",
                      " OPTIONAL { { %s } BIND(STRLEN(?t) AS ?hit%d) }",
                      " { SELECT DISTINCT ?t { %s } }",
                      " { %s }"))
              .formatted(generateGroup(random, 0), index));
    }
    return compareWithKnownStrings(pattern.toString());
  }

  /** Generates three searches, each of its own BIND, which can read the earlier results. */
  private static Variants generateConsecutiveAssignments(Random random) {
    String source =
        chooseElement(
                random,
                List.of(
                    "%s",
                    "%s BIND(RAND() AS ?random) FILTER(?random < 2)",
                    "SELECT ?s ?t { %s } ORDER BY ?s ?t LIMIT 3",
                    "SELECT DISTINCT ?t { %s } ORDER BY ?t OFFSET 1",
                    "SELECT ?t (SUM(1) AS ?sum) { %s } GROUP BY ?t",
                    "{ SELECT (SUM(1) AS ?sum) { ?s a :T } } { %s }",
                    "{ %s } { SELECT ?s { ?s a :T } ORDER BY ?s LIMIT 3 }",
                    "{ %s } UNION { GRAPH ?g { SELECT ?t { ?s :label ?t } ORDER BY ?t LIMIT 1 } }"))
            .formatted(chooseElement(random, SOURCES));
    StringBuilder actual = new StringBuilder("{ %s }".formatted(source));
    StringBuilder expected = new StringBuilder(actual);
    List<String> variables = new ArrayList<>(List.of("?t", "?s"));
    for (int index = 0; index < 3; index++) {
      String word = chooseElement(random, WORDS);
      String assignment =
          " BIND(CONCAT(COALESCE(UCASE(STR(%s)), 'none'), ' %s') AS ?t#) "
              .formatted(chooseElement(random, variables), chooseElement(random, WORDS));
      String search = "?t# bif:contains '%s'".formatted(word);
      String isMatch = "REGEX(?t#, '%s', 'i')".formatted(word);
      List<Variants> clauses =
          List.of(
              new Variants("MINUS { %s }", "FILTER(!%s)"),
              new Variants("{ SELECT ?t# { %s } }", "FILTER(%s)"),
              new Variants(
                  "{ %s BIND(STRLEN(?t#) AS ?hit#) }", "BIND(STRLEN(?t#) AS ?hit#) FILTER(%s)"),
              new Variants(
                  "OPTIONAL { %s BIND(STRLEN(?t#) AS ?hit#) }",
                  "BIND(IF(%s, STRLEN(?t#), ?unbound) AS ?hit#)"),
              new Variants(
                  "OPTIONAL { %s BIND(1 AS ?hit#) }", "BIND(IF(%s, 1, ?unbound) AS ?hit#)"),
              new Variants(
                  "OPTIONAL { SELECT ?t# ?hit# { %s . ?hit# :value 1 } }",
                  "OPTIONAL { ?hit# :value 1 FILTER(%s) }"));
      Variants clause = clauses.get(random.nextInt(clauses.size()));
      String suffix = String.valueOf(index);
      actual.append((assignment + clause.actual().formatted(search)).replace("#", suffix));
      expected.append((assignment + clause.expected().formatted(isMatch)).replace("#", suffix));
      variables.addAll(List.of("?t" + suffix, "?hit" + suffix));
    }
    return new Variants(actual.toString(), expected.toString());
  }

  private static Variants generateRandomAssignments(Random random) {
    Variants pattern = generateConsecutiveAssignments(random);
    UnaryOperator<String> addSuffixes =
        text -> text.replaceAll("'\\) AS \\?t(\\d)", " ', STRUUID()) AS ?t$1");
    // The length of a UUID is constant, so ?hit0 to ?hit2 are repeatable.
    return new Variants(addSuffixes.apply(pattern.actual()), addSuffixes.apply(pattern.expected()))
        .embedIn(
            chooseElement(
                random,
                List.of(
                    "%s",
                    "GRAPH ?graph { %s }",
                    "VALUES ?s { :a :d UNDEF } FILTER EXISTS { %s }",
                    "?s a :T OPTIONAL { ?s :synonym ?t } FILTER NOT EXISTS { %s }")));
  }

  private static String generateBoundSource(Random random) {
    return chooseElement(random, SOURCES) + " FILTER(BOUND(?t))";
  }

  /** Compares each search with a filter over all strings that {@link #SOURCES} have. */
  private static Variants compareWithKnownStrings(String pattern) {
    String strings =
        "VALUES ?t { 'red kinase' 'Blue Kinase' 'red gene' 'new kinase' 'RED KINASE'"
            + " 'red kinase gene' 'Blue Kinase gene' 'red gene gene' }";
    return new Variants(
        expandSearches(pattern, "?t bif:contains '%s'"),
        expandSearches(pattern, "{ " + strings + " FILTER(REGEX(?t, '%s', 'i')) }"));
  }

  private static Variants createVariants(
      Random random, String source, String group, String template) {
    String actual = template.formatted(source, expandSearches(group, "?t bif:contains '%s'"));

    // A solution that binds ?t has its value tested; any other is joined with the stored strings.
    boolean isInGraph = template.contains("GRAPH");
    String storedStrings = isInGraph ? "[] ?p ?t" : "{ [] ?p ?t } UNION { GRAPH ?g { [] ?p ?t } }";
    BiFunction<String, String, String> createBranch =
        (condition, strings) ->
            template.formatted(
                "%s FILTER(%s)".formatted(source, condition),
                expandSearches(
                    group,
                    "{ SELECT DISTINCT ?t { " + strings + " FILTER(REGEX(?t, '%s', 'i')) } }"));
    String expected =
        Stream.of(
                createBranch.apply("BOUND(?t)", isInGraph ? storedStrings : source),
                createBranch.apply("!BOUND(?t)", storedStrings))
            .collect(Collectors.joining(" } UNION { ", "{ ", " }"));
    return new Variants(actual, expected)
        .embedIn(
            chooseElement(
                random,
                List.of(
                    "%s",
                    "{ %s } UNION { ?s :synonym ?u BIND(LCASE(?u) AS ?t) }",
                    "{ SELECT ?s ?hit { %s } } VALUES ?t { 'other' }")));
  }

  /** Returns a group with placeholders that {@link #SEARCH} matches. */
  private static String generateGroup(Random random, int depth) {
    if (depth == 0) {
      return chooseElement(
              random,
              List.of("SEARCH(%s)", "SEARCH(%s) BIND(1 AS ?match)", "SELECT * { SEARCH(%s) }"))
          .formatted(chooseElement(random, WORDS));
    }
    String left = generateGroup(random, depth - 1);
    return chooseElement(
            random,
            List.of(
                "{ %s } { %s }",
                "{ %s } UNION { %s }",
                "{ %s } UNION { ?s :synonym [] }",
                "{ %s } ?s :value ?value FILTER(isLiteral(?value))",
                "{ %s } OPTIONAL { ?s :synonym ?synonym }"))
        .formatted(left, generateGroup(random, depth - 1));
  }

  private static String expandSearches(String group, String template) {
    return SEARCH.matcher(group).replaceAll(search -> template.formatted(search.group(1)));
  }

  private static Variants generateComparison(Random random) {
    String word = chooseElement(random, WORDS);
    String condition =
        chooseElement(
                random, List.of("?v = %s", "?v != %s", "?v < %s", "?v IN (%s)", "?v + 1 > %s"))
            .formatted(
                chooseElement(
                    random,
                    List.of(
                        "1", "2 - 1", "LCASE('UNKNOWN')", "xsd:date('2021-01-01')", "IRI(:a)")));
    String unrelated = "?s :value ?v FILTER(%s)".formatted(condition);
    return new Variants(
            "bif:contains(?t, '%s')".formatted(word),
            "IF(REGEX(?t, '%s', 'i'), 1, 0)".formatted(word))
        .embedIn(chooseElement(random, List.of("%s", "COALESCE(%s, 'unknown')")))
        .embedIn("?s a :T OPTIONAL { ?s :label ?t } BIND(%s AS ?v)")
        .embedIn(
            chooseElement(
                random,
                List.of("%s", "{ SELECT ?s (MAX(?w) AS ?v) { %s BIND(?v AS ?w) } GROUP BY ?s }")))
        .embedIn(
            chooseElement(
                random,
                List.of(
                    "%s FILTER(" + condition + ")",
                    "%s BIND(EXISTS { ?s a :T FILTER(" + condition + ") } AS ?hit)",
                    "{ %s FILTER(?v) } UNION { " + unrelated + " }",
                    "{ SELECT ?s { %s } } " + unrelated,
                    "{ SELECT ?s { %s } } FILTER NOT EXISTS { " + unrelated + " }",
                    "%s FILTER EXISTS { SELECT ?s { " + unrelated + " } }")));
  }

  private static String chooseElement(Random random, List<String> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
