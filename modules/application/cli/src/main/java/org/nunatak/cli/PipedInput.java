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

  private boolean hasEnded;

  PipedInput(InputStream input) {
    super(input);
  }

  /** Opens {@code file}, or standard input for "-". */
  static InputStream openFile(Path file) throws IOException {
    if (file.toString().equals("-")) {
      return openStandardInput();
    }
    if (Files.isDirectory(file)) {
      throw new IOException(file + " is a directory, expected a file");
    }
    return guardUnlessRegular(file, Files.newInputStream(file));
  }

  static InputStream openStandardInput() {
    StandardInput.enlargePipe();
    return guardUnlessRegular(Path.of("/dev/stdin"), new FileInputStream(FileDescriptor.in));
  }

  private static InputStream guardUnlessRegular(Path file, InputStream input) {
    return Files.isRegularFile(file) ? input : new PipedInput(input);
  }

  @Override
  public int read() throws IOException {
    return checkEnd(in.read());
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    return checkEnd(in.read(target, offset, length));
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
