package org.nunatak.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(300)
class ShapeCommandsTest {
  @RegisterExtension final ProgramExtension program = new ProgramExtension();

  @Test
  void refusesViolatingLoadsAndReportsOnStoredData() throws Exception {
    Files.writeString(
        program.getDirectory().resolve("shapes.trig"),
        """
        PREFIX sh: <http://www.w3.org/ns/shacl#>
        <u:shapes> { [] sh:targetObjectsOf <u:sponsor>; sh:class <u:Agent> }
        <u:other> { <u:trial> <u:sponsor> <u:unknown> }
        """);
    assertThat(
            program.runSuccessfully(
                """
                bin/nunatak cluster start --nodes 1 --data-dir my-cluster --base-port $PORT --memory 512m
                bin/nunatak load shapes.trig
                bin/nunatak shapes bind u:shapes --graph default
                bin/nunatak shapes list
                echo '<u:trial> <u:sponsor> <u:acme> .' > trial.ttl
                echo '<u:acme> a <u:Agent> .' > agent.ttl
                """))
        .containsPattern("u:shapes +default +no");
    assertThat(program.runFailing("bin/nunatak load trial.ttl"))
        .contains("sh:focusNode <u:acme>", "nothing was loaded");
    assertThat(
            program.runSuccessfully("bin/nunatak load trial.ttl agent.ttl; bin/nunatak validate"))
        .contains("sh:conforms true");
    assertThat(
            program.runFailing(
                "bin/nunatak validate --shapes u:shapes --graph u:other > report.ttl"))
        .contains("1 result");
  }
}
