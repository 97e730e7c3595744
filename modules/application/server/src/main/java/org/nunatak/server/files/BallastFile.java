package org.nunatak.server.files;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.nunatak.protocol.Heartbeat;
import org.slf4j.LoggerFactory;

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
      try {
        createFile(path);
      } catch (IOException failure) {
        // The usable bytes show neither a lack of inodes nor a quota.
        var _ = path.toFile().delete();
        LoggerFactory.getLogger(BallastFile.class)
            .warn("Starting without a ballast: {}", failure.toString());
      }
    }
  }

  private static void createFile(Path path) throws IOException {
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
