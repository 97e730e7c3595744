package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.admin.storage.S3Settings;
import org.nunatak.admin.storage.StorageRoots;
import org.nunatak.runtime.StoreException;
import org.nunatak.server.settings.Ports;

/** Runs against SeaweedFS, whose program {@code NUNATAK_TEST_WEED} names. */
@Timeout(240)
class S3BackupTest {
  /** The server binds its ports seconds after they are chosen, and other tests use 127.0.0.1. */
  private static final String HOST = "127.0.83.1";

  @TempDir static Path directory;

  private static Process server;
  private static S3Settings settings;

  @BeforeAll
  static void startServer() throws Exception {
    String program = System.getenv("NUNATAK_TEST_WEED");
    assumeTrue(program != null, "NUNATAK_TEST_WEED is not set");
    Path identities =
        Files.writeString(
            directory.resolve("s3.json"),
            """
            {"identities": [{"name": "test", "credentials": [{"accessKey": "id", "secretKey": "secret"}], "actions": ["Admin", "Read", "List", "Write"]}]}
            """);
    List<String> command =
        new ArrayList<>(
            List.of(
                program,
                "server",
                "-dir=" + directory,
                "-ip=" + HOST,
                "-ip.bind=" + HOST,
                "-master.telemetry=false",
                "-master.peers=none",
                "-master.volumeSizeLimitMB=64",
                "-volume.max=32",
                "-volume.minFreeSpace=0",
                "-s3",
                "-s3.config=" + identities,
                "-s3.port.iceberg=0"));
    int firstPort = Ports.findFreeBasePort(8);
    int port = firstPort;
    for (String component : List.of("s3", "master", "volume", "filer")) {
      command.add("-" + component + ".port=" + port++);
      command.add("-" + component + ".port.grpc=" + port++);
    }
    server =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("weed.log").toFile())
            .start();
    settings =
        new S3Settings(
            URI.create("http://" + HOST + ":" + firstPort),
            "us-east-1",
            Files.writeString(directory.resolve("keys"), "id\nsecret\n"));
    try (StorageRoots roots = new StorageRoots(List.of("s3://bucket"), settings)) {
      while (!tryCreateBucket(roots.openStore("s3://bucket"))) {
        assertThat(server.isAlive()).as(Files.readString(directory.resolve("weed.log"))).isTrue();
        Thread.sleep(100);
      }
    }
  }

  @AfterAll
  static void stopServer() throws InterruptedException {
    if (server != null) {
      server.destroyForcibly().waitFor();
    }
  }

  @Test
  void aBucketBehavesLikeADirectory(@TempDir Path root) {
    List<String> locations = List.of("s3://bucket/objects", root.toString());
    try (StorageRoots roots = new StorageRoots(locations, settings)) {
      for (String location : locations) {
        ObjectStore store = roots.openStore(location);
        assertThat(store.createObject("a/b", new byte[] {1, 2, 3})).isTrue();
        assertThat(store.createObject("a/b", new byte[] {4})).isFalse();
        assertThat(store.readObject("a/b")).containsExactly(1, 2, 3);
        assertThat(store.readRange("a/b", 1, 5)).containsExactly(2, 3);
        assertThat(store.readRange("a/b", 7, 5)).isEmpty();
        assertThat(store.getSize("a/b")).isEqualTo(3);
        assertThat(store.listNames("a/")).containsExactly("b");
        assertThat(store.readObject("a/c")).isNull();
        assertThat(store.getSize("a/c")).isEqualTo(ObjectStore.ABSENT);
        assertThat(store.listNames("c/")).isEmpty();
      }
    }
  }

  @Test
  void aFileReplacesOnlyThePlaceholderOfItsJob() {
    try (StorageRoots roots = new StorageRoots(List.of("s3://bucket"), settings)) {
      ObjectStore store = roots.openStore("s3://bucket/placeholders");
      byte[] placeholder = {1};
      Predicate<byte[]> isOwnPlaceholder = file -> Arrays.equals(file, placeholder);
      store.createObject("interrupted", placeholder);
      store.createObject("foreign", new byte[] {1, 2});

      assertThat(store.probeDependentWrites("probe-")).isTrue();
      for (String name : List.of("new", "interrupted")) {
        assertThat(
                store.createOverPlaceholder(
                    name, () -> placeholder, isOwnPlaceholder, new byte[] {3}))
            .isTrue();
        assertThat(
                store.createOverPlaceholder(
                    name, () -> placeholder, isOwnPlaceholder, new byte[] {4}))
            .isFalse();
        assertThat(store.readObject(name)).containsExactly(3);
      }
      assertThat(
              store.createOverPlaceholder(
                  "foreign", () -> placeholder, isOwnPlaceholder, new byte[] {3}))
          .isFalse();
      assertThat(store.readObject("foreign")).containsExactly(1, 2);
    }
  }

  @Test
  void refusesWrongKeys() throws IOException {
    Path keys = Files.writeString(directory.resolve("wrong-keys"), "id\nother\n");
    try (StorageRoots roots =
        new StorageRoots(
            List.of("s3://bucket"), new S3Settings(settings.endpoint(), settings.region(), keys))) {
      assertThatThrownBy(() -> roots.openStore("s3://bucket").readObject("ready"))
          .hasMessageContaining("403");
    }
  }

  @Test
  void restoresAnArchive(@TempDir Path clusters) throws Exception {
    Map<String, String> values =
        Map.of(
            "backup-roots",
            "s3://bucket/backups",
            "s3-endpoint",
            settings.endpoint().toString(),
            "s3-region",
            settings.region(),
            "s3-credentials",
            settings.credentialsFile().toString());
    String query = "?location=s3://bucket/backups/main";
    List<String> expectedLines;
    try (JobCluster source = new JobCluster(clusters, 1, values)) {
      source.putGraph("urn:g", 0, 2000);
      long jobId = source.startJob("archive" + query);
      source.awaitArchived(jobId, source.putGraph("urn:g", 1000, 3000));
      expectedLines = source.exportLines("");
      source.runJob("export?location=s3://bucket/backups/export");
      assertThat(readExport("s3://bucket/backups/export")).isEqualTo(expectedLines);
    }
    try (JobCluster target = new JobCluster(clusters, 1, values)) {
      target.runJob("verify" + query);
      target.runJob("restore" + query + "&until=latest");
      assertThat(target.exportLines("")).isEqualTo(expectedLines);
    }
  }

  /** Returns the sorted lines of a complete export. */
  private static List<String> readExport(String location) throws IOException {
    try (StorageRoots roots = new StorageRoots(List.of(location), settings)) {
      ObjectStore store = roots.openStore(location);
      List<String> fileNames =
          store.listNames("").stream().filter(name -> name.endsWith(".nq.gz")).toList();
      assertThat(new String(store.readObject("_SUCCESS"), StandardCharsets.UTF_8).lines())
          .containsExactlyInAnyOrderElementsOf(fileNames);
      ByteArrayOutputStream text = new ByteArrayOutputStream();
      for (String name : fileNames) {
        new GZIPInputStream(new ByteArrayInputStream(store.readObject(name))).transferTo(text);
      }
      return text.toString(StandardCharsets.UTF_8).lines().sorted().toList();
    }
  }

  /** The server creates a bucket with an administrator's first object. */
  private static boolean tryCreateBucket(ObjectStore store) {
    try {
      store.createObject("ready", new byte[1]);
      return true;
    } catch (StoreException _) {
      return false;
    }
  }
}
