package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UploadBaseTest {
  @RegisterExtension static final ClusterExtension CLUSTER = ClusterExtension.createOpenCluster(1);

  @ParameterizedTest
  @CsvSource({
    "/data?default, http://nunatak.invalid/protein",
    "/data, http://nunatak.invalid/protein",
    "/data?graph=urn:ontology, urn:protein",
    "/data?graph=http://example.org/graphs/one, http://example.org/graphs/protein"
  })
  void resolvesARelativeIriAgainstTheDocumentedBase(String path, String expectedIri)
      throws Exception {
    TestClient client = CLUSTER.createClient(0);
    client.sendUpdate("DROP ALL");

    client.sendText("POST", path, "text/turtle", "<protein> <urn:label> 'p53' .");

    assertThat(client.sendRequest("GET", "/export").body()).startsWith("<" + expectedIri + "> ");
    // A query finds the statement under the same relative IRI only with the same base.
    String base =
        path.contains("graph=") ? "BASE <%s> ".formatted(path.replaceAll(".*graph=", "")) : "";
    assertThat(
            client
                .sendText(
                    "POST",
                    "/sparql?union-graph=true",
                    "application/sparql-query",
                    base + "SELECT ?o { <protein> <urn:label> ?o }")
                .body())
        .contains("p53");
  }
}
