package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(300)
class RollingRestartTest {
  private static final int CLUSTER_SIZE = 3;

  @RegisterExtension
  static final ClusterExtension CLUSTER = ClusterExtension.createOpenCluster(CLUSTER_SIZE);

  @Test
  void failsNoRequestOnTheOtherNodes() throws Exception {
    int commitCount = 0;
    for (int index = 0; index < CLUSTER_SIZE; index++) {
      int restartedIndex = index;
      try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
        Future<?> restart =
            executor.submit(() -> {
              CLUSTER.getCluster().stopNode(restartedIndex);
              CLUSTER.getCluster().startNodes(restartedIndex);
              return null;
            });
        TestClient writer = CLUSTER.createClient((index + 1) % CLUSTER_SIZE);
        TestClient reader = CLUSTER.createClient((index + 2) % CLUSTER_SIZE);
        do {
          HttpResponse<String> response =
              writer.sendUpdate("INSERT DATA { <urn:s> <urn:p> 'value " + ++commitCount + "' }");
          assertThat(response.statusCode()).as(response.body()).isEqualTo(204);
          assertThat(reader.selectRows("SELECT (COUNT(*) AS ?count) { <urn:s> ?p ?o }"))
              .containsExactly(Integer.toString(commitCount));
        } while (!restart.isDone());
        restart.get();
      }
    }
  }
}
