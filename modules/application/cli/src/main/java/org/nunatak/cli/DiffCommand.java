package org.nunatak.cli;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.nunatak.load.parse.PatchParser;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prints the net change between two snapshots. */
@Command(description = "Prints the net change between two snapshots as RDF Patch.")
final class DiffCommand implements Callable<Integer> {
  @Mixin private EndpointOptions endpoint = new EndpointOptions();
  @Mixin private GraphOptions graphs = new GraphOptions();

  @Parameters(
      index = "0",
      paramLabel = "FROM",
      description = "A name, a timestamp, or a time such as 2027-01-31T09:30:00Z.")
  private String fromSnapshot = "";

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "TO",
      description = "Likewise; may be the earlier one (default: the current snapshot).")
  private @Nullable String toSnapshot;

  @Option(
      names = "--subject",
      paramLabel = "IRI",
      description = "Only this subject; _:label is a blank node.")
  private @Nullable String subject;

  @Option(names = "--predicate", paramLabel = "IRI", description = "Only this predicate.")
  private @Nullable String predicateIri;

  @Override
  public Integer call() throws IOException {
    try (NodeClient.Response response =
        graphs
            .addParameters(endpoint.createClient().createRequest("GET", "/diff"))
            .addParameter("from", fromSnapshot)
            .addParameter("to", toSnapshot)
            .addParameter("subject", subject)
            .addParameter("predicate", predicateIri)
            .send()) {
      response.requireMediaType(PatchParser.MEDIA_TYPE);
      // Unlike System.out, this stream reports a full disk or a closed pipe.
      response.getBody().transferTo(new FileOutputStream(FileDescriptor.out));
    }
    return 0;
  }
}
