package org.nunatak.server;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.nunatak.server.http.Principal;
import org.nunatak.server.http.Role;
import org.nunatak.server.security.ClusterCredentials;
import org.nunatak.server.security.TrustedCertificates;

/** A cluster that lasts for the tests of one class. */
final class ClusterExtension implements BeforeAllCallback, AfterAllCallback {
  private final int nodeCount;
  private final boolean secured;
  private final Map<String, String> settingValues = new HashMap<>();
  private boolean hasCollectedHistory;
  private long nodeHeapBytes = EmbeddedCluster.DEFAULT_NODE_HEAP_BYTES;
  private Path directory;
  private EmbeddedCluster cluster;
  private HttpClient httpClient;

  private ClusterExtension(int nodeCount, boolean secured) {
    this.nodeCount = nodeCount;
    this.secured = secured;
  }

  static ClusterExtension createOpenCluster(int nodeCount) {
    return new ClusterExtension(nodeCount, false);
  }

  static ClusterExtension createSecuredCluster(int nodeCount) {
    return new ClusterExtension(nodeCount, true);
  }

  ClusterExtension withSetting(String name, String value) {
    settingValues.put(name, value);
    return this;
  }

  ClusterExtension withNodeHeapBytes(long byteCount) {
    nodeHeapBytes = byteCount;
    return this;
  }

  /** Makes the first snapshots unreadable, as in every cluster that is older than its retention. */
  ClusterExtension withCollectedHistory() {
    hasCollectedHistory = true;
    return this;
  }

  @Override
  public void beforeAll(ExtensionContext context) throws Exception {
    directory = Files.createTempDirectory("nunatak-test-");
    HttpClient.Builder builder = HttpClient.newBuilder();
    if (secured) {
      getCredentials().createCredentials(List.of());
      settingValues.put(
          "credentials", getCredentials().getNodeCredentials().directory().toString());
      builder.sslContext(TrustedCertificates.createSslContext(getCredentials().getCaFile()));
    }
    httpClient = builder.build();
    Map<String, String> currentValues = new HashMap<>(settingValues);
    if (hasCollectedHistory) {
      currentValues.put("retention", "1s");
    }
    cluster = EmbeddedCluster.start(directory, nodeCount, currentValues, nodeHeapBytes);
    if (hasCollectedHistory) {
      stopAfterCollection();
      currentValues.remove("retention");
      currentValues.putAll(settingValues);
      cluster.startNodes(IntStream.range(0, nodeCount).toArray());
    }
  }

  private void stopAfterCollection() throws Exception {
    TestClient client = secured ? createClient(0, "admin") : createClient(0);
    while (cluster.getNode(0).getGateway().getClusterState().getWatermark() == 0) {
      client.sendUpdate("DELETE DATA { <urn:absent> <urn:absent> <urn:absent> }");
      Thread.sleep(100);
    }
    for (int nodeIndex = 0; nodeIndex < nodeCount; nodeIndex++) {
      cluster.stopNode(nodeIndex);
    }
  }

  @Override
  public void afterAll(ExtensionContext context) throws IOException {
    httpClient.shutdownNow();
    if (cluster != null) {
      cluster.close();
    }
    MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  EmbeddedCluster getCluster() {
    return cluster;
  }

  ClusterCredentials getCredentials() {
    return new ClusterCredentials(directory.resolve("credentials"));
  }

  /** Adds a user, and waits until every node has read the changed file. */
  void addUser(String userName, Role role) throws Exception {
    getCredentials().addUser(new Principal(userName, role));
    for (int nodeIndex = 0; nodeIndex < nodeCount; nodeIndex++) {
      while (createClient(nodeIndex, userName).sendRequest("GET", "/session").statusCode() == 401) {
        Thread.sleep(20);
      }
    }
  }

  String readToken(String userName) throws IOException {
    return Files.readString(getCredentials().getTokenFile(userName)).strip();
  }

  TestClient createClient(int nodeIndex) {
    return new TestClient(httpClient, cluster.getUrl(nodeIndex), List.of());
  }

  TestClient createClient(int nodeIndex, String userName) throws IOException {
    return createClient(nodeIndex).withHeaders("Authorization", "Bearer " + readToken(userName));
  }
}
