package org.nunatak.runtime;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class HeapPagesTest {
  @Test
  void keepsTheContentsOfASparseFile() throws Throwable {
    byte[] contents = new byte[3 << 20];
    new Random(1).nextBytes(contents);
    int fileBytes = 8 << 20;
    Path path = Files.createTempFile(Path.of("/dev/shm"), "heap", "");
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.write(contents);
      file.setLength(fileBytes);

      new HeapPages()
          .allocateFile(requireNonNull(HeapPages.findDescriptor(path.toString())), fileBytes);

      assertThat(Arrays.mismatch(Files.readAllBytes(path), Arrays.copyOf(contents, fileBytes)))
          .isEqualTo(-1);
    } finally {
      Files.delete(path);
    }
  }
}
