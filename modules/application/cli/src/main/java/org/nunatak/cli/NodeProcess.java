package org.nunatak.cli;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Longs;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The files and the process of node {@code index} of a local cluster. */
record NodeProcess(Path clusterDirectory, int index) {

  private static final int LOG_TAIL_BYTES = 2000;

  Path getDataDirectory() {
    return clusterDirectory.resolve("node-" + index);
  }

  Path getLogFile() {
    return clusterDirectory.resolve("node-" + index + ".log");
  }

  /** Returns the running process, unless the recorded ID is stale or now belongs to another. */
  Optional<ProcessHandle> findProcess() throws IOException {
    if (!Files.exists(getPidFile())) {
      return Optional.empty();
    }
    Optional<ProcessHandle> process =
        Optional.ofNullable(Longs.tryParse(Files.readString(getPidFile()).strip()))
            .flatMap(ProcessHandle::of);
    return process.isPresent() && isRunning(process.get()) ? process : Optional.empty();
  }

  /** Unlike {@link ProcessHandle#isAlive}, this is false for a process that nobody has reaped. */
  boolean isRunning(ProcessHandle process) throws IOException {
    String commandLine = process.info().commandLine().orElse("");
    return listMarkerOptions().stream().anyMatch(option -> commandLine.contains(option + " "));
  }

  /**
   * The nodes stay in one session, since Linux compares thread priorities only within a session.
   */
  Process startProcess(List<String> jvmOptions, List<String> serverArguments) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    // The markers come first, because the JDK truncates the command lines that it reports.
    command.addAll(listMarkerOptions());
    command.addAll(jvmOptions);
    command.addAll(JvmOptions.listAdditionalOptions());
    command.addAll(
        List.of("-cp", System.getProperty("java.class.path"), Main.class.getName(), "server"));
    command.addAll(serverArguments);
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(getLogFile().toFile()));
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
    Process process = builder.start();
    Files.writeString(getPidFile(), process.pid() + "\n");
    return process;
  }

  void deletePidFile() throws IOException {
    Files.deleteIfExists(getPidFile());
  }

  String readLogTail() throws IOException {
    long offset = Math.max(0, Files.size(getLogFile()) - LOG_TAIL_BYTES);
    List<String> lines =
        MoreFiles.asByteSource(getLogFile())
            .slice(offset, LOG_TAIL_BYTES)
            .asCharSource(StandardCharsets.UTF_8)
            .readLines();
    return String.join("\n", lines.subList(Math.max(0, lines.size() - 5), lines.size()));
  }

  private Path getPidFile() {
    return clusterDirectory.resolve("node-" + index + ".pid");
  }

  /**
   * Identifies the directory by its path, and by its inode, which a rename keeps and a copy does
   * not. Checksums stand for both, so that the markers are ASCII in any locale.
   */
  private List<String> listMarkerOptions() throws IOException {
    Object fileKey = Files.readAttributes(clusterDirectory, BasicFileAttributes.class).fileKey();
    return List.of(
        "-Dnunatak.node=%08x-%d".formatted(clusterDirectory.toString().hashCode(), index),
        "-Dnunatak.inode=%08x-%d".formatted(String.valueOf(fileKey).hashCode(), index));
  }
}
