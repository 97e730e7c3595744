package org.nunatak.load.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.gateway.access.GraphAccess;
import org.nunatak.load.TestCluster;
import org.nunatak.load.protocol.LoadMethods;
import org.nunatak.load.protocol.RequestFrames;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.Empty;

class LoadServiceTest {
  @Test
  void theNodeListOmitsANodeWithASlowDisk(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      assertThat(listNodes(cluster.getService(0)).urls()).hasSize(3);

      cluster.reportSlowDisk(1);

      assertThat(listNodes(cluster.getService(0)).urls()).hasSize(2);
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
