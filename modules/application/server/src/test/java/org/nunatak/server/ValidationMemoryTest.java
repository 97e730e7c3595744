package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A validation reserves memory for the results that it finds, whatever its limit. */
@Timeout(120)
class ValidationMemoryTest {
  /** Each statement of the data has 100 results. */
  private static final String SHAPES =
      "PREFIX sh: <http://www.w3.org/ns/shacl#> <urn:shape> sh:targetSubjectsOf <urn:p>"
          + "; sh:property [ sh:path <urn:p>; sh:nodeKind sh:IRI ]".repeat(100)
          + " .";

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      ClusterExtension.createOpenCluster(1).withSetting("user-limits", "* memory=128m");

  @Test
  void theHighestLimitIsRefusedOnlyIfTheResultsExceedTheMemory() throws Exception {
    TestClient client = CLUSTER.createClient(0);
    client.sendText("PUT", "/data?graph=urn:shapes", "text/turtle", SHAPES);

    HttpResponse<String> smallReport = validateStatements(client, 15);
    assertThat(smallReport.statusCode()).as(smallReport.body()).isEqualTo(200);
    assertThat(smallReport.headers().firstValue("Nunatak-Result-Count")).hasValue("1500");
    HttpResponse<String> refusal = validateStatements(client, 1000);
    assertThat(refusal.statusCode()).as(refusal.body()).isEqualTo(413);
  }

  private static HttpResponse<String> validateStatements(TestClient client, int statementCount)
      throws Exception {
    String data =
        IntStream.range(0, statementCount)
            .mapToObj(index -> "<urn:s:%d> <urn:p> %d .\n".formatted(index % 100, index))
            .collect(Collectors.joining());
    assertThat(client.sendText("PUT", "/data?graph=urn:data", "text/turtle", data).statusCode())
        .isIn(201, 204);
    return client.sendRequest("POST", "/validate?shapes=urn:shapes&graph=urn:data&limit=100000");
  }
}
