package org.nunatak.cli;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The filters that {@code commits} and {@code changes} share; a picocli mixin. */
final class HistoryOptions {
  @Mixin private GraphOptions graphs = new GraphOptions();

  @Option(
      names = "--through",
      paramLabel = "T",
      description =
          "The last timestamp to include, a time or a name (default: the current snapshot).")
  private @Nullable String through;

  @Option(
      names = "--subject",
      paramLabel = "IRI",
      description = "Only this subject; _:label is a blank node.")
  private @Nullable String subject;

  @Option(names = "--predicate", paramLabel = "IRI", description = "Only this predicate.")
  private @Nullable String predicateIri;

  @Option(
      names = "--committed-by",
      paramLabel = "USER",
      description = "Only the commits of this user.")
  private @Nullable String user;

  boolean hasEnd() {
    return through != null;
  }

  NodeClient.Request addParameters(NodeClient.Request request) {
    return graphs
        .addParameters(request)
        .addParameter("snapshot", through)
        .addParameter("subject", subject)
        .addParameter("predicate", predicateIri)
        .addParameter("user", user);
  }
}
