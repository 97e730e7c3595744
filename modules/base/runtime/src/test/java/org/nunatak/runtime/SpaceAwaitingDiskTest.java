package org.nunatak.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

final class SpaceAwaitingDiskTest {
  private final DiskSpaceMonitor monitor = new DiskSpaceMonitor();

  @Test
  @EnabledOnOs(OS.LINUX)
  void aWriteWithoutSpaceWaitsUntilTheNodeStops(@TempDir Path directory) throws IOException {
    Files.createSymbolicLink(directory.resolve("full"), Path.of("/dev/full"));
    List<Boolean> fullStates = new ArrayList<>();
    Disk disk =
        new SpaceAwaitingDisk(
            new FileDisk(directory),
            monitor,
            () -> fullStates.add(monitor.isFull()) && fullStates.size() == 3);

    try (DiskFile file = disk.openFile("full")) {
      assertThatThrownBy(() -> file.write(0, ByteBuffer.allocate(1)))
          .isInstanceOf(UncheckedIOException.class);
    }

    assertThat(fullStates).containsExactly(false, true, true);
    assertThat(monitor.isFull()).isFalse();
  }

  @Test
  void otherFailuresAreNotRepeated(@TempDir Path directory) {
    Disk disk = new SpaceAwaitingDisk(new FileDisk(directory), monitor, () -> false);

    assertThatThrownBy(() -> disk.rename("absent", "target"))
        .isInstanceOf(UncheckedIOException.class);
  }
}
