package org.nunatak.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.nunatak.runtime.StandardInput;

/**
 * The input of a write, from a pipe. Ctrl-C also ends the program that writes to the pipe, so the
 * end of the input counts only if no signal follows it.
 */
final class PipedInput extends FilterInputStream {
  /** The JVM needs milliseconds to pass a signal to its shutdown hooks, more on busy cores. */
  private static final Duration SIGNAL_DELAY = Duration.ofMillis(300);

  /**
   * Standard input gets a larger pipe after this many bytes. Earlier, a writer could end, and its
   * script send a signal, before the command is able to report the outcome.
   */
  private static final long LARGE_INPUT_BYTES = 4 << 20;

  private long bytesBeforeEnlargement;
  private boolean hasEnded;

  PipedInput(InputStream input) {
    this(input, Long.MAX_VALUE);
  }

  private PipedInput(InputStream input, long bytesBeforeEnlargement) {
    super(input);
    this.bytesBeforeEnlargement = bytesBeforeEnlargement;
  }

  /** Opens {@code file}, or standard input for "-". */
  static InputStream openFile(Path file) throws IOException {
    if (file.toString().equals("-")) {
      return openStandardInput();
    }
    if (Files.isDirectory(file)) {
      throw new IOException(file + " is a directory, expected a file");
    }
    return guardUnlessRegular(file, Files.newInputStream(file), Long.MAX_VALUE);
  }

  static InputStream openStandardInput() {
    return guardUnlessRegular(
        Path.of("/dev/stdin"), new FileInputStream(FileDescriptor.in), LARGE_INPUT_BYTES);
  }

  private static InputStream guardUnlessRegular(
      Path file, InputStream input, long bytesBeforeEnlargement) {
    return Files.isRegularFile(file) ? input : new PipedInput(input, bytesBeforeEnlargement);
  }

  @Override
  public int read() throws IOException {
    return checkEnd(in.read());
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    int byteCount = checkEnd(in.read(target, offset, length));
    bytesBeforeEnlargement -= Math.max(0, byteCount);
    if (bytesBeforeEnlargement <= 0) {
      bytesBeforeEnlargement = Long.MAX_VALUE;
      StandardInput.enlargePipe();
    }
    return byteCount;
  }

  private int checkEnd(int result) {
    if (result < 0 && !hasEnded) {
      Uninterruptibles.sleepUninterruptibly(SIGNAL_DELAY);
      CommandOutcome.checkNotStopping();
      hasEnded = true;
    }
    return result;
  }
}
