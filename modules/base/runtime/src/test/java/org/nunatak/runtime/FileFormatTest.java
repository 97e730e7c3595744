package org.nunatak.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.nio.ByteBuffer;
import java.nio.channels.NonWritableChannelException;
import java.nio.file.Path;
import java.nio.file.ReadOnlyFileSystemException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileFormatTest {
  @TempDir Path directory;

  @Test
  void readsTheVersionsFromTheOldestToItsOwn() {
    FileFormat format = new FileFormat("test", 3, 2);

    for (int version : new int[] {2, 3}) {
      assertThat(format.checkHeader(new FileFormat("test", version).createHeader(), "file"))
          .isEqualTo(version);
    }
    for (int version : new int[] {1, 4}) {
      byte[] header = new FileFormat("test", version).createHeader();
      assertThatThrownBy(() -> format.checkHeader(header, "file"))
          .isInstanceOf(UnsupportedFormatException.class);
    }
  }

  @Test
  void readsAFileWithoutWriteAccess() {
    Disk disk = new FileDisk(directory);
    FileFormat format = new FileFormat("test", 1);
    format.writeFile(disk, "file", new byte[] {1, 2});
    // File modes would not restrict a test that runs as root.
    Disk readOnlyDisk =
        Reflection.newProxy(
            Disk.class,
            (_, method, arguments) -> {
              if (method.getName().equals("openFile")) {
                throw new ReadOnlyFileSystemException();
              }
              return method.invoke(disk, arguments);
            });
    assertThat(format.readFile(readOnlyDisk, "file")).containsExactly(1, 2);
    try (DiskFile file = disk.openFileForReading("file")) {
      assertThatThrownBy(() -> file.write(0, ByteBuffer.allocate(1)))
          .isInstanceOf(NonWritableChannelException.class);
    }
  }
}
