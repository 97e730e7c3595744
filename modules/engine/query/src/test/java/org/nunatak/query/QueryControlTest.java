package org.nunatak.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.query.table.Batch;
import org.nunatak.runtime.StoreException;

/** Checks plan choice, early termination and the limits on a running query. */
class QueryControlTest {
  private static final String CROSS_PRODUCT = "{ ?a :name ?b . ?c :name ?d . ?e :name ?f }";

  private static EngineCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new EngineCluster(directory, 1, 8 << 20, 64 << 20);
    cluster.insertQuads(SocialGraph.generateQuads());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void planStartsAtTheRarerConstant() {
    PreparedQuery query =
        cluster.prepareQuery("SELECT ?a { ?a :type ?class ; :livesIn ?city }", "class", "city");
    assertThat(explainFirstStep(query, "Mayor", "city0")).contains("Mayor");
    assertThat(explainFirstStep(query, "Person", "city299")).contains("city299");
    assertThat(explainFirstStep(query, "Mayor", "city0")).contains("Mayor");
  }

  @Test
  void planIsIndependentOfPatternOrder() {
    List<String> patterns =
        new ArrayList<>(
            List.of("?a :knows ?b", "?b :name ?n", "?a :type :Mayor", "?b :livesIn :city0"));
    Set<String> plans = new HashSet<>();
    for (int seed = 0; seed < 8; seed++) {
      Collections.shuffle(patterns, new Random(seed));
      PreparedQuery query =
          cluster.prepareQuery("SELECT * { " + String.join(" . ", patterns) + " }");
      plans.add(cluster.runRequest(List.of(), r -> cluster.getEngine().explainQuery(query, r)));
    }
    assertThat(plans).hasSize(1);
  }

  @Test
  void rangeFilterLimitsTheScan() {
    assertThat(cluster.analyzeQuery("SELECT * { ?a :age ?x FILTER (?x > 88) }"))
        .containsPattern("Scan .*\\[key range].* rows \\d{2,3},");
  }

  @Test
  void limitEndsACrossProduct() {
    assertThat(cluster.selectRows("SELECT * " + CROSS_PRODUCT + " LIMIT 3", QueryDataset.STORED))
        .hasSize(3);
  }

  @Test
  void runawaySortExceedsTheSpillLimitAndReleasesItsMemory() {
    assertThatThrownBy(() -> cluster.analyzeQuery("SELECT * " + CROSS_PRODUCT + " ORDER BY (1)"))
        .isInstanceOf(StoreException.class)
        .hasMessageContaining("spill limit");
    assertThat(cluster.sumRequestBytes()).isZero();
    assertThat(cluster.getEngine().getRunningQueryCount()).isZero();
  }

  @Test
  void crossProductStreamsUntilTheSinkStops() {
    PreparedQuery query = cluster.prepareQuery("SELECT * " + CROSS_PRODUCT);
    AtomicLong rowCount = new AtomicLong();
    cluster.runRequest(
        List.of(),
        request -> {
          cluster
              .getEngine()
              .executeQuery(query, request, (_, n) -> rowCount.addAndGet(n) < 20_000_000);
          return "";
        });
    assertThat(rowCount.get()).isBetween(20_000_000L, 20_000_000L + Batch.MAX_ROW_COUNT);
  }

  @Test
  void countOfACrossProductIsExactUpToItsLimit() {
    assertThat(
            cluster
                .selectRows("SELECT (COUNT(*) AS ?n) " + CROSS_PRODUCT, QueryDataset.STORED)
                .getFirst()
                .getFirst()
                .getLiteralLexicalForm())
        .isEqualTo("1000000000000");
    assertThatThrownBy(() ->
            cluster.analyzeQuery("SELECT (COUNT(*) AS ?n) { ?g :name ?h " + CROSS_PRODUCT + " }"))
        .hasMessageContaining("or more solutions");
  }

  @Test
  void deadlineEndsAQueryThatHasNoOutput() {
    PreparedQuery query =
        cluster.prepareQuery("SELECT (COUNT(?a = ?c && ?c = ?e) AS ?n) " + CROSS_PRODUCT);
    assertThatThrownBy(() ->
            cluster.runRequest(
                cluster.startRequest(Duration.ofMillis(200)),
                QueryDataset.STORED,
                List.of(),
                request -> {
                  cluster.getEngine().executeQuery(query, request, (_, _) -> true);
                  return true;
                }))
        .isInstanceOfSatisfying(
            StoreException.class,
            e -> assertThat(e.getCode()).isEqualTo(StoreException.Code.TIMEOUT));
    assertThat(
            cluster.<String>runRequest(
                cluster.startRequest(Duration.ofSeconds(1)),
                QueryDataset.STORED,
                List.of(),
                request -> cluster.getEngine().analyzeQuery(query, request)))
        .startsWith("Incomplete: ")
        .containsPattern("Scan .*, rows [1-9]");
  }

  @Test
  void cancellingTheDeadlineEndsARunningQuery() {
    QueryEngine engine = cluster.getEngine();
    PreparedQuery query = cluster.prepareQuery("SELECT * " + CROSS_PRODUCT);
    assertThatThrownBy(() ->
            cluster.runRequest(
                List.of(),
                request -> {
                  ResultSink cancellingSink =
                      (_, _) -> {
                        assertThat(engine.getRunningQueryCount()).isOne();
                        request.terms().getDeadline().cancel();
                        return true;
                      };
                  engine.executeQuery(query, request, cancellingSink);
                  return "";
                }))
        .isInstanceOfSatisfying(
            StoreException.class,
            e -> assertThat(e.getCode()).isEqualTo(StoreException.Code.CANCELLED));
  }

  @Test
  void onlyACostlyPlanLeavesTheCallingThread() {
    assertThat(findSinkThread("SELECT * { ?a :type :Mayor }")).isSameAs(Thread.currentThread());
    assertThat(findSinkThread("SELECT * " + CROSS_PRODUCT + " LIMIT 5"))
        .isSameAs(Thread.currentThread());
    assertThat(findSinkThread("SELECT * " + CROSS_PRODUCT).getPriority())
        .isEqualTo(Thread.MIN_PRIORITY);
  }

  private static Thread findSinkThread(String text) {
    PreparedQuery query = cluster.prepareQuery(text);
    List<Thread> threads = new ArrayList<>();
    ResultSink sink =
        (_, _) -> {
          threads.add(Thread.currentThread());
          return false;
        };
    cluster.runRequest(
        List.of(),
        request -> {
          cluster.getEngine().executeQuery(query, request, sink);
          return "";
        });
    return threads.getFirst();
  }

  private static String explainFirstStep(PreparedQuery query, String... constants) {
    List<Node> parameters = Stream.of(constants).map(SocialGraph::createIri).toList();
    return cluster
        .runRequest(parameters, request -> cluster.getEngine().explainQuery(query, request))
        .lines()
        .findFirst()
        .orElseThrow();
  }
}
