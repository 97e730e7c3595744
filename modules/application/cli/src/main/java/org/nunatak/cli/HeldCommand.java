package org.nunatak.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.nunatak.server.HeldLoadReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Manages held loads. */
@Command(description = "Lists, checks, publishes and aborts the loads of 'load --hold'.")
final class HeldCommand {
  /** What a publication checks. */
  static final class CheckOptions {
    @Parameters(paramLabel = "ID", description = "The held load.")
    private long loadId;

    @Option(
        names = "--assert",
        paramLabel = "FILE",
        description = "ASK queries that must be true, besides those that the load was held with.")
    private @Nullable Path assertionFile;

    @Option(
        names = "--rebase",
        description =
            "Overwrites the edits that the replaced graphs have had since the load read them.")
    private boolean mayRebase;
  }

  @Command(name = "list", description = "Lists your held loads, or all for an administrator.")
  void listLoads(@Mixin EndpointOptions endpoint) throws IOException {
    HeldLoadReport.Listing listing =
        endpoint
            .createClient()
            .createRequest("GET", "/held")
            .sendForJson(HeldLoadReport.Listing.class);
    TextTable table = new TextTable("ID", "USER", "EXPIRES", "REPLACED GRAPHS", "MESSAGE");
    for (HeldLoadReport load : listing.loads()) {
      table.addRow(
          load.id(),
          load.user(),
          load.expires(),
          load.replacedGraphCount(),
          load.dryRun() ? "(dry run)" : load.message());
    }
    System.out.print(
        listing.loads().isEmpty() ? "No held loads\n" : table.formatRows().stripLeading());
  }

  @Command(
      name = "changes",
      description = "Prints how many statements a load would add and retract in each graph.")
  void printChanges(
      @Mixin EndpointOptions endpoint,
      @Parameters(paramLabel = "ID", description = "The held load.") long loadId,
      @Option(names = "--patch", description = "Prints the changes themselves, as an RDF Patch.")
          boolean printsPatch)
      throws IOException {
    new HeldLoadClient(endpoint.createClient(), loadId).printChanges("Load " + loadId, printsPatch);
  }

  @Command(
      name = "check",
      description = "Tests a load for conflicts and runs its assertions. It stays held.")
  void checkLoad(@Mixin EndpointOptions endpoint, @Mixin CheckOptions options) throws IOException {
    NodeClient client = endpoint.createClient();
    new HeldLoadClient(client, options.loadId)
        .checkLoad(HeldLoadClient.readAssertions(client, options.assertionFile), options.mayRebase);
    System.out.println("Load " + options.loadId + " passes its checks");
  }

  @Command(
      name = "publish",
      description = "Commits a load if it passes its checks. Otherwise it stays held.")
  void publishLoad(
      @Mixin EndpointOptions endpoint, @Mixin CheckOptions options, @Mixin MessageOption message)
      throws IOException {
    NodeClient client = endpoint.createClient();
    System.out.println(
        new HeldLoadClient(client, options.loadId)
            .publishLoad(
                HeldLoadClient.readAssertions(client, options.assertionFile),
                options.mayRebase,
                message));
  }

  @Command(name = "abort", description = "Discards a load.")
  void abortLoad(
      @Mixin EndpointOptions endpoint,
      @Parameters(paramLabel = "ID", description = "The held load.") long loadId)
      throws IOException {
    new HeldLoadClient(endpoint.createClient(), loadId).abortLoad();
    System.out.println("Aborted load " + loadId);
  }
}
