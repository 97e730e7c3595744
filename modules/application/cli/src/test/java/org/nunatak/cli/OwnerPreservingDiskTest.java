package org.nunatak.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.FileFormat;

class OwnerPreservingDiskTest {
  private static final int SERVICE_USER_ID = 4321;

  @TempDir Path directory;

  @Test
  void givesWhatRootCreatesTheOwnerOfTheNode() throws IOException {
    Path identityFile = Files.createFile(directory.resolve("identity"));
    assumeTrue(tryChangeOwner(identityFile), "only root can change an owner");
    Disk disk = new OwnerPreservingDisk(directory, identityFile);
    FileFormat format = new FileFormat("test", 1);

    format.writeFile(disk, "identity", new byte[1]);
    format.writeFile(disk.openDirectory("log"), "state", new byte[1]);

    for (String name : List.of("identity", "log", "log/state")) {
      assertThat(Files.getAttribute(directory.resolve(name), "unix:uid"))
          .as(name)
          .isEqualTo(SERVICE_USER_ID);
    }
  }

  private static boolean tryChangeOwner(Path file) throws IOException {
    try {
      Files.setAttribute(file, "unix:uid", SERVICE_USER_ID);
      return true;
    } catch (FileSystemException _) {
      return false;
    }
  }
}
