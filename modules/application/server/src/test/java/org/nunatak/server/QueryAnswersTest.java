package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.jena.query.QueryExecution;
import org.apache.jena.query.ResultSetRewindable;
import org.apache.jena.rdf.model.Model;
import org.apache.jena.rdf.model.ModelFactory;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.riot.ResultSetMgr;
import org.apache.jena.riot.resultset.ResultSetLang;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Answers that once depended on the size of the input, over HTTP on three nodes. */
@Timeout(300)
class QueryAnswersTest {
  private static final String PREFIX = "PREFIX : <http://example.org/> ";
  private static final int ITEM_COUNT = 3000;

  private static final HttpServer ENDPOINT = createEndpoint();

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      ClusterExtension.createOpenCluster(3)
          .withSetting("allowed-remote-hosts", "127.0.0.1:" + ENDPOINT.getAddress().getPort());

  /** The number of rows in each reply of the mock endpoint. */
  private static final List<Integer> REPLY_ROW_COUNTS = new CopyOnWriteArrayList<>();

  private static final Model REMOTE_DATA = ModelFactory.createDefaultModel();

  @BeforeAll
  static void insertData() throws Exception {
    String triples =
        repeatPart(":n%d :next :n%d ; :group :g .", 100)
            + repeatPart(":item%d :value %<d .", ITEM_COUNT)
            + ":one :p 1 . :two :p 2 . [] :value -1 .";
    assertThat(
            CLUSTER
                .createClient(0)
                .sendUpdate(PREFIX + "INSERT DATA { " + triples + " }")
                .statusCode())
        .isEqualTo(204);
    RDFParser.fromString(
            PREFIX + repeatPart(":item%d :label 'label %<d' .", 2 * ITEM_COUNT), Lang.TURTLE)
        .parse(REMOTE_DATA);
    ENDPOINT.createContext("/sparql", QueryAnswersTest::answerRemoteQuery);
    ENDPOINT.start();
  }

  @AfterAll
  static void stopEndpoint() {
    ENDPOINT.stop(0);
  }

  @BeforeEach
  void resetCalls() {
    REPLY_ROW_COUNTS.clear();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(:next*)+",
        "(:next?)+",
        "(:next*|:group)+",
        "(:next*/:next?)+",
        ":next*/:next?",
        ":next?/:unknown*/:next?"
      })
  void zeroLengthPathMatchesAbsentConstantInLargeJoin(String path) throws Exception {
    assertThat(
            selectRows(
                "SELECT ?x { :n10 :next ?d . ?x %s :absent . ?s :group ?g }".formatted(path)))
        .hasSize(100)
        .containsOnly("http://example.org/absent");
  }

  @Test
  void constructReturnsEachTripleOnce() throws Exception {
    HttpResponse<String> response =
        CLUSTER
            .createClient(1)
            .withHeaders("Accept", "application/n-triples")
            .sendQuery(
                PREFIX
                    + "CONSTRUCT { ?a :q ?b } { ?c :p ?d { ?a :value ?v FILTER(?v >= 0) ?b :group :g } UNION { ?a :value ?v FILTER(?v >= 0) ?b :next ?e } }");
    assertThat(response.body().lines().count()).isEqualTo(300_000);
    assertThat(response.body().lines().distinct().count()).isEqualTo(300_000);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "?s :value ?v FILTER(?v >= 0 && ?v < 10) SERVICE <%s> { ?s :label ?l }; 10; 1",
        "?s :value ?v FILTER(?v >= 0 && ?v < 10) OPTIONAL { SERVICE <%s> { ?s :label ?l } }; 10; 1",
        "?s :value ?v SERVICE <%s> { ?s :label ?l }; 3000; 8",
        "?s :value ?v SERVICE SILENT <%s> { ?s :label ?l }; 3000; 8",
        "?s :value ?v . ?c :p ?d SERVICE <%s> { ?s :label ?l }; 6000; 14",
        "?s :value ?v { SERVICE <%s> { ?s :label ?l } FILTER(?l != '') }; 3000; 8",
        "?s :value ?v { SERVICE <%s> { ?s :label ?l } } UNION { ?s :p ?l }; 3000; 8",
        "?s :value ?v OPTIONAL { SERVICE <%s> { ?s :label ?l } }; 3001; 8",
        "?s :value ?v FILTER EXISTS { SERVICE <%s> { ?s :label ?l } }; 3000; 8",
        "?s :value ?v MINUS { SERVICE <%s> { ?s :label ?l } }; 1; 8"
      })
  void serviceSendsBindingsInBatches(String pattern, int expectedRowCount, int maxCallCount)
      throws Exception {
    assertThat(selectRows("SELECT * { " + pattern.formatted(getEndpointUrl()) + " }").size())
        .isEqualTo(expectedRowCount);
    assertThat(REPLY_ROW_COUNTS)
        .hasSizeBetween(1, maxCallCount)
        .allMatch(rowCount -> rowCount <= 512);
  }

  @Test
  void serviceReceivesTrailingValues() throws Exception {
    assertThat(
            selectRows(
                "SELECT * { SERVICE <%s> { ?s :label ?l } } VALUES ?s { %s }"
                    .formatted(getEndpointUrl(), repeatPart(":item%d", 2000))))
        .hasSize(2000);
    assertThat(REPLY_ROW_COUNTS).containsExactly(512, 512, 512, 464);
  }

  @Test
  void blankNodeJoinsRemoteSolutionsWithoutItsVariable() throws Exception {
    assertThat(
            selectRows(
                "SELECT ?l { ?s :value -1 SERVICE <%s> { { ?s :label ?l } UNION { :item7 :label ?l } } }"
                    .formatted(getEndpointUrl())))
        .containsExactly("label 7");
  }

  @Test
  void serviceHalvesBatchWhoseReplyIsTooLarge() throws Exception {
    String service =
        "SERVICE SILENT <%s> { ?s :label ?l BIND('%s' AS ?text) }"
            .formatted(getEndpointUrl(), "x".repeat(100_000));
    assertThat(
            selectRows(
                "SELECT (COUNT(?text) AS ?n) { ?s :value ?v FILTER(?v >= 0 && ?v < 400) "
                    + service
                    + " }"))
        .containsExactly("400");
    assertThat(REPLY_ROW_COUNTS).containsExactly(400, 200, 200);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "SELECT ?s { %s }; ?s :p ?o%d .; 1000; 2",
        "SELECT * { %s }; ?s :p ?o%d .; 500; 2",
        "SELECT ?x0 { %s }; ?x%d :next ?x%d .; 1000; 0",
        "SELECT ?x0 { %s }; ?x%d :p ?v%1$d . ?x%d :p ?v%1$d .; 500; 2",
        "SELECT * { %s }; :item%d :value %<d .; 2000; 1"
      })
  void answersQueryOfThousandsOfPatterns(
      String frame, String part, int partCount, int expectedRowCount) throws Exception {
    assertThat(selectRows(frame.formatted(repeatPart(part, partCount)))).hasSize(expectedRowCount);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "?s :p ?o%d .; 10001; limit of 10000 variables",
        ":item%d :value 1 .; 20001; limit of 20000 triple patterns",
        "?s :p ?o%d .; 9000; memory limit"
      })
  void refusesQueryPastSizeLimit(String part, int partCount, String expectedMessage)
      throws Exception {
    HttpResponse<String> response =
        CLUSTER
            .createClient(2)
            .sendQuery(PREFIX + "SELECT * { " + repeatPart(part, partCount) + " }");
    assertThat(response.statusCode()).isEqualTo(413);
    assertThat(response.body()).contains(expectedMessage);
  }

  private static List<String> selectRows(String query) throws Exception {
    return CLUSTER.createClient(1).selectRows(PREFIX + query);
  }

  /** Formats {@code part} with each index and its successor. */
  private static String repeatPart(String part, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> part.formatted(index, index + 1))
        .collect(Collectors.joining(" ", " ", " "));
  }

  private static HttpServer createEndpoint() {
    try {
      return HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static String getEndpointUrl() {
    return "http://127.0.0.1:" + ENDPOINT.getAddress().getPort() + "/sparql";
  }

  private static void answerRemoteQuery(HttpExchange exchange) throws IOException {
    String form = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
    String query = URLDecoder.decode(form.substring("query=".length()), StandardCharsets.UTF_8);
    try (exchange;
        QueryExecution execution = QueryExecution.model(REMOTE_DATA).query(query).build()) {
      ResultSetRewindable rows = execution.execSelect().rewindable();
      REPLY_ROW_COUNTS.add(rows.size());
      exchange.getResponseHeaders().add("Content-Type", "application/sparql-results+json");
      exchange.sendResponseHeaders(200, 0);
      ResultSetMgr.write(exchange.getResponseBody(), rows, ResultSetLang.RS_JSON);
    }
  }
}
