package org.nunatak.verification.fault;

import java.io.IOException;
import java.nio.charset.StandardCharsets;

/** Runs operating system utilities. */
final class SystemCommands {
  private SystemCommands() {}

  /** Runs a command to completion, and throws if its exit status is not 0. */
  static void runCommand(String input, String... command) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    try (var writer = process.outputWriter(StandardCharsets.UTF_8)) {
      writer.write(input);
    }
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException(String.join(" ", command) + " failed: " + output.strip());
    }
  }
}
