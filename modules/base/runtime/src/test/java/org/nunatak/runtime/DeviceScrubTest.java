package org.nunatak.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.StringReader;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Optional;
import java.util.Properties;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The file stands for the page cache, and its modification time shows whether it was written. */
class DeviceScrubTest {
  private static final FileTime INITIAL_TIME = FileTime.fromMillis(0);
  private static final Path IO_STATISTICS = Path.of("/proc/thread-self/io");
  private static final int BYTE_COUNT = 2 * DeviceScrub.CHUNK_BYTES + 123;

  private final byte[] contents = new byte[BYTE_COUNT];
  private Path path;

  @BeforeEach
  void createFile(@TempDir Path directory) throws IOException {
    new Random(1).nextBytes(contents);
    path =
        Files.setLastModifiedTime(Files.write(directory.resolve("file"), contents), INITIAL_TIME);
  }

  @ParameterizedTest
  @ValueSource(ints = {7, DeviceScrub.CHUNK_BYTES - 1, DeviceScrub.CHUNK_BYTES, BYTE_COUNT - 1})
  void writesDamagedBytesAgain(int damagedOffset) {
    scrubFile(damagedOffset, this::wasWritten);

    assertThat(wasWritten()).isTrue();
    assertThat(path).hasBinaryContent(contents);
  }

  @Test
  void failsIfTheDamageStays() {
    assertThatThrownBy(() -> scrubFile(100, () -> false)).isInstanceOf(CorruptDataException.class);
  }

  @Test
  void readsTheDeviceUnderCachedPages() throws IOException {
    assumeTrue(
        Files.exists(IO_STATISTICS)
            && Set.of("ext4", "xfs").contains(Files.getFileStore(path).type()));
    long initialByteCount = countDeviceBytes();

    new FileDisk(path.getParent()).scrubDevice("file", 7, BYTE_COUNT);

    assertThat(countDeviceBytes() - initialByteCount).isGreaterThanOrEqualTo(BYTE_COUNT);
    assertThat(wasWritten()).isFalse();
  }

  private static long countDeviceBytes() throws IOException {
    Properties statistics = new Properties();
    statistics.load(new StringReader(Files.readString(IO_STATISTICS)));
    return Long.parseLong(statistics.getProperty("read_bytes"));
  }

  private void scrubFile(int damagedOffset, BooleanSupplier isRepaired) {
    byte[] damaged = contents.clone();
    damaged[damagedOffset] ^= 1;
    DeviceScrub.scrubRange(
        path,
        7,
        BYTE_COUNT,
        new SyncMonitor(System::nanoTime),
        offset ->
            Optional.of(
                ByteBuffer.wrap(isRepaired.getAsBoolean() ? contents : damaged)
                    .position((int) offset)
                    .slice()));
  }

  private boolean wasWritten() {
    return !IoOperation.run(() -> Files.getLastModifiedTime(path)).equals(INITIAL_TIME);
  }

  @Test
  void readsAChunkWithinALargerBlock(@TempDir Path blockDirectory) throws IOException {
    byte[] contents = new byte[BYTE_COUNT];
    new Random(1).nextBytes(contents);
    Path path = Files.write(blockDirectory.resolve("blocks"), contents);
    try (Arena arena = Arena.ofConfined()) {
      ByteBuffer buffer = arena.allocate(4 << 20, 4 << 20).asByteBuffer();
      for (int offset = 0; offset < BYTE_COUNT; offset += DeviceScrub.CHUNK_BYTES) {
        Optional<ByteBuffer> chunk = DeviceScrub.readChunk(path, offset, buffer);
        assumeTrue(chunk.isPresent(), "the file system has no direct I/O");
        assertThat(chunk)
            .contains(
                ByteBuffer.wrap(
                    contents, offset, Math.min(DeviceScrub.CHUNK_BYTES, BYTE_COUNT - offset)));
      }
    }
  }
}
