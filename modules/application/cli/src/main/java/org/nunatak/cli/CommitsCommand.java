package org.nunatak.cli;

import com.google.common.base.Strings;
import java.io.IOException;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.nunatak.admin.CommitList;
import org.nunatak.server.http.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints the list of commits. */
@Command(description = "Lists commits with their time, user, counts and message, the newest first.")
final class CommitsCommand implements Callable<Integer> {
  @Mixin private EndpointOptions endpoint = new EndpointOptions();
  @Mixin private HistoryOptions filters = new HistoryOptions();

  @Option(
      names = "--after",
      paramLabel = "T",
      description =
          "Only commits after this timestamp, name, or time such as 2027-01-31T09:30:00Z (default: the start of the history).")
  private @Nullable String after;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "The most commits to list, up to 10000 (default: 20).")
  private int limit = 20;

  @Option(names = "--json", description = "Prints the node's response instead of a table.")
  private boolean printsJson;

  @Override
  public Integer call() throws IOException {
    CommitList list =
        filters
            .addParameters(endpoint.createClient().createRequest("GET", "/commits"))
            .addParameter("after", after)
            .addParameter("limit", limit)
            .sendForJson(CommitList.class);
    if (printsJson) {
      System.out.println(Json.MAPPER.writeValueAsString(list));
      return 0;
    }
    TextTable table = new TextTable("COMMIT", "TIME", "USER", "ADDED", "RETRACTED", "MESSAGE");
    for (CommitList.Commit commit : list.commits()) {
      table.addRow(
          commit.timestamp(),
          Objects.requireNonNullElse(commit.time(), "?"),
          Objects.requireNonNullElse(commit.user(), "?"),
          String.format(Locale.ROOT, "%,d", commit.addedCount()),
          String.format(Locale.ROOT, "%,d", commit.retractedCount()),
          Strings.nullToEmpty(commit.message()));
    }
    System.out.print(table.formatRows().stripLeading());
    System.out.flush();
    if (list.commits().size() == limit) {
      System.err.println(
          "For earlier commits, add --through " + (list.commits().getLast().timestamp() - 1));
    } else if (after == null) {
      System.err.println(
          "The history starts after timestamp "
              + list.after()
              + (list.archived()
                  ? ", with the archive."
                  : ". Only an archive keeps it for longer than retention."));
    }
    return 0;
  }
}
