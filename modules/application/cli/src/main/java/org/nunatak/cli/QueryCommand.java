package org.nunatak.cli;

import com.google.common.base.Throwables;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.SocketTimeoutException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.nunatak.server.http.HttpExchange;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Sends one query and streams its result. */
@Command(description = "Runs a SPARQL query at one snapshot and prints the result.")
final class QueryCommand implements Callable<Integer> {
  /** A result format, as an {@code Accept} header that also covers the other query forms. */
  enum Format {
    TSV("text/tab-separated-values, text/turtle;q=0.5"),
    CSV("text/csv"),
    JSON("application/sparql-results+json, application/ld+json;q=0.5"),
    XML("application/sparql-results+xml, application/rdf+xml;q=0.5"),
    TURTLE("text/turtle"),
    NTRIPLES("application/n-triples"),
    JSONLD("application/ld+json");

    private final String acceptHeader;

    Format(String acceptHeader) {
      this.acceptHeader = acceptHeader;
    }
  }

  @Mixin private SparqlOptions options = new SparqlOptions();

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description =
          "tsv, csv, json, xml, turtle, ntriples or jsonld (default: tsv, and turtle for graphs).")
  private Format format = Format.TSV;

  @Option(names = "--explain", description = "Prints the plan instead of running the query.")
  private boolean explain;

  @Option(
      names = "--analyze",
      description = "Runs the query and prints the plan with actual rows and times.")
  private boolean analyze;

  @Option(
      names = "--inference",
      description =
          "Also matches the statements that the RDFS and OWL axioms of all readable graphs imply.")
  private boolean usesInference;

  @Option(
      names = "--held",
      paramLabel = "ID",
      description = "Reads as if this held load of yours were published.")
  private @Nullable Long heldLoadId;

  @Override
  public Integer call() throws IOException {
    NodeClient.Request request =
        options
            .createRequest("/sparql", "application/sparql-query")
            .addParameter("explain", analyze ? "analyze" : explain ? "plan" : null)
            .addParameter("inference", usesInference ? "true" : null)
            .addParameter("held", heldLoadId)
            .setHeader("Accept", format.acceptHeader);
    try (NodeClient.Response response = request.send()) {
      if (heldLoadId != null) {
        response.requireHeader(HttpExchange.PREVIEW_HEADER);
      } else if (!explain && !analyze) {
        response.requireSnapshot();
      }
      copyResult(response.getBody(), new FileOutputStream(FileDescriptor.out));
    }
    return 0;
  }

  private static void copyResult(InputStream result, OutputStream output) throws IOException {
    byte[] buffer = new byte[64 << 10];
    byte lastByte = '\n';
    for (int byteCount; (byteCount = readResult(result, buffer)) > 0; ) {
      output.write(buffer, 0, byteCount);
      lastByte = buffer[byteCount - 1];
    }
    if (lastByte != '\n') {
      output.write('\n');
    }
  }

  private static int readResult(InputStream result, byte[] buffer) {
    try {
      return result.read(buffer);
    } catch (SocketTimeoutException e) {
      throw new CommandException("the result is incomplete: " + e.getMessage());
    } catch (IOException e) {
      throw new CommandException(
          "the result is incomplete: the query failed or timed out, and the node's log says why ("
              + Throwables.getRootCause(e).getMessage()
              + ")");
    }
  }
}
