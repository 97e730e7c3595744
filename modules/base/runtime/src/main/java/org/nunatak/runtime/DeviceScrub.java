package org.nunatak.runtime;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Implements {@link Disk#scrubDevice} with direct reads, which leave the page cache as it is. */
final class DeviceScrub {
  private static final Logger LOGGER = LoggerFactory.getLogger(DeviceScrub.class);

  /** The bytes that are compared at once. */
  static final int CHUNK_BYTES = 1 << 20;

  /** The texts of EIO in glibc and in musl. */
  private static final Set<String> READ_ERROR_MESSAGES = Set.of("Input/output error", "I/O error");

  private static final AtomicBoolean HAS_WARNED = new AtomicBoolean();

  private DeviceScrub() {}

  static void scrubRange(Path path, long startOffset, long endOffset, SyncMonitor syncMonitor) {
    try (Arena arena = Arena.ofConfined()) {
      ByteBuffer buffer = allocateBuffer(arena, path);
      scrubRange(
          path, startOffset, endOffset, syncMonitor, offset -> readChunk(path, offset, buffer));
    }
  }

  /** Returns once the device has answered a read of the start of {@code path}, if that exists. */
  static void readFirstChunk(Path path) {
    try (Arena arena = Arena.ofConfined()) {
      var _ = readChunk(path, 0, allocateBuffer(arena, path));
    }
  }

  /** The JDK aligns direct reads to the block size, which is 4 MiB on CephFS. */
  private static ByteBuffer allocateBuffer(Arena arena, Path path) {
    long byteCount = CHUNK_BYTES;
    try {
      byteCount = Math.max(byteCount, Long.highestOneBit(Files.getFileStore(path).getBlockSize()));
    } catch (IOException _) {
      // The read reports it.
    }
    return arena.allocate(byteCount, byteCount).asByteBuffer();
  }

  /** {@code deviceReader} is like {@link #readChunk}. */
  static void scrubRange(
      Path path,
      long startOffset,
      long endOffset,
      SyncMonitor syncMonitor,
      LongFunction<Optional<ByteBuffer>> deviceReader) {
    ByteBuffer cached = ByteBuffer.allocate((int) Math.min(CHUNK_BYTES, endOffset - startOffset));
    try (DiskFile file = new ChannelFile(path, Set.of(StandardOpenOption.READ), syncMonitor)) {
      for (long offset = startOffset; offset < endOffset; offset += cached.limit()) {
        file.read(
            offset,
            cached
                .clear()
                .limit((int) Math.min(CHUNK_BYTES - offset % CHUNK_BYTES, endOffset - offset)));
        if (isDamaged(deviceReader, offset, cached.rewind())) {
          LOGGER.error(
              "{} is damaged on the device within {} bytes from offset {}; writing them again from the page cache",
              path,
              cached.limit(),
              offset);
          rewriteBytes(path, offset, cached.duplicate(), syncMonitor);
          if (isDamaged(deviceReader, offset, cached)) {
            throw new CorruptDataException(
                "the device does not keep the bytes of %s from offset %d".formatted(path, offset));
          }
        }
      }
    }
  }

  private static boolean isDamaged(
      LongFunction<Optional<ByteBuffer>> deviceReader, long offset, ByteBuffer expected) {
    int index = (int) (offset % CHUNK_BYTES);
    return deviceReader
        .apply(offset - index)
        .filter(chunk ->
            chunk.limit() < index + expected.limit()
                || !chunk.slice(index, expected.limit()).equals(expected))
        .isPresent();
  }

  /** Returns the readable bytes of the chunk at {@code offset}, or empty without direct I/O. */
  static Optional<ByteBuffer> readChunk(Path path, long offset, ByteBuffer buffer) {
    try (FileChannel channel =
        FileChannel.open(path, StandardOpenOption.READ, findDirectOption())) {
      int index = (int) (offset % buffer.capacity());
      channel.read(buffer.clear(), offset - index);
      return Optional.of(
          buffer.slice(index, Math.clamp(buffer.position() - index, 0, CHUNK_BYTES)));
    } catch (IOException | ReflectiveOperationException | UnsupportedOperationException failure) {
      // Only the message tells EIO from EINVAL, by which a file system refuses direct I/O.
      if (READ_ERROR_MESSAGES.contains(String.valueOf(failure.getMessage()))) {
        return Optional.of(buffer.limit(0));
      }
      if (!(failure instanceof NoSuchFileException) && !HAS_WARNED.getAndSet(true)) {
        LOGGER.warn("cannot read {} past the page cache: {}", path, failure.toString());
      }
      return Optional.empty();
    }
  }

  /** Naming the constant in the source causes a compiler warning that cannot be suppressed. */
  private static OpenOption findDirectOption() throws ReflectiveOperationException {
    return (OpenOption)
        requireNonNull(
            Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null));
  }

  private static void rewriteBytes(
      Path path, long offset, ByteBuffer bytes, SyncMonitor syncMonitor) {
    try (DiskFile file = new ChannelFile(path, Set.of(StandardOpenOption.WRITE), syncMonitor)) {
      file.write(offset, bytes);
      file.sync();
    } catch (UncheckedIOException failure) {
      throw new CorruptDataException(
          "cannot repair %s from offset %d: %s".formatted(path, offset, failure.getMessage()),
          failure);
    }
  }
}
