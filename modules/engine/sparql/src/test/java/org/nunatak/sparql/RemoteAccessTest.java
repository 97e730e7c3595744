package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.apache.jena.vocabulary.RDF;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.load.parse.ParserMemory;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.runtime.StoreException;

/** LOAD and SERVICE against two servers of the test's own, of which one is allowed. */
class RemoteAccessTest {
  private static final AtomicInteger FORBIDDEN_REQUEST_COUNT = new AtomicInteger();
  private static final AtomicInteger SERVICE_CALL_COUNT = new AtomicInteger();

  private static TestCluster cluster;
  private static HttpServer allowed;
  private static HttpServer forbidden;

  @BeforeAll
  static void startServers(@TempDir Path directory) throws IOException {
    allowed = startServer();
    forbidden = startServer();
    cluster =
        new TestCluster(
            directory,
            1,
            ClusterSettings.DEFAULTS,
            url -> url.getPort() == allowed.getAddress().getPort());
    // Only the first and the last person have the same address.
    cluster.runUpdate(
        IntStream.range(0, 1200)
            .mapToObj(index ->
                "<urn:person:%d> a :Person ; :address _:a%d ; :country _:c . _:a%2$d :zip %2$d ."
                    .formatted(index, index % 1199))
            .collect(Collectors.joining(" ", "INSERT DATA { ", " }")));
    forbidden.createContext(
        "/",
        exchange -> {
          FORBIDDEN_REQUEST_COUNT.incrementAndGet();
          sendText(exchange, 200, "text/turtle", "");
        });
    allowed.createContext(
        "/good.ttl", exchange -> sendText(exchange, 200, "text/plain", "<urn:a> <urn:p> 1, 2 ."));
    allowed.createContext(
        "/bad", exchange -> sendText(exchange, 200, "text/turtle", "<urn:a> <urn:p> 3 . error"));
    allowed.createContext(
        "/redirect",
        exchange -> {
          exchange.getResponseHeaders().add("Location", exchange.getRequestURI().getQuery());
          sendText(exchange, 302, "text/plain", "");
        });
    allowed.createContext(
        "/genes/",
        exchange -> {
          exchange.getResponseHeaders().add("Location", "?format=ttl");
          URI uri = exchange.getRequestURI();
          sendText(
              exchange,
              uri.getQuery() == null ? 302 : 200,
              "text/turtle",
              "<urn:a> <urn:p> '" + uri + "' .");
        });
    allowed.createContext(
        "/partial", exchange -> sendText(exchange, 206, "text/turtle", "<urn:a> <urn:p> 1 ."));
    allowed.createContext(
        "/cut",
        exchange -> {
          exchange.getResponseHeaders().add(exchange.getRequestURI().getQuery(), "S1TAT");
          sendText(
              exchange,
              200,
              ResultFormat.JSON.getMediaType(),
              "{\"head\":{\"vars\":[]},\"results\":{\"bindings\":[]}}");
        });
    allowed.createContext(
        "/latin1",
        exchange ->
            sendBytes(
                exchange,
                200,
                ResultFormat.JSON.getMediaType(),
                "{'head':{'vars':['o']},'results':{'bindings':[{'o':{'type':'literal','value':'5 µg'}}]}}"
                    .replace('\'', '"')
                    .getBytes(StandardCharsets.ISO_8859_1)));
    allowed.createContext(
        "/accept",
        exchange ->
            sendText(
                exchange,
                200,
                "text/turtle",
                "<urn:a> <urn:p> '%s' ."
                    .formatted(exchange.getRequestHeaders().getFirst("Accept"))));
    allowed.createContext(
        "/dense",
        exchange ->
            sendText(
                exchange,
                200,
                ResultFormat.JSON.getMediaType(),
                "{'head':{'vars':['o']},'results':{'bindings':[{'o':[%s{}]}]}}"
                    .replace('\'', '"')
                    .formatted("{},".repeat(4_000_000))));
    allowed.createContext(
        "/term",
        exchange ->
            sendText(
                exchange,
                200,
                ResultFormat.JSON.getMediaType(),
                "{'head':{'vars':['o']},'results':{'bindings':[{'o':%s}]}}"
                    .formatted(exchange.getRequestURI().getQuery())
                    .replace('\'', '"')));
    allowed.createContext(
        "/document",
        exchange -> {
          String text = exchange.getRequestURI().getQuery().replace('\'', '"');
          ResultFormat format = text.startsWith("<") ? ResultFormat.XML : ResultFormat.JSON;
          sendText(exchange, 200, format.getMediaType(), text);
        });
    allowed.createContext(
        "/sparql",
        exchange -> {
          SERVICE_CALL_COUNT.incrementAndGet();
          String form =
              new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
          String query =
              URLDecoder.decode(form.substring("query=".length()), StandardCharsets.UTF_8);
          String mode = String.valueOf(exchange.getRequestURI().getQuery());
          int status =
              switch (mode) {
                case "small" -> query.lines().count() > 600 ? 400 : 200;
                case "tiny" -> query.lines().count() > 100 || !query.contains("VALUES") ? 413 : 200;
                case "only-values" -> query.contains("VALUES") ? 200 : 500;
                case "down" -> 503;
                case "no-values" -> query.contains("VALUES") ? 400 : 200;
                case "one-block" -> query.contains("<urn:person:0>") ? 200 : 429;
                case "rdflib" -> query.matches("(?s).*([>)a] [+*?] |FILTER\\(false).*") ? 400 : 200;
                default -> 200;
              };
          if (status != 200) {
            sendText(exchange, status, "text/plain", mode);
            return;
          }
          byte[] result = cluster.runQuery(query, ResultFormat.JSON, TestCluster.createOptions());
          sendText(
              exchange,
              200,
              ResultFormat.JSON.getMediaType(),
              new String(result, StandardCharsets.UTF_8));
        });
  }

  @AfterAll
  static void stopServers() {
    cluster.close();
    allowed.stop(0);
    forbidden.stop(0);
  }

  @Test
  void loadAddsWholeDocumentOrNothing() {
    cluster.runUpdate(
        "LOAD <%s/redirect?/good.ttl> INTO GRAPH :g; LOAD SILENT <%s/bad> INTO GRAPH :g"
            .formatted(getUrl(allowed), getUrl(allowed)));
    assertThat(cluster.selectLines("SELECT ?o { GRAPH :g { ?s ?p ?o } }"))
        .containsExactlyInAnyOrder("1", "2");
    assertThatThrownBy(() -> cluster.runUpdate("LOAD <%s/bad>".formatted(getUrl(allowed))))
        .hasMessageContaining("line 1");
  }

  @ParameterizedTest
  @CsvSource({
    "encoded.nt, gzip, 1",
    "encoded.nt.gz, x-gzip, 1",
    "twice.nt.gz, gzip, 2",
    "file.nt.gz, identity, 1",
    "decoded.nt.gz, identity, 0"
  })
  void loadDecompressesGzip(String name, String coding, int layerCount) throws IOException {
    byte[] body = "<urn:a> <urn:p> \"1\" .".getBytes(StandardCharsets.UTF_8);
    for (int index = 0; index < layerCount; index++) {
      body = compressBytes(body);
    }
    String url = serveDocument(name, "application/octet-stream", coding, body);

    assertThat(loadObjects(url)).containsExactly("\"1\"");
  }

  @Test
  void loadRefusesADocumentThatItCannotDecompress() throws IOException {
    byte[] text = "<urn:a> <urn:p> \"1\" .".getBytes(StandardCharsets.UTF_8);
    byte[] gzip = compressBytes(text);
    byte[] bzip2Start = "BZh91AY&SY".getBytes(StandardCharsets.UTF_8);
    Map<String, String> errorsByUrl =
        Map.of(
            serveDocument("empty.nt.gz", "text/plain", "identity", new byte[0]), "truncated",
            serveDocument("empty.nt", "text/plain", "gzip", new byte[0]), "not valid gzip",
            serveDocument("short.nt", "text/plain", "gzip", Arrays.copyOf(gzip, gzip.length - 1)),
                "truncated",
            serveDocument("brotli.nt", "text/plain", "br", text), "Content-Encoding is 'br'",
            serveDocument("file.nt.bz2", "text/plain", "identity", bzip2Start), "expected gzip");

    errorsByUrl.forEach((url, error) -> {
      assertThatThrownBy(() -> loadObjects(url)).as(url).hasMessageContaining(error);
      cluster.runUpdate("LOAD SILENT <%s> INTO GRAPH :damaged".formatted(url));
    });
    assertThat(cluster.selectLines("SELECT ?o { GRAPH :damaged { ?s ?p ?o } }")).isEmpty();
  }

  /** RFC 7303 ranks the byte order mark, the charset and the XML declaration in this order. */
  @ParameterizedTest
  @CsvSource({
    "charset.rdf, application/rdf+xml; charset=ISO-8859-1, UTF-8, ISO-8859-1",
    "converted.rdf, 'text/xml;Charset=\"utf-8\"', ISO-8859-1, UTF-8",
    "semicolon.rdf, application/rdf+xml; ; charset=ISO-8859-1 ;, UTF-8, ISO-8859-1",
    "mark.rdf, application/rdf+xml; charset=ISO-8859-1, UTF-16, UTF-16",
    "declared.rdf, application/rdf+xml, ISO-8859-1, ISO-8859-1",
    "mislabelled.rdf, text/plain; charset=ISO-8859-1, UTF-8, UTF-8",
    "turtle.ttl, text/turtle; charset=ISO-8859-1, , UTF-8"
  })
  void loadUsesTheCharsetOnlyOfAnXmlMediaType(
      String name, String contentType, String declaredEncoding, Charset charset) {
    String text =
        name.endsWith(".ttl")
            ? "<urn:a> <urn:p> '5 µg' ."
            : "<?xml version='1.0' encoding='%s'?><Description xmlns='%s'><value>5 µg</value></Description>"
                .formatted(declaredEncoding, RDF.uri);

    assertThat(loadObjects(serveDocument(name, contentType, "identity", text.getBytes(charset))))
        .containsExactly("\"5 µg\"");
  }

  private static List<String> loadObjects(String url) {
    cluster.runUpdate("LOAD <%s> INTO GRAPH <%1$s>".formatted(url));
    return cluster.selectLines("SELECT ?o { GRAPH <%s> { ?s ?p ?o } }".formatted(url));
  }

  /** Returns the URL of a new document on the allowed server. */
  private static String serveDocument(String name, String contentType, String coding, byte[] body) {
    allowed.createContext(
        "/files/" + name,
        exchange -> {
          exchange.getResponseHeaders().add("Content-Encoding", coding);
          sendBytes(exchange, 200, contentType, body);
        });
    return getUrl(allowed) + "/files/" + name;
  }

  private static byte[] compressBytes(byte[] bytes) throws IOException {
    ByteArrayOutputStream compressedBytes = new ByteArrayOutputStream();
    try (GZIPOutputStream output = new GZIPOutputStream(compressedBytes)) {
      output.write(bytes);
    }
    return compressedBytes.toByteArray();
  }

  @Test
  void repeatsARequestThatAReusedConnectionDrops() {
    Set<InetSocketAddress> usedConnections = ConcurrentHashMap.newKeySet();
    allowed.createContext(
        "/no-reuse",
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          if (usedConnections.add(exchange.getRemoteAddress())) {
            sendText(
                exchange,
                200,
                ResultFormat.JSON.getMediaType(),
                "{\"head\":{\"vars\":[]},\"results\":{\"bindings\":[{}]}}");
          } else {
            usedConnections.remove(exchange.getRemoteAddress());
            exchange.close();
          }
        });
    String update =
        "DELETE { <urn:absent> <urn:p> 1 } WHERE { SERVICE <%s/no-reuse> {} }"
            .formatted(getUrl(allowed));

    for (int i = 0; i < 20; i++) {
      assertThatCode(() -> cluster.runUpdate(update)).doesNotThrowAnyException();
    }
  }

  @Test
  void loadsOfOneRequestReserveOneParser() {

    RequestOptions base = TestCluster.createOptions();
    cluster.runUpdate(
        "LOAD <%s/good.ttl> INTO GRAPH :reserved;".formatted(getUrl(allowed)).repeat(5)
            + "DROP GRAPH :reserved",
        base);
    assertThat(base.deadline().getMemory().getUsedBytes() / ParserMemory.FIXED_BYTES).isOne();
  }

  @Test
  void loadIntoAGraphPrefersFormatsWithoutGraphs() {
    cluster.runUpdate("LOAD <%s/accept> INTO GRAPH :accept".formatted(getUrl(allowed)));
    assertThat(cluster.selectLines("SELECT ?o { GRAPH :accept { ?s ?p ?o } }"))
        .singleElement()
        .asString()
        .contains("text/turtle,", "n-quads;q=0.5", "trig;q=0.5", "ld+json;q=0.5");
  }

  @Test
  void loadCommitsOnlyTheWholeDocumentThatARedirectNames() {
    cluster.runUpdate("LOAD <%s/genes/TP53> INTO GRAPH :gene".formatted(getUrl(allowed)));
    assertThat(cluster.selectLines("SELECT ?o { GRAPH :gene { ?s ?p ?o } }"))
        .containsExactly("\"/genes/TP53?format=ttl\"");
    assertThatThrownBy(() -> cluster.runUpdate("LOAD <%s/partial>".formatted(getUrl(allowed))))
        .hasMessageContaining("HTTP status 206");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'type':'uri','value':'www.example.org/gene'}",
        "{'type':'uri','value':'urn:a b'}",
        "{'type':'literal','value':'a','datatype':'relative'}",
        "{'type':'literal','value':'a','xml:lang':'en_US'}",
        "{'type':'literal','value':'a','xml:lang':'ar','its:dir':'rtl'}",
        "{'type':'literal','value':'cut \\ud83e'}"
      })
  void serviceFailsForATermThatALoadRefuses(String term) {
    String service =
        "<%s/term?%s> { ?s ?p ?o }"
            .formatted(
                getUrl(allowed),
                URLEncoder.encode(term, StandardCharsets.UTF_8).replace("+", "%20"));
    assertThatThrownBy(() -> cluster.selectLines("SELECT ?o { SERVICE " + service + " }"))
        .hasMessageContaining("invalid result");
    assertThat(cluster.selectLines("SELECT ?o { SERVICE SILENT " + service + " }"))
        .containsExactly("");
  }

  @ParameterizedTest
  @ValueSource(strings = {"X-SPARQL-MaxRows", "X-SQL-State"})
  void serviceFailsForAResultThatIsMarkedAsPartial(String header) {
    String query =
        "SELECT * { SERVICE <%s/cut?%s> { ?s ?p ?o } }".formatted(getUrl(allowed), header);
    assertThatThrownBy(() -> cluster.selectLines(query)).hasMessageContaining("is partial");
    assertThatThrownBy(
            () -> cluster.runUpdate("LOAD <%s/cut?%s>".formatted(getUrl(allowed), header)))
        .hasMessageContaining("is partial");
  }

  @Test
  void serviceFailsForInvalidUtf8() {
    String query = "SELECT ?o { SERVICE <%s/latin1> { ?s ?p ?o } }".formatted(getUrl(allowed));

    assertThatThrownBy(() -> cluster.selectLines(query)).hasMessageContaining("not UTF-8");
  }

  @Test
  void serviceInAnAggregateOrSortKeyKeepsTheLocalPattern() {
    cluster.runUpdate(
        "INSERT DATA { :d1 a :Draft ; :reviewed 1 . :d2 a :Draft . :final :reviewed 1, 2 }");
    String test = "EXISTS { SERVICE <%s/sparql> { ?s :reviewed ?r } }".formatted(getUrl(allowed));
    String extensionTest =
        "EXISTS { SERVICE SILENT <%s/sparql> { FILTER(<urn:unknown>(1)) } }"
            .formatted(getUrl(allowed));

    assertThat(cluster.selectLines("SELECT ?s { ?s a :Draft } ORDER BY (" + test + ")"))
        .containsExactly(":d2", ":d1");
    assertThat(
            cluster.selectLines(
                "SELECT (SUM(IF(%s, 1, 0)) AS ?m) (SUM(IF(%s, 1, 0)) AS ?n) { ?s a :Draft }"
                    .formatted(test, extensionTest)))
        .containsExactly("1 2");
  }

  @Test
  void serviceJoinsWithLocalSolutions() {
    cluster.runUpdate("INSERT DATA { :a :p 1; :q 'x' . :b :q 'y' }");
    assertThat(
            cluster.selectLines(
                "SELECT ?v ?w { ?s :p ?v SERVICE <%s/sparql> { ?s :q ?w } }"
                    .formatted(getUrl(allowed))))
        .containsExactly("1 \"x\"");
  }

  /**
   * Each query has the same rows with its {@code REMOTE} group as a SERVICE and as a local group.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "REMOTE { { ?g :kind 1 OPTIONAL { ?g :symbol ?n } FILTER(!BOUND(?n)) } OPTIONAL { ?g :alias ?n } }",
        "REMOTE { { ?g :kind 1 FILTER(!BOUND(?m)) } BIND('none'@en AS ?m) }",
        "?g :kind 1 REMOTE { OPTIONAL { ?g :symbol ?n } }",
        "REMOTE { ?g :authors ?list . ?list rdf:first ?a ; rdf:rest rdf:nil }",
        "REMOTE { ?g :dose '5.'^^xsd:decimal }",
        "?g :dose ?dose REMOTE { ?h :dose ?dose }",
        "?g :link ?iri REMOTE { ?h :link ?iri }",
        "REMOTE { ?h :link <urn:a\\u005Cu0041|> # }\n }",
        "REMOTE { SELECT ?g (COUNT(*) AS ?c) { ?g ?p [] } GROUP BY ?g VALUES ?g { :g1 } }",
        "REMOTE { ?g :kind 1 BIND(IRI('relative') AS ?iri) FILTER(?iri = <relative>) }",
        "REMOTE { ?g :kind 1 REMOTE { ?g :alias ?a } } REMOTE { ?g :dose ?dose }",
        "?g :kind 1 FILTER EXISTS { REMOTE { ?g :symbol ?n FILTER(?n = 'x' || ?n = 'y') } }",
        "{ SELECT (SUM(IF(EXISTS { REMOTE { ?g :symbol ?n } }, 1, 0)) AS ?c) { ?g :kind 1 } }",
        "?g :kind 1 BIND(IF(EXISTS { REMOTE { ?g :symbol ?n } }, ?g, UUID()) AS ?c) FILTER(?c = ?g)",
        "?g :alias|:symbol ?n FILTER NOT EXISTS { REMOTE { ?h :symbol ?m FILTER(UCASE(?m) = UCASE($n)) } }",
        "?g :kind 1 FILTER EXISTS { REMOTE { ?h :symbol ?m { ?k :alias ?a FILTER(?k = ?g) } { SELECT ?h { ?h ?p ?o } } } }",
        "?g :alias ?n FILTER EXISTS { REMOTE { ?h :dose '5.'^^xsd:decimal OPTIONAL { ?h :symbol ?n } } }",
        "?g :symbol ?n FILTER EXISTS { REMOTE { ?g :kind ?k MINUS { ?h :symbol ?n } } }",
        "?g :symbol ?n FILTER EXISTS { REMOTE { { ?g :kind ?k FILTER isLiteral(?n) } MINUS { ?h :symbol ?n } ?g :symbol ?n } }",
        "?g :symbol|:alias ?n FILTER EXISTS { REMOTE { ?g :kind ?k BIND(STR(?n) AS ?m) BIND('x' AS ?n) FILTER(?m != 'z') } }",
        "?g :kind 1 FILTER NOT EXISTS { REMOTE { :g1 ?p 1, ?o MINUS { ?g ?p ?o } } } FILTER EXISTS { REMOTE { :g1 :symbol ?n MINUS { ?g :symbol ?n } } }",
        "?g :symbol ?n FILTER EXISTS { REMOTE { { { SELECT ?k { ?k :symbol ?n } } } MINUS { ?h :symbol ?n } } }",
        "?g :symbol ?n FILTER EXISTS { REMOTE { SELECT ?h ?n { ?h :symbol ?m FILTER(?m = ?n) } } }",
        "?g :symbol ?n FILTER EXISTS { REMOTE { ?g :kind ?k MINUS { SELECT * { ?h :symbol ?n } } } }",
        "?g :kind 1 FILTER EXISTS { REMOTE { SELECT ?g { ?g :kind 1 } ORDER BY ?g LIMIT 1 } }",
        "?g :kind ?n FILTER EXISTS { REMOTE { SELECT ?n (COUNT(?n) AS ?c) { ?h :symbol ?m } GROUP BY ?n HAVING(COUNT(*) = ?n) } }",
        "?g :kind ?n FILTER EXISTS { REMOTE { ?g :kind 1 OPTIONAL { SELECT (COUNT(*) AS ?n) { ?h :kind 1 } } FILTER BOUND(?n) } }",
        "?g :kind 1 FILTER EXISTS { REMOTE { SELECT ?g { ?g :symbol ?n } GROUP BY (?g) STR(?g) LIMIT 1 } }",
        "?g :blank ?b FILTER NOT EXISTS { REMOTE { SELECT ?b { ?h :symbol ?b } LIMIT 1 } }",
        "?g :blank ?b FILTER EXISTS { REMOTE { SELECT DISTINCT ?g ?b { ?g :kind 1 OPTIONAL { ?g :symbol ?b } } } }",
        "?g :blank ?b FILTER NOT EXISTS { REMOTE { SELECT ?b { ?b :symbol ?n FILTER(COALESCE(?b) = ?b) } LIMIT 9 } }",
        "?g :blank ?b FILTER EXISTS { REMOTE { SELECT ?b { OPTIONAL { ?b :symbol ?n } } ORDER BY ?b DESC(?b) LIMIT 9 } }",
        "?g :blank ?b FILTER NOT EXISTS { REMOTE { VALUES ?b { :g1 } FILTER(isIRI(?b)) } }",
        "?g :blank ?b FILTER NOT EXISTS { REMOTE { ?h :kind 1 BIND(?h AS ?b) FILTER(isIRI(?b)) } }",
        "?g :blank ?b FILTER EXISTS { REMOTE { ?h :kind 1 FILTER(isBlank(?b) && ?h != ?b && !sameTerm(?h, ?b) && ?b NOT IN (:g1)) } }",
        "?g :kind ?n REMOTE { ?g :kind 1 FILTER(!BOUND(?n)) }",
        "?g :blank ?b REMOTE { ?g :kind 1 OPTIONAL { ?g :symbol ?b } }"
      })
  void serviceHasTheMeaningOfItsPattern(String pattern) {
    String prologue = "BASE <http://example.org/base/> PREFIX rdf: <" + RDF.uri + "> ";
    cluster.runUpdate(
        prologue
            + """
            INSERT DATA {
              :g1 :kind 1 ; :symbol 'x' ; :dose '5.'^^xsd:decimal ; :link <urn:a\\u005Cu0041|> ; :blank [] .
              :g2 :kind 1 ; :alias 'y' ; :dose '1.5E3'^^xsd:decimal, 'a"\\\\\\n'@en ; :blank [] .
              :g3 :kind 1 ; :authors ( :author ) }\
            """);
    String query = prologue + "SELECT * { " + pattern + " }";
    List<String> expected = cluster.selectLines(query.replace("REMOTE", ""));
    assertThat(expected).isNotEmpty();
    assertThat(
            cluster.selectLines(
                query.replace("REMOTE", "SERVICE <" + getUrl(allowed) + "/sparql>")))
        .map(RemoteAccessTest::removeBlankLabels)
        .containsExactlyInAnyOrderElementsOf(
            Lists.transform(expected, RemoteAccessTest::removeBlankLabels));
  }

  @Test
  void serviceReceivesAnExtensionAggregate() {
    String query =
        "SELECT * { SERVICE SILENT <%s/sparql> { SELECT (<http://jena.apache.org/ARQ/function/aggregate#stdev>(?o) AS ?x) { ?s ?p ?o } } }"
            .formatted(getUrl(allowed));
    // The endpoint refuses the aggregate, for which SILENT gives one empty solution.
    assertThat(cluster.selectLines(query)).hasSize(1);
  }

  @Test
  void serviceThatIsNotRepeatableIsCalledOnce() {
    String inputs =
        IntStream.range(0, 600).mapToObj(String::valueOf).collect(Collectors.joining(" "));
    assertThat(
            cluster.selectLines(
                "SELECT DISTINCT ?id { VALUES ?n { %s } SERVICE <%s/sparql> { { BIND(UUID() AS ?id) } VALUES ?n { %1$s } } }"
                    .formatted(inputs, getUrl(allowed))))
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "REMOTE { BIND(STRUUID() AS ?id) }",
        "?s :p ?o REMOTE { BIND(BNODE() AS ?id) }",
        "REMOTE { REMOTE { BIND(UUID() AS ?id) } } ?s :p ?o",
        "?s :p ?o OPTIONAL { REMOTE { BIND(UUID() AS ?id) FILTER(!BOUND(?g)) } }",
        "?s :p ?o { REMOTE { BIND(UUID() AS ?id) } } UNION { ?s :absent ?id }",
        "?s :p ?o ; :endpoint ?endpoint SERVICE ?endpoint { BIND(UUID() AS ?id) }",
        "REMOTE { SELECT ?id {} GROUP BY (UUID() AS ?id) }",
        "REMOTE { SELECT (MIN(UUID()) AS ?id) {} }",
        "SELECT ?id { ?s :p ?o REMOTE { BIND(UUID() AS ?id) } } LIMIT 2",
        "?s :p ?o GRAPH :run1 { REMOTE { BIND(UUID() AS ?id) } }",
        "REMOTE { BIND(UUID() AS ?id) } MINUS { REMOTE { BIND(UUID() AS ?other) } }"
      })
  void serviceWithARandomFunctionHasOneResultPerGraph(String pattern) {
    assertThat(
            selectFromThreeGraphs(
                "(COUNT(DISTINCT ?g) AS ?graphCount) (COUNT(DISTINCT ?id) AS ?idCount)",
                "GRAPH ?g { %s }".formatted(pattern)))
        .containsExactly("3 3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GRAPH ?g { REMOTE { SELECT ?id { ?id a :Person } LIMIT 1 } }",
        "GRAPH ?g { :run2 :p ?o REMOTE { BIND(UUID() AS ?id) } }",
        "GRAPH ?g { REMOTE { BIND(UUID() AS ?id) } } VALUES ?g { :run2 :absent }"
      })
  void serviceInGraphMakesNoNeedlessCall(String pattern) {
    int previousCallCount = SERVICE_CALL_COUNT.get();
    assertThat(selectFromThreeGraphs("DISTINCT ?id", pattern)).hasSize(1);
    assertThat(SERVICE_CALL_COUNT).hasValue(previousCallCount + 1);
  }

  private static List<String> selectFromThreeGraphs(String projection, String pattern) {
    String endpoint = "<" + getUrl(allowed) + "/sparql>";
    for (String graph : List.of(":run1", ":run2", ":run3")) {
      cluster.runUpdate(
          "INSERT DATA { GRAPH %1$s { %1$s :p 1, 2 ; :endpoint %2$s } }"
              .formatted(graph, endpoint));
    }
    return cluster.selectLines(
        "SELECT %s FROM NAMED :run1 FROM NAMED :run2 FROM NAMED :run3 { %s }"
            .formatted(projection, pattern.replace("REMOTE", "SERVICE " + endpoint)));
  }

  @Test
  void serviceInExistsAgreesWithNaiveSubstitution() {
    List<String> differences = new ArrayList<>();
    for (int seed : DifferentialTest.getSeeds(3)) {
      differences.addAll(
          RandomSubstitution.findDifferences(
              cluster, seed, "SERVICE <" + getUrl(allowed) + "/sparql>"));
    }
    differences.sort(Comparator.comparingInt(difference -> difference.indexOf('\n')));
    assertThat(String.join("\n", Iterables.limit(differences, 12)))
        .as("%d differences", differences.size())
        .isEmpty();
  }

  /** The inputs exceed one block. With a random filter, they also differ in each run. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "REMOTE { ?b :member ?n }",
        "OPTIONAL { REMOTE { ?b :member ?n } }",
        "{ :list :item ?n FILTER(RAND() < 0.7) } OPTIONAL { REMOTE { ?b :member ?n } }",
        "OPTIONAL { :list :first ?n BIND(?n AS ?m) } OPTIONAL { REMOTE { ?b :member ?n ; :lowest ?m } }"
      })
  void remoteBlankNodeHasOneLabel(String pattern) {
    String numbers =
        IntStream.range(0, 1200).mapToObj(String::valueOf).collect(Collectors.joining(","));
    cluster.runUpdate(
        "DELETE WHERE { ?b :member ?n } ; INSERT DATA { [] :lowest 0 ; :member %s . :list :first 0 ; :item %1$s }"
            .formatted(numbers));

    List<String> rows =
        cluster.selectLines(
            "SELECT ?b ?n { :list :item ?n %s }"
                .formatted(pattern.replace("REMOTE", "SERVICE <" + getUrl(allowed) + "/sparql>")));

    assertThat(rows)
        .doesNotHaveDuplicates()
        .hasSizeBetween(pattern.contains("RAND") ? 600 : 1200, 1200);
    assertThat(rows.stream().map(row -> row.substring(0, row.indexOf(' '))).distinct()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{ SERVICE ?endpoint { BIND(1 AS ?one) } BIND(STRUUID() AS ?id) }",
        "OPTIONAL { SERVICE ?endpoint { BIND(1 AS ?one) } BIND(BNODE() AS ?id) }",
        "SERVICE ?endpoint { BIND(UUID() AS ?id) }"
      })
  void patternThatIsNotRepeatableHasOneResultPerEndpoint(String pattern) {
    String numbers =
        IntStream.range(0, 100).mapToObj(String::valueOf).collect(Collectors.joining(" "));
    String query =
        """
        SELECT (COUNT(DISTINCT ?id) AS ?ids) (COUNT(?m + ?n) AS ?rows) {
          { SELECT DISTINCT * {
            VALUES ?m { %1$s } VALUES ?n { %1$s } VALUES ?endpoint { <%2$s/sparql?a> <%2$s/sparql?b> }
          } }
          %3$s
        }
        """
            .formatted(numbers, getUrl(allowed), pattern);
    assertThat(cluster.selectLines(query)).containsExactly("2 20000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"<ENDPOINT?small>", "SILENT <ENDPOINT?small>", "SILENT <ENDPOINT?tiny>"})
  void combinedCallThatFailsIsSplitByBlankNode(String endpoint) {
    assertThat(
            selectRemotely(
                "SELECT (COUNT(?z) AS ?m) (COUNT(DISTINCT ?a) AS ?n) (COUNT(DISTINCT ?b) AS ?o) { ?s a :Person SERVICE %s { ?s :address ?a, ?b ; :country _:c . ?a :zip ?z } }"
                    .formatted(endpoint)))
        .containsExactly("1200 1199 1199");
  }

  @Test
  void silentDoesNotIgnoreTheFailureOfACombinedCall() {
    assertThatThrownBy(() ->
            selectRemotely(
                "SELECT ?c { ?s a :Person SERVICE SILENT <ENDPOINT?small> { ?s :country ?c } }"))
        .hasMessageContaining("one label each");
  }

  @Test
  void combinedCallKeepsBindingsOfDifferentVariables() {
    assertThat(
            selectRemotely(
                "SELECT (COUNT(*) AS ?m) (COUNT(DISTINCT ?a) AS ?n) { VALUES (?s ?z) { (<urn:person:0> UNDEF) (UNDEF 0) } SERVICE <ENDPOINT?tiny> { ?s :address ?a . ?a :zip ?z } }"))
        .containsExactly("3 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"no-values", "tiny"})
  void silentDoesNotIgnoreAFailureThatBindingsCause(String mode) {
    assertThat(
            selectRemotely(
                "SELECT (COUNT(?z) AS ?n) { ?s a :Person SERVICE SILENT <ENDPOINT?%s> { ?s :address/:zip ?z } }"
                    .formatted(mode)))
        .containsExactly("1200");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MINUS { %s }",
        "OPTIONAL { %s BIND(?endpoint AS ?source) }",
        "OPTIONAL { ?s a ?type OPTIONAL { %s } }"
      })
  void silentDoesNotIgnoreAnEndpointThatIsOutOfScope(String pattern) {
    assertThatThrownBy(() ->
            selectRemotely(
                "SELECT * { VALUES (?s ?endpoint) { (<urn:person:0> <ENDPOINT>) } %s }"
                    .formatted(pattern.formatted("SERVICE SILENT ?endpoint { ?s :country ?c }"))))
        .hasMessageContaining("?endpoint is not in scope");
  }

  @Test
  void silentDoesNotIgnoreAResultThatIsTooLarge() {
    String query =
        "SELECT * { ?s a :Person MINUS { SERVICE SILENT <%s/cut?X-SPARQL-MaxRows> { ?s ?p ?o } } }"
            .formatted(getUrl(allowed));
    assertThatThrownBy(() -> cluster.selectLines(query)).hasMessageContaining("is partial");
  }

  @Test
  void silentDoesNotCallAFailedEndpointForEachBlock() {
    int previousCallCount = SERVICE_CALL_COUNT.get();
    String inputs =
        IntStream.range(0, 600).mapToObj(String::valueOf).collect(Collectors.joining(" "));
    assertThat(
            selectRemotely(
                "SELECT ?z { VALUES ?z { %s } SERVICE SILENT <ENDPOINT?down> { ?a :zip ?z } }"
                    .formatted(inputs)))
        .hasSize(600);
    // The first block is repeated without its bindings.
    assertThat(SERVICE_CALL_COUNT).hasValue(previousCallCount + 2);
  }

  @Test
  void allCallsHaveTheTimeOfTheQuery() {
    assertThat(
            selectRemotely(
                "SELECT (COUNT(*) AS ?n) { FILTER(?time = NOW()) ?s a :Person SERVICE <ENDPOINT?only-values> { ?s a :Person BIND(now( ) AS ?time) } }"))
        .containsExactly("1200");
  }

  @Test
  void combinedCallWithANestedServiceIsNotSplit() {
    assertThatThrownBy(() ->
            selectRemotely(
                "SELECT DISTINCT ?c { ?s a :Person SERVICE <ENDPOINT?small> { SERVICE <ENDPOINT> { ?s :country ?c } } }"))
        .hasMessageContaining("one label each");
  }

  @Test
  void substitutionReservesMemoryForEachOccurrence() {
    String query =
        "SELECT * { BIND('%s' AS ?v) FILTER EXISTS { SERVICE SILENT <%s/absent> { ?s ?p ?o FILTER(?o IN (%s 1)) } } }"
            .formatted("x".repeat(50_000), getUrl(allowed), "?v,".repeat(2000));
    assertExceedsLimit(query);
  }

  @Test
  void responseReservesMemoryForEachJsonValue() {
    assertExceedsLimit("SELECT * { SERVICE <%s/dense> { ?s ?p ?o } }".formatted(getUrl(allowed)));
  }

  private static void assertExceedsLimit(String query) {
    assertThatThrownBy(() -> cluster.selectLines(query))
        .hasFieldOrPropertyWithValue("code", StoreException.Code.LIMIT_EXCEEDED);
  }

  /** Work that doubles with each level would take days. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT DISTINCT ?s { ?s :absent ?o } ORDER BY (EXISTS { %s })",
        "SELECT * { GRAPH ?g { %s } }",
        "SELECT * { SERVICE <ENDPOINT> { %s } }"
      })
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void translatesDeeplyNestedExists(String query) {
    String pattern = "?s :absent ?o FILTER EXISTS { ".repeat(40) + "}".repeat(40);
    assertThat(selectRemotely(query.formatted(pattern))).isEmpty();
  }

  @Test
  void silentDoesNotIgnoreTheFailureOfSomeBlocks() {
    String persons =
        IntStream.range(0, 600)
            .mapToObj("<urn:person:%d>"::formatted)
            .collect(Collectors.joining(" "));
    assertThatThrownBy(() ->
            selectRemotely(
                "SELECT ?z { VALUES ?s { %s } SERVICE SILENT <ENDPOINT?one-block> { ?s :address/:zip ?z } }"
                    .formatted(persons)))
        .hasMessageContaining("only some of its bindings");
  }

  @ParameterizedTest
  @ValueSource(strings = {"FILTER(?a = ?a)", "FILTER(sameTerm(?a, ?a))", "BIND(?a AS ?b)"})
  void silentDoesNotIgnoreABlankNodeThatCannotBeSent(String pattern) {
    assertThatThrownBy(() ->
            selectRemotely(
                "SELECT * { <urn:person:0> :address ?a FILTER EXISTS { SERVICE SILENT <ENDPOINT> { %s } } }"
                    .formatted(pattern)))
        .hasMessageContaining("cannot be sent");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SERVICE <ENDPOINT> { ?s :country ?c } FILTER EXISTS { SERVICE <ENDPOINT?only-values> { ?s :address ?a OPTIONAL { ?a :in ?c } } FILTER(isBlank(?a)) }",
        "BIND(RAND() AS ?r) ?s a :Person FILTER EXISTS { SERVICE <ENDPOINT?only-values> { ?s :address ?a FILTER(?r < 2) } FILTER(isBlank(?a)) }"
      })
  void rerunsEndIfSubstitutedValuesDifferInEachRun(String pattern) {
    assertThat(selectRemotely("SELECT (COUNT(*) AS ?n) { " + pattern + " }"))
        .containsExactly("1200");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"?s :address+ ?b", "?s (:address)* ?b", "?s a? ?b", "?s a ?t MINUS { ?a a ?t }"})
  void serviceAvoidsTextThatRdflibMisreads(String pattern) {
    assertThat(
            selectRemotely(
                "SELECT ?s { ?s :address ?a . ?a :zip 1 FILTER EXISTS { SERVICE <ENDPOINT?rdflib> { %s } } }"
                    .formatted(pattern)))
        .hasSize(1);
  }

  /** The rows of the first branch, two of them equal, stream before the first blank node. */
  @Test
  void rerunOmitsStreamedRows() {
    List<String> rows =
        selectRemotely(
            """
            SELECT ?a {
              { VALUES ?n { 1 1 2 } BIND(CONCAT('a computed string ', STR(?n)) AS ?a) }
              UNION { ?s a :Person SERVICE <ENDPOINT> { ?s :address ?a } }
              UNION { BIND('a computed string 1' AS ?a) }
            }
            """);

    assertThat(rows).hasSize(1204);
    assertThat(rows.stream().distinct()).hasSize(1201);
  }

  @Test
  void rerunFailsIfAStreamedRowHasChanged() {
    AtomicInteger callCount = new AtomicInteger();
    allowed.createContext(
        "/sparql/counter",
        exchange ->
            sendBytes(
                exchange,
                200,
                ResultFormat.JSON.getMediaType(),
                cluster.runQuery(
                    "SELECT (%d AS ?a) {}".formatted(callCount.incrementAndGet()),
                    ResultFormat.JSON,
                    TestCluster.createOptions())));
    String query =
        "SELECT ?a { { SERVICE <ENDPOINT/counter> { ?s ?p ?a } } UNION { ?s a :Person SERVICE <ENDPOINT> { ?s :address ?a } } }";

    assertThatThrownBy(() -> selectRemotely(query)).hasMessageContaining("changed between");
    assertThat(selectRemotely(query + " LIMIT 1100")).hasSize(1100);
  }

  private static List<String> selectRemotely(String query) {
    return cluster.selectLines(query.replace("ENDPOINT", getUrl(allowed) + "/sparql"));
  }

  private static String removeBlankLabels(String line) {
    return line.replaceAll("_:\\S+", "_:");
  }

  @Test
  void refusesOtherHostsAndFiles(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("local.ttl"), "<urn:a> <urn:p> 4 .");
    for (String url :
        List.of(
            getUrl(forbidden),
            getUrl(allowed) + "/redirect?" + getUrl(forbidden),
            file.toUri().toString())) {
      assertThatThrownBy(() -> cluster.runUpdate("LOAD <" + url + ">"))
          .hasMessageContaining("allow-list");
      assertThatThrownBy(
              () -> cluster.selectLines("SELECT * { SERVICE <" + url + "> { ?s ?p ?o } }"))
          .hasMessageContaining("allow-list");
      assertThat(cluster.selectLines("SELECT ?s { SERVICE SILENT <" + url + "> { ?s ?p ?o } }"))
          .containsExactly("");
    }
    assertThat(FORBIDDEN_REQUEST_COUNT).hasValue(0);
  }

  private static HttpServer startServer() throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.setExecutor(Thread::startVirtualThread);
    server.start();
    return server;
  }

  private static String getUrl(HttpServer server) {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "JSON | \"\" | \"\" | Query timed out",
        "JSON | \"\" | \"\" | {'error':'timeout'}",
        "JSON | \"\" | ,'exception':'timeout' | \"\"",
        "JSON | ,'error':'timeout' | \"\" | \"\"",
        "XML | <error>timeout</error> | \"\" | \"\"",
        "XML | Query timed out | \"\" | \"\"",
        "XML | \"\" | <error/> | \"\"",
        "XML | \"\" | \"\" | Query timed out"
      })
  void serviceFailsForAResultWithAnError(
      ResultFormat format, String afterRows, String afterResults, String afterDocument) {
    String template =
        format == ResultFormat.JSON
            ? "{'head':{'vars':['o']},'results':{'ordered':true,'bindings':[{'o':{'type':'uri','value':'urn:a'}}]%s}%s}%s"
            : "<sparql xmlns='http://www.w3.org/2005/sparql-results#'><head><variable name='o'/></head>"
                + "<results> <result><binding name='o'><uri>urn:a</uri></binding></result>%s</results>%s</sparql>%s";
    assertThat(cluster.selectLines(createDocumentQuery(template.formatted("", "", " "))))
        .containsExactly("<urn:a>");
    String query = createDocumentQuery(template.formatted(afterRows, afterResults, afterDocument));
    assertThatThrownBy(() -> cluster.selectLines(query)).hasMessageContaining("invalid result");
    assertThat(cluster.selectLines(query.replace("SERVICE", "SERVICE SILENT"))).containsExactly("");
  }

  /** Returns a query whose SERVICE call gets {@code response}. */
  private static String createDocumentQuery(String response) {
    return "SELECT ?o { SERVICE <%s/document?%s> { ?s ?p ?o } }"
        .formatted(
            getUrl(allowed),
            URLEncoder.encode(response, StandardCharsets.UTF_8).replace("+", "%20"));
  }

  private static void sendText(HttpExchange exchange, int status, String mediaType, String text)
      throws IOException {
    sendBytes(exchange, status, mediaType, text.getBytes(StandardCharsets.UTF_8));
  }

  private static void sendBytes(HttpExchange exchange, int status, String mediaType, byte[] body)
      throws IOException {
    try (exchange) {
      exchange.getResponseHeaders().add("Content-Type", mediaType);
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(body);
    }
  }
}
