package org.nunatak.cli;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.nunatak.server.files.TextFiles;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options that {@code query} and {@code update} share. */
final class SparqlOptions {
  @Parameters(arity = "0..1", paramLabel = "TEXT", description = "The request in SPARQL.")
  private @Nullable String text;

  @Option(
      names = "--file",
      paramLabel = "FILE",
      description = "Reads the request from a UTF-8 file; - is standard input.")
  private @Nullable Path file;

  @Option(
      names = "--snapshot",
      paramLabel = "T",
      description =
          "The snapshot that a query reads, or that an update is based on. A query also takes a name, or a time such as 2027-01-31T09:30:00Z.")
  private @Nullable String snapshot;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "The deadline (default: the node's request-timeout).")
  private @Nullable Double timeoutSeconds;

  @Option(
      names = "--union-graph",
      negatable = true,
      description =
          "Whether the default graph is the union of all graphs (default: the node's union-graph).")
  private @Nullable Boolean unionGraph;

  @Mixin private EndpointOptions endpoint = new EndpointOptions();

  NodeClient.Request createRequest(String path, String mediaType) throws IOException {
    return endpoint
        .createClient()
        .createRequest("POST", path)
        .addParameter("snapshot", snapshot)
        .addParameter("union-graph", unionGraph)
        .addParameter("timeout", timeoutSeconds)
        .setBody(mediaType, readText(path.equals("/update")).getBytes(StandardCharsets.UTF_8));
  }

  private String readText(boolean isWrite) throws IOException {
    if (text != null && file == null) {
      return text;
    }
    if (text != null || file == null) {
      throw new CommandException("expected either TEXT or --file FILE");
    }
    boolean isStandardInput = file.toString().equals("-");
    if (!isWrite) {
      return isStandardInput
          ? TextFiles.decodeText(System.in.readAllBytes(), "standard input")
          : TextFiles.readText(file);
    }
    try (InputStream input = PipedInput.openFile(file)) {
      return TextFiles.decodeText(
          input.readAllBytes(), isStandardInput ? "standard input" : file.toString());
    }
  }
}
