package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.apache.jena.query.QueryExecException;
import org.apache.jena.sparql.core.DatasetGraph;
import org.apache.jena.sparql.core.DatasetGraphFactory;
import org.apache.jena.sparql.exec.UpdateExec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.cluster.ClusterSettings;

/**
 * Compares random queries and updates with Jena, on a cluster in which no node holds all data. The
 * system properties firstSeed and seedCount select a longer run.
 */
class DifferentialTest {
  private static final int QUERIES_PER_SEED = 100;
  private static final int ROW_LIMIT = 20_000;
  private static final String ALL_QUADS =
      "SELECT * { { ?s ?p ?o } UNION { GRAPH ?g { ?s ?p ?o } } }";

  @TempDir Path directory;

  @Test
  void agreesWithJena() {
    ClusterSettings defaults = ClusterSettings.DEFAULTS;
    ClusterSettings tinyRanges =
        new ClusterSettings(
            3,
            defaults.retention(),
            defaults.maximumQueryAge(),
            defaults.logByteLimit(),
            defaults.repairDelay(),
            defaults.loadTimeout(),
            1024,
            true);
    List<String> differences = new ArrayList<>();
    try (TestCluster cluster = new TestCluster(directory, 5, tinyRanges, _ -> false)) {
      int firstSeed = Integer.getInteger("firstSeed", 0);
      for (int seed = firstSeed; seed < firstSeed + Integer.getInteger("seedCount", 6); seed++) {
        for (String difference : findDifferences(cluster, new RandomSparql(seed))) {
          differences.add("seed " + seed + ": " + difference);
        }
      }
    }
    differences.sort(Comparator.comparingInt(difference -> difference.indexOf('\n')));
    assertThat(String.join("\n", differences.subList(0, Math.min(12, differences.size()))))
        .as("%d differences", differences.size())
        .isEmpty();
  }

  private static List<String> findDifferences(TestCluster cluster, RandomSparql generator) {
    DatasetGraph expected = DatasetGraphFactory.createTxnMem();
    List<String> differences = new ArrayList<>();
    long snapshot = 0;
    for (int step = 0; step < 5; step++) {
      String update =
          step == 0
              ? "DROP ALL; INSERT DATA { " + generator.generateQuads(150) + " }"
              : generator.generateUpdate();
      snapshot = cluster.runUpdate(update);
      UpdateExec.dataset(expected).update(TestCluster.PREFIXES + update).execute();
      String difference = compareQuery(cluster, ALL_QUADS, expected, snapshot);
      if (!difference.isEmpty()) {
        differences.add(difference + "\n  after " + update);
        return differences;
      }
    }
    // Versions newer than the snapshot must stay invisible.
    cluster.runUpdate(generator.generateUpdate());
    for (int index = 0; index < QUERIES_PER_SEED; index++) {
      differences.add(compareQuery(cluster, generator.generateQuery(), expected, snapshot));
    }
    differences.removeIf(String::isEmpty);
    return differences;
  }

  private static String compareQuery(
      TestCluster cluster, String query, DatasetGraph expected, long snapshot) {
    try {
      RequestOptions options = TestCluster.createOptions(OptionalLong.of(snapshot), null);
      // Jena needs minutes for the rare query that is a large cross product.
      return cluster
              .selectRows(
                  "SELECT * { { "
                      + query.replaceAll("FROM (NAMED )?:\\w+", "")
                      + " } } LIMIT 1 OFFSET "
                      + ROW_LIMIT,
                  options)
              .hasNext()
          ? ""
          : JenaOracle.findDifference(query, expected, cluster.selectRows(query, options));
    } catch (QueryExecException oracleFailure) {
      // Jena cannot evaluate an EXISTS pattern whose predicate variable is bound to a literal.
      assertThat(oracleFailure).hasMessageContaining("Unidentified predicate");
      return "";
    } catch (RuntimeException failure) {
      return query
          + "\n  "
          + failure
          + " at "
          + Stream.of(failure.getStackTrace()).limit(3).toList();
    }
  }
}
