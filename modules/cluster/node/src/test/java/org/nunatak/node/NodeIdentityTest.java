package org.nunatak.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.FileDisk;
import org.nunatak.runtime.FileFormat;
import org.nunatak.runtime.UnsupportedFormatException;
import org.nunatak.runtime.lifecycle.NodeStateFile;
import org.nunatak.runtime.lifecycle.NodeStateFile.Flag;

class NodeIdentityTest {
  /** What releases 0.1.0 and 0.2.0 write, and read before any other file. */
  private record ReleasedIdentity(
      long clusterId, long nodeId, boolean isFounding, List<Peer> knownPeers) {}

  private static final FileFormat RELEASED_FORMAT = new FileFormat("node-identity", 1);

  @TempDir Path directory;

  @Test
  void earlierReleasesRefuseADirectoryThatThisOneHasOpened() {
    LocalCluster.start(directory, 1).close();
    Disk disk = new FileDisk(directory.resolve("node-0"));
    NodeIdentity identity = writeReleasedIdentity(disk, List.of());

    try (LocalCluster cluster = LocalCluster.start(directory, 1)) {
      assertThat(cluster.getGateway(0).getNodeId()).isEqualTo(identity.nodeId());
    }

    assertThatThrownBy(() -> RELEASED_FORMAT.readFile(disk, "identity"))
        .isInstanceOf(UnsupportedFormatException.class);
  }

  @Test
  void aDirectoryOfAnEarlierReleaseMayHaveTheOnlyCopyDespiteAKnownPeer() throws IOException {
    LocalCluster.start(directory, 1).close();
    Disk disk = new FileDisk(directory.resolve("node-0"));
    NodeStateFile.writeFlag(disk, Flag.UNREPLICATED, false);
    Peer address = NodeIdentity.read(disk).lastAddress();
    NodeIdentity identity =
        writeReleasedIdentity(disk, List.of(new Peer(1, address.host(), address.port())));
    Disk store = disk.openDirectory(identity.getStoreDirectoryName());
    Files.writeString(
        directory.resolve("node-0", identity.getStoreDirectoryName(), "statements", "manifest"),
        "damaged");

    assertThatThrownBy(() -> LocalCluster.start(directory, 1).close())
        .hasStackTraceContaining("no other node can replace them");

    assertThat(store.listNames()).noneMatch(name -> name.contains(".damaged"));
  }

  private static NodeIdentity writeReleasedIdentity(Disk disk, List<Peer> knownPeers) {
    NodeIdentity identity = NodeIdentity.read(disk);
    RELEASED_FORMAT.writeFile(
        disk,
        "identity",
        Codecs.of(ReleasedIdentity.class)
            .encode(
                new ReleasedIdentity(identity.clusterId(), identity.nodeId(), false, knownPeers)));
    return identity;
  }

  @Test
  void aNodeThatCannotUpdateItsIdentityHalts() {
    LocalCluster.start(directory, 1).close();
    try (LocalCluster cluster = LocalCluster.start(directory, 1)) {
      // No file can be renamed over a directory.
      Disk disk = new FileDisk(directory.resolve("node-0"));
      disk.delete("identity");
      disk.openDirectory("identity");

      cluster.startNode(1);

      assertThat(cluster.getHaltFuture())
          .succeedsWithin(Duration.ofMinutes(1))
          .asString()
          .contains("identity");
    }
  }
}
