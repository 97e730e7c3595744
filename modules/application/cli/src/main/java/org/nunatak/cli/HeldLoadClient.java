package org.nunatak.cli;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.change.ChangeReport;
import org.nunatak.server.files.TextFiles;
import org.nunatak.server.http.Json;

/** The requests about one held load. */
record HeldLoadClient(NodeClient client, long loadId) {
  /**
   * Reads a file of assertions, and has a node check their syntax. Returns an empty text without a
   * file.
   */
  static String readAssertions(NodeClient client, @Nullable Path file) throws IOException {
    if (file == null) {
      return "";
    }
    String text = TextFiles.readText(file);
    setAssertions(client.createRequest("POST", "/held/check"), text).sendForText();
    return text;
  }

  static NodeClient.Request setAssertions(NodeClient.Request request, String assertions) {
    return request.setBody("application/sparql-query", assertions.getBytes(StandardCharsets.UTF_8));
  }

  private NodeClient.Request createRequest(String method, String path) {
    return client.createRequest(method, path).addParameter("load", loadId);
  }

  void printChanges(String heading, boolean printsPatch) throws IOException {
    NodeClient.Request request = createRequest("GET", "/held/changes");
    if (printsPatch) {
      ChangeOutput.printPatch(request);
    } else {
      System.out.println(
          ChangeOutput.formatCounts(heading, request.sendForJson(ChangeReport.class)));
    }
  }

  void checkLoad(String assertions, boolean mayRebase) throws IOException {
    setAssertions(createRequest("POST", "/held/check"), assertions)
        .addParameter("rebase", mayRebase)
        .sendForText();
  }

  /** Returns the report of the commit. */
  String publishLoad(String assertions, boolean mayRebase, MessageOption message) {
    NodeClient.Request request =
        message
            .addHeader(setAssertions(createRequest("POST", "/held/publish"), assertions))
            .addParameter("rebase", mayRebase)
            .addParameter("counts", true);
    return WriteRequests.sendWrite(
        () -> {
          try (NodeClient.Response response = request.send()) {
            String heading =
                "Published load %d at snapshot %s".formatted(loadId, response.requireSnapshot());
            return response.getHeader("Content-Type") == null
                ? heading
                : ChangeOutput.formatCounts(
                    heading, Json.MAPPER.readValue(response.getBody(), ChangeReport.class));
          }
        },
        "Repeat 'nunatak held publish %d': a load is published at most once.".formatted(loadId));
  }

  void abortLoad() {
    WriteRequests.sendWrite(
        createRequest("DELETE", "/held"), "Check the output of 'nunatak held list'.");
  }

  /**
   * Aborts the load, and says what has become of it, or returns null if it is published. Does not
   * fail.
   */
  @Nullable String discardLoad() {
    try {
      createRequest("DELETE", "/held").sendForText();
    } catch (IOException | CommandException failure) {
      int status = failure instanceof CommandException refusal ? refusal.getHttpStatus() : 0;
      if (status == HttpURLConnection.HTTP_CONFLICT) {
        return null;
      }
      if (status != HttpURLConnection.HTTP_NOT_FOUND) {
        return "load %d could not be aborted (%s); see 'nunatak held list'"
            .formatted(loadId, failure.getMessage());
      }
    }
    return LoadCommand.NOT_LOADED;
  }
}
