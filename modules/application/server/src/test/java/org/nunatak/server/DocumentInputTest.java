package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.apache.jena.datatypes.TypeMapper;
import org.apache.jena.rdfpatch.RDFPatchOps;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.riot.lang.LabelToNode;
import org.apache.jena.sparql.core.DatasetGraph;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.gateway.commit.Transaction;

/** Each upload is applied whole and unchanged, or refused with its cause. */
@Timeout(120)
class DocumentInputTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER =
      ClusterExtension.createOpenCluster(3)
          .withSetting(
              "jsonld-contexts",
              Path.of("src/test/resources/contexts/list.txt").toAbsolutePath().toString());

  private static final String JSON_LD = "application/ld+json";
  private static final String RDF_XML = "application/rdf+xml";
  private static final String RDF_START =
      "<rdf:RDF xmlns:rdf='http://www.w3.org/1999/02/22-rdf-syntax-ns#' xmlns:u='u:'>";

  private static HttpResponse<String> putGraph(String graphIri, String mediaType, String body)
      throws Exception {
    return CLUSTER.createClient(0).sendText("PUT", "/data?graph=" + graphIri, mediaType, body);
  }

  private static List<String> readGraph(String graphIri) throws Exception {
    return CLUSTER
        .createClient(1)
        .selectRows(
            "SELECT ?s ?o (LANG(?o) AS ?tag) { GRAPH <%s> { ?s ?p ?o } }".formatted(graphIri));
  }

  private static void assertRefused(HttpResponse<String> response, int status, String message) {
    assertThat(response.body()).contains(message);
    assertThat(response.statusCode()).isEqualTo(status);
  }

  private static byte[] compressText(String text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(bytes)) {
      output.write(text.getBytes(StandardCharsets.UTF_8));
    }
    return bytes.toByteArray();
  }

  @Test
  void readsEveryGzipMemberOrRefusesTheBody() throws Exception {
    TestClient client =
        CLUSTER
            .createClient(0)
            .withHeaders("Content-Type", "text/turtle", "Content-Encoding", "gzip");
    byte[] first = compressText("<u:s> <u:p> 1 .\n");
    byte[] second = compressText("<u:s> <u:p> 2 .\n");
    byte[] damaged = second.clone();
    damaged[0] ^= 1;
    for (byte[] rest : List.of(damaged, Arrays.copyOf(second, 5), Arrays.copyOf(second, 15))) {
      assertRefused(
          client.sendRequest("PUT", "/data?graph=u:gzip", Bytes.concat(first, rest)),
          400,
          "not valid gzip");
    }
    assertThat(readGraph("u:gzip")).isEmpty();
    client.sendRequest("PUT", "/data?graph=u:gzip", Bytes.concat(first, second));
    assertThat(readGraph("u:gzip")).containsExactlyInAnyOrder("u:s,1,", "u:s,2,");
  }

  @Test
  void readsEveryJsonDocumentAndLanguageTag() throws Exception {
    String documents =
        """
        {"@id": "u:s", "u:p": 1}
        {"@id": "u:s", "u:p": {"@value": "x", "@language": "zh-classical"}}
        """;
    assertRefused(putGraph("u:json", JSON_LD, documents + "garbage"), 400, "line 3");
    assertThat(readGraph("u:json")).isEmpty();
    putGraph("u:json", JSON_LD, documents);
    assertThat(readGraph("u:json")).containsExactlyInAnyOrder("u:s,1,", "u:s,x,zh-classical");
  }

  @Test
  void usesTheJsonLdContextsOfTheSettings() throws Exception {
    String document = "{\"@context\": \"%s\", \"id\": \"u:s\", \"name\": \"x\"}";
    assertRefused(
        putGraph("u:context", JSON_LD, document.formatted("https://example.org/other")),
        400,
        "jsonld-contexts");
    putGraph("u:context", JSON_LD, document.formatted("http://example.org/context/"));
    assertThat(readGraph("u:context")).containsExactly("u:s,x,");
    assertRefused(putGraph("u:context", JSON_LD, "{\"name\": \"y\"}"), 400, "such as \"name\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"text/plain", "application/x-turtle", "text/n3"})
  void readsTurtleUnderItsOlderMediaTypes(String mediaType) throws Exception {
    assertThat(putGraph("u:" + mediaType, mediaType, "<u:s> <u:p> 1 .").statusCode())
        .isEqualTo(201);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Prefix(:=<u:>) Ontology(<u:o>) | OWL functional syntax
          Prefix: : <u:> Ontology: <u:o> | OWL Manchester syntax
          <?xml version="1.0"?><!-- c --><Ontology xmlns="u:" ontologyIRI="u:o"/> | OWL/XML
          format-version: 1.2 | OBO format
          <!DOCTYPE html><html></html> | HTML page
          """)
  void namesAFormatThatIsNotRdf(String text, String formatName) throws Exception {
    assertRefused(putGraph("u:g", RDF_XML, text), 400, formatName);
  }

  @Test
  void keepsAnIriWithTheSchemeOfItsBase() throws Exception {
    String graphIri = "urn:graph:reactome/v88";
    putGraph(
        graphIri, RDF_XML, RDF_START + "<u:C rdf:about='urn:miriam:uniprot:P23458'/></rdf:RDF>");
    assertThat(readGraph(graphIri)).containsExactly("urn:miriam:uniprot:P23458,u:C,");
  }

  @Test
  void namesEachLimitWithStatus413() throws Exception {
    assertRefused(
        putGraph("u:g", RDF_XML, RDF_START + "<u:a><u:p>".repeat(200)), 413, "256 levels");
    assertRefused(putGraph("u:g", JSON_LD, "[".repeat(300)), 413, "256 levels");
    assertRefused(putGraph("u:g", JSON_LD, "[" + "1".repeat(2000) + "]"), 413, "1000 digits");
    assertRefused(
        putGraph("u:g", RDF_XML, "<!DOCTYPE r [<!ENTITY e '" + "x".repeat(5000) + "'>]><r/>"),
        413,
        "4096 characters");
    assertRefused(
        putGraph("u:g", RDF_XML, "<!--" + "x".repeat(1 << 20) + "--><r/>"), 413, "1048576 bytes");
  }

  @Test
  void keepsNoRecordOfDatatypes() throws Exception {
    putGraph("u:datatypes", "text/turtle", "<u:s> <u:p> '1'^^<u:loaded> .");
    assertThat(
            CLUSTER
                .createClient(0)
                .selectRows(
                    "SELECT (STRDT('1', <u:built>) AS ?o) { FILTER(sameTerm('1'^^<u:parsed>, '1'^^<u:parsed>)) }"))
        .hasSize(1);
    assertThat(readGraph("u:datatypes")).hasSize(1);
    assertThat(TypeMapper.getInstance().listTypes())
        .toIterable()
        .noneMatch(type -> type.getURI().startsWith("u:"));
  }

  @Test
  void aLargePutWritesOnlyTheDifference() throws Exception {
    String kept =
        IntStream.range(0, Transaction.QUAD_LIMIT)
            .mapToObj("<u:s> <u:p> %d .\n"::formatted)
            .collect(Collectors.joining());
    String before =
        putGraph("u:large", "text/turtle", kept + "<u:s> <u:p> <u:old> .")
            .headers()
            .firstValue("Nunatak-Snapshot")
            .orElseThrow();
    putGraph("u:large", "text/turtle", kept + "<u:s> <u:p> <u:new> .");
    assertThat(
            CLUSTER
                .createClient(2)
                .sendRequest("GET", "/changes?after=" + before)
                .body()
                .lines()
                .filter(line -> line.contains("<u:large>")))
        .containsExactlyInAnyOrder(
            "D <u:s> <u:p> <u:old> <u:large> .", "A <u:s> <u:p> <u:new> <u:large> .");
    assertThat(readGraph("u:large")).hasSize(Transaction.QUAD_LIMIT + 1);
  }

  @Test
  void jenaAppliesTheChangeFeedToAnExportWithBlankNodes() throws Exception {
    putGraph("u:patched", "text/turtle", "_:a <u:p> 1, 2, [ <u:p> 1 ] .");
    TestClient client = CLUSTER.createClient(1);
    HttpResponse<String> before = client.sendRequest("GET", "/export?graph=u:patched");
    assertThat(
            client
                .sendUpdate(
                    "WITH <u:patched> DELETE { ?s <u:p> 1 } INSERT { ?s <u:q> [] } WHERE { ?s <u:p> 1 }")
                .statusCode())
        .isEqualTo(204);

    DatasetGraph dataset = parseExport(before.body());
    String patch =
        client
            .sendRequest(
                "GET",
                "/changes?after=" + before.headers().firstValue("Nunatak-Snapshot").orElseThrow())
            .body();
    RDFPatchOps.applyChange(
        dataset, new ByteArrayInputStream(patch.getBytes(StandardCharsets.UTF_8)));
    assertThat(dataset.stream())
        .hasSize(4)
        .containsExactlyInAnyOrderElementsOf(
            parseExport(client.sendRequest("GET", "/export?graph=u:patched").body()).stream()
                .toList());
  }

  private static DatasetGraph parseExport(String text) {
    return RDFParser.fromString(text, Lang.NQUADS)
        .labelToNode(LabelToNode.createUseLabelAsGiven())
        .toDatasetGraph();
  }

  @Test
  void writesBlankNodesOfTheChangeFeedInAngleBrackets() throws Exception {
    TestClient client = CLUSTER.createClient(2);
    String before =
        client.sendQuery("ASK {}").headers().firstValue("Nunatak-Snapshot").orElseThrow();
    putGraph("u:blank", "text/turtle", "_:a <u:blank> '_:a' .");
    String label =
        client
            .sendRequest("GET", "/export")
            .body()
            .lines()
            .filter(line -> line.endsWith("<u:blank> ."))
            .findFirst()
            .orElseThrow()
            .split(" ", -1)[0];
    assertThat(label).startsWith("_:");
    assertThat(client.sendRequest("GET", "/changes?after=" + before).body())
        .contains("A <%s> <u:blank> \"_:a\" <u:blank> .".formatted(label));
  }
}
