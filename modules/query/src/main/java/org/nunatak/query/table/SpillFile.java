package org.nunatak.query.table;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.nunatak.runtime.StoreException;

/** A mapped, zero-filled, unlinked file. Closing the arena returns its disk space. */
record SpillFile(Arena arena, MemorySegment memory) {
  /** Spilling stops while this much disk space remains, which commits need. */
  private static final long RESERVED_DISK_BYTES = 1L << 30;

  @SuppressWarnings("MustBeClosedChecker") // QueryMemory closes the arena.
  static SpillFile createFile(Path directory, long byteCount) {
    try {
      Files.createDirectories(directory);
      long usableByteCount = Files.getFileStore(directory).getUsableSpace();
      if (usableByteCount - byteCount < RESERVED_DISK_BYTES) {
        throw new StoreException(
            StoreException.Code.LIMIT_EXCEEDED,
            "the query needs %d more bytes of spill space, and the disk has %d usable bytes"
                .formatted(byteCount, usableByteCount));
      }
      try (FileChannel channel =
          FileChannel.open(
              Files.createTempFile(directory, "query", ".spill"),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE)) {
        Arena arena = Arena.ofShared();
        return new SpillFile(
            arena, channel.map(FileChannel.MapMode.READ_WRITE, 0, byteCount, arena));
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot create a spill file in " + directory, e);
    }
  }
}
