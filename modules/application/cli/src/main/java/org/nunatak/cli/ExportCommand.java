package org.nunatak.cli;

import static java.util.Objects.requireNonNull;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.DurableFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Exports all statements. */
@Command(description = "Writes all statements at one snapshot as N-Quads.")
final class ExportCommand implements Callable<Integer> {
  @Mixin private EndpointOptions endpoint = new EndpointOptions();

  @Option(
      names = "--snapshot",
      paramLabel = "T",
      description =
          "The snapshot to export: a name, a timestamp, or a time such as 2027-01-31T09:30:00Z (default: the current one).")
  private @Nullable String snapshot;

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description =
          "Appears only when it is complete; compressed if it ends in .gz (default: standard output). A shared location gets many .nq.gz files.")
  private @Nullable String output;

  @Mixin private JobOptions job = new JobOptions();

  @Mixin private GraphOptions graphs = new GraphOptions();

  @Override
  public Integer call() throws IOException {
    if (job.isShared(Objects.requireNonNullElse(output, ""))) {
      if (output == null) {
        throw new CommandException("--shared needs --output");
      }
      NodeClient client = endpoint.createClient();
      job.runJob(
          client,
          graphs
              .addParameters(JobOptions.createRequest(client, "export", output))
              .addParameter("snapshot", snapshot));
      return 0;
    }
    Path file = output == null || output.equals("-") ? null : Main.parsePath(output);
    NodeClient.Request request =
        graphs
            .addParameters(endpoint.createClient().createRequest("GET", "/export"))
            .addParameter("snapshot", snapshot);
    try (NodeClient.Response response = request.send()) {
      String timestamp = response.requireSnapshot();
      response.requireMediaType("application/n-quads");
      if (file == null) {
        // Unlike System.out, this stream reports a full disk or a closed pipe.
        response.getBody().transferTo(new FileOutputStream(FileDescriptor.out));
      } else {
        writeFile(response, file);
      }
      System.err.println("Exported snapshot " + timestamp);
    }
    return 0;
  }

  private static void writeFile(NodeClient.Response response, Path file) throws IOException {
    if (Files.exists(file) && !Files.isRegularFile(file)) {
      throw new CommandException("--output " + file + " is not a regular file");
    }
    if (file.toString().matches("(?i).*\\.(bz2|bzip2|zst|zstd|xz)")) {
      throw new CommandException(
          "--output "
              + file
              + " names a compression other than .gz; pipe standard output into its program");
    }
    boolean isReplacement = Files.exists(file);
    Path target = resolveLinks(file);
    Path partialFile = Path.of(target + "." + ProcessHandle.current().pid() + ".partial");
    boolean isCompressed = file.toString().matches("(?is).*\\.(gz|gzip)");
    // A signal runs no finally block.
    partialFile.toFile().deleteOnExit();
    try {
      try (OutputStream fileOutput = Files.newOutputStream(partialFile);
          OutputStream output =
              isCompressed ? new GZIPOutputStream(fileOutput, 1 << 16) : fileOutput) {
        if (isReplacement) {
          copyOwnerAndMode(target, partialFile);
        }
        response.getBody().transferTo(output);
      }
      DurableFiles.replaceFile(partialFile, target);
    } finally {
      Files.deleteIfExists(partialFile);
    }
  }

  /** Like {@link Path#toRealPath}, but the last link may name a file that does not exist. */
  private static Path resolveLinks(Path file) throws IOException {
    Path target = file.toAbsolutePath();
    while (Files.isSymbolicLink(target)) {
      // Neither holds for a cycle, or for a link that the kernel does not let this user follow.
      if (!Files.exists(target) && !Files.notExists(target)) {
        throw new CommandException("--output " + file + " is a link that cannot be followed");
      }
      Path directory = requireNonNull(target.getParent()).toRealPath();
      if (directory.startsWith("/proc")) {
        throw new CommandException(
            "--output " + file + " is a file descriptor; omit --output for standard output");
      }
      target = directory.resolve(Files.readSymbolicLink(target));
    }
    return target;
  }

  private static void copyOwnerAndMode(Path source, Path target) throws IOException {
    new OwnerPreservingDisk(requireNonNull(target.getParent()), source)
        .assignOwner(target.getFileName().toString());
    try {
      Files.setAttribute(
          target, "unix:gid", Files.getAttribute(source, "unix:gid"), LinkOption.NOFOLLOW_LINKS);
    } catch (FileSystemException _) {
      // Only root and the members of a group may assign it.
    }
    Files.setPosixFilePermissions(target, Files.getPosixFilePermissions(source));
  }
}
