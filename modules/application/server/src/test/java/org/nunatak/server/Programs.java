package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Runs the third-party programs that the tests use as clients. */
final class Programs {
  private Programs() {}

  /** Returns the executables named {@code name} in the directories of PATH. */
  static Stream<Path> listExecutables(String name) {
    return Stream.of(System.getenv("PATH").split(":", -1))
        .map(directory -> Path.of(directory, name))
        .filter(Files::isExecutable);
  }

  /** Returns an executable, or skips the test if it is not installed. */
  static Path requireExecutable(String name) {
    return listExecutables(name).findFirst().orElseGet(() -> abort(name + " is not installed"));
  }

  /** Returns a Python interpreter that can import {@code modules}, or skips the test. */
  static String requirePython(String modules) throws IOException, InterruptedException {
    for (Path python : listExecutables("python3").toList()) {
      if (new ProcessBuilder(python.toString(), "-c", "import " + modules).start().waitFor() == 0) {
        return python.toString();
      }
    }
    return abort("no python3 has " + modules);
  }

  /** Returns the lines that a command prints; it must succeed. */
  static List<String> runCommand(Map<String, String> environment, String... command)
      throws IOException, InterruptedException {
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().putAll(environment);
    Process process = builder.start();
    List<String> lines = process.inputReader(StandardCharsets.UTF_8).readAllLines();
    assertThat(process.waitFor()).as("exit status of %s", List.of(command)).isZero();
    return lines;
  }
}
