package org.nunatak.cli;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.IntStream;

/** Detects arguments in which the JVM has replaced undecodable bytes with U+FFFD. */
final class ArgumentEncoding {
  private ArgumentEncoding() {}

  /** Returns an error message, or empty if {@code arguments} are what the caller has passed. */
  static Optional<String> findError(String[] arguments) {
    Charset charset =
        Charset.forName(System.getProperty("sun.jnu.encoding"), Charset.defaultCharset());
    return IntStream.range(0, arguments.length)
        .filter(index -> arguments[index].indexOf('\ufffd') >= 0)
        .mapToObj(index ->
            "argument %d is not valid in %s, the charset of the locale; convert it, or set LC_ALL"
                .formatted(index + 1, charset))
        .findFirst()
        .filter(_ -> !isCommandLineValid(charset));
  }

  /** Distinguishes an intended U+FFFD from a replacement, if the original bytes are available. */
  private static boolean isCommandLineValid(Charset charset) {
    try {
      charset
          .newDecoder()
          .decode(ByteBuffer.wrap(Files.readAllBytes(Path.of("/proc/self/cmdline"))));
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
