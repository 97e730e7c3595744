package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query that starts on a node which has not heard of the last commit must still see it. */
class SpeculativeQueryTest {
  private static final int COMMIT_COUNT = 15;

  /** A node speculates only if the predicates have not changed recently. */
  private static final Duration COMMIT_INTERVAL = Duration.ofMillis(70);

  @RegisterExtension static final ClusterExtension CLUSTER = ClusterExtension.createOpenCluster(3);

  /** The results take one write, one compressed write, and several chunks. */
  @ParameterizedTest
  @ValueSource(ints = {1, 200, 20_000})
  void returnsOnlyTheResultOfTheCurrentSnapshot(int rowCount) throws Exception {
    String subject = "<urn:rows" + rowCount + ">";
    CLUSTER
        .createClient(0)
        .sendUpdate(
            IntStream.range(0, rowCount)
                .mapToObj(row -> "<http://example.org/a/long/prefix/of/a/row/" + row + ">")
                .collect(Collectors.joining(",", "INSERT DATA {" + subject + " <urn:row> ", "}")));
    String query =
        "SELECT ?version ?row { %s <urn:version> ?version; <urn:row> ?row }".formatted(subject);

    for (int version = 0; version < COMMIT_COUNT; version++) {
      TestClient reader = CLUSTER.createClient(version % 3);
      Thread.sleep(COMMIT_INTERVAL);
      reader.sendQuery("ASK {}");
      HttpResponse<String> commit =
          CLUSTER
              .createClient((version + 1) % 3)
              .sendUpdate(
                  "DELETE WHERE { %1$s <urn:version> ?v }; INSERT DATA { %1$s <urn:version> %2$d }"
                      .formatted(subject, version));

      HttpResponse<InputStream> response = sendCompressibleQuery(reader, query);

      String expectedPrefix = version + ",";
      assertThat(readRows(response))
          .hasSize(rowCount)
          .allMatch(row -> row.startsWith(expectedPrefix));
      assertThat(getSnapshot(response)).isGreaterThanOrEqualTo(getSnapshot(commit));
    }
  }

  private static HttpResponse<InputStream> sendCompressibleQuery(TestClient client, String query)
      throws Exception {
    HttpRequest request =
        client
            .withHeaders(
                "Content-Type",
                "application/sparql-query",
                "Accept",
                "text/csv",
                "Accept-Encoding",
                "gzip")
            .createRequest("/sparql")
            .POST(HttpRequest.BodyPublishers.ofString(query))
            .build();
    return client.client().send(request, HttpResponse.BodyHandlers.ofInputStream());
  }

  private static List<String> readRows(HttpResponse<InputStream> response) throws IOException {
    boolean isCompressed = response.headers().firstValue("Content-Encoding").isPresent();
    try (InputStream body = isCompressed ? new GZIPInputStream(response.body()) : response.body()) {
      return new String(body.readAllBytes(), StandardCharsets.UTF_8).lines().skip(1).toList();
    }
  }

  private static long getSnapshot(HttpResponse<?> response) {
    return response.headers().firstValueAsLong("Nunatak-Snapshot").orElseThrow();
  }
}
