package org.nunatak.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A command tells the truth about its change after a signal, and if its output fails. */
@Timeout(300)
@EnabledOnOs(OS.LINUX)
class CommandOutcomeTest {
  @RegisterExtension final ProgramExtension program = new ProgramExtension();

  @BeforeEach
  void startNode() throws Exception {
    program.runSuccessfully(
        "bin/nunatak cluster start --nodes 1 --data-dir my-cluster --base-port $PORT --memory 512m");
  }

  @Test
  void aFailingOutputFailsOnlyCommandsWithoutAChange() throws Exception {
    program.runSuccessfully(
        """
        bin/nunatak snapshot create nightly >/dev/full
        bin/nunatak snapshot drop nightly >/dev/full
        bin/nunatak backup backups >/dev/full
        """);

    assertThat(program.runFailing("bin/nunatak update --dry-run 'CLEAR ALL' >/dev/full"))
        .contains("the output is incomplete");
    assertThat(program.runFailing("bin/nunatak backup --list backups >/dev/full"))
        .contains("the output is incomplete");
  }

  @Test
  void aSignalJustAfterTheEndOfAPipeAppliesNothing() throws Exception {
    // A write of more than a pipe's capacity returns only once the command is reading.
    String script =
        """
        seq 20000 | sed 's/.*/%s<urn:s> <urn:p> <urn:o&> ./' >rows
        rm -f pipe; mkfifo pipe
        bin/nunatak %s <pipe & command_pid=$!
        cat rows >pipe; kill -TERM $command_pid; wait $command_pid
        """;

    assertThat(program.runFailing(script.formatted("A ", "patch -")))
        .contains("interrupted. Nothing was applied.");
    for (String command : List.of("load -", "load --format ntriples /dev/stdin")) {
      assertThat(program.runFailing(script.formatted("", command)))
          .contains("interrupted. Nothing was loaded.");
    }
    String updateScript =
        """
        (seq 20000 | sed 's/.*/# a comment/'; echo 'INSERT DATA { <urn:s> <urn:p> 1 }') >rows
        bin/nunatak update --file /dev/stdin <pipe & command_pid=$!
        cat rows >pipe; kill -TERM $command_pid; wait $command_pid
        """;
    assertThat(program.runFailing(updateScript)).contains("interrupted. Nothing was applied.");
    assertThat(program.runSuccessfully("bin/nunatak export")).isEmpty();
  }

  @Test
  void aClosedStandardInputIsAnError() throws Exception {
    assertThat(program.runFailing("bin/nunatak patch - <&-"))
        .contains("Bad file descriptor", "Nothing was applied.");
  }

  @Test
  void aNodeRefusesTheLoadRequestsOfAnotherCluster() throws Exception {
    assertThat(
            program.runSuccessfully(
                "curl -s -w '%{http_code}' -H 'Nunatak-Cluster: 0' -H 'Content-Type: application/octet-stream' -d '' $NUNATAK_ENDPOINT/load/nodes"))
        .contains("and the load to another")
        .endsWith("421");
  }

  @Test
  void aNodeRefusesTermIdsFromALoaderThatNamesNoCluster() throws Exception {
    for (String method : List.of("retract", "quads")) {
      assertThat(
              program.runSuccessfully(
                  "curl -s -H 'Content-Type: application/octet-stream' -d '' $NUNATAK_ENDPOINT/load/"
                      + method))
          .contains("needs the header Nunatak-Cluster");
    }
  }
}
