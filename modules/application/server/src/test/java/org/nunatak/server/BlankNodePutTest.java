package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
class BlankNodePutTest {
  @RegisterExtension static final ClusterExtension CLUSTER = ClusterExtension.createOpenCluster(1);

  @ParameterizedTest
  @ValueSource(ints = {10, 15_000})
  void anUnchangedPutStoresNoTerms(int nodeCount) throws Exception {
    String path = "/data?graph=urn:terms" + nodeCount;
    TestClient client = CLUSTER.createClient(0);
    getSnapshot(client.sendText("PUT", path, "text/turtle", createBlankDocument(nodeCount)));
    String termCount = countTerms();

    getSnapshot(client.sendText("PUT", path, "text/turtle", createBlankDocument(nodeCount)));

    assertThat(countTerms()).isEqualTo(termCount);
  }

  /** They conflict, and so evaluate their documents again, with labels that are then interned. */
  @Test
  void concurrentPutsKeepEachBlankNodeWhole() throws Exception {
    List<Future<Long>> results = new ArrayList<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 0; index < 16; index++) {
        String document = createBlankDocument(100 + index % 4);
        results.add(
            executor.submit(() ->
                getSnapshot(
                    CLUSTER
                        .createClient(0)
                        .sendText("PUT", "/data?graph=urn:racing", "text/turtle", document))));
      }
    }

    for (Future<Long> result : results) {
      List<String> lines =
          CLUSTER
              .createClient(0)
              .sendRequest("GET", "/export?graph=urn:racing&snapshot=" + result.get())
              .body()
              .lines()
              .toList();
      assertThat(lines).hasSizeBetween(200, 206);
      assertThat(lines.stream().map(line -> line.replaceAll(".*(_:\\S+).*", "$1")).distinct())
          .hasSize(lines.size() / 2);
    }
  }

  private static String createBlankDocument(int nodeCount) {
    return IntStream.range(0, nodeCount)
        .mapToObj("<urn:s> <urn:p> [ <urn:q> %d ] .\n"::formatted)
        .collect(Collectors.joining());
  }

  private static String countTerms() throws Exception {
    String report = CLUSTER.createClient(0).sendRequest("POST", "/check").body();
    return Pattern.compile("\"termCount\":\\d+")
        .matcher(report)
        .results()
        .findFirst()
        .orElseThrow()
        .group();
  }

  private static long getSnapshot(HttpResponse<String> response) {
    assertThat(response.statusCode()).as(response.body()).isBetween(200, 204);
    return response.headers().firstValueAsLong("Nunatak-Snapshot").orElseThrow();
  }
}
