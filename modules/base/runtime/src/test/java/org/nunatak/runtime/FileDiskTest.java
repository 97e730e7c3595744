package org.nunatak.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class FileDiskTest {
  @TempDir Path directory;

  @Test
  void writesReadsMapsRenamesAndDeletes() {
    Disk root = new FileDisk(directory.resolve("absent/data"));
    Disk disk = root.openDirectory("segments");
    byte[] expected = new byte[700_000];
    new Random(1).nextBytes(expected);
    try (DiskFile file = disk.openFile("first")) {
      file.write(3, ByteBuffer.wrap(expected));
      file.sync();
      byte[] actual = new byte[expected.length];
      file.read(3, ByteBuffer.wrap(actual));
      assertThat(actual).isEqualTo(expected);
      assertThatThrownBy(() -> file.read(4, ByteBuffer.wrap(actual)))
          .isInstanceOf(UncheckedIOException.class)
          .hasMessageContaining("first");
    }
    disk.rename("first", "second");
    disk.syncDirectory();
    assertThat(disk.listNames()).containsExactly("second");
    try (MappedFile mapped = disk.mapFile("second")) {
      assertThat(mapped.getMemory().asSlice(3).toArray(ValueLayout.JAVA_BYTE)).isEqualTo(expected);
    }
    root.delete("segments");
    assertThat(root.listNames()).isEmpty();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aRandomAccessMappingHasNoReadAheadAndToleratesAnyAdvice() throws IOException {
    Files.write(directory.resolve("data"), new byte[300_000]);
    try (MappedFile mapped = new FileDisk(directory).mapFileForRandomAccess("data")) {
      for (long offset : new long[] {-5, 0, 299_999, 300_000, 1L << 40}) {
        mapped.prefetch(offset, 1 << 20);
      }
      String addressPrefix = Long.toHexString(mapped.getMemory().address()) + "-";
      assertThat(
              Files.readAllLines(Path.of("/proc/self/smaps")).stream()
                  .dropWhile(line -> !line.startsWith(addressPrefix))
                  .filter(line -> line.startsWith("VmFlags:"))
                  .findFirst()
                  .orElseThrow())
          .contains(" rr");
    }
  }

  @Test
  void keepsAFileOpenWhenAUserIsInterrupted() {
    Disk disk = new FileDisk(directory);
    try (DiskFile file = disk.openFile("log")) {
      Thread.currentThread().interrupt();
      file.write(0, ByteBuffer.allocate(10));
      file.sync();
      disk.syncDirectory();
      assertThat(Thread.interrupted()).isTrue();
      assertThat(file.getSize()).isEqualTo(10);
    }
  }

  @Test
  void refusesANameOutsideTheDirectory() {
    Disk disk = new FileDisk(directory.resolve("data"));
    assertThatThrownBy(() -> disk.openFile("../other"))
        .isInstanceOf(IllegalArgumentException.class);
  }
}
