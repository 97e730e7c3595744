package org.nunatak.sparql;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.jena.query.ResultSet;
import org.apache.jena.riot.RDFLanguages;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.riot.ResultSetMgr;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.runtime.memory.RequestAccount;

/** Results that several threads serialize, and computed terms that exceed the query's memory. */
class LargeResultTest {
  private static final int VALUE_COUNT = 150;
  private static final int ROW_COUNT = VALUE_COUNT * VALUE_COUNT;
  private static final String PAIRS = "?a :p ?x . ?b :p ?y BIND(?x * 150 + ?y AS ?n)";
  private static final String PADDING = "x".repeat(500);

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory, 1, ClusterSettings.DEFAULTS, _ -> false, 4 << 20);
    cluster.runUpdate(
        IntStream.range(0, VALUE_COUNT)
            .mapToObj(":s%d :p %<d ."::formatted)
            .collect(Collectors.joining("\n", "INSERT DATA {", "}")));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"JSON", "XML", "CSV", "TSV"})
  void tableKeepsItsOrder(ResultFormat format) {
    byte[] body =
        cluster.runQuery(
            "SELECT ?n ?a ?b { " + PAIRS + " } ORDER BY ?n", format, TestCluster.createOptions());
    ResultSet rows =
        ResultSetMgr.read(
            new ByteArrayInputStream(body), RDFLanguages.contentTypeToLang(format.getMediaType()));
    List<String> numbers = new ArrayList<>();
    rows.forEachRemaining(row -> numbers.add(row.getLiteral("n").getLexicalForm()));
    assertThat(numbers).isEqualTo(IntStream.range(0, ROW_COUNT).mapToObj(String::valueOf).toList());
  }

  @ParameterizedTest
  @EnumSource(names = {"TURTLE", "N_TRIPLES", "RDF_XML"})
  void graphIsComplete(ResultFormat format) {
    byte[] body =
        cluster.runQuery(
            "CONSTRUCT { ?a :q ?n } { " + PAIRS + " }", format, TestCluster.createOptions());
    assertThat(
            RDFParser.source(new ByteArrayInputStream(body))
                .lang(RDFLanguages.contentTypeToLang(format.getMediaType()))
                .toGraph()
                .size())
        .isEqualTo(ROW_COUNT);
  }

  @Test
  void graphHasEqualComputedTermsOnce() {
    String query =
        "CONSTRUCT { :s :q ?t, ?u, ?a } { ?a :p ?x . ?b :p ?y FILTER(?a = :s1 && ?y > 0)"
            + " BIND(?y / (3 * ?y) AS ?t) BIND(IRI(STR(?a)) AS ?u) }";
    byte[] body = cluster.runQuery(query, ResultFormat.N_TRIPLES, TestCluster.createOptions());
    assertThat(new String(body, StandardCharsets.UTF_8)).hasLineCount(2);
  }

  @Test
  void rowsMayGrowAfterTheFirstOnes() {
    String longText = "REPLACE('%s', 'x', '%s')".formatted(PADDING, "y".repeat(100));
    List<String> lines =
        cluster.selectLines(
            "SELECT ?n (IF(?n > 22300, %s, 'z') AS ?t) { { SELECT ?n { %s } ORDER BY ?n } }"
                .formatted(longText, PAIRS));
    assertThat(lines).hasSize(ROW_COUNT);
    assertThat(lines.stream().filter(line -> line.length() > 50_000).count()).isEqualTo(199);
  }

  @Test
  void noHelperOfAnAbandonedResultOutlivesItsRequest() {
    SparqlService service = cluster.getService();
    NodeMemory memory = new NodeMemory(1 << 30);
    String text = "SELECT (CONCAT('%s', STR(?n)) AS ?t) { %s }".formatted(PADDING, PAIRS);
    for (int index = 0; index < 30; index++) {
      try (RequestAccount account = memory.openRequest("tester")) {
        RequestOptions options =
            TestCluster.createOptions()
                .withSnapshot(
                    cluster.runUpdate("INSERT DATA {}"),
                    Deadline.startRequest(Duration.ofMinutes(1), account));
        AtomicInteger remainingBytes = new AtomicInteger((10 + index) * 200_000);
        ResponseSink sink =
            (_, length, _) -> checkState(remainingBytes.addAndGet(-length) > 0, "disconnected");

        assertThatThrownBy(() ->
                service.executeQuery(
                    service.parseQuery(TestCluster.PREFIXES + text, options),
                    options,
                    ResultFormat.TSV,
                    sink))
            .hasMessageContaining("disconnected");
      }
    }
    assertThat(memory.getLeakedBytes()).isZero();
  }

  @Test
  void failingClientEndsTheQuery() {
    SparqlService service = cluster.getService();
    RequestOptions options = TestCluster.createOptions();
    ParsedQuery query =
        service.parseQuery(
            TestCluster.PREFIXES + "SELECT * { " + PAIRS + " ?c :p ?z . ?d :p ?w }", options);
    AtomicLong byteCount = new AtomicLong();
    ResponseSink sink =
        (_, length, _) -> {
          if (byteCount.addAndGet(length) > 5_000_000) {
            throw new CancellationException();
          }
        };
    assertThatThrownBy(() -> service.executeQuery(query, options, ResultFormat.JSON, sink))
        .isInstanceOf(CancellationException.class);
  }

  @Test
  void computedSortKeysSpill() {
    List<String> lines =
        cluster.selectLines(
            "SELECT ?n { %s } ORDER BY DESC(CONCAT('%s', STR(?n + 100000)))"
                .formatted(PAIRS, PADDING));
    assertThat(lines)
        .isEqualTo(
            IntStream.range(0, ROW_COUNT)
                .mapToObj(n -> String.valueOf(ROW_COUNT - 1 - n))
                .toList());
  }

  @Test
  void computedGroupKeysSpill() {
    String groups =
        "SELECT (COUNT(*) AS ?c) { %s } GROUP BY (CONCAT('%s', STR(FLOOR(?n / 2))))"
            .formatted(PAIRS, PADDING);
    assertThat(cluster.selectLines(groups)).hasSize(ROW_COUNT / 2).containsOnly("2");
  }

  @Test
  void concatenationsSpill() {
    String lengths =
        "SELECT (STRLEN(GROUP_CONCAT(CONCAT('%s', STR(?n + 100000)))) AS ?length) { %s } GROUP BY ?a"
            .formatted(PADDING, PAIRS);
    assertThat(cluster.selectLines(lengths))
        .hasSize(VALUE_COUNT)
        .containsOnly(String.valueOf(VALUE_COUNT * (PADDING.length() + 7) - 1));
  }
}
