package org.nunatak.runtime;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OverlayDiskTest {
  private static final int MAX_OFFSET = 200_000;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void behavesLikeADirectoryAndLeavesItsBaseUnchanged(long seed) {
    Disk base = new FileDisk(directory.resolve("base"));
    Disk model = new FileDisk(directory.resolve("model"));
    for (int step = 0; step < 20; step++) {
      changeFile(base.openDirectory("data"), 1000 * seed + step);
      changeFile(model.openDirectory("data"), 1000 * seed + step);
    }
    Map<String, ByteBuffer> original = readFiles(base.openDirectory("data"));
    Disk overlay = new OverlayDisk(base);

    for (int step = 20; step < 80; step++) {
      changeFile(overlay.openDirectory("data"), 1000 * seed + step);
      changeFile(model.openDirectory("data"), 1000 * seed + step);
      assertThat(readFiles(overlay.openDirectory("data")))
          .isEqualTo(readFiles(model.openDirectory("data")));
    }
    overlay.openDirectory("new");

    assertThat(readFiles(base.openDirectory("data"))).isEqualTo(original);
    assertThat(base.listNames()).containsExactly("data");
  }

  private static void changeFile(Disk disk, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    String name = "file-" + random.nextInt(4);
    int choice = random.nextInt(8);
    if (choice == 0) {
      disk.delete(name);
    } else if (choice == 1 && disk.exists(name)) {
      disk.rename(name, "file-" + random.nextInt(4));
    } else {
      try (DiskFile file = disk.openFile(name)) {
        if (choice < 4) {
          file.truncate(random.nextLong(file.getSize() + 1));
        } else {
          byte[] bytes = new byte[1 + random.nextInt(MAX_OFFSET / 2)];
          random.nextBytes(bytes);
          file.write(random.nextInt(MAX_OFFSET), ByteBuffer.wrap(bytes));
        }
      }
    }
  }

  private static Map<String, ByteBuffer> readFiles(Disk disk) {
    Map<String, ByteBuffer> contentsByName = new TreeMap<>();
    for (String name : disk.listNames()) {
      try (MappedFile file = disk.mapFile(name)) {
        contentsByName.put(name, ByteBuffer.wrap(file.getMemory().toArray(JAVA_BYTE)));
      }
    }
    return contentsByName;
  }
}
