package org.nunatak.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Sends the timestamps of an old cluster to the node processes that replace it. */
@Timeout(600)
class AbandonedHistoryTest {
  private static final String START_COMMAND =
      "bin/nunatak cluster start --data-dir my-cluster --base-port $PORT --memory 512m --nodes ";
  private static final String STOP_COMMAND = "bin/nunatak cluster stop --data-dir my-cluster; ";
  private static final String RECOVER_COMMAND = "bin/nunatak recover my-cluster/node-0 --apply; ";

  @RegisterExtension final ProgramExtension program = new ProgramExtension();

  @Test
  void aRestoredClusterRefusesTheTimestampsOfItsSourceAndOfOtherRestores() throws Exception {
    program.runSuccessfully(START_COMMAND + 1);
    List<Long> sourceTimestamps = insertStatements(0, 5);
    program.runSuccessfully("bin/nunatak backup backups");
    sourceTimestamps.addAll(insertStatements(5, 10));
    List<Long> abandonedTimestamps = new ArrayList<>(sourceTimestamps);

    for (int nodeCount : List.of(2, 1)) {
      program.runSuccessfully(
          STOP_COMMAND
              + "rm -r my-cluster; "
              + START_COMMAND
              + nodeCount
              + "; bin/nunatak restore backups");
      List<Long> timestamps = insertStatements(1000, 1100);

      assertThat(timestamps.getFirst()).isBetween(sourceTimestamps.getLast(), 1L << 53);
      assertRefused(abandonedTimestamps);
      abandonedTimestamps.addAll(timestamps.subList(45, 55));
    }
    program.runSuccessfully(STOP_COMMAND + START_COMMAND + 1);
    assertRefused(sourceTimestamps);
    assertAllRoutesAgreeOnTimestamps();
  }

  @Test
  void aRecoveredClusterAcceptsOnlyTheKeptTimestamps() throws Exception {
    program.runSuccessfully(START_COMMAND + 1);
    long keptTimestamp = insertStatements(0, 5).getLast();
    program.runSuccessfully(STOP_COMMAND + "cp -a my-cluster survivor; " + START_COMMAND + 1);
    List<Long> abandonedTimestamps = insertStatements(5, 10);

    for (int recoveryCount = 0; recoveryCount < 2; recoveryCount++) {
      program.runSuccessfully(
          STOP_COMMAND
              + "rm -r my-cluster; cp -a survivor my-cluster; "
              + RECOVER_COMMAND
              + START_COMMAND
              + 1);
      List<Long> timestamps = insertStatements(1000, 1030);

      assertRefused(abandonedTimestamps);
      assertThat(sendRequest("GET", "/export", "snapshot", keptTimestamp)).hasLineCount(5);
      assertThat(sendRequest("GET", "/changes", "after", keptTimestamp))
          .startsWith("H timestamp " + timestamps.getFirst());
      abandonedTimestamps.addAll(timestamps.subList(10, 15));
    }
    assertAllRoutesAgreeOnTimestamps();
  }

  @Test
  void anEmptiedClusterRefusesItsEarlierTimestamps() throws Exception {
    program.runSuccessfully(START_COMMAND + 1);
    List<Long> abandonedTimestamps = insertStatements(0, 5);
    program.runSuccessfully(STOP_COMMAND + "rm -r my-cluster; " + START_COMMAND + 1);
    insertStatements(1000, 1030);
    assertRefused(abandonedTimestamps);
  }

  private void assertRefused(List<Long> timestamps) throws IOException {
    for (long timestamp : timestamps) {
      assertRefused(timestamp);
    }
  }

  private void assertRefused(long timestamp) throws IOException {
    String value = Long.toString(timestamp);
    for (NodeClient.Request request :
        List.of(
            createRequest("GET", "/sparql")
                .addParameter("query", "ASK { ?s ?p ?o }")
                .addParameter("snapshot", value),
            createUpdate("DELETE WHERE { ?s ?p ?o }").addParameter("snapshot", value),
            createUpdate("INSERT DATA { <urn:s> <urn:p> 0 }").addParameter("snapshot", value),
            createRequest("GET", "/data").addParameter("snapshot", value),
            createRequest("GET", "/data")
                .addParameter("default", true)
                .addParameter("snapshot", value),
            createRequest("DELETE", "/data")
                .addParameter("default", true)
                .addParameter("snapshot", value),
            createRequest("GET", "/export").addParameter("snapshot", value),
            createRequest("POST", "/check").addParameter("snapshot", value),
            createRequest("GET", "/changes").addParameter("after", value),
            createRequest("GET", "/changes")
                .addParameter("after", "0")
                .addParameter("snapshot", value),
            createRequest("POST", "/revert").addParameter("all", true).addParameter("to", value))) {
      assertThatThrownBy(request::sendForText)
          .hasMessageFindingMatch("snapshot " + value + " is (of a history|newer than)");
    }
  }

  private void assertAllRoutesAgreeOnTimestamps() throws Exception {
    long timestamp = insertStatements(7777, 7778).getFirst();
    assertThat(sendRequest("GET", "/export", "snapshot", timestamp)).contains("7777");
    assertThat(sendRequest("GET", "/export", "snapshot", timestamp - 1)).doesNotContain("7777");
    assertThat(sendRequest("POST", "/check", "snapshot", timestamp))
        .contains(Long.toString(timestamp));
    String patch = sendRequest("GET", "/changes", "after", timestamp - 1);
    assertThat(patch).startsWith("H timestamp " + timestamp);

    // Each command prints one timestamp, which must be close to that of the last commit.
    String time = patch.replaceAll("(?s).*H time \"([^\"]+).*", "$1");
    for (String command :
        List.of(
            "echo '<urn:a> <urn:b> <urn:c> .' | bin/nunatak load --format ntriples -",
            "bin/nunatak backup later-backups",
            "bin/nunatak status",
            "bin/nunatak export --snapshot " + time,
            "bin/nunatak revert --all --to " + (timestamp - 1))) {
      String output = program.runSuccessfully(command + " 2>&1");
      assertThat(Long.parseLong(output.replaceAll("(?s).*snapshot ([0-9]+).*", "$1")))
          .as(command)
          .isBetween(timestamp, timestamp + 10_000);
    }
    assertThat(createRequest("GET", "/export").sendForText()).doesNotContain("7777", "urn:a");
  }

  /** Commits one statement for each value in [firstValue, endValue), and returns the timestamps. */
  private List<Long> insertStatements(int firstValue, int endValue) throws IOException {
    List<Long> timestamps = new ArrayList<>();
    for (int value = firstValue; value < endValue; value++) {
      try (NodeClient.Response response =
          createUpdate("INSERT DATA { <urn:s> <urn:p> %d }".formatted(value)).send()) {
        timestamps.add(Long.parseLong(response.getHeader("Nunatak-Snapshot")));
      }
    }
    return timestamps;
  }

  private String sendRequest(String method, String path, String parameterName, long timestamp)
      throws IOException {
    return createRequest(method, path)
        .addParameter(parameterName, Long.toString(timestamp))
        .sendForText();
  }

  private NodeClient.Request createUpdate(String text) throws IOException {
    return createRequest("POST", "/update")
        .setBody("application/sparql-update", text.getBytes(StandardCharsets.UTF_8));
  }

  private NodeClient.Request createRequest(String method, String path) throws IOException {
    return NodeClient.create("127.0.0.1:" + program.getBasePort(), null, null)
        .createRequest(method, path);
  }
}
