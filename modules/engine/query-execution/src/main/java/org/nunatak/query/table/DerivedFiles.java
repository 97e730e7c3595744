package org.nunatak.query.table;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Creates the files of data that a node can derive again. */
public final class DerivedFiles {
  private DerivedFiles() {}

  /** Creates a file that exists until it is closed and unmapped. */
  public static FileChannel createFile(Path directory, String namePrefix) throws IOException {
    return FileChannel.open(
        Files.createTempFile(Files.createDirectories(directory), namePrefix, ".tmp"),
        StandardOpenOption.READ,
        StandardOpenOption.WRITE,
        StandardOpenOption.DELETE_ON_CLOSE);
  }
}
