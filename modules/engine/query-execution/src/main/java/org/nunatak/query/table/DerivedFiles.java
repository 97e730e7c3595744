package org.nunatak.query.table;

import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Creates the files of data that a node can derive again. */
public final class DerivedFiles {
  /** Derived data is expendable, so it leaves this share of the disk to the rest. */
  private static final int RESERVED_DISK_DIVISOR = 20;

  private static final long MAX_RESERVED_BYTES = 4L << 30;

  private DerivedFiles() {}

  /** Throws if the disk of {@code directory} has no room for derived data. */
  public static void checkFreeSpace(Path directory) throws IOException {
    if (getSpareBytes(Files.createDirectories(directory)) < 0) {
      throw new IOException("the disk of %s is nearly full".formatted(directory));
    }
  }

  /**
   * Returns the free bytes on the disk of the existing {@code directory} less the reserve, which
   * may be negative.
   */
  public static long getSpareBytes(Path directory) {
    File file = directory.toFile();

    return file.getUsableSpace()
        - Math.min(MAX_RESERVED_BYTES, file.getTotalSpace() / RESERVED_DISK_DIVISOR);
  }

  /** Creates a file that exists until it is closed and unmapped. */
  public static FileChannel createFile(Path directory, String namePrefix) throws IOException {
    return FileChannel.open(
        Files.createTempFile(Files.createDirectories(directory), namePrefix, ".tmp"),
        StandardOpenOption.READ,
        StandardOpenOption.WRITE,
        StandardOpenOption.DELETE_ON_CLOSE);
  }
}
