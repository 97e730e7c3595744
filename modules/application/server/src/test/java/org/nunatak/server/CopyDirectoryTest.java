package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

final class CopyDirectoryTest {
  @Test
  @Timeout(120)
  void copiesLeaveTheDataDirectory(@TempDir Path directory) throws Exception {
    try (HttpClient httpClient = HttpClient.newHttpClient();
        EmbeddedCluster cluster =
            EmbeddedCluster.start(
                directory,
                2,
                Map.of(
                    "replication-factor",
                    "1",
                    "copy-dir",
                    directory.resolve("copies-" + EmbeddedCluster.INDEX_PLACEHOLDER).toString()))) {
      TestClient client = new TestClient(httpClient, cluster.getUrl(1), List.of());
      client.sendUpdate("INSERT DATA { <urn:s> <urn:p> 'text' }");

      while (cluster.getNode(1).getGateway().getReadCopies().getStatistics().budgetBytes() == 0) {
        assertThat(client.sendQuery("SELECT * { <urn:s> <urn:p> ?o }").body()).contains("text");
      }

      assertThat(directory.resolve("copies-1/read-copies")).isNotEmptyDirectory();
      assertThat(directory.resolve("node-1/read-copies")).doesNotExist();
    }
  }

  @Test
  void nodesCannotShareADirectory(@TempDir Path directory) {
    assertThatThrownBy(() ->
            EmbeddedCluster.start(
                directory, 2, Map.of("copy-dir", directory.resolve("copies").toString())))
        .hasMessageContaining("copies is in use by another node");
  }
}
