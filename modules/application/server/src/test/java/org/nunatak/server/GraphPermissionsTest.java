package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.SubmissionPublisher;
import java.util.function.IntFunction;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.load.client.BulkLoad;
import org.nunatak.load.client.LoadConnection;
import org.nunatak.load.client.LoadOptions;
import org.nunatak.load.parse.PatchParser;
import org.nunatak.load.parse.RdfFormat;
import org.nunatak.load.protocol.LoadMethods;
import org.nunatak.server.http.HttpExchange;
import org.nunatak.server.http.Json;
import org.nunatak.server.http.Role;
import org.nunatak.server.monitoring.StatusReport;

/**
 * Sends each request of the restricted user ada to a partitioned cluster with hidden graphs, and to
 * a reference store that has only her graphs. The responses must be equal.
 */
@Timeout(300)
class GraphPermissionsTest {
  /** Sends one request. {@code timestamp} is that of a commit to the same store. */
  private interface Request {
    HttpResponse<String> sendTo(TestClient client, long timestamp) throws Exception;
  }

  private record Timestamps(long restricted, long reference) {}

  private static final String PREFIXES =
      "PREFIX : <urn:x:> PREFIX open: <urn:open:> PREFIX own: <urn:own:> PREFIX hidden: <urn:hidden:> ";
  private static final String ROLE =
      """
      {"users": ["ada"], "read": ["urn:open:*", "urn:exact"], "write": ["urn:own:*"]}\
      """;
  private static final String ALL_QUADS =
      "SELECT * { { ?s ?p ?o } UNION { GRAPH ?g { ?s ?p ?o } } }";

  private static final String OWN_QUAD = "<urn:s> <urn:p> <urn:o> <urn:own:2> .\n";
  private static final String HIDDEN_QUAD = "<urn:x:b> <urn:x:next> <urn:x:c> <urn:hidden:1> .\n";
  private static final RemoteServer REMOTE = new RemoteServer();

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      ClusterExtension.createSecuredCluster(3)
          .withSetting("allowed-remote-hosts", REMOTE.getAddress())
          .withSetting("replication-factor", "1")
          .withSetting("max-local-copy-size", "0")
          .withSetting("distributed-queries", "always");

  @RegisterExtension
  static final ClusterExtension REFERENCE =
      ClusterExtension.createSecuredCluster(1)
          .withSetting("allowed-remote-hosts", REMOTE.getAddress());

  private static TestClient admin;
  private static TestClient ada;
  private static int requestCount;

  @BeforeAll
  static void createStores() throws Exception {
    CLUSTER.addUser("ada", Role.RESTRICTED);
    REFERENCE.addUser("ada", Role.WRITE);
    REFERENCE.addUser("eve", Role.RESTRICTED);
    admin = CLUSTER.createClient(0, "admin");
    ada = CLUSTER.createClient(1, "ada");
  }

  @AfterAll
  static void stopRemoteServer() {
    REMOTE.server.stop(0);
  }

  @BeforeEach
  void resetStores() throws Exception {
    setRole(ROLE);
    commitToBoth(
        """
        DROP ALL; INSERT DATA {
          GRAPH open:1 { :a :next :b; :label "aspirin"; :part [ :dose 1 ] . :c :next :d }
          GRAPH open:2 { :a :next :b . :d :label "ibuprofen"; :dose 2 }
          GRAPH <urn:exact> { :d :next :e }
          GRAPH own:1 { :e :next :f; :dose 3 } }
        """,
        """
        INSERT DATA { :a :label "secret default"; :next :c .
          GRAPH hidden:1 { :b :next :c . :a :next :b; :label "secret aspirin"; :dose 99; :part [ :dose 98 ] }
          GRAPH <urn:exactly> { :secret :next :a; :about open:absent }
          GRAPH <urn:open> { :f :next :secret } }
        """);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ALL_QUADS,
        "SELECT ?g { GRAPH ?g {} }",
        "SELECT ?g { VALUES ?g { hidden:1 open:1 open:absent } GRAPH ?g {} }",
        "SELECT * { VALUES ?g { hidden:1 open:1 } GRAPH ?g { ?s :next ?o } }",
        "ASK { GRAPH hidden:1 { :b :next :c } }",
        "ASK { :a :next :c }",
        "SELECT (COUNT(*) AS ?n) { ?s ?p ?o }",
        "SELECT ?g (COUNT(*) AS ?n) { GRAPH ?g { ?s ?p ?o } } GROUP BY ?g",
        "SELECT DISTINCT ?p { ?s ?p ?o }",
        "SELECT DISTINCT ?s { GRAPH ?g { ?s ?p ?o } }",
        "SELECT (MAX(?dose) AS ?max) { ?s :dose ?dose }",
        "SELECT ?dose { ?s :dose ?dose FILTER(?dose > 1) } ORDER BY DESC(?dose) LIMIT 1",
        "SELECT * { :a :next+ ?o }",
        "SELECT * { ?s :next* ?o }",
        "SELECT * { VALUES ?s { :secret } ?s :next? ?o }",
        "SELECT * { ?s :next/:next ?o OPTIONAL { ?s :label ?label } }",
        "SELECT * { ?s :next ?o FILTER NOT EXISTS { ?o :next ?x } }",
        "SELECT * { ?s :label ?label FILTER(CONTAINS(?label, 'aspirin')) }",
        "SELECT * FROM <urn:x-arq:UnionGraph> { (?s ?score ?label) <http://jena.apache.org/text#query> 'aspirin secret' }",
        "SELECT * FROM <urn:x-arq:UnionGraph> { (?s ?score ?label ?g) <http://jena.apache.org/text#query> (:label 'aspirin secret' 1) }",
        "SELECT * { GRAPH ?g { ?s <http://jena.apache.org/text#query> ('secr*' 1) } }",
        "SELECT * { ?label <bif:contains> 'aspirin' }",
        "SELECT * FROM hidden:1 FROM open:2 { ?s ?p ?o }",
        "SELECT * FROM NAMED hidden:1 FROM NAMED own:1 { GRAPH ?g { OPTIONAL { ?s ?p ?o } } }",
        "SELECT * { GRAPH <urn:x-arq:UnionGraph> { ?s ?p ?o } }",
        "SELECT * { GRAPH <urn:x-arq:DefaultGraph> { ?s ?p ?o } }",
        "CONSTRUCT WHERE { ?s :next ?o }",
        "DESCRIBE :a :secret"
      })
  void answersQueriesLikeTheReference(String query) throws Exception {
    for (String parameter : List.of("union-graph=false", "union-graph=true")) {
      assertThat(compareResponses((client, _) -> client.sendQuery(PREFIXES + query, parameter)))
          .startsWith("200");
    }
  }

  @Test
  void infersOnlyFromReadableAxiomsAndStatements() throws Exception {
    String rdfs =
        "PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#> PREFIX owl: <http://www.w3.org/2002/07/owl#> ";
    commitToBoth(
        rdfs
            + """
            INSERT DATA { GRAPH open:schema { :next a owl:TransitiveProperty; rdfs:domain :Step .
              :Step rdfs:subClassOf :Event . :Secret rdfs:subClassOf :Known } }
            """,
        rdfs
            + """
            INSERT DATA { :label rdfs:domain :Event .
              GRAPH hidden:schema { :Event rdfs:subClassOf :Secret . :previous owl:inverseOf :next } }
            """);
    for (String pattern :
        List.of(
            "?s ?p ?o",
            "?s a ?c",
            "?s a :Event",
            "?s a :Known",
            "?s a|:next :Known",
            "?s :previous ?o",
            ":a :next ?o",
            "GRAPH ?g { ?s a ?c }")) {
      String query = PREFIXES + "SELECT * { %s }".formatted(pattern);
      String parameters = "union-graph=true&inference=true";
      // Fills the caches of ada's node with the schema of all graphs.
      assertThat(CLUSTER.createClient(1, "admin").selectRows(query, parameters)).isNotEmpty();
      assertThat(compareResponses((client, _) -> client.sendQuery(query, parameters)))
          .startsWith("200");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/sparql",
        "/export",
        "/export?default",
        "/export?graph=urn:open:1",
        "/export?graph=urn:hidden:1",
        "/export?graph=urn:open:absent",
        "/export?snapshot=TIMESTAMP",
        "/data",
        "/data?default",
        "/data?graph=urn:exact",
        "/data?graph=urn:hidden:1",
        "/data?graph=urn:hidden:1&format=nq",
        "/diff?from=TIMESTAMP",
        "/diff?from=TIMESTAMP&graph=urn:hidden:1",
        "/diff?from=TIMESTAMP&predicate=urn:x:dose",
        "/snapshots",
        "/completions?kind=predicate",
        "/completions?kind=predicate&text=about",
        "/completions?kind=predicate&snapshot=TIMESTAMP",
        "/resource?term=urn:x:a&position=subject",
        "/resource?term=urn:x:a&position=subject&snapshot=TIMESTAMP",
        "/resource?term=urn:x:a&position=object",
        "/resource?term=urn:x:b&position=object&limit=1",
        "/resource?term=urn:x:secret&position=subject",
        "/resource?term=urn:x:dose&position=predicate",
        "/resource?term=urn:hidden:1&position=graph",
        "/changes?after=TIMESTAMP",
        "/changes?after=TIMESTAMP&net=false",
        "/changes?after=TIMESTAMP&default",
        "/changes?after=TIMESTAMP&graph=urn:hidden:1",
        "/changes?after=TIMESTAMP&subject=urn:x:a",
        "/changes?after=TIMESTAMP&predicate=urn:x:dose",
        "/changes?after=TIMESTAMP&user=admin",
        "/commits?after=TIMESTAMP",
        "/commits?after=TIMESTAMP&limit=1",
        "/commits?after=TIMESTAMP&default",
        "/commits?after=TIMESTAMP&graph=urn:hidden:1",
        "/commits?after=TIMESTAMP&subject=urn:x:a"
      })
  void answersReadsLikeTheReference(String target) throws Exception {
    Timestamps start =
        commitToBoth("INSERT DATA { GRAPH open:3 { :a :dose 4 } }", "INSERT DATA { :a :dose 97 }");
    commitToBoth("DROP GRAPH open:2", "INSERT DATA { GRAPH hidden:1 { :a :dose 96 } }");
    commitUpdate(admin, "INSERT DATA { :a :dose 95 GRAPH hidden:2 { :a :dose 94 } }");

    compareResponses(
        start,
        (client, timestamp) ->
            client.sendRequest("GET", target.replace("TIMESTAMP", Long.toString(timestamp))));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT { GRAPH own:copy { ?s ?p ?o } } WHERE { { ?s ?p ?o } UNION { GRAPH ?g { ?s ?p ?o } } }",
        "INSERT { GRAPH ?new { :a :from ?g } } WHERE { GRAPH ?g {} BIND(IRI(CONCAT('urn:own:', STR(?g))) AS ?new) }",
        "INSERT { GRAPH own:1 { ?s ?p ?o } } USING hidden:1 WHERE { ?s ?p ?o }",
        "INSERT { GRAPH own:1 { :a :is :known } } WHERE { GRAPH hidden:1 { :b :next :c } }",
        "DELETE WHERE { GRAPH ?g { ?s :dose 99 } }",
        "COPY hidden:1 TO own:1",
        "ADD DEFAULT TO own:1",
        "ADD open:1 TO own:2",
        "CREATE GRAPH hidden:1"
      })
  void appliesUpdatesLikeTheReference(String update) throws Exception {
    List<String> hiddenRows = selectHiddenRows();
    for (String parameter : List.of("dry-run", "counts")) {
      compareResponses((client, _) -> client.sendUpdate(PREFIXES + update, parameter));
    }

    compareContents();
    assertThat(selectHiddenRows()).isEqualTo(hiddenRows);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT DATA { GRAPH own:1 { :a :b :c } GRAPH open:1 { :a :b :c } }",
        "INSERT DATA { :a :b [] }",
        "DELETE DATA { GRAPH hidden:1 { :b :next :c } }",
        "DELETE DATA { GRAPH hidden:absent { :b :next :c } }",
        "INSERT { GRAPH ?g { :a :b :c } } WHERE { BIND(IRI(CONCAT('urn:', 'new')) AS ?g) }",
        "DELETE { GRAPH hidden:1 { ?s ?p ?o } } WHERE { GRAPH open:1 { ?s ?p ?o } }",
        "WITH hidden:1 INSERT { :a :b :c } WHERE {}",
        "MOVE open:1 TO own:1",
        "COPY own:1 TO DEFAULT",
        "DROP GRAPH hidden:1",
        "CLEAR DEFAULT",
        "DROP ALL"
      })
  void refusesUpdatesOfGraphsWithoutAWriteGrant(String update) throws Exception {
    assertRefused((client, _) -> client.sendUpdate(PREFIXES + update, "dry-run"));
    assertRefused((client, _) -> client.sendUpdate(PREFIXES + update));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void completesAndLabelsLikeTheReferenceAmongManyHiddenClasses(boolean allowsStorageOrder)
      throws Exception {
    setRole(ROLE.replace("{", "{\"storageOrder\": %s, ".formatted(allowsStorageOrder)));
    // The hidden statements come first in each index, and exceed the limits of one search.
    admin.sendText(
        "POST",
        "/data?graph=urn:hidden:1",
        "text/turtle",
        IntStream.range(0, 5000)
            .mapToObj("<urn:secret:s%1$dx> a <urn:x:Drug>, <urn:secret:Class%1$dx> ."::formatted)
            .collect(Collectors.joining("\n")));
    commitToBoth(
        "INSERT DATA { GRAPH own:1 { :tablet a :Drug } GRAPH <urn:exact> { :study a :Trial } }",
        "INSERT DATA { :Drug <http://www.w3.org/2000/01/rdf-schema#label> 'secret' }");

    assertThat(
            compareResponses((client, _) -> client.sendRequest("GET", "/completions?kind=class")))
        .contains("urn:x:Drug", "urn:x:Trial");
    for (String target :
        List.of(
            "/completions?kind=class&text=Class4999",
            "/completions?kind=namespace",
            "/resource?term=urn:x:tablet&position=subject",
            "/resource?term=urn:x:Drug&position=object")) {
      assertThat(admin.sendRequest("GET", target).body()).contains("secret");
      compareResponses((client, _) -> client.sendRequest("GET", target));
    }
  }

  @Test
  void ordersResponsesIndependentlyOfHiddenTerms() throws Exception {
    REFERENCE
        .createClient(0, "admin")
        .sendText("PUT", "/roles?name=team", "application/json", ROLE.replace("ada", "eve"));
    TestClient eve = REFERENCE.createClient(0, "eve");
    IntFunction<String> formatTriple = ":guess%1$dx :guessed 'guess %1$d' ."::formatted;
    commitUpdate(
        admin,
        IntStream.range(0, 20)
            .map(index -> 2 * index)
            .mapToObj(formatTriple)
            .collect(Collectors.joining(" ", "INSERT DATA { ", " }")));
    Timestamps start = commitToBoth("INSERT DATA { GRAPH own:1 { :a :b :c } }", "");
    commitToBoth(
        IntStream.range(0, 40)
            .mapToObj(formatTriple)
            .collect(Collectors.joining(" ", "INSERT DATA { GRAPH own:1 { ", " } }")),
        "");

    List<Request> requests = new ArrayList<>();
    for (String target :
        List.of(
            "/export",
            "/export?graph=urn:own:1",
            "/data?graph=urn:own:1",
            "/changes?after=TIMESTAMP",
            "/diff?from=TIMESTAMP",
            "/resource?term=urn:x:guessed&position=predicate&limit=5")) {
      requests.add((client, timestamp) ->
          client.sendRequest("GET", target.replace("TIMESTAMP", Long.toString(timestamp))));
    }
    requests.add((client, _) ->
        client.sendUpdate(
            PREFIXES
                + "INSERT { GRAPH ?g { :a :b :c } } WHERE { VALUES ?g { :secret :unknown } }"));
    for (Request request : requests) {
      assertThat(fetchOrderedResponse(ada, start.restricted, request))
          .containsAnyOf("guess", "may write")
          .isEqualTo(fetchOrderedResponse(eve, start.reference, request));
    }

    setRole(ROLE.replace("{", "{\"storageOrder\": true, "));
    assertThat(fetchOrderedResponse(ada, 0, requests.getFirst()))
        .isNotEqualTo(fetchOrderedResponse(eve, 0, requests.getFirst()));
    compareResponses(requests.getFirst());
  }

  /** The OPTIONAL emits its rows in the order of the IDs of ?term, and stored terms come first. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "FILTER(<bif:contains>('text', CONCAT('(', ?name)))",
        "FILTER(<urn:x-nunatak:words:matches>('text', CONCAT('(', ?name), 'JENA'))",
        "BIND(IRI(CONCAT('urn:', ?name)) AS ?endpoint) SERVICE ?endpoint { ?s ?p ?o }",
        "FILTER(IF(?name = 'guess', EXISTS { SERVICE <urn:a> {} }, EXISTS { SERVICE <urn:b> {} }))"
      })
  void failsQueriesIndependentlyOfHiddenTerms(String failingPattern) throws Exception {
    REFERENCE
        .createClient(0, "admin")
        .sendText("PUT", "/roles?name=team", "application/json", ROLE.replace("ada", "eve"));
    commitUpdate(admin, "INSERT DATA { :trial :has 'patient Baker' }");
    List<String> decoys = IntStream.range(0, 200).mapToObj("'decoy %d'"::formatted).toList();
    String pattern =
        "{ VALUES ?term { %s 'patient Baker' } OPTIONAL { VALUES (?term ?name) { (%s 'decoy') ('patient Baker' 'guess') } } %s }"
            .formatted(
                String.join(" ", decoys), String.join(" 'decoy') (", decoys), failingPattern);

    for (String form : List.of("SELECT * ", "ASK ")) {
      Request request = (client, _) -> client.sendQuery(form + pattern);
      assertThat(fetchOrderedResponse(ada, 0, request))
          .doesNotContain("Encountered", "syntax")
          .isEqualTo(fetchOrderedResponse(REFERENCE.createClient(0, "eve"), 0, request));
    }
  }

  @Test
  void searchesWithAVariableLikeTheReference() throws Exception {
    String query =
        "SELECT * { VALUES ?search { 'aspirin' 'absent' } GRAPH ?g { ?s :label ?label } FILTER(<bif:contains>(?label, ?search)) }";

    assertThat(compareResponses((client, _) -> client.sendQuery(PREFIXES + query)))
        .contains("urn:x:a");
  }

  /** The last update is staged like a load, whose conflicts revert and replacements share. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT { GRAPH own:2 { :a :b ?o } } WHERE { GRAPH own:1 { :changed :has ?o } }",
        "DELETE DATA { GRAPH own:1 { :changed :has 'decoy', 'guess' } }",
        "DELETE { GRAPH own:1 { :changed :has 'decoy', 'guess', ?n } } WHERE { VALUES ?a { NUMBERS } VALUES ?b { NUMBERS } BIND(1000 * ?a + ?b AS ?n) }"
      })
  void namesNoStatementInAConflictWithoutTheStorageOrder(String template) throws Exception {
    String update =
        PREFIXES
            + template.replace(
                "NUMBERS",
                IntStream.range(0, 250)
                    .mapToObj(Integer::toString)
                    .collect(Collectors.joining(" ")));
    String snapshot = "snapshot=" + commitUpdate(admin, "INSERT DATA { :trial :has 'guess' }");
    commitUpdate(ada, "INSERT DATA { GRAPH own:1 { :changed :has 'decoy', 'guess' } }");

    HttpResponse<String> conflict = ada.sendUpdate(update, snapshot);
    assertThat(conflict.statusCode()).as(conflict.body()).isEqualTo(409);
    assertThat(conflict.body()).doesNotContain("decoy", "guess");

    setRole(ROLE.replace("{", "{\"storageOrder\": true, "));
    assertThat(ada.sendUpdate(update, snapshot).body()).containsAnyOf("decoy", "guess");
  }

  @Test
  void reportsTheLeastShapeViolationsWhateverTheirIds() throws Exception {
    commitUpdate(
        admin,
        "PREFIX sh: <http://www.w3.org/ns/shacl#> INSERT DATA { :item299x :a :item298x GRAPH open:shapes { :Shape sh:targetClass :Item; sh:nodeKind sh:BlankNode } }");
    String items =
        IntStream.range(0, 200)
            .mapToObj(index -> ":item%dx a :Item .".formatted(299 - index))
            .collect(Collectors.joining(" "));
    String binding = "/shapes?shapes=urn:open:shapes";
    assertThat(admin.sendRequest("PUT", binding + "&graph=urn:own:1").statusCode()).isEqualTo(204);

    String report =
        ada.sendUpdate(PREFIXES + "INSERT DATA { GRAPH own:1 { %s } }".formatted(items)).body();

    assertThat(admin.sendRequest("DELETE", binding).statusCode()).isEqualTo(204);
    assertThat(report).contains("item100x", "item199x").doesNotContain("item2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"default", "urn:exact"})
  void completesNumberedClassesLikeAScan(String graph) throws Exception {
    setRole("{\"users\": [\"ada\"], \"read\": [\"%s\"]}".formatted(graph));
    List<String> iris =
        Stream.of("urn:a:go_%07d", "urn:b:%d", "urn:a:taxon%d", "urn:c:k%dx")
            .flatMap(
                format -> IntStream.range(0, 4500).mapToObj(index -> format.formatted(3 * index)))
            .toList();
    addClasses("graph=urn:hidden:1", IntStream.range(0, 5000).mapToObj("urn:b:%d"::formatted));
    addClasses(graph.equals("default") ? graph : "graph=" + graph, iris.stream());

    for (String namespace : List.of("", "urn:a:", "urn:b:12")) {
      for (String text :
          List.of(
              "", "o", "12", "0", "go_", "go_0012", "go_1", "n0", "n12", ":1", "taxon1", "k9")) {
        List<String> expectedIris =
            iris.stream()
                .filter(
                    iri -> iri.startsWith(namespace) && iri.indexOf(text, namespace.length()) >= 0)
                .sorted(
                    Comparator.comparing((String iri) -> !iri.startsWith(text, "urn:a:".length()))
                        .thenComparingInt(String::length)
                        .thenComparing(Comparator.naturalOrder()))
                .limit(50)
                .toList();
        assertThat(
                completeIris("kind=class&limit=50&namespace=%s&text=%s".formatted(namespace, text)))
            .as("%s, %s", namespace, text)
            .isEqualTo(expectedIris);
      }
    }
    assertThat(completeIris("kind=namespace&namespace=urn:"))
        .containsExactly("urn:a:", "urn:b:", "urn:c:", "urn:x:");
  }

  @Test
  void onlyReadableClassesCountTowardTheLimitOfCompletion() throws Exception {
    setRole("{\"users\": [\"ada\"], \"read\": [\"default\"]}");
    addClasses("default", IntStream.range(0, 65_536).mapToObj("urn:d:k%dx"::formatted));
    addClasses("graph=urn:hidden:1", Stream.of("urn:d:k"));
    assertThat(completeIris("kind=class&limit=1&namespace=urn:d:")).containsExactly("urn:d:k0x");

    addClasses("default", Stream.of("urn:d:k"));
    assertThat(completeIris("kind=class&limit=1&namespace=urn:d:")).isEmpty();
    assertThat(completeIris("kind=class&limit=1&namespace=urn:d:&text=k7"))
        .containsExactly("urn:d:k7x");
  }

  private void addClasses(String target, Stream<String> iris) throws Exception {
    admin.sendText(
        "POST",
        "/data?" + target,
        "text/turtle",
        iris.map("<urn:s> a <%s> ."::formatted).collect(Collectors.joining("\n")));
  }

  private List<String> completeIris(String parameters) throws Exception {
    return Pattern.compile("urn:[^\"]*")
        .matcher(ada.sendRequest("GET", "/completions?" + parameters).body())
        .results()
        .map(MatchResult::group)
        .toList();
  }

  @Test
  void completesEveryClassOfAReadableDefaultGraph() throws Exception {
    setRole("{\"users\": [\"ada\"], \"read\": [\"default\"]}");
    for (String target : List.of("graph=urn:hidden:1", "default")) {
      String name = target.equals("default") ? "Open" : "Hidden";
      admin.sendText(
          "POST",
          "/data?" + target,
          "text/turtle",
          IntStream.range(0, 5000)
              .mapToObj(index -> "<urn:s> a <urn:x:%s%dx> .".formatted(name, 4999 - index))
              .collect(Collectors.joining("\n")));
    }

    assertThat(ada.sendRequest("GET", "/completions?kind=class").body())
        .contains(IntStream.range(0, 10).mapToObj("urn:x:Open%dx"::formatted).toList())
        .doesNotContain("Hidden");
    assertThat(ada.sendRequest("GET", "/completions?kind=class&text=EN4321").body())
        .contains("urn:x:Open4321x")
        .doesNotContain("Hidden");
  }

  @Test
  void letsOnlyItsUserAndAdministratorsIdentifyAndCancelALoad() throws Exception {
    LoadConnection connection = new TestLoadConnection(ada);
    long sessionId = connection.call(LoadMethods.OPEN_SESSION, 4711L, Duration.ZERO).sessionId();
    TestClient writer = CLUSTER.createClient(2, "write");
    try (var _ = new PendingUpload(ada, "urn:own:upload")) {
      assertThat(admin.sendRequest("GET", "/status").body())
          .contains("\"uploading\"", "\"ada\"", "\"cancelId\":\"4711\"");
      assertThat(writer.sendRequest("GET", "/status").body())
          .contains("\"uploading\"")
          .doesNotContain("\"ada\"", "\"4711\"");
    }

    assertThat(writer.sendRequest("POST", "/cancel?id=4711").statusCode()).isEqualTo(404);
    assertThat(ada.sendRequest("POST", "/cancel?id=4711").statusCode()).isEqualTo(204);

    assertThatThrownBy(() -> connection.call(LoadMethods.SORT_SESSION, sessionId, Duration.ZERO))
        .hasMessageContaining("400 the load was cancelled");
    connection.call(LoadMethods.CLOSE_SESSION, sessionId, Duration.ZERO);
  }

  @Test
  void checksTheGraphsThatDocumentsName() throws Exception {
    String bulkQuads = OWN_QUAD.repeat(Transaction.QUAD_LIMIT + 1);
    for (String quads :
        List.of(HIDDEN_QUAD, "<urn:s> <urn:p> <urn:o> _:graph .", bulkQuads + HIDDEN_QUAD)) {
      assertRefused((client, _) -> sendQuads(client, "POST", "/data", quads));
      assertRefused(
          (client, _) -> sendQuads(client, "PUT", "/data?graph=urn:own:2", OWN_QUAD + quads));
    }
    assertRefused((client, _) -> client.sendRequest("DELETE", "/data?graph=urn:hidden:1"));
    assertRefused((client, _) -> client.sendRequest("DELETE", "/data?default"));
    assertRefused((client, _) -> sendPatch(client, "A " + OWN_QUAD + "D " + HIDDEN_QUAD));

    compareResponses((client, _) -> sendQuads(client, "POST", "/data", bulkQuads));
    compareResponses((client, _) -> sendPatch(client, "D " + OWN_QUAD));
    compareResponses((client, _) -> sendQuads(client, "PUT", "/data?graph=urn:own:2", OWN_QUAD));
    compareResponses((client, _) -> client.sendRequest("DELETE", "/data?graph=urn:own:1"));
    compareContents();
  }

  @Test
  void sendsNoHiddenTermToAService() throws Exception {
    String query =
        "SELECT * { GRAPH ?g { ?s :label ?label } SERVICE <http://%s/sparql> { ?x :names ?label } }"
            .formatted(REMOTE.getAddress());

    assertThat(compareResponses((client, _) -> client.sendQuery(PREFIXES + query)))
        .startsWith("200")
        .contains("aspirin");
    assertThat(REMOTE.requests).isNotEmpty().noneMatch(request -> request.contains("secret"));
    assertRefused((client, _) ->
        client.sendUpdate(
            "LOAD SILENT <http://%s/hidden.nq> INTO GRAPH <urn:own:1>"
                .formatted(REMOTE.getAddress())));
  }

  @Test
  void loadsOnlyIntoWritableGraphs() throws Exception {
    List<String> hiddenRows = selectHiddenRows();
    assertThatThrownBy(() -> replaceGraph(ada, "urn:own:2", OWN_QUAD + HIDDEN_QUAD))
        .hasMessageContaining("may write graph <urn:hidden:1>");
    assertThatThrownBy(() -> replaceGraph(ada, "urn:hidden:1", HIDDEN_QUAD))
        .hasMessageContaining("may write graph <urn:hidden:1>");
    compareContents();

    for (TestClient client : List.of(ada, REFERENCE.createClient(0, "ada"))) {
      assertThat(
              replaceGraph(client, "urn:own:1", "<urn:s> <urn:p> <urn:o> .\n" + OWN_QUAD)
                  .changes()
                  .retracted())
          .isEqualTo(2);
    }
    compareContents();
    assertThat(selectHiddenRows()).isEqualTo(hiddenRows);
  }

  @Test
  void refusesLoadMessagesAboutOtherUsersGraphsCommitsAndLoads() throws Exception {
    LoadConnection own = new TestLoadConnection(ada);
    LoadConnection other = new TestLoadConnection(CLUSTER.createClient(1, "admin"));
    // Graph IDs are encrypted for each user, so only an earlier grant can have given ada this one.
    setRole(ROLE.replace("urn:own:*", "urn:hidden:1"));
    long hiddenGraphId =
        own.call(
            LoadMethods.INTERN_GRAPH, new LoadMethods.GraphName("urn:hidden:1"), Duration.ZERO);
    setRole(ROLE);
    long hiddenCommit = commitUpdate(admin, "CLEAR DEFAULT");
    long ownSession = own.call(LoadMethods.OPEN_SESSION, 1L, Duration.ZERO).sessionId();
    long otherSession = other.call(LoadMethods.OPEN_SESSION, 2L, Duration.ZERO).sessionId();
    LoadMethods.MemberState state =
        new LoadMethods.MemberState(
            new LoadMethods.Membership("nightly", 0, 1),
            1,
            1,
            false,
            null,
            null,
            new LoadMethods.GroupLoad(1, List.of(1L), ""),
            null,
            "abort",
            null,
            "",
            null);

    for (long graphId : new long[] {hiddenGraphId, 0}) {
      assertThatThrownBy(() ->
              own.call(
                  LoadMethods.RETRACT_GRAPHS,
                  new LoadMethods.GraphRetraction(ownSession, new long[] {graphId}, 0),
                  Duration.ZERO))
          .hasMessageStartingWith("403")
          .hasMessageNotContaining("hidden");
    }
    LoadMethods.SealedQuads unsignedQuads =
        new LoadMethods.SealedQuads(
            ByteBuffer.allocate(4 * Long.BYTES).putLong(hiddenGraphId).array());
    assertThatThrownBy(() ->
            own.call(
                LoadMethods.ADD_QUADS,
                new LoadMethods.QuadAddition(ownSession, unsignedQuads, true),
                Duration.ZERO))
        .hasMessageContaining("were not parsed for user");
    assertThatThrownBy(() ->
            own.call(
                LoadMethods.RESERVE_GRAPHS,
                new LoadMethods.GraphReservation(
                    new LoadMethods.GroupLoad(1, List.of(1L), ""), new long[] {hiddenGraphId}),
                Duration.ZERO))
        .hasMessageStartingWith("403");
    assertThatThrownBy(() -> own.call(LoadMethods.COUNT_CHANGES, hiddenCommit, Duration.ZERO))
        .hasMessageStartingWith("403");
    assertThatThrownBy(() -> own.call(LoadMethods.SYNCHRONIZE, state, Duration.ZERO))
        .hasMessageStartingWith("403");
    assertThatThrownBy(() -> own.call(LoadMethods.SORT_SESSION, otherSession, Duration.ZERO))
        .hasMessageContaining("has expired");
    own.call(LoadMethods.CLOSE_SESSION, ownSession, Duration.ZERO);
    other.call(LoadMethods.CLOSE_SESSION, otherSession, Duration.ZERO);
  }

  @Test
  void dropsOnlyVisibleGraphs() throws Exception {
    setRole(
        """
        {"users": ["ada"], "write": ["urn:open:*", "urn:exact", "urn:own:*"]}\
        """);
    List<String> hiddenRows = selectHiddenRows();

    compareResponses((client, _) -> client.sendUpdate("DROP ALL", "counts"));

    assertThat(admin.selectRows(ALL_QUADS)).containsExactlyInAnyOrderElementsOf(hiddenRows);
  }

  @Test
  void reportsNoConflictWithAHiddenChange() throws Exception {
    Request update =
        (client, timestamp) ->
            client.sendUpdate(
                PREFIXES
                    + "INSERT { GRAPH own:1 { :a :saw ?x } } WHERE { GRAPH ?g { ?s :dose ?x } }",
                "snapshot=" + timestamp);
    Timestamps start = commitToBoth("INSERT DATA { GRAPH own:1 { :a :b :c } }", "");
    commitUpdate(admin, "INSERT DATA { :a :dose 90 GRAPH hidden:1 { :a :dose 91 } }");
    assertThat(compareResponses(start, update)).startsWith("204");

    commitUpdate(admin, "INSERT DATA { GRAPH open:1 { :z :dose 92 } }");
    assertThat(update.sendTo(ada, start.restricted).statusCode()).isEqualTo(409);
  }

  @Test
  void undoesAndRevertsOnlyVisibleChanges() throws Exception {
    Request undo = (client, timestamp) -> client.sendRequest("POST", "/undo?commit=" + timestamp);
    Request revert =
        (client, timestamp) -> client.sendRequest("POST", "/revert?all&to=" + timestamp);
    Timestamps commit =
        commitToBoth(
            "INSERT DATA { GRAPH own:1 { :a :b 1 } }",
            "INSERT DATA { GRAPH hidden:1 { :a :b 1, 2 } }");
    long hiddenCommit = commitUpdate(admin, "DELETE DATA { GRAPH hidden:1 { :a :b 1 } }");
    List<String> hiddenRows = selectHiddenRows();

    assertThat(undo.sendTo(ada, hiddenCommit).body()).startsWith("no statement changed");
    assertThat(compareResponses(commit, undo)).startsWith("200");
    compareContents();
    assertThat(compareResponses(commit, revert)).startsWith("200");
    compareContents();
    assertThat(selectHiddenRows()).isEqualTo(hiddenRows);

    long readOnlyCommit = commitUpdate(admin, "INSERT DATA { GRAPH open:1 { :a :b 1 } }");
    assertRefused((client, _) -> undo.sendTo(client, readOnlyCommit));
    assertRefused((client, _) -> revert.sendTo(client, commit.restricted));
    assertRefused((client, _) ->
        client.sendRequest("POST", "/revert?graph=urn:hidden:1&to=" + commit.restricted));
  }

  @Test
  void separatesTheIdempotencyKeysOfUsers() throws Exception {
    commitUpdate(admin.withHeaders("Idempotency-Key", "shared"), "INSERT DATA { :a :b 1, 2 }");
    for (int attempt = 0; attempt < 2; attempt++) {
      compareResponses((client, _) ->
          client
              .withHeaders("Idempotency-Key", "shared")
              .sendUpdate(PREFIXES + "INSERT DATA { GRAPH own:1 { :a :b 1 } }", "counts"));
    }
  }

  @Test
  void withholdsStatistics() throws Exception {
    assertRefused((client, _) -> client.sendQuery(ALL_QUADS, "explain=plan"));
    assertRefused((client, _) -> client.sendQuery(ALL_QUADS, "explain=analyze"));
    for (String path : List.of("/metrics", "/upgrade", "/roles")) {
      assertRefused((client, _) -> client.sendRequest("GET", path));
    }
    assertRefused((client, _) -> client.sendRequest("POST", "/backup"));
    assertRefused(
        (client, _) -> client.sendText("PUT", "/roles?name=own", "application/json", ROLE));
  }

  @Test
  void omitsDataAndOtherUsersRequestsFromTheStatus() throws Exception {
    try (PendingUpload _ = new PendingUpload(admin, "urn:hidden:upload")) {
      String body = ada.sendRequest("GET", "/status?count").body();
      StatusReport report = Json.MAPPER.readValue(body, StatusReport.class);

      assertThat(body).doesNotContain("hidden", "admin");
      assertThat(report.statements()).isNull();
      assertThat(List.of(report.nodes(), report.ranges(), report.loads(), report.queries()))
          .allMatch(List::isEmpty);
    }
  }

  @Test
  void appliesARevocationOnEveryNodeAndToOldSnapshots() throws Exception {
    String snapshot = "snapshot=" + commitUpdate(admin, "INSERT DATA { :a :b :c }");
    for (int round = 0; round < 10; round++) {
      String graph = "urn:open:" + (1 + round % 2);
      setRole("{\"users\": [\"ada\"], \"read\": [\"%s\"]}".formatted(graph));
      assertThat(
              CLUSTER
                  .createClient(round % 3, "ada")
                  .selectRows("SELECT ?g { GRAPH ?g {} }", snapshot))
          .containsExactly(graph);
    }
    assertRefused((client, _) ->
        client.sendText("POST", "/sparql", "application/sparql-update", "INSERT DATA {}"));

    assertThat(admin.sendRequest("DELETE", "/roles?name=team").statusCode()).isEqualTo(204);
    assertRefused((client, _) -> client.sendQuery("ASK {}"));
  }

  @Test
  void refusesAnUploadThatOutlastsItsGrant() throws Exception {
    PendingUpload upload = new PendingUpload(ada, "urn:own:late");
    try (upload) {
      setRole(ROLE.replace("urn:own:*", "urn:own:1"));
    }

    assertThat(upload.response.join().statusCode()).isEqualTo(403);
    assertThat(admin.sendRequest("GET", "/data?graph=urn:own:late").statusCode()).isEqualTo(404);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "null",
        "{\"reed\": []}",
        "{\"read\": [null]}",
        "{\"read\": [\"trials\"]}",
        "{\"read\": [\"urn:*:a\"]}",
        "{\"users\": [\"read\"]}"
      })
  void refusesAnInvalidRole(String definition) throws Exception {
    String roles = admin.sendRequest("GET", "/roles").body();

    assertThat(
            admin.sendText("PUT", "/roles?name=team", "application/json", definition).statusCode())
        .isEqualTo(400);
    assertThat(admin.sendRequest("GET", "/roles").body()).isEqualTo(roles).contains("urn:own:*");
  }

  /** A Graph Store request that is running, and whose body ends when it is closed. */
  private static final class PendingUpload implements AutoCloseable {
    private final SubmissionPublisher<ByteBuffer> body = new SubmissionPublisher<>();
    final CompletableFuture<HttpResponse<String>> response;

    PendingUpload(TestClient client, String graphIri) throws Exception {
      response =
          client
              .client()
              .sendAsync(
                  client
                      .createRequest("/data?graph=" + graphIri)
                      .header("Content-Type", "text/turtle")
                      .POST(HttpRequest.BodyPublishers.fromPublisher(body))
                      .build(),
                  HttpResponse.BodyHandlers.ofString());
      while (!admin.sendRequest("GET", "/status").body().contains(graphIri)
          || !body.hasSubscribers()) {
        Thread.sleep(10);
      }
    }

    @Override
    public void close() {
      body.submit(StandardCharsets.UTF_8.encode("<urn:s> <urn:p> 1 ."));
      body.close();
      response.join();
    }
  }

  /** A SPARQL endpoint that records its requests, and a document that names a hidden graph. */
  private static final class RemoteServer {
    final Queue<String> requests = new ConcurrentLinkedQueue<>();
    final HttpServer server;

    RemoteServer() {
      try {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
      serveText("/hidden.nq", "application/n-quads", HIDDEN_QUAD);
      serveText(
          "/sparql",
          "application/sparql-results+json",
          """
          {"head": {"vars": ["label"]}, "results": {"bindings": [
            {"label": {"type": "literal", "value": "aspirin"}},
            {"label": {"type": "literal", "value": "secret aspirin"}}]}}\
          """);
      server.start();
    }

    String getAddress() {
      return "127.0.0.1:" + server.getAddress().getPort();
    }

    private void serveText(String path, String mediaType, String text) {
      server.createContext(
          path,
          exchange -> {
            try (exchange) {
              requests.add(
                  exchange.getRequestURI()
                      + new String(
                          exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8));
              exchange.getResponseHeaders().set("Content-Type", mediaType);
              exchange.sendResponseHeaders(200, 0);
              exchange.getResponseBody().write(text.getBytes(StandardCharsets.UTF_8));
            }
          });
    }
  }

  private static BulkLoad.Result replaceGraph(TestClient client, String graphIri, String quads)
      throws Exception {
    LoadOptions options =
        new LoadOptions(
            RdfFormat.NQUADS,
            graphIri,
            null,
            List.of(),
            true,
            false,
            null,
            null,
            null,
            LoadOptions.DEFAULT_PART_BYTE_COUNT);
    try (BulkLoad load =
        new BulkLoad(
            new TestLoadConnection(client),
            List.of("-"),
            new ByteArrayInputStream(quads.getBytes(StandardCharsets.UTF_8)),
            options,
            _ -> {})) {
      return load.run();
    }
  }

  private static void setRole(String definition) throws Exception {
    HttpResponse<String> response =
        admin.sendText("PUT", "/roles?name=team", "application/json", definition);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(204);
  }

  /** Commits both updates together to the cluster, and only the visible one to the reference. */
  private static Timestamps commitToBoth(String visibleUpdate, String hiddenUpdate)
      throws Exception {
    return new Timestamps(
        commitUpdate(admin, visibleUpdate + ";" + hiddenUpdate),
        commitUpdate(REFERENCE.createClient(0, "admin"), visibleUpdate));
  }

  private static long commitUpdate(TestClient client, String update) throws Exception {
    HttpResponse<String> response = client.sendUpdate(PREFIXES + update);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(204);
    return response.headers().firstValueAsLong(HttpExchange.SNAPSHOT_HEADER).orElseThrow();
  }

  private static HttpResponse<String> sendQuads(
      TestClient client, String method, String target, String quads) throws Exception {
    return client.sendText(method, target, "application/n-quads", quads);
  }

  private static HttpResponse<String> sendPatch(TestClient client, String rows) throws Exception {
    return client.sendText("POST", "/patch", PatchParser.MEDIA_TYPE, rows);
  }

  private static List<String> selectHiddenRows() throws Exception {
    Set<String> visibleRows = Set.copyOf(ada.selectRows(ALL_QUADS));
    return admin.selectRows(ALL_QUADS).stream()
        .filter(row -> !visibleRows.contains(row))
        .sorted()
        .toList();
  }

  private static void assertRefused(Request request) throws Exception {
    List<String> expectedRows = admin.selectRows(ALL_QUADS);
    HttpResponse<String> response = request.sendTo(ada, 0);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(403);
    assertThat(admin.selectRows(ALL_QUADS)).containsExactlyInAnyOrderElementsOf(expectedRows);
  }

  private static void compareContents() throws Exception {
    compareResponses((client, _) -> client.sendQuery(ALL_QUADS));
  }

  private static String compareResponses(Request request) throws Exception {
    return compareResponses(new Timestamps(0, 0), request);
  }

  /** Asserts that both stores give ada the same response, and returns its status and body. */
  private static String compareResponses(Timestamps timestamps, Request request) throws Exception {
    String expected =
        fetchResponse(REFERENCE.createClient(0, "ada"), timestamps.reference, request);
    assertThat(
            fetchResponse(
                CLUSTER.createClient(requestCount++ % 3, "ada"), timestamps.restricted, request))
        .isEqualTo(expected);
    return expected;
  }

  /** Omits what differs between any two stores: order, blank node labels, times and addresses. */
  private static String fetchResponse(TestClient client, long timestamp, Request request)
      throws Exception {
    String[] parts = fetchOrderedResponse(client, timestamp, request).split("\n", 2);
    return parts[0] + "\n" + parts[1].lines().sorted().collect(Collectors.joining("\n"));
  }

  private static String fetchOrderedResponse(TestClient client, long timestamp, Request request)
      throws Exception {
    HttpResponse<String> response =
        request.sendTo(
            client.withHeaders(
                "Accept", "text/tab-separated-values, application/n-triples, */*;q=0.1"),
            timestamp);
    return response.statusCode()
        + "\n"
        + response
            .body()
            .replace(client.url(), "")
            .replaceAll("_:[\\w-]+", "_:")
            .replaceAll("H time.*|\"(timestamp|after)\":\\d+|\"time\":\"[^\"]*\"", "");
  }
}
