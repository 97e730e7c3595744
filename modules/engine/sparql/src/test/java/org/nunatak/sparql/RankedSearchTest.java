package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.query.distributed.DistributionMode;
import org.nunatak.runtime.StoreException;

/** {@code text:query} and {@code bif:contains}, on five nodes of which none has all terms. */
class RankedSearchTest {
  private static final String PREFIXES =
      "PREFIX text: <http://jena.apache.org/text#> PREFIX bif: <bif:> ";

  private static TestCluster cluster;

  @BeforeAll
  static void loadLabels(@TempDir Path directory) {
    cluster = new TestCluster(directory, 5, DifferentialTest.createSettings(128 << 10), _ -> false);
    String labels =
        IntStream.range(0, 12_000)
            .mapToObj(index -> ":s%d :label 'Protein p%<d' .\n".formatted(index))
            .collect(Collectors.joining());
    cluster.runUpdate(
        """
        INSERT DATA { %s
          :a :label 'Kinase' ; :group 1 .
          :b :label 'tyrosine kinase'@en ; :group 2 .
          :c :label 'Kinase of the IL-6 receptor, not of tyrosine' .
          :d :label 'IL-60 kinases' , :kinase , 'kinase'^^:type .
          :e :label 'Sjögren Straße'@de , 'BRCA1/BRCA2' .
          :f :title 'A kinase' , '蛋白激酶' , 'Me\\u0301nie\\u0300re' .
          :h :label 'orphan receptor' .
          GRAPH :one { :g :label 'receptor' } GRAPH :two { :h :label 'orphan receptor' } }
        """
            .formatted(labels + generateSentences()));
    cluster.runUpdate("DELETE { ?s :short ?l } WHERE { ?s :short ?l FILTER(STRLEN(?l) < 8) }");
    cluster.getCluster().waitUntilSettled();
  }

  /** The best strings of the lexicon are often deleted, or of another property or graph. */
  private static String generateSentences() {
    Random random = new Random(1);
    StringBuilder triples =
        new StringBuilder(":t :long '%s' .\n".formatted("w0 w1 ".repeat(50_000)));
    for (int index = 0; index < 12_000; index++) {
      boolean isLong = index % 3 > 0;
      String words =
          random
              .doubles(isLong ? random.nextInt(4, 12) : random.nextInt(1, 6))
              .mapToObj(value -> "w" + (int) (200 * Math.pow(value, 4)))
              .collect(Collectors.joining(" "));
      String triple =
          ":t%d :%s '%s'%s ."
              .formatted(
                  index / 2,
                  isLong ? "long" : "short",
                  words,
                  List.of("", "", "@en", "@en-GB", "@eng").get(index % 5));
      triples
          .append(index % 7 < 2 ? "GRAPH :g%d { %s }".formatted(index % 7, triple) : triple)
          .append('\n');
    }
    return triples.toString();
  }

  @AfterAll
  static void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ?s text:query 'kinase' | a b c f
          ?s text:query (:label 'KINASE') | a b c
          ?s text:query (:label :title 'kinase' 3) | a b f
          ?s text:query (:label 'kinase' 2) ; :group 2 | b
          ?s text:query (:title 'kinase' 1) | f
          ?s text:query (:label 'kinas*') | a b c d
          ?s text:query 'IL-6' | c
          ?s text:query 'brca1' | e
          ?s text:query 'sjogren AND STRASSE' | e
          ?s text:query 'ménière' | f
          ?s text:query '激酶' | f
          ?s text:query '"tyrosine kinase"' | b
          ?s text:query '+tyrosine +kinase' | b c
          ?s text:query 'kinase -tyrosine' | a f
          ?s text:query '(orphan OR kinase) AND receptor' | c h
          ?s text:query (:label 'protein orphan' 1) | h
          ?s text:query ('kinase' 'lang:en') | b
          ?s text:query 'kinase'@en | b
          (?s ?score ?l ?g) text:query 'receptor' FILTER(?g = :two) | h
          (?s ?score ?l ?g ?p) text:query (:label 'receptor orphan' 1) FILTER(?p = :label) | h
          GRAPH :two { ?s text:query ('receptor' 1) } | h
          GRAPH ?g { (?s ?score) text:query 'receptor orphan' } | g h
          ?s :group ?n FILTER NOT EXISTS { ?s text:query 'tyrosine' } | a
          ?s :group 1 . :b text:query ('tyrosine' 5) | a
          ?s :label ?l . ?l bif:contains 'tyrosine kinase' | b c
          ?s :label ?l . ?l bif:contains "'tyrosine kin*' or orphan" | b h
          ?s :label ?l . ?l bif:contains 'kinase and not tyrosine' | a
          GRAPH ?g { ?s ?p ?l } ?l bif:contains 'receptor' | g h
          ?s :label ?l FILTER(bif:contains(?l, '"IL-6"')) | c
          ?s :label ?l FILTER(bif:contains(?l, 'orphan') > 0) | h
          ?s :label ?l . ?l bif:contains 'tyrosine - kinase' | b c
          ?s text:query '(orphan + sjogren !) -- ' | e h
          ?s text:query 'orphan\u00a0sjogren' | e h
          ?s text:query '\u201ctyrosine kinase\u201d' | b
          ?s text:query '\u201etyrosine kinase\u201c' | b
          ?s text:query '"of the \u201cIL-6\u201d receptor"' | c
          ?s text:query '\u201cof the \u201cIL-6\u201d receptor\u201d' | c
          ?s :label ?l . ?l bif:contains '"tyrosine \u201ckinase\u201d"' | b
          ?s text:query 'sjogren\u201d orphan\u201c' | e h
          ?s text:query 'sjo-* orphan' | h
          ?s text:query 'orphan OR kinase -tyrosine' | a f h
          GRAPH ?s { ?l bif:contains 'orphan' } | two
          GRAPH ?s { FILTER EXISTS { ?l bif:contains 'orphan' } } | two
          ?s :title ?x BIND(UCASE(?x) AS ?l) ?l bif:contains 'kinase' | f
          VALUES ?s { :a :f } OPTIONAL { ?s :title ?l } ?l bif:contains 'kinase' | f
          ?s :label ?l FILTER(bif:contains(?l, 'orphan') IN (1)) | h
          ?s :label ?l FILTER(bif:contains(?l, 'orphan') NOT IN (0, :x)) | h
          ?s :label ?l FILTER(1 IN (bif:contains(?l, 'orphan'))) | h
          ?s :label ?l FILTER(bif:contains(?l, 'orphan') = '1'^^<http://www.w3.org/2001/XMLSchema#int>) | h
          ?s :label ?l FILTER(bif:contains(?l, 'orphan') = true) | h
          ?s :label ?l FILTER(bif:contains(?l, 'orphan') = (STRLEN(?l) > 0)) | h
          ?s :label ?l FILTER(bif:contains(?l, 'orphan') = 2 - 1) | h
          ?s :label ?l . :a :group ?one FILTER(bif:contains(?l, 'orphan') = ?one) | h
          ?s :label ?l FILTER(bif:contains(?l, 'orphan') + bif:contains(?l, 'receptor') = 2) | h
          ?s :label ?l FILTER((bif:contains(?l, 'orphan') && true) > 0) | h
          ?s :label ?l FILTER(COALESCE(bif:contains(?l, 'orphan'), 0) > 0) | h
          ?s :label ?l BIND(bif:contains(?l, 'orphan') AS ?m) BIND(?m AS ?n) FILTER(?n = 1) | h
          ?s :label ?l BIND(bif:contains(?l, 'orphan') AS ?m) FILTER(?m = true && STR(?m) = 'true') | h
          { SELECT ?s { ?s :label ?l } GROUP BY ?s HAVING(SUM(bif:contains(?l, 'orphan')) = 1) } | h
          { SELECT ?s { ?s :label ?l } GROUP BY ?s HAVING(MAX(bif:contains(?l, 'orphan')) > 0) } | h
          ?s :group ?n ; :label ?x BIND(CONCAT(?x, ' z') AS ?l) ?s :absent* ?e . ?l bif:contains 'tyrosine' | b
          ?s :group ?n ; :label ?x BIND(CONCAT(?x, ' z') AS ?l) ?l bif:contains 'tyrosine' . ?s :absent* ?e | b
          ?s :group ?n ; :label ?x BIND(CONCAT(?x, ' z') AS ?l) { ?l bif:contains 'tyrosine' . ?s :group ?k FILTER(?k > 0) } | b
          ?l bif:contains 'tyrosine' { ?s :group ?n ; :label ?x BIND(CONCAT(?x, ' z') AS ?l) } | b
          ?s :group ?n ; :label ?x BIND(CONCAT(?x, ' z') AS ?l) { ?l bif:contains 'tyrosine' } UNION { ?l bif:contains 'z' } | a b b
          { SELECT DISTINCT * { ?s :group ?n ; :label ?x BIND(CONCAT(?x, ' z') AS ?l) { ?l bif:contains 'tyrosine' } UNION {} } } | a b
          ?l bif:contains 'new' VALUES (?s ?l) { (:a 'new') (:b 'old') } | a
          ?s :group ?n ; :label ?x BIND(CONCAT(?x, ' z') AS ?l) OPTIONAL { ?l bif:contains 'tyrosine' BIND(1 AS ?m) } FILTER(?m) | b
          ?s :group ?n ; :label ?x BIND(CONCAT(?x, ' z') AS ?l) FILTER EXISTS { ?l bif:contains 'tyrosine' } | b
          ?s :group ?n ; :label ?x BIND(CONCAT(?x, ' z') AS ?l) FILTER NOT EXISTS { ?s :group ?k . ?l bif:contains 'tyrosine' } | a
          { ?l bif:contains 'orphan' { ?s :label ?l } } UNION { VALUES (?s ?l) { (:a 'x') } } | a h
          VALUES ?s { :a :f } OPTIONAL { ?s :title ?l } ?s :absent* ?e . ?l bif:contains 'kinase' | f
          ?l bif:contains 'new' VALUES (?s ?l) { (:a 'new') (:b UNDEF) (:c 'old') } VALUES ?l { 'new' 'old' } | a b
          { ?s :label ?l { SELECT ?s { ?s :group ?n BIND(1 AS ?l) } } } MINUS { ?l bif:contains 'tyrosine' } | a
          ?s :group ?n ; :label ?x BIND(?x AS ?l) MINUS { ?l bif:contains 'tyrosine' } | a
          { ?s :label ?l OPTIONAL { ?l bif:contains 'orphan' } } VALUES ?l { 'Kinase' } | a
          ?s ?p ?l FILTER(REGEX(STR(?l), '\\u0301.*nie')) | f
          """)
  void findsExpectedSubjects(String pattern, String expectedNames) {
    String query = "SELECT * { %s } ORDER BY ?s".formatted(pattern);
    assertThat(selectSubjects(query, OptionalLong.empty())).isEqualTo(expectedNames);

    List<String> expectedRows = cluster.selectLines(PREFIXES + query);
    cluster.getCoordinators().forEach(stages -> stages.setMode(DistributionMode.ALWAYS));
    try {
      assertThat(cluster.selectLines(PREFIXES + query)).isEqualTo(expectedRows);
    } finally {
      cluster.getCoordinators().forEach(stages -> stages.setMode(DistributionMode.AUTO));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(?s ?score ?l) text:query (:short %s 20)",
        "(?s ?score) text:query (:long %s 3)",
        "(?s ?score) text:query (:long :short :absent %s 100)",
        "(?s ?score) text:query (%s 1)",
        "(?s ?score ?l ?g ?p) text:query (%s 5 'lang:EN')",
        "(?s ?score) text:query (%s 5 'lang:none') . ?t text:query (%<s 2 'lang:*')",
        "GRAPH :g0 { (?s ?score) text:query (%s 5) }",
        "GRAPH ?g { (?s ?score) text:query (:short %s 2) }",
        "(:t1 ?score) text:query (%s 1)",
        "VALUES ?s { :t1 :t2 :t5 } FILTER EXISTS { ?s text:query (:short %s 1) }"
      })
  void ranksAsWithoutIndex(String pattern) {
    for (String search : List.of("w0", "w1* -w0", "w0 w1-w0 w150", "+w2 w77 absent")) {
      String query = PREFIXES + "SELECT * { %s }".formatted(pattern.formatted("'" + search + "'"));
      List<String> actualRows = cluster.selectLines(query);
      cluster.getTextSearches().forEach(index -> index.setEnabled(false));
      try {
        assertThat(actualRows)
            .as(query)
            .containsExactlyInAnyOrderElementsOf(cluster.selectLines(query));
      } finally {
        cluster.getTextSearches().forEach(index -> index.setEnabled(true));
      }
    }
  }

  @Test
  void readsFewOfManyEqualMatchesAfterOneSearch() {
    String query = PREFIXES + "SELECT * { ?s text:query (:label 'protein' 5) }";
    long searchCount = cluster.countTextSearches();

    assertThat(cluster.explainQuery(query)).containsPattern(TextSearchTest.SMALL_SCAN);
    assertThat(cluster.countTextSearches()).isEqualTo(searchCount + 1);
  }

  @Test
  void ranksRareWordsAndShortTextsFirst() {
    String query =
        "SELECT * { (?s ?score) text:query (:label 'kinase orphan') } ORDER BY DESC(?score)";
    assertThat(selectSubjects(query, OptionalLong.empty())).isEqualTo("h a b c");
  }

  @Test
  void searchWithAlternativesAndNoLimitBindsItsScores() {
    String query =
        PREFIXES + "SELECT ?s ?score { (?s ?score) text:query (:label 'kinase orphan') }";

    assertThat(cluster.selectLines(query))
        .hasSize(4)
        .containsExactlyInAnyOrderElementsOf(cluster.selectLines(query + " ORDER BY ?score"));
  }

  @Test
  void usesTextIndex() {
    assertThat(cluster.explainQuery(PREFIXES + "SELECT * { ?s text:query (:label 'sjogren' 5) }"))
        .contains("[key range]");
  }

  @Test
  void findsExactlyTheMatchesOfItsSnapshot() {
    String query = "SELECT * { ?s text:query (:label 'fresh' 1) }";
    long first = cluster.runUpdate("INSERT DATA { :x :label 'a fresh label' }");
    long second = cluster.runUpdate("INSERT DATA { :y :label 'fresh' }");
    assertThat(selectSubjects(query, OptionalLong.empty())).isEqualTo("y");

    cluster.runUpdate(
        PREFIXES
            + "INSERT DATA { :z :label 'fresh, uncommitted' } ; DELETE { ?s :label ?l }"
            + " WHERE { (?s ?score ?l) text:query (:label 'fresh' 2) }");
    assertThat(selectSubjects(query, OptionalLong.empty())).isEqualTo("x");
    assertThat(selectSubjects(query, OptionalLong.of(first))).isEqualTo("x");
    assertThat(selectSubjects(query, OptionalLong.of(second))).isEqualTo("y");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ?s text:query 'a AND' | 'a AND' at character 6
          ?s text:query '(a' | expected ')'
          ?s text:query 'a)' | has no '('
          ?s text:query '"a' | closing quote
          ?s text:query '' | expected a word
          ?s text:query '-a' | not excluded
          ?s text:query 'a OR NOT b' | an operand of OR
          ?s text:query '-a OR b' | an operand of OR
          ?s text:query '+a OR b' | an operand of OR
          ?s ?p ?o . ?o bif:contains 'a or not b' | an operand of OR
          ?s text:query 'a NOT -b' | only one of
          ?s text:query ('a' 'lang:en*') | lang:en*
          ?s text:query '*ase' | only at the end
          ?s text:query 'a~2' | '~' is not supported
          ?s text:query (:label) | no search string
          ?s text:query (:label ?words) | ?words
          ?s text:query ('a' 'highlight:') | highlight:
          (?s 1) text:query 'a' | subject of text:query
          { BIND('a' AS ?l) } UNION { ?l bif:contains 'a' } { BIND('b' AS ?l) } UNION { ?l bif:contains 'b' FILTER(?l != '') } | cannot search ?l, because both sides
          ?s ?p ?o . ?o bif:contains 'a near b' | NEAR
          ?s :absent ?o FILTER(bif:contains(?o, 'a or')) | 'a or'
          """)
  void refusesMalformedSearch(String pattern, String expectedMessage) {
    assertRefusal(pattern, StoreException.Code.INVALID_INPUT, expectedMessage);
  }

  @Test
  void refusesOversizedSearch() {
    for (String search : List.of("a".repeat(3000), "a ".repeat(65), "(".repeat(40))) {
      assertRefusal(
          "?s text:query '%s'".formatted(search), StoreException.Code.LIMIT_EXCEEDED, "limit");
    }
  }

  private static void assertRefusal(String pattern, StoreException.Code code, String message) {
    assertThatThrownBy(() -> cluster.selectLines(PREFIXES + "SELECT * { " + pattern + " }"))
        .isInstanceOfSatisfying(
            StoreException.class, failure -> assertThat(failure.getCode()).isEqualTo(code))
        .hasMessageContaining(message);
  }

  private static String selectSubjects(String query, OptionalLong snapshot) {
    return cluster.selectRows(PREFIXES + query, TestCluster.createOptions(snapshot, null)).stream()
        .map(row -> row.get("s").getLocalName())
        .collect(Collectors.joining(" "));
  }
}
