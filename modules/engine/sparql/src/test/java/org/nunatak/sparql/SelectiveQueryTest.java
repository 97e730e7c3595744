package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Queries about a few resources, whose work must not grow with the other statements. */
class SelectiveQueryTest {
  private static final int PAPER_COUNT = 20_000;
  private static final int GRAPH_COUNT = 3000;
  private static final int MAX_STEP_ROW_COUNT = 500;
  private static final Pattern ROW_COUNT = Pattern.compile(", rows (\\d+)");

  private static List<TestCluster> clusters = List.of();

  @BeforeAll
  static void loadPapers(@TempDir Path directory) {
    StringBuilder triples =
        new StringBuilder(
            """
            :a :cites :b, :c ; :title 'zqx first'@en ; :year 1850 ; :journal :j ;
              <http://audit.example/by> :u .
            :b :cites :c ; :title 'zqx second'@en ; :year 1851 ; :journal :j .
            :c :title 'other'@en ; :year 1852 ; :journal :j .
            <http://audit.example/log> :size 'NaN'^^xsd:double .
            :shortTitle :subPropertyOf :title .
            GRAPH :note { :link :gene :c }
            """);
    for (int number = 1; number < PAPER_COUNT; number++) {
      triples.append(
          ":p%d :cites :p%d ; :title 'Paper %1$x' ; :year %d ; :journal :j%d ; :in :corpus .\n"
              .formatted(number, number / 2, 1900 + number % 120, number % 7));
    }
    for (int number = 0; number < GRAPH_COUNT; number++) {
      triples.append("GRAPH :g%d { :link%1$d :gene :p%1$d }\n".formatted(number));
    }
    clusters =
        List.of(
            new TestCluster(directory.resolve("one"), 1),
            new TestCluster(
                directory.resolve("five"),
                5,
                DifferentialTest.createSettings(128 << 10),
                _ -> false));
    for (TestCluster cluster : clusters) {
      cluster.runUpdate("INSERT DATA { %s }".formatted(triples));
      cluster.getCluster().waitUntilSettled();
    }
  }

  @AfterAll
  static void stopClusters() {
    clusters.forEach(TestCluster::close);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '%',
      quoteCharacter = '`',
      textBlock =
          """
          ?s ?o % ?s :cites+ ?o FILTER(?s IN (:a, :b, :a)) % a b, a c, b c
          ?s ?o % ?s :cites* ?o FILTER(?o = :b || ?o = :c || ?o = :absent) % a b, a c, b b, b c, c c
          ?s ?o % ?s :cites* ?o FILTER(?o IN (:corpus, :a)) % a a, corpus corpus
          ?s ?o % ?s :cites+ ?o FILTER(STR(?s) = 'http://example.org/a') % a b, a c
          ?s % ?s (:cites|:year)+ ?o FILTER(?o = 1851.0) % a, b
          ?s % ?s :journal ?j ; :cites+ ?o FILTER(?o IN (:b, :c)) % a, a, b
          ?s ?o % VALUES ?s { :a :b } OPTIONAL { ?x :cites+ ?o FILTER(?x = ?s) } % a b, a c, b c
          ?s ?o % ?s :year 1850 OPTIONAL { ?x :cites+ ?o FILTER(?x = ?s) } % a b, a c
          ?p % BIND(:b AS ?k) ?s ?p ?o FILTER(?s = ?k) % cites, journal, title, year
          ?s % BIND('zqx' AS ?k) ?s :title ?t FILTER(CONTAINS(?t, ?k)) % a, b
          ?s % BIND(LCASE('ZQX') AS ?k) ?s :title ?t FILTER(CONTAINS(?t, ?k)) % a, b
          ?s % VALUES ?k { 'zqx' 'first' '(' } ?s :title ?t FILTER(REGEX(?t, ?k)) % a, a, b
          ?s % VALUES ?k { 'zqx first' 'other' } ?s :title ?t FILTER(STR(?t) = ?k) % a, c
          ?s % VALUES ?k { 'other' } ?s :title ?t FILTER(LCASE(STR(?t)) = ?k) % c
          ?s ?o % VALUES ?s { :a :b } { SELECT (?x AS ?s) ?o { ?x :cites+ ?o } } % a b, a c, b c
          ?s ?n % VALUES ?s { :a :b } { SELECT ?s (COUNT(*) AS ?n) { ?x :cites ?o } GROUP BY (?x AS ?s) } % a 2, b 1
          ?s ?o % VALUES ?s { :a :b } { ?x :cites ?o BIND(?x AS ?s) } UNION { ?o :cites ?x BIND(?x AS ?s) } % a b, a c, b a, b c
          ?s ?o % { SELECT (?x AS ?s) ?o { ?x :cites+ ?o } } FILTER(?s = :b) % b c
          ?s % ?p :subPropertyOf* :title . ?s ?p ?t FILTER(CONTAINS(?t, 'zqx')) % a, b
          ?s ?p % ?s ?p ?o FILTER(?s = :b || ?o = :b) % a cites, b cites, b journal, b title, b year
          ?s ?o % ?s :cites ?o FILTER(?s = :a || ?o = :c) % a b, a c, b c
          ?s % ?s :title ?t ; :year ?y FILTER(CONTAINS(?t, 'zqx') || ?y = 1852 || ?y = 1850) % a, b, c
          ?o % ?s ?p ?o FILTER((?p = :cites && ?s = :a) || (?p = :year && ?s = :b)) % 1851, b, c
          ?p % ?s ?p ?o FILTER(sameTerm(?s, :c) || sameTerm(?s, :absent)) % journal, title, year
          ?p % ?s ?p ?o FILTER(sameTerm(?o, 1850) || sameTerm(?o, 1851.0)) % year
          ?p % ?s ?p ?o FILTER(?p = :size) FILTER(sameTerm(?o, 'NaN'^^xsd:double)) % size
          ?s % ?s :year ?y OPTIONAL { ?s :cites ?o } FILTER(?o = :c) % a, b
          ?s % ?s :year ?y OPTIONAL { ?s :cites+ ?o } FILTER(?o = :c) % a, b
          DISTINCT ?j % ?s :journal ?j OPTIONAL { ?s :cites+ ?o } FILTER(?j IN (:j, :absent)) % j
          ?s % ?s ?p ?o FILTER(STRSTARTS(STR(?p), 'http://audit.example/')) % a
          ?p % ?s ?p ?o FILTER(STRSTARTS(STR(?s), 'http://audit.example/')) % size
          (COUNT(DISTINCT ?u) AS ?n) % ?s :cites ?o BIND(STRUUID() AS ?u) ?s :title 'zqx first'@en % 2
          (COUNT(DISTINCT ?u) AS ?n) % ?s :title ?t BIND(STRUUID() AS ?u) ?s :title 'zqx first'@en ; :cites ?o % 1
          ?g % GRAPH ?g { BIND(:c AS ?e) ?l :gene ?e } % note
          ?g ?l % GRAPH ?g { SELECT ?l { ?l :gene :c } LIMIT 1 } % note link
          """)
  void readsFewRows(String variables, String pattern, String expectedRows) {
    String query = "SELECT %s { %s }".formatted(variables, pattern);
    for (TestCluster cluster : clusters) {
      assertThat(cluster.selectLines(query).stream().map(SelectiveQueryTest::abbreviateRow))
          .containsExactlyInAnyOrder(expectedRows.split(", ", -1));
      String plan = cluster.analyzeQuery(query);
      assertThat(ROW_COUNT.matcher(plan).results().map(match -> Long.valueOf(match.group(1))))
          .as(plan)
          .isNotEmpty()
          .allMatch(rowCount -> rowCount <= MAX_STEP_ROW_COUNT);
    }
  }

  private static String abbreviateRow(String line) {
    return line.replaceAll("<http://example.org/(\\w+)>|:(\\w+)", "$1$2").replace('\t', ' ');
  }
}
