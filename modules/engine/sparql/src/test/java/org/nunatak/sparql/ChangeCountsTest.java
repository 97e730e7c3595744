package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.jena.graph.NodeFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.gateway.change.ChangeCounts;
import org.nunatak.gateway.change.DryRun;
import org.nunatak.protocol.Futures;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/** Counts, dry runs, and requests of several large operations, with little memory. */
class ChangeCountsTest {
  private static final String ALL_QUADS =
      "SELECT * { { ?s ?p ?o } UNION { GRAPH ?g { ?s ?p ?o } } }";

  @TempDir static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster =
        new TestCluster(
            directory, 5, DifferentialTest.createSettings(256 << 10), _ -> false, 16 << 20);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void countsEqualTheDifferenceOfTheSnapshots() {
    for (int seed : DifferentialTest.getSeeds(10)) {
      RandomSparql generator = new RandomSparql(seed, false);
      cluster.runUpdate("DROP ALL ; INSERT DATA { " + generator.generateQuads(100) + " }");
      for (int index = 0; index < 6; index++) {
        String update = generator.generateUpdate();
        Set<String> before = Set.copyOf(cluster.selectLines(ALL_QUADS));

        ChangeCounts counts = previewAndCommit(update);

        Set<String> after = Set.copyOf(cluster.selectLines(ALL_QUADS));
        assertThat(counts.addedCount()).as(update).isEqualTo(Sets.difference(after, before).size());
        assertThat(counts.retractedCount())
            .as(update)
            .isEqualTo(Sets.difference(before, after).size());
      }
    }
  }

  @Test
  void aDryRunOfOneOperationMintsNoTerm() {
    ChangeCounts counts =
        previewUpdate("INSERT { :a :p ?o } WHERE { VALUES ?o { 'draft' 'draft' 'other draft' } }");
    long timestamp = cluster.runUpdate("DROP ALL");

    assertThat(counts.addedCount()).isEqualTo(2);
    assertThat(
            cluster
                .getCluster()
                .getGateway(0)
                .getDictionary()
                .findIds(
                    TermBatch.fromNodes(List.of(NodeFactory.createLiteralString("draft"))),
                    timestamp))
        .containsExactly(TermIds.UNBOUND);
  }

  @Test
  void renamesANamespaceInSeveralLargeOperations() {
    String values =
        IntStream.range(0, 250).mapToObj(Integer::toString).collect(Collectors.joining(" "));
    cluster.runUpdate(
        ("DROP ALL; INSERT { ?s <urn:old:p> ?o } WHERE { VALUES ?a { %s } VALUES ?b { %s }"
                + " BIND(IRI(CONCAT('urn:old:', STR(?a), 's')) AS ?s) BIND(IRI(CONCAT('urn:old:', STR(?b), 's')) AS ?o) }")
            .formatted(values, values));
    String rename =
        Stream.of("?s", "?p", "?o")
            .map(variable ->
                ("DELETE { ?s ?p ?o } INSERT { %s } WHERE { ?s ?p ?o"
                        + " BIND(IRI(REPLACE(STR(%s), 'urn:old:', 'urn:new:')) AS ?new) }")
                    .formatted("?s ?p ?o".replace(variable, "?new"), variable))
            .collect(Collectors.joining(" ; "));

    ChangeCounts counts =
        previewAndCommit(
            rename
                + "; DELETE WHERE { ?s <urn:new:p> <urn:new:7s> }"
                + "; INSERT { :result :count ?count } WHERE { SELECT (COUNT(*) AS ?count) { <urn:new:1s> <urn:new:p>/<urn:new:p> ?o } }"
                + "; INSERT DATA { <urn:old:1s> <urn:old:p> <urn:old:2s> }");

    assertThat(counts.addedCount()).isEqualTo(250 * 249 + 1);
    assertThat(counts.retractedCount()).isEqualTo(250 * 250 - 1);
    assertThat(cluster.selectLines("SELECT ?count { :result :count ?count }"))
        .containsExactly(String.valueOf(249 * 249));
    assertThat(
            cluster.selectLines(
                "SELECT * { ?s ?p ?o FILTER(CONTAINS(CONCAT(STR(?s), STR(?p), STR(?o)), 'old')) }"))
        .containsExactly("<urn:old:1s> <urn:old:p> <urn:old:2s>");
  }

  private static ChangeCounts previewUpdate(String update) {
    DryRun dryRun = new DryRun();
    cluster
        .getService()
        .previewUpdate(TestCluster.PREFIXES + update, TestCluster.createOptions(), dryRun);
    return dryRun.getCounts();
  }

  /** Returns the counts of the commit, which must equal those of the dry run. */
  private static ChangeCounts previewAndCommit(String update) {
    ChangeCounts expected = previewUpdate(update);
    long timestamp = cluster.runUpdate(update);
    ChangeCounts actual =
        Futures.await(
            cluster
                .getCluster()
                .getGateway(0)
                .getChangeCounter()
                .countCommit(timestamp, Duration.ofMinutes(1)));
    assertThat(actual.addedCount()).as(update).isEqualTo(expected.addedCount());
    assertThat(actual.retractedCount()).as(update).isEqualTo(expected.retractedCount());
    // A dry run has other IDs for new graphs.
    assertThat(actual.graphs())
        .as(update)
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("graphId")
        .containsExactlyInAnyOrderElementsOf(expected.graphs());
    return actual;
  }
}
