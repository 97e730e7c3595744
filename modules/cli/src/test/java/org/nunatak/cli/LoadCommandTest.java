package org.nunatak.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs the load command against a real node process. */
@Timeout(600)
class LoadCommandTest {
  @RegisterExtension final ProgramExtension program = new ProgramExtension();

  @Test
  void namesAnErrorInLineOneMillionAndSkipsItOnRequest() throws Exception {
    String countStatements = "bin/nunatak query 'SELECT (COUNT(*) AS ?n) { ?s ?p ?o }'";
    program.runSuccessfully(
        """
        bin/nunatak cluster start --nodes 1 --data-dir my-cluster --base-port $PORT --memory 512m
        seq 999999 | sed 's/.*/<urn:s> <urn:p> <urn:o&> ./' > data.nt
        echo '<urn:s> <urn:p> oops .' >> data.nt
        """);

    assertThat(program.runFailing("bin/nunatak load data.nt"))
        .contains("data.nt, line 1000000, column 17: expected");
    assertThat(program.runSuccessfully(countStatements)).containsPattern("\\b0\\b");

    assertThat(program.runSuccessfully("gzip -1 < data.nt | bin/nunatak load --skip-invalid -"))
        .contains("Loaded 999,999 statements", "Skipped 1 invalid line");
    assertThat(program.runSuccessfully(countStatements)).contains("999999");
    assertThat(Files.readString(program.getDirectory().resolve("rejected-lines.txt")))
        .endsWith("<urn:s> <urn:p> oops .\n");
  }
}
