package org.nunatak.server.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.runtime.Disk;

/** Observes fsync calls through the JDK's flight recorder. */
final class DataDirectoryTest {
  @TempDir Path root;

  @Test
  void syncsTheParentOfEachCreatedDirectory() throws Throwable {
    assertThat(listSyncedPaths(() -> new DataDirectory(root.resolve("a/b/data")).close()))
        .contains(root, root.resolve("a"), root.resolve("a/b"));
  }

  @Test
  void syncsTheParentOfAnExistingDirectory() throws Throwable {
    Path path = Files.createDirectory(root.resolve("data"));

    assertThat(listSyncedPaths(() -> new DataDirectory(path).close())).contains(root);
  }

  @Test
  void syncsTheDecommissionMarkerAndThenItsDirectory() throws Throwable {
    Path path = root.resolve("data");
    try (DataDirectory directory = new DataDirectory(path)) {
      assertThat(listSyncedPaths(directory::markDecommissioned))
          .satisfiesExactly(
              file -> assertThat(file.toString()).startsWith(path + "/node-state+decommissioned"),
              parent -> assertThat(parent).isEqualTo(path));
    }
    assertThat(DataDirectory.isDecommissioned(path)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changesNothingAfterItsLockFileIsLost(boolean isReplaced) throws IOException {
    try (DataDirectory directory = new DataDirectory(root)) {
      Disk subdirectory = directory.getDisk().openDirectory("store");
      List<Disk> disks =
          List.of(directory.getDisk(), subdirectory, directory.createScratchDisk("load"));
      disks.forEach(disk -> disk.openFile("identity").close());
      Files.delete(root.resolve("lock"));
      if (isReplaced) {
        new DataDirectory(root).close();
      }

      for (Disk disk : disks) {
        List<String> expectedNames = disk.listNames();
        for (Runnable change :
            List.<Runnable>of(
                () -> disk.openFile("identity.tmp").close(),
                () -> disk.openDirectory("statements"),
                () -> disk.rename("identity", "renamed"),
                () -> disk.delete("identity"))) {
          assertThatThrownBy(change::run).hasMessageContaining("no longer owns " + root);
        }
        assertThat(disk.listNames()).isEqualTo(expectedNames);
      }
    }
  }

  private List<Path> listSyncedPaths(Executable action) throws Throwable {
    Path recordingFile = root.resolve("syncs.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      action.execute();
      recording.stop();
      recording.dump(recordingFile);
    }
    return RecordingFile.readAllEvents(recordingFile).stream()
        .filter(event -> event.getEventType().getName().equals("jdk.FileForce"))
        .sorted(Comparator.comparing(RecordedEvent::getStartTime))
        .map(event -> Path.of(event.getString("path")))
        .filter(path -> path.startsWith(root))
        .toList();
  }
}
