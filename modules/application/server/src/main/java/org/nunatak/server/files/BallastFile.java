package org.nunatak.server.files;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.nunatak.protocol.Heartbeat;

/** Holds disk space that a node releases when it runs or starts on a full disk. */
public final class BallastFile {
  static final int BYTE_COUNT = 32 << 20;
  private static final int BLOCK_BYTES = 1 << 20;

  private BallastFile() {}

  public static Path getPath(DataDirectory directory) {
    return directory.getScratchPath("ballast");
  }

  /**
   * Deletes the file if {@code usableBytes} is less than its size, or creates it if that is ample.
   */
  public static void updateFile(Path path, long usableBytes) throws IOException {
    if (usableBytes < BYTE_COUNT) {
      Files.deleteIfExists(path);
    } else if (usableBytes > 2 * Heartbeat.RESERVED_DISK_BYTES
        && path.toFile().length() < BYTE_COUNT) {
      Files.createDirectories(path.getParent());
      // A compressing file system stores no zeros.
      byte[] block = new byte[BLOCK_BYTES];
      new SplittableRandom(0).nextBytes(block);
      try (OutputStream output = Files.newOutputStream(path)) {
        for (int offset = 0; offset < BYTE_COUNT; offset += BLOCK_BYTES) {
          output.write(block);
        }
      }
    }
  }
}
