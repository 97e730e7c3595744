package org.nunatak.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The token of a command. Another process may renew its file meanwhile. Thread-safe. */
final class AccessToken {
  private static final Pattern SYNTAX = Pattern.compile("[!-~]+");

  private final @Nullable Path file;
  private volatile String lastValue;

  private AccessToken(String value, @Nullable Path file) {
    if (!SYNTAX.matcher(value).matches()) {
      throw new CommandException("the access token must be one line of printable ASCII");
    }
    this.file = file;
    lastValue = value;
  }

  static AccessToken createConstant(String value) {
    return new AccessToken(value, null);
  }

  /** A pipe is read only once. */
  static AccessToken readFile(Path file) throws IOException {
    return new AccessToken(Files.readString(file).strip(), Files.isRegularFile(file) ? file : null);
  }

  /** Returns the current token, or the last one while its file is empty or unreadable. */
  String readValue() {
    if (file != null) {
      try {
        String value = Files.readString(file).strip();
        if (SYNTAX.matcher(value).matches()) {
          lastValue = value;
        }
      } catch (IOException _) {
        // A renewal may delete the file before it writes the next one.
      }
    }
    return lastValue;
  }
}
