package org.nunatak.server.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.server.files.TextFiles;
import org.nunatak.server.http.Principal;
import org.nunatak.server.http.Role;

/** Changes to a directory of credentials, and their effect on a node. */
class ClusterCredentialsTest {
  /** The reloads that fit into the 2 seconds after which a change must have taken effect. */
  private static final int RELOAD_COUNT = 3;

  private ClusterCredentials credentials;
  private Path userFile;
  private UserFile users;
  private String readToken;
  private String writeToken;

  @BeforeEach
  void createCredentials(@TempDir Path directory) throws Exception {
    credentials = new ClusterCredentials(directory);
    credentials.createCredentials(List.of());
    userFile = credentials.getNodeCredentials().getUserFile();
    users = credentials.getNodeCredentials().readUsers();
    readToken = Files.readString(credentials.getTokenFile("read")).strip();
    writeToken = Files.readString(credentials.getTokenFile("write")).strip();
  }

  @ParameterizedTest
  @ValueSource(strings = {"bob reader\n", "# José\n"})
  void anInvalidLineKeepsNoRemovedTokenValid(String invalidLine) throws IOException {
    credentials.removeUser("write");
    Files.writeString(userFile, invalidLine + Files.readString(userFile), ISO_8859_1);

    reloadUsers();

    assertThat(users.findPrincipal(writeToken)).isNull();
    assertThat(users.findPrincipal(readToken)).isNotNull();
  }

  @Test
  void changesOfUsersKeepALineWithInvalidUtf8() throws IOException {
    Files.writeString(userFile, "\ufeff" + Files.readString(userFile));
    Files.writeString(userFile, "# José\n", ISO_8859_1, StandardOpenOption.APPEND);

    credentials.removeUser("admin");
    credentials.addUser(new Principal("ada", Role.READ));

    assertThat(Files.readString(userFile, ISO_8859_1))
        .matches("write .*\nread .*\n# José\nada .*\n");
  }

  @Test
  void aNodeStartsWithInvalidUtf8InAComment() throws IOException {
    Files.writeString(userFile, "# José\n", ISO_8859_1, StandardOpenOption.APPEND);

    assertThat(new UserFile(userFile).findPrincipal(readToken)).isNotNull();
  }

  @Test
  void aCommandDeletesTheTemporaryFilesOfAnInterruptedOne() throws Exception {
    List<Path> temporaryFiles =
        List.of(
            Files.createFile(userFile.resolveSibling(".nunatak1.tmp")),
            Files.createFile(credentials.directory().resolve(".nunatak2.tmp")));
    Path otherFile = Files.createFile(userFile.resolveSibling(".nunatak-notes.tmp"));

    credentials.issueNodeCertificate(List.of());

    assertThat(temporaryFiles).noneMatch(Files::exists);
    assertThat(otherFile).exists();
  }

  @Test
  void aMissingFileGrantsNothingUntilItIsBack() throws IOException {
    Path movedFile = Files.move(userFile, userFile.resolveSibling("moved"));
    reloadUsers();
    assertThat(users.findPrincipal(readToken)).isNull();

    Files.move(movedFile, userFile);
    users.reloadIfChanged();
    assertThat(users.findPrincipal(readToken)).isNotNull();
  }

  @Test
  void aCopyInProgressLocksNobodyOut() throws IOException {
    String text = Files.readString(userFile);
    for (int length : List.of(0, 20, text.length())) {
      Files.writeString(userFile, text.substring(0, length));
      users.reloadIfChanged();

      assertThat(users.findPrincipal(readToken)).as("after %d bytes", length).isNotNull();
    }
  }

  @Test
  void aChangeTakesEffectWithoutANewModificationTime() throws IOException {
    FileTime modificationTime = Files.getLastModifiedTime(userFile);
    credentials.removeUser("write");
    Files.setLastModifiedTime(userFile, modificationTime);

    reloadUsers();

    assertThat(users.findPrincipal(writeToken)).isNull();
  }

  @Test
  void aRemovalSyncsTheFileAndThenItsDirectory(@TempDir Path outputDirectory) throws IOException {
    Path recordingFile = outputDirectory.resolve("syncs.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      credentials.removeUser("write");
      recording.dump(recordingFile);
    }

    String nodeDirectory = credentials.getNodeCredentials().directory().toString();
    assertThat(
            RecordingFile.readAllEvents(recordingFile).stream()
                .filter(event -> event.getEventType().getName().equals("jdk.FileForce"))
                .sorted(Comparator.comparing(RecordedEvent::getStartTime)))
        .map(event -> String.valueOf(event.getString("path")))
        .filteredOn(path -> path.startsWith(nodeDirectory))
        .hasSize(2)
        .endsWith(nodeDirectory);
  }

  @Test
  void concurrentRemovalsAllTakeEffect() throws Exception {
    String expectedText = Files.readString(userFile);
    List<String> names = IntStream.range(0, 16).mapToObj(index -> "user" + index).toList();
    for (String name : names) {
      credentials.addUser(new Principal(name, Role.ADMIN));
    }
    List<Callable<String>> removals =
        names.stream()
            .<Callable<String>>map(name ->
                () -> {
                  credentials.removeUser(name);
                  return name;
                })
            .toList();

    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (Future<String> removal : executor.invokeAll(removals)) {
        removal.get();
      }
    }

    assertThat(userFile).hasContent(expectedText);
  }

  @Test
  void aNodeRefusesTheKeyOfAnotherCertificate() throws Exception {
    NodeCredentials node = credentials.getNodeCredentials();
    String previousKey = Files.readString(node.getKeyFile());
    credentials.issueNodeCertificate(List.of());
    Files.writeString(node.getKeyFile(), previousKey);

    assertThatThrownBy(node::readKeyManagers).hasMessageContaining("is not the key of");
    assertThatThrownBy(node::readMutualTls).hasMessageContaining("is not the key of");

    credentials.issueNodeCertificate(List.of());
    assertThat(node.readMutualTls()).isNotNull();
  }

  /** A crash can follow any write, and then also any write of the repeated renewal. */
  @Test
  void anInterruptedRenewalLeavesAUsablePair() throws Exception {
    NodeCredentials node = credentials.getNodeCredentials();
    var initialKeys = PemFiles.readPrivateKeys(node.getKeyFile());
    for (int writeCount : List.of(1, 1, 2, 2, 1, 3)) {
      AtomicInteger remainingCount = new AtomicInteger(writeCount);
      PemFiles.TextWriter writer =
          (file, text) -> {
            TextFiles.writePrivateText(file, text);
            if (remainingCount.decrementAndGet() == 0) {
              throw new IOException("crash");
            }
          };
      assertThatThrownBy(() -> credentials.issueNodeCertificate(List.of(), writer))
          .hasMessage("crash");
      assertThat(node.readMutualTls()).isNotNull();
    }
    assertThat(PemFiles.readPrivateKeys(node.getKeyFile())).hasSize(1).isNotEqualTo(initialKeys);
  }

  private void reloadUsers() {
    for (int index = 0; index < RELOAD_COUNT; index++) {
      users.reloadIfChanged();
    }
  }
}
