package org.nunatak.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.nunatak.server.settings.Ports;

/**
 * Runs shell commands in a directory that is laid out as a distribution: the real launcher, and a
 * jar whose manifest refers to the classes under test. Stops the cluster {@code my-cluster} at the
 * end.
 */
final class ProgramExtension implements BeforeEachCallback, AfterEachCallback {
  record Result(int exitStatus, String output, String errors) {}

  private Path directory;
  private int basePort;

  @Override
  public void beforeEach(ExtensionContext context) throws IOException {
    directory = Files.createTempDirectory("nunatak test ");
    basePort = Ports.findFreeBasePort(4);
    Files.createDirectories(directory.resolve("bin"));
    for (String script : List.of("bin/nunatak", "bin/find-jdk.sh")) {
      Files.copy(
          Path.of("../../..", script),
          directory.resolve(script),
          StandardCopyOption.COPY_ATTRIBUTES);
    }
    Path jar = Files.createDirectories(directory.resolve("lib/test")).resolve("nunatak.jar");
    Files.writeString(directory.resolve("lib/current"), "test\n");
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().putValue("Manifest-Version", "1.0");
    manifest.getMainAttributes().putValue("Main-Class", Main.class.getName());
    manifest
        .getMainAttributes()
        .putValue(
            "Class-Path",
            Stream.of(System.getProperty("java.class.path").split(":", -1))
                .filter(entry -> !entry.isEmpty())
                .map(entry -> Path.of(entry).toUri().toString())
                .collect(Collectors.joining(" ")));
    new JarOutputStream(Files.newOutputStream(jar), manifest).close();
  }

  @Override
  public void afterEach(ExtensionContext context) throws Exception {
    if (Files.exists(directory.resolve("my-cluster"))) {
      new ProcessCluster(directory.resolve("my-cluster")).stopNodes();
    }
    MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  Path getDirectory() {
    return directory;
  }

  int getBasePort() {
    return basePort;
  }

  /** Runs a script with {@code $PORT} as a free base port, which is also the default endpoint. */
  Result runScript(String script) throws IOException, InterruptedException {
    Path scriptFile = Files.writeString(directory.resolve("script.sh"), script);
    ProcessBuilder builder =
        new ProcessBuilder("bash", "-euo", "pipefail", scriptFile.toString())
            .directory(directory.toFile())
            .redirectOutput(directory.resolve("output").toFile())
            .redirectError(directory.resolve("errors").toFile());
    builder
        .environment()
        .keySet()
        .removeIf(
            name -> name.startsWith("NUNATAK_") || name.startsWith("LC_") || name.equals("LANG"));
    builder
        .environment()
        .putAll(
            Map.of(
                "JAVA_HOME",
                System.getProperty("java.home"),
                "PORT",
                Integer.toString(basePort),
                "NUNATAK_ENDPOINT",
                "http://127.0.0.1:" + basePort));
    int exitStatus = builder.start().waitFor();
    return new Result(
        exitStatus,
        Files.readString(directory.resolve("output")),
        Files.readString(directory.resolve("errors")));
  }

  /** Returns the output of a script that must succeed. */
  String runSuccessfully(String script) throws IOException, InterruptedException {
    Result result = runScript(script);
    assertThat(result.exitStatus())
        .as("%s%n%s%s", script, result.output(), result.errors())
        .isZero();
    return result.output();
  }

  /** Returns the error message of a script that must fail. */
  String runFailing(String script) throws IOException, InterruptedException {
    Result result = runScript(script);
    assertThat(result.exitStatus()).as(script).isNotZero();
    assertThat(result.errors()).startsWith("nunatak: ").doesNotContain("\tat ");
    return result.errors();
  }
}
