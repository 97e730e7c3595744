package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import org.apache.jena.sparql.core.DatasetGraph;
import org.apache.jena.sparql.core.DatasetGraphFactory;
import org.apache.jena.sparql.exec.UpdateExec;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.nunatak.query.distributed.DistributionMode;

/**
 * Compares aggregates with Jena on a graph whose runs span blocks and zones, and whose join keys
 * are from many ranges of IDs, so that scans and joins return weighted rows.
 */
class WeightedRowsTest {
  private static final int SUBJECT_COUNT = 12_000;

  private static final List<String> QUERIES =
      List.of(
          "SELECT (COUNT(*) AS ?n) { ?s ?p ?o }",
          "SELECT (COUNT(?s) AS ?n) { ?s a :Large }",
          "SELECT ?p (COUNT(*) AS ?n) { ?s ?p ?o } GROUP BY ?p",
          "SELECT DISTINCT ?p { ?s ?p ?o }",
          "SELECT DISTINCT ?c { ?s a ?c }",
          "SELECT ?c (COUNT(*) AS ?n) { ?s a ?c } GROUP BY ?c",
          "SELECT ?c (COUNT(*) AS ?n) { GRAPH ?g { ?s a ?c } } GROUP BY ?c",
          "SELECT ?c (COUNT(*) AS ?n) FROM :g1 FROM :g2 { ?s a ?c } GROUP BY ?c",
          "SELECT (COUNT(DISTINCT ?s) AS ?n) { ?s ?p ?o }",
          "SELECT (COUNT(DISTINCT ?o) AS ?n) { ?s ?p ?o FILTER(?o != :Large) }",
          "SELECT (SUM(?v) AS ?n) (SUM(?v * 1e0) AS ?m) (SUM(?v * 1000000000000000) AS ?k) { ?s :value ?v }",
          "SELECT (ROUND(1000 * AVG(?v / 4)) AS ?n) (MAX(?v) AS ?m) (SUM(DISTINCT ?v) AS ?k) { ?s :value ?v }",
          "SELECT ?o (COUNT(*) AS ?n) { ?s :link ?o } GROUP BY ?o",
          "SELECT ?o (SUM(STRLEN(STR(?o))) AS ?n) (COUNT(*) AS ?m) { ?s :link ?o } GROUP BY ?o",
          "SELECT ?o (MIN(STR(?s)) AS ?n) { ?s :link ?o } GROUP BY ?o",
          "SELECT (COUNT(*) AS ?n) { ?a :link ?b . ?b :link ?c . ?c a ?d }",
          "SELECT ?c (SUM(?v) AS ?n) { ?b a ?c ; :value ?v . ?a :link ?b } GROUP BY ?c",
          "SELECT ?b (SUM(?v) AS ?n) { ?b :value ?v OPTIONAL { ?a :link ?b } } GROUP BY ?b",
          "SELECT (COUNT(*) AS ?n) (COUNT(?c) AS ?m) { ?a :link ?b OPTIONAL { ?b :link ?c . ?c :link ?d } }",
          "SELECT ?v { VALUES ?v { 1 2 3 5 8 9 11 14 20 } FILTER EXISTS { ?s :value ?v ; :link ?o . ?o :value ?w FILTER(?w = 3 * ?v) } }",
          "SELECT (COUNT(*) AS ?n) { ?s a ?c FILTER NOT EXISTS { ?a :link ?s } }");

  @ParameterizedTest
  @EnumSource(names = {"AUTO", "ALWAYS"})
  void agreesWithJenaAfterLoadAndCommits(DistributionMode mode, @TempDir Path directory) {
    int nodeCount = mode == DistributionMode.ALWAYS ? 4 : 1;
    try (TestCluster cluster =
        new TestCluster(
            directory, nodeCount, DifferentialTest.createSettings(256 << 10), _ -> false)) {
      DifferentialTest.setMode(cluster, mode);
      DatasetGraph expected = DatasetGraphFactory.create();
      for (String update :
          List.of(
              "INSERT DATA { " + generateQuads() + " }",
              "DELETE { ?s a ?c ; :value 7 } INSERT { ?s :value 8 GRAPH :g1 { ?s a ?c } } WHERE { ?s a ?c ; :value 7 ; :link :n2 }")) {
        cluster.runUpdate(update);
        UpdateExec.dataset(expected).update(JenaOracle.translateRequest(update)).execute();
        RequestOptions options = TestCluster.createOptions(OptionalLong.empty(), null);
        for (String query : QUERIES) {
          assertThat(
                  new JenaOracle(query, expected)
                      .findDifference(cluster.selectRows(query, options)))
              .isEmpty();
        }
      }
      DifferentialTest.checkStages(cluster, mode);
    }
  }

  private static String generateQuads() {
    Random random = new Random(1);
    StringBuilder triples = new StringBuilder();
    StringBuilder quads = new StringBuilder();
    for (int index = 0; index < SUBJECT_COUNT; index++) {
      String subject = formatSubject(index);
      String type = index % 8 == 0 ? ":Small" + index % 5 : ":Large";
      triples.append(
          "%s a %s ; :value %d .\n"
              .formatted(subject, type, (int) (1 / (0.002 + random.nextDouble()))));
      for (int link = random.nextInt(3); link > 0; link--) {
        int target = random.nextInt(random.nextInt(10) == 0 ? 8 : SUBJECT_COUNT + 100);
        triples.append("%s :link %s .\n".formatted(subject, formatSubject(target)));
      }
      if (index % 56 == 0) {
        quads.append("GRAPH :g1 { %s a %s } GRAPH :g2 { %1$s a %2$s }\n".formatted(subject, type));
      }
    }
    return triples.append(quads).toString();
  }

  /** Returns a minted IRI, or one of two frequent or 200 rare templates. */
  private static String formatSubject(int index) {
    if (index % 100 == 99) {
      return ":rare%c%c%d".formatted('a' + index / 100 % 20, 'a' + index / 2000 % 10, index % 7);
    }
    return (index % 3 == 0
        ? ":m" + index + "x"
        : index % 3 == 1 ? ":other" + (1_000_000 + index) : ":n" + index);
  }
}
