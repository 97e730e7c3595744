package org.nunatak.load.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.access.GraphAccess;
import org.nunatak.load.TestCluster;
import org.nunatak.load.protocol.LoadMethods;
import org.nunatak.load.protocol.RequestFrames;
import org.nunatak.load.write.BulkWriters;
import org.nunatak.protocol.ClusterState;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.FileDisk;
import org.nunatak.runtime.StoreException;

class LoadServiceTest {
  @Test
  void theNodeListOmitsANodeWithASlowDisk(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      assertThat(listNodes(cluster.getService(0)).urls()).hasSize(3);

      cluster.reportSlowDisk(1);

      assertThat(listNodes(cluster.getService(0)).urls()).hasSize(2);
    }
  }

  @Test
  void aNodeWithoutMetadataAsksTheLoaderToRetry(@TempDir Path directory) {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      Gateway member = cluster.getWriters(0).getGateway();
      Gateway joiner =
          Reflection.newProxy(
              Gateway.class,
              (_, method, arguments) ->
                  switch (method.getName()) {
                    case "getClusterState" -> ClusterState.EMPTY;
                    // The member's own service has registered the messages.
                    case "getTransport" -> Reflection.newProxy(Transport.class, (_, _, _) -> null);
                    default -> method.invoke(member, arguments);
                  });
      try (BulkWriters writers =
              new BulkWriters(joiner, new FileDisk(directory.resolve("joiner")), 64 << 20);
          LoadService service =
              new LoadService(
                  writers,
                  cluster.getGraphScanner(0),
                  Duration.ofMinutes(1),
                  () -> false,
                  new byte[0])) {
        assertThatThrownBy(() -> listNodes(service))
            .extracting(failure -> StoreException.from(failure).getCode())
            .isEqualTo(StoreException.Code.UNAVAILABLE);
      }
    }
  }

  private static LoadMethods.NodeList listNodes(LoadService service) throws IOException {
    var method = LoadMethods.LIST_NODES;
    var body = new ByteArrayOutputStream();
    RequestFrames.writeRequest(body, method, Empty.INSTANCE);
    var request = new ByteArrayInputStream(body.toByteArray());
    return method
        .responseCodec()
        .decode(
            service.handleRequest(
                method.name(),
                request,
                Deadline.createUnlimited(),
                new LoadUser("loader", GraphAccess.UNRESTRICTED)));
  }
}
