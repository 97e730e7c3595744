package org.nunatak.cli;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.DurableFiles;

/**
 * Appends skipped lines to a file that other loads may share. It creates the file with the first
 * line, so that there is no empty one to delete.
 */
final class RejectFile extends OutputStream {
  private final Path path;
  private @Nullable FileOutputStream output;

  /** Throws if {@code path} is not writable, so that a load does not fail for that at its end. */
  RejectFile(Path path) {
    this.path = path;
    Path directory = path.toAbsolutePath().resolveSibling(".");
    boolean isWritable =
        Files.exists(path)
            ? Files.isWritable(path) && !Files.isDirectory(path)
            : Files.isWritable(directory) && Files.isDirectory(directory);
    if (!isWritable) {
      throw new CommandException("--reject-file is '%s', which cannot be written".formatted(path));
    }
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value});
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) throws IOException {
    if (length > 0) {
      if (output == null) {
        output = new FileOutputStream(path.toFile(), /* append= */ true);
      }
      output.write(bytes, offset, length);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    if (output != null) {
      output.close();
      DurableFiles.syncFile(path);
    }
  }
}
