package org.nunatak.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multisets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.jena.graph.Node;
import org.apache.jena.query.Query;
import org.apache.jena.sparql.core.DatasetGraph;
import org.apache.jena.sparql.core.DatasetGraphFactory;
import org.apache.jena.sparql.core.Quad;
import org.apache.jena.sparql.exec.QueryExec;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.query.distributed.DistributionMode;
import org.nunatak.query.distributed.StageCoordinator;

/**
 * Compares queries with many rows with Jena, on one node with ample memory and on a cluster in
 * which no node holds all data and every large table spills, there also with every query divided
 * into stages.
 */
class LargeQueryTest {
  private static final DatasetGraph EXPECTED = DatasetGraphFactory.createGeneral();
  private static final List<EngineCluster> CLUSTERS = new ArrayList<>();

  @BeforeAll
  static void startClusters(@TempDir Path directory) {
    List<Quad> quads = SocialGraph.generateQuads();
    quads.forEach(EXPECTED::add);
    CLUSTERS.add(new EngineCluster(directory.resolve("local"), 1, 512 << 20, 1L << 30));
    CLUSTERS.add(new EngineCluster(directory.resolve("remote"), 5, 2 << 20, 1L << 30));
    CLUSTERS.forEach(cluster -> cluster.insertQuads(quads));
  }

  @AfterAll
  static void stopClusters() {
    CLUSTERS.forEach(EngineCluster::close);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * { ?s ?p ?o }",
        "SELECT ?k (COUNT(*) AS ?c) { { ?a :name ?k } UNION { ?a :name ?n BIND (SUBSTR(?n, 1, 7) AS ?k) } UNION { ?a :age ?x } } GROUP BY ?k",
        "SELECT DISTINCT ?k { ?a :name ?n ; :knows ?b BIND (IF(STRLEN(?n) > 7, UCASE(?n), ?b) AS ?k) }",
        "SELECT ?d (COUNT(*) AS ?n) { { SELECT DISTINCT ?d { ?a :livesIn ?c OPTIONAL { ?d :partOf ?c } } } ?d :partOf ?e } GROUP BY ?d",
        "SELECT * { ?a :name ?n ; :age ?x ; :livesIn ?c ; :type :Person FILTER (?x > 10) }",
        "SELECT * { ?a :livesIn :city0 ; :name ?n ; :knows ?b . ?b :name ?m FILTER CONTAINS(?n, '1') }",
        "SELECT (COUNT(*) AS ?n) { ?a :knows ?b . ?b :knows ?c . ?c :livesIn :city1 }",
        "SELECT (COUNT(*) AS ?n) { ?a :type :Mayor ; :knows ?b . ?b :knows ?c . ?c :knows ?a }",
        "SELECT DISTINCT ?a ?c { ?a :knows ?b . ?b :knows ?c . ?c :livesIn :city0 }",
        "SELECT ?a (COUNT(*) AS ?n) (COUNT(DISTINCT ?c) AS ?m) (MAX(?x + 0) AS ?top)"
            + " { ?a :knows ?b . ?b :livesIn ?c . ?a :age ?x } GROUP BY ?a",
        "SELECT ?p (COUNT(?o) AS ?n) (COUNT(DISTINCT ?s) AS ?m) { ?s ?p ?o } GROUP BY ?p",
        "SELECT ?c (SUM(?x + 0) AS ?sum) (COUNT(?y) AS ?n)"
            + " { ?a :livesIn ?c ; :age ?x OPTIONAL { ?a :knows ?y } } GROUP BY ?c",
        "SELECT (COUNT(*) AS ?n) { ?a :knows ?b }",
        "SELECT (AVG(?x + 0) AS ?mean) (MIN(?n) AS ?first) (SUM(?y) AS ?none) { ?a :age ?x ; :name ?n OPTIONAL { ?a :partOf ?y } }",
        "SELECT ?c (AVG(?x * 1.5) AS ?mean) (SUM(DISTINCT ?x + 0) AS ?sum) { ?a :livesIn ?c ; :age ?x } GROUP BY ?c",
        "SELECT ?k (COUNT(*) AS ?n) { { SELECT (COUNT(DISTINCT ?a) AS ?k) { ?a :knows/:livesIn ?c } GROUP BY ?c } } GROUP BY ?k",
        "SELECT ?t (COUNT(DISTINCT ?b) AS ?k) { ?a :name ?n BIND (SUBSTR(?n, 1, 5) AS ?t) ?a :knows ?b } GROUP BY ?t",
        "SELECT (COUNT(*) AS ?n) (MAX(?x) AS ?top) (AVG(?x) AS ?mean) { ?a :age ?x ; :partOf ?c }",
        "SELECT ?o (COUNT(*) AS ?n) { ?s :type ?o } GROUP BY ?o",
        "SELECT ?s ?p { ?s ?p ?o } ORDER BY DESC(?p) ?s",
        "SELECT ?n ?a { ?a :name ?n } ORDER BY DESC(?n) ?a OFFSET 5 LIMIT 20",
        "SELECT ?b ?a { ?a :knows ?b } ORDER BY ?b DESC(?a) LIMIT 5000",
        "SELECT DISTINCT ?c { ?a :livesIn ?c ; :name ?n } ORDER BY ?n ?c LIMIT 50",
        "SELECT * { ?a :name ?n OPTIONAL { ?a :age ?x FILTER (?x < 40) } OPTIONAL { ?a :knows ?b } }",
        "SELECT * { ?a :type :Person FILTER NOT EXISTS { ?a :knows ?b . ?b :livesIn :city0 } }",
        "SELECT * { ?a :livesIn ?c FILTER EXISTS { ?a :knows ?b . ?b :livesIn ?d FILTER (?c = ?d) } }",
        "SELECT * { ?a :type :Person MINUS { ?a :age ?x } }",
        "SELECT * { { ?a :age ?x } UNION { ?a :knows ?b } ?a :livesIn :city1 }",
        "SELECT * { ?b :name ?n { SELECT ?b (COUNT(*) AS ?k) { ?a :knows ?b } GROUP BY ?b } }",
        "SELECT * { ?a :type :Mayor { SELECT DISTINCT ?a ?c { ?a :knows/:livesIn ?c } } }",
        "SELECT * { ?a :livesIn/:partOf* ?c }",
        "SELECT * { ?a :livesIn ?c . ?c :partOf+ :city2 }",
        "SELECT * { ?a :knows+ :person9900 }",
        "SELECT * { ?a :partOf+ ?b }",
        "SELECT * { ?a :name ?n OPTIONAL { ?a :knows ?b } } ORDER BY ?n ?a ?b LIMIT 30",
        "SELECT ?a ?n { ?a :name ?n OPTIONAL { ?a :knows ?b } } ORDER BY ?n ?a OFFSET 3 LIMIT 30",
        "SELECT DISTINCT ?p { ?s ?p ?o }",
        "SELECT ?t (COUNT(*) AS ?k) (COUNT(?b) AS ?j) (COUNT(DISTINCT ?a) AS ?n) (COUNT(DISTINCT ?b) AS ?m) (COUNT(DISTINCT ?c) AS ?l) { ?a :type ?t ; :knows ?b . ?b :livesIn ?c ; :knows ?d } GROUP BY ?t",
        "SELECT (COUNT(*) AS ?n) { { SELECT ?c { ?a :livesIn ?c } GROUP BY ?c ORDER BY DESC(COUNT(*)) ?c LIMIT 4 } ?b :livesIn ?c ; :knows/:knows/:livesIn ?d }",
        "SELECT ?c (COUNT(*) AS ?n) { { ?a :knows/:knows/:livesIn ?c } UNION { ?a :livesIn/:partOf ?c } UNION { VALUES ?c { :city0 :nowhere } } } GROUP BY ?c",
        "SELECT ?a { ?a :livesIn ?c ; :age ?x . ?c :partOf/:partOf :city2 FILTER NOT EXISTS { ?b :livesIn ?c ; :age ?y FILTER (?y > ?x) } }",
        "SELECT DISTINCT ?c ?d ?e { ?a :livesIn ?c OPTIONAL { ?d :partOf ?c } OPTIONAL { ?c :partOf ?e } }",
        "SELECT ?p (COUNT(DISTINCT ?s) AS ?n) (COUNT(DISTINCT ?o) AS ?m) { ?s ?p ?o } GROUP BY ?p",
        "SELECT (MIN(?x + 0) AS ?low) (MAX(?x + 0) AS ?high) (COUNT(*) AS ?n) { ?a :age ?x }",
        "SELECT ?d (MAX(?c) AS ?last) { ?a :livesIn ?c . ?c :partOf ?d } GROUP BY ?d",
        "SELECT ?c (COUNT(DISTINCT ?a) AS ?n) { ?a :livesIn ?c ; :type :Person } GROUP BY ?c",
        "SELECT ?c (COUNT(DISTINCT ?a) AS ?n) { GRAPH ?g { ?a :visited ?c } } GROUP BY ?c",
        "SELECT ?a { ?a :age ?x OPTIONAL { ?a :knows/:livesIn ?c FILTER (?x > 9) } FILTER (!BOUND(?c)) }",
        "SELECT ?a { ?a :age ?x { SELECT (AVG(?y) AS ?m) { ?b :age ?y } } FILTER (?x > ?m) }",
        "SELECT * { ?a :knows ?b ; :name ?n . ?b :name ?m FILTER (?n < ?m) }",
        "SELECT DISTINCT ?x { ?s :age ?x FILTER (?x > 3) }",
        "SELECT ?a ?n { ?a :livesIn :city5 ; :age ?x OPTIONAL { ?a :name ?n } } ORDER BY DESC(?x) ?a LIMIT 5",
        "SELECT ?a { ?a :livesIn :city5 ; :age ?x FILTER EXISTS { ?a :knows ?b FILTER (?x > 60) } } ORDER BY ?x ?a LIMIT 5",
        "SELECT ?a (COUNT(DISTINCT ?c) AS ?n) (COUNT(*) AS ?m) { ?a :name ?x OPTIONAL { ?a :knows/:livesIn ?c } } GROUP BY ?a",
        "SELECT ?a (COUNT(DISTINCT ?x) AS ?n) (SUM(DISTINCT ?x) + 0 AS ?m) (SUM(?x) + 0 AS ?k) { ?a :knows ?b ; :age ?x } GROUP BY ?a",
        "SELECT ?d (COUNT(*) AS ?n) (COUNT(?e) AS ?m)"
            + " { ?a :livesIn ?c . ?c :partOf ?d OPTIONAL { ?e :partOf ?c } } GROUP BY ?d",
        "SELECT * { ?a :type :Mayor ; ?p ?x . ?b :livesIn ?y FILTER (?x = ?y) }",
        "SELECT * { :person1 :age ?x . ?b :age ?y FILTER (?x = ?y) }",
        "SELECT * { ?a :type :Mayor ; :name ?n . ?b :name ?m FILTER (STR(?n) = STR(?m) && ?b != :person1) }",
        "SELECT * { ?a :livesIn :city299 ; :age ?x OPTIONAL { ?b :age ?y FILTER (?x + 1 = ?y) } }",
        "SELECT DISTINCT ?d { ?a :livesIn :city299 ; :knows ?b . ?b :knows ?c . ?c :knows ?d }",
        "SELECT * { ?a :age ?x FILTER (?x >= 7 && ?x < 9.5) }",
        "SELECT * { GRAPH ?g { ?a :visited ?c } ?a :livesIn ?c }",
        "SELECT ?g (COUNT(*) AS ?n) { GRAPH ?g { ?a :visited :city0 , :city1 } } GROUP BY ?g",
      })
  void agreesWithJena(String text) {
    Query query = EngineCluster.parseQuery(text);
    List<List<Node>> expected =
        QueryExec.dataset(EXPECTED).query(query).select().stream()
            .map(row -> query.getProjectVars().stream().map(row::get).toList())
            .toList();
    assertThat(expected).isNotEmpty();
    CLUSTERS.forEach(cluster -> checkRows(cluster, text, query.hasOrderBy(), expected));
    StageCoordinator coordinator = CLUSTERS.getLast().getEngine().getCoordinator();
    coordinator.setMode(DistributionMode.ALWAYS);
    try {
      checkRows(CLUSTERS.getLast(), text, query.hasOrderBy(), expected);
    } finally {
      coordinator.setMode(DistributionMode.AUTO);
    }
    assertThat(coordinator.getFailedAttemptCount()).isZero();
  }

  private static void checkRows(
      EngineCluster cluster, String text, boolean isOrdered, List<List<Node>> expected) {
    List<List<Node>> actual = cluster.selectRows(text, QueryDataset.STORED);
    assertThat(actual.size()).as(() -> cluster.analyzeQuery(text)).isEqualTo(expected.size());
    assertThat(Multisets.difference(HashMultiset.create(expected), HashMultiset.create(actual)))
        .as(() -> cluster.analyzeQuery(text))
        .isEmpty();
    assertThat(!isOrdered || actual.equals(expected)).as("order").isTrue();
    cluster.waitUntilMemoryIsReleased();
  }

  /** 174 persons live in the city, and they arrive in one batch. */
  @Test
  void topSortJoinsOnlyTheLeadingRowsOfOneBatch() {
    String plan =
        CLUSTERS
            .getFirst()
            .analyzeQuery(
                "SELECT * { ?a :livesIn :city5 ; :age ?x OPTIONAL { ?a :name ?n } } ORDER BY DESC(?x) ?n LIMIT 5");

    assertThat(plan)
        .containsPattern("livesIn> .*, rows \\d{3},")
        .containsPattern("name> .*, rows 1?\\d,");
  }

  /** About 2 million pairs of persons share a city. */
  @Test
  void existenceTestStopsJoiningDecidedRows() {
    String text =
        "SELECT ?a { ?a :livesIn ?c ; :age ?x FILTER NOT EXISTS { ?b :livesIn ?c ; :age ?y FILTER (?y > ?x) } }";
    String equivalent =
        "SELECT ?a { ?a :livesIn ?c ; :age ?x { SELECT ?c (MAX(?y) AS ?m) { ?b :livesIn ?c ; :age ?y } GROUP BY ?c } FILTER (?x = ?m) }";
    EngineCluster cluster = CLUSTERS.getFirst();

    checkRows(cluster, text, false, cluster.selectRows(equivalent, QueryDataset.STORED));
    assertThat(cluster.analyzeQuery(text)).doesNotContainPattern(", rows ([3-9]|\\d\\d)\\d{5}");
  }

  /** 174 persons live in the city, and most have an age. */
  @Test
  void existenceTestStopsLookingUpDecidedRows() {
    String text =
        "SELECT ?c { VALUES ?c { :city5 :nowhere } FILTER EXISTS { ?a :livesIn ?c ; :age ?x } }";
    assertThat(CLUSTERS.getFirst().analyzeQuery(text))
        .containsPattern("Lookup .*livesIn> .*, rows 1?\\d,")
        .contains("Result rows 1,");
  }

  @Test
  void mergedGraphsHoldEachTripleOnce() {
    long expectedCount =
        EXPECTED.stream(Node.ANY, Node.ANY, SocialGraph.createIri("visited"), Node.ANY)
            .map(Quad::asTriple)
            .distinct()
            .count();
    for (EngineCluster cluster : CLUSTERS) {
      assertThat(cluster.selectRows("SELECT * { ?a :visited ?c }", QueryDataset.UNION).size())
          .isEqualTo(expectedCount);
    }
  }

  @Test
  void smallMemoryLimitSpillsAndRemoteReadsAreCounted() {
    // Stages divide their tables until they fit, but the coordinator sorts all rows.
    String text = "SELECT DISTINCT ?a ?c { ?a :knows ?b . ?b :knows ?c } ORDER BY ?c";
    assertThat(CLUSTERS.getFirst().analyzeQuery(text)).contains("messages 0, spilled bytes 0");
    assertThat(CLUSTERS.getLast().analyzeQuery(text)).containsPattern("spilled bytes [1-9]");
    assertThat(CLUSTERS.getLast().analyzeQuery("SELECT * { ?s ?p ?o . ?x ?q ?s }"))
        .containsPattern("messages [1-9]");
  }
}
