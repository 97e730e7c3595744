package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.apache.jena.atlas.io.IndentedLineBuffer;
import org.apache.jena.datatypes.xsd.XSDDatatype;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.riot.out.NodeFormatter;
import org.apache.jena.riot.out.NodeFormatterTTL;
import org.apache.jena.riot.system.PrefixMapFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
class PatchInputTest {
  @RegisterExtension static final ClusterExtension SOURCE = ClusterExtension.createOpenCluster(1);
  @RegisterExtension static final ClusterExtension TARGET = ClusterExtension.createOpenCluster(2);

  @Test
  void copiesAClusterThroughItsFeed() throws Exception {
    TestClient source = SOURCE.createClient(0);
    TestClient target = TARGET.createClient(1);
    getTimestamp(target.sendUpdate("DROP ALL"));
    String turtle = "_:%s <u:p> 1, 'a\\n\"é'@en, [ <u:p> (1 2) ] .".formatted("b".repeat(250));
    getTimestamp(source.sendText("POST", "/data?default", "text/turtle", turtle));
    long afterTimestamp = 0;
    for (String update :
        List.of(
            "INSERT DATA { GRAPH <u:g> { [] <u:p> 1 } }",
            "DELETE { ?s ?p 1 } INSERT { ?s ?p 3 } WHERE { ?s ?p 1 }",
            "DELETE DATA { <u:absent> <u:p> 1 }",
            "MOVE DEFAULT TO <u:g>")) {
      getTimestamp(source.sendUpdate(update));
      HttpResponse<String> feed = source.sendRequest("GET", "/changes?after=" + afterTimestamp);
      afterTimestamp = getTimestamp(feed);
      getTimestamp(sendPatch(target, feed.body()));
      assertThat(readLines(target, "/export")).isNotEmpty().isEqualTo(readLines(source, "/export"));
    }
  }

  @ParameterizedTest
  @CsvSource({"100, 1", "200000, 1", "200000, 70000"})
  void appliesRowsInOrderAndOncePerKey(int rowCount, int runLength) throws Exception {
    Random random = new Random(1);
    String graphIri = "u:g" + rowCount + "-" + runLength;
    Set<String> expectedLines = new TreeSet<>();
    StringBuilder patch = new StringBuilder("H id <uuid:1> .\nPA \"u\" \"u:\" .\nPD u: .\n");
    for (int row = 0; row < rowCount; row++) {
      String line = "<u:s> <u:p> <u:o/%d> <%s> .".formatted(random.nextInt(rowCount), graphIri);
      boolean isAdd = row / runLength % 2 == 1;
      patch.append(isAdd ? "A " : "D ").append(line).append('\n');
      if (isAdd) {
        expectedLines.add(line);
      } else {
        expectedLines.remove(line);
      }
    }
    TestClient client = TARGET.createClient(0);
    TestClient keyedClient = TARGET.createClient(1).withHeaders("Idempotency-Key", graphIri);
    long timestamp = getTimestamp(sendPatch(keyedClient, patch.toString()));
    assertThat(readLines(client, "/export?graph=" + graphIri))
        .isEqualTo(List.copyOf(expectedLines));

    getTimestamp(client.sendUpdate("DROP ALL"));
    assertThat(getTimestamp(sendPatch(keyedClient, patch.toString()))).isEqualTo(timestamp);
    assertThat(sendPatch(keyedClient, "A <u:s> <u:p> <u:o> .").statusCode()).isEqualTo(422);
    assertThat(readLines(client, "/export")).isEmpty();
  }

  /**
   * The expected terms are written with their datatypes, and the patch with the formatter of Jena's
   * writer.
   */
  @Test
  void acceptsTheAbbreviatedLiteralsOfJena() throws Exception {
    List<Node> objects = new ArrayList<>();
    for (String text :
        List.of(
            "1", "-07", "+3", "1.50", ".5", "-0.0", "1e3", "1.E-3", "-.5e+2", "1.", "INF", "true",
            "false", "x y")) {
      for (XSDDatatype type :
          List.of(
              XSDDatatype.XSDinteger,
              XSDDatatype.XSDdecimal,
              XSDDatatype.XSDdouble,
              XSDDatatype.XSDboolean)) {
        objects.add(NodeFactory.createLiteralDT(text, type));
      }
    }
    NodeFormatter formatter = new NodeFormatterTTL(null, PrefixMapFactory.emptyPrefixMap());
    IndentedLineBuffer patch = new IndentedLineBuffer();
    StringBuilder explicitPatch = new StringBuilder();
    patch.print("H count 1.5 .\nTX .\nZ .\n");
    for (Node object : objects) {
      patch.print("A <u:s> <u:p> ");
      formatter.format(patch, object);
      patch.print(" <u:abbreviated> .\n");
      explicitPatch.append(
          "A <u:s> <u:p> %s <u:explicit> .\n"
              .formatted(
                  "\"%s\"^^<%s>"
                      .formatted(object.getLiteralLexicalForm(), object.getLiteralDatatypeURI())));
    }
    TestClient client = TARGET.createClient(0);

    getTimestamp(sendPatch(client, patch.asString() + "TC .\n" + explicitPatch));

    assertThat(patch.asString()).contains(" 1.50 <", " -.5e+2 <", " true <");
    assertThat(
            readLines(client, "/export?graph=u:abbreviated").stream()
                .map(line -> line.replace("u:abbreviated", "u:explicit")))
        .isNotEmpty()
        .isEqualTo(readLines(client, "/export?graph=u:explicit"));
  }

  @Test
  void mapsALabelThatNQuadsLacksToOneNode() throws Exception {
    TestClient client = TARGET.createClient(0);

    getTimestamp(
        sendPatch(
            client,
            "A <_:-5f:1a:-7f> <u:p> 1 <u:labels> .\nA <_:-5f:1a:-7f> <u:p> 2 <u:labels>.\nA <_:-5f:1a:-7e> <u:p> 3 <u:labels> ."));
    getTimestamp(sendPatch(client, "D <_:-5f:1a:-7f> <u:p> 1 <u:labels> ."));

    List<String> lines = readLines(client, "/export?graph=u:labels");
    assertThat(lines.stream().map(line -> line.substring(0, line.indexOf(' '))).distinct())
        .hasSize(2)
        .allMatch(label -> label.matches("_:b-\\p{XDigit}+"));
    assertThat(lines).hasSize(2).noneMatch(line -> line.contains("\"1\""));
  }

  @Test
  void skipsTheRowsOfAbortedTransactions() throws Exception {
    StringBuilder patch = new StringBuilder();
    List<String> expectedLines = new ArrayList<>();
    for (int transaction = 0; transaction < 60; transaction++) {
      patch.append("TX .\n");
      for (int row = 0; row < 2000; row++) {
        String line = "<u:s/%d> <u:p> <u:o/%d> <u:aborts> .".formatted(transaction, row);
        patch.append("A ").append(line).append('\n');
        if (transaction % 3 == 0) {
          expectedLines.add(line);
        }
      }
      patch.append(transaction % 3 == 0 ? "TC .\n" : "TA .\n");
    }
    TestClient client = TARGET.createClient(0);

    getTimestamp(sendPatch(client, patch.toString()));
    HttpResponse<String> refusal =
        sendPatch(client, "TX .\n" + "A <u:s> <u:p> <u:o> <u:aborts> .\n".repeat(100_000) + "TA .");

    assertThat(refusal.statusCode()).isEqualTo(400);
    assertThat(refusal.body()).contains("line 100002", "1 MiB");
    assertThat(readLines(client, "/export?graph=u:aborts"))
        .isEqualTo(expectedLines.stream().sorted().toList());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "A <u:s> <u:p> 1e .",
        "A <u:s> <u:p> + .",
        "A <u:s> <u:p> trueish .",
        "A 1 <u:p> <u:o> .",
        "TX .",
        "TC .",
        "TA .",
        "H id .",
        "X .",
        "<u:s> <u:p> <u:o> .",
        "A <u:s> <u:p> .",
        "D <u:s> <_:p> <u:o> .",
        "A <_:> <u:p> <u:o> .",
        "A <_:s <u:p> <u:o> .",
        "A <s> <u:p> <u:o> .",
        "A <u:s> <u:p> \"x",
        "H id 1 . A <u:s> <u:p> <u:o> ."
      })
  void refusesAnInvalidRowAndAppliesNothing(String row) throws Exception {
    TestClient client = TARGET.createClient(0);
    HttpResponse<String> response =
        sendPatch(client, "TX .\nA <u:refused> <u:p> <u:o> .\nTC .\n" + row);
    assertThat(response.body()).contains("line 4");
    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(readLines(client, "/export")).noneMatch(line -> line.contains("u:refused"));
  }

  private static HttpResponse<String> sendPatch(TestClient client, String patch) throws Exception {
    return client.sendText("POST", "/patch", "application/rdf-patch", patch);
  }

  private static List<String> readLines(TestClient client, String target) throws Exception {
    return client.sendRequest("GET", target).body().lines().sorted().toList();
  }

  private static long getTimestamp(HttpResponse<String> response) {
    assertThat(response.statusCode()).as(response.body()).isIn(200, 204);
    return response.headers().firstValueAsLong("Nunatak-Snapshot").orElseThrow();
  }
}
