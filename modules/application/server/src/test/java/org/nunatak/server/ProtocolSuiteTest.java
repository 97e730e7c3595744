package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.ByteArrayInputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpResponse;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.jena.rdf.model.Model;
import org.apache.jena.rdf.model.RDFList;
import org.apache.jena.rdf.model.RDFNode;
import org.apache.jena.rdf.model.Resource;
import org.apache.jena.rdf.model.Statement;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFDataMgr;
import org.apache.jena.riot.RDFLanguages;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.sparql.resultset.ResultsReader;
import org.apache.jena.sparql.resultset.SPARQLResult;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs the W3C SPARQL Protocol and Graph Store Protocol manifests, hopping between nodes. */
class ProtocolSuiteTest {
  private static final String MANIFEST =
      "http://www.w3.org/2001/sw/DataAccess/tests/test-manifest#";
  private static final String HTTP = "http://www.w3.org/2011/http#";
  private static final String CONTENT = "http://www.w3.org/2011/content#";
  private static final String UPDATE = "http://www.w3.org/2009/sparql/tests/test-update#";
  private static final Map<String, String> STATUS_PATTERNS =
      Map.of(
          "OK",
          "200",
          "Created",
          "201",
          "NoContent",
          "204",
          "NotFound",
          "404",
          "StatusCode2xx",
          "2..",
          "StatusCode3xx",
          "3..",
          "StatusCode4xx",
          "4..");

  @RegisterExtension static final ClusterExtension CLUSTER = ClusterExtension.createOpenCluster(3);

  private int testCount;

  @TestFactory
  Stream<DynamicTest> passesTheManifests() {
    String testData = System.getenv("NUNATAK_TEST_DATA");
    assumeTrue(testData != null, "NUNATAK_TEST_DATA is not set");
    return Stream.of(
            "protocol/manifest.ttl",
            "graph-store-protocol/manifest-direct.ttl",
            "graph-store-protocol/manifest-indirect.ttl")
        .map(
            name -> RDFDataMgr.loadModel(Path.of(testData, "w3c/sparql/sparql11", name).toString()))
        .flatMap(model ->
            model
                .listSubjectsWithProperty(model.createProperty(MANIFEST + "action"))
                .toList()
                .stream())
        .sorted(Comparator.comparing(Resource::getURI))
        .map(test -> DynamicTest.dynamicTest(test.getLocalName(), () -> runTest(test)));
  }

  private void runTest(Resource test) throws Exception {
    TestClient client = CLUSTER.createClient(testCount++ % 3);
    assertThat(client.sendUpdate("DROP ALL").statusCode()).isEqualTo(204);
    for (RDFNode graphData : listValues(test, UPDATE + "graphData")) {
      String graphIri = getText(graphData, "http://www.w3.org/2000/01/rdf-schema#label");
      String triples = Files.readString(Path.of(URI.create(getText(graphData, UPDATE + "graph"))));
      assertThat(
              client
                  .sendText(
                      "PUT",
                      "/data?graph=" + URLEncoder.encode(graphIri, StandardCharsets.UTF_8),
                      "application/n-triples",
                      triples)
                  .statusCode())
          .isEqualTo(201);
    }
    String location = "";
    for (RDFNode request :
        listElements(listValues(test, MANIFEST + "action").getFirst(), HTTP + "requests")) {
      byte[] body = new byte[0];
      for (RDFNode content : listValues(request, HTTP + "body")) {
        body =
            getText(content, CONTENT + "chars")
                .getBytes(Charset.forName(getText(content, CONTENT + "characterEncoding")));
      }
      String target =
          getText(request, HTTP + "absolutePath")
              .replaceFirst("^/gsp", "/data")
              .replace("$LOCATION$", location);
      HttpResponse<String> response =
          client
              .withHeaders(
                  listHeaders(request).entrySet().stream()
                      .flatMap(header -> Stream.of(header.getKey(), header.getValue()))
                      .toArray(String[]::new))
              .sendRequest(getText(request, HTTP + "methodName"), target, body);
      checkResponse(listValues(request, HTTP + "resp").getFirst(), response);
      location = response.headers().firstValue("Location").orElse(location);
    }
  }

  private static void checkResponse(RDFNode expected, HttpResponse<String> response) {
    assertThat(listValues(expected, MANIFEST + "expectedStatus"))
        .as("status %d: %s", response.statusCode(), response.body())
        .anyMatch(status ->
            Integer.toString(response.statusCode())
                .matches(STATUS_PATTERNS.get(status.asResource().getLocalName())));
    listHeaders(expected)
        .forEach((name, value) -> assertThat(response.headers().firstValue(name)).hasValue(value));
    for (RDFNode content : listValues(expected, HTTP + "body")) {
      Model expectedGraph =
          RDFParser.fromString(getText(content, CONTENT + "chars"), Lang.TURTLE).toModel();
      assertThat(parseGraph(response).isIsomorphicWith(expectedGraph)).as(response.body()).isTrue();
    }
    for (RDFNode format : listValues(expected, MANIFEST + "expectedFormat")) {
      switch (format.toString()) {
        case "RDF" -> assertThat(parseGraph(response)).isNotNull();
        case "boolean" -> assertThat(parseResult(response).isBoolean()).isTrue();
        default -> assertThat(parseResult(response).isResultSet()).isTrue();
      }
    }
    for (RDFNode value : listValues(expected, MANIFEST + "expectedBoolean")) {
      assertThat(parseResult(response).getBooleanResult())
          .isEqualTo(value.asLiteral().getBoolean());
    }
  }

  private static Model parseGraph(HttpResponse<String> response) {
    return RDFParser.fromString(response.body(), getLanguage(response)).toModel();
  }

  private static SPARQLResult parseResult(HttpResponse<String> response) {
    return ResultsReader.create()
        .lang(getLanguage(response))
        .build()
        .readAny(new ByteArrayInputStream(response.body().getBytes(StandardCharsets.UTF_8)));
  }

  private static Lang getLanguage(HttpResponse<String> response) {
    return RDFLanguages.contentTypeToLang(
        response.headers().firstValue("Content-Type").orElseThrow().replaceFirst(";.*", ""));
  }

  private static Map<String, String> listHeaders(RDFNode message) {
    return listElements(message, HTTP + "headers").stream()
        .collect(
            Collectors.toMap(
                header -> getText(header, HTTP + "fieldName"),
                header -> getText(header, HTTP + "fieldValue")));
  }

  private static List<RDFNode> listValues(RDFNode subject, String property) {
    return subject
        .asResource()
        .listProperties(subject.getModel().createProperty(property))
        .mapWith(Statement::getObject)
        .toList();
  }

  private static List<RDFNode> listElements(RDFNode subject, String property) {
    return listValues(subject, property).stream()
        .flatMap(list -> list.as(RDFList.class).asJavaList().stream())
        .toList();
  }

  private static String getText(RDFNode subject, String property) {
    RDFNode value = listValues(subject, property).getFirst();
    return value.isLiteral() ? value.asLiteral().getString() : value.asResource().getURI();
  }
}
