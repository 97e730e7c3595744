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

  /** Exceeds the 2 MiB below which a follower refuses the entries that a new leader must commit. */
  static final int VOTE_RESERVE_BYTES = 4 << 20;

  private static final int BLOCK_BYTES = 1 << 20;

  private BallastFile() {}

  public static Path getPath(DataDirectory directory) {
    return directory.getScratchPath("ballast");
  }

  /** Returns a second, small ballast, which only the write of a vote releases. */
  public static Path getVoteReservePath(DataDirectory directory) {
    return directory.getScratchPath("vote-reserve");
  }

  /** Creates the vote reserve, if {@code usableBytes} is ample. Never deletes it. */
  public static void createVoteReserve(Path path, long usableBytes) {
    if (usableBytes > 2 * BYTE_COUNT) {
      tryCreateFile(path, VOTE_RESERVE_BYTES);
    }
  }

  /**
   * Deletes the file if {@code usableBytes} is less than its size, or creates it if that is ample.
   */
  public static void updateFile(Path path, long usableBytes) throws IOException {
    if (usableBytes < BYTE_COUNT) {
      Files.deleteIfExists(path);
    } else if (usableBytes > 2 * Heartbeat.RESERVED_DISK_BYTES) {
      tryCreateFile(path, BYTE_COUNT);
    }
  }

  private static void tryCreateFile(Path path, int byteCount) {
    if (path.toFile().length() < byteCount) {
      try {
        createFile(path, byteCount);
      } catch (IOException failure) {
        // The usable bytes show neither a lack of inodes nor a quota.
        var _ = path.toFile().delete();
        LoggerFactory.getLogger(BallastFile.class)
            .warn("Starting without the ballast {}: {}", path, failure.toString());
      }
    }
  }

  private static void createFile(Path path, int byteCount) throws IOException {
    Files.createDirectories(path.getParent());
    // A compressing file system stores no zeros.
    byte[] block = new byte[BLOCK_BYTES];
    new SplittableRandom(0).nextBytes(block);
    try (OutputStream output = Files.newOutputStream(path)) {
      for (int offset = 0; offset < byteCount; offset += BLOCK_BYTES) {
        output.write(block);
      }
    }
  }
}
