package org.nunatak.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs the launcher and real node processes, as a user does. */
@Timeout(600)
class CommandLineTest {
  @RegisterExtension final ProgramExtension program = new ProgramExtension();

  @Test
  void followsTheQuickStart() throws Exception {
    String script =
        Pattern.compile("(?s)```sh\n(.*?)```")
            .matcher(Files.readString(Path.of("../../../docs/quick-start.md")))
            .results()
            .map(match -> match.group(1))
            .collect(Collectors.joining())
            .replace("cluster start", "cluster start --base-port $PORT --memory 1g")
            .replace("7071", "$((PORT + 1))");

    assertThat(program.runSuccessfully(script))
        .contains(
            "?class\t?n",
            "Committed at",
            "urn:example:egfr,a kinase",
            "Settled",
            "Nodes stopped: 3");
  }

  @Test
  void helpDescribesTheOtherCommands() throws Exception {
    assertThat(program.runSuccessfully("bin/nunatak help")).contains("server", "query");
    assertThat(program.runSuccessfully("bin/nunatak help load")).contains("Usage: nunatak load");
  }

  @Test
  void restartsWipedNodesGrowsAndShrinks() throws Exception {
    program.runSuccessfully(
        """
        bin/nunatak cluster start --nodes 3 --data-dir my-cluster --base-port $PORT --memory 512m
        bin/nunatak update 'INSERT DATA { <urn:s> <urn:p> "α" }'
        kill -9 $(cat my-cluster/node-0.pid)
        rm -r my-cluster/node-0
        bin/nunatak cluster start --nodes 4 --data-dir my-cluster
        """);
    assertThat(
            program.runSuccessfully(
                "bin/nunatak query 'SELECT ?o { ?s ?p ?o FILTER (STRLEN(?o) = 1) }'"))
        .isEqualTo("?o\n\"α\"\n");

    assertThat(
            program.runFailing(
                "bin/nunatak node decommission localhost:$((PORT + 1)) localhost:$((PORT + 2))"))
        .contains("would leave 2 nodes");
    program.runSuccessfully("bin/nunatak node decommission localhost:$PORT");

    assertThat(program.runSuccessfully("bin/nunatak status --endpoint localhost:$((PORT + 3))"))
        .doesNotContain("127.0.0.1:" + program.getBasePort());
    assertThat(
            program.runFailing(
                "bin/nunatak cluster start --data-dir my-cluster --base-port $((PORT + 1))"))
        .contains("cannot change");
  }

  @Test
  void recoversFromOneNodeOfThree() throws Exception {
    program.runSuccessfully(
        """
        bin/nunatak cluster start --nodes 3 --data-dir my-cluster --base-port $PORT --memory 512m
        bin/nunatak update 'INSERT DATA { <urn:s> <urn:p> "kept" }'
        """);
    assertThat(program.runFailing("bin/nunatak recover my-cluster/node-0 --apply"))
        .contains("in use");

    String output =
        program.runSuccessfully(
            """
            bin/nunatak cluster stop --data-dir my-cluster
            rm -r my-cluster/node-1 my-cluster/node-2
            bin/nunatak recover my-cluster/node-0 --write-report node-0.report
            bin/nunatak recover my-cluster/node-0 --reports node-0.report
            bin/nunatak recover my-cluster/node-0 --reports node-0.report --apply
            bin/nunatak cluster start --data-dir my-cluster
            bin/nunatak update 'INSERT DATA { <urn:s> <urn:p> "added" }'
            bin/nunatak query --endpoint localhost:$((PORT + 2)) 'SELECT ?o { ?s ?p ?o } ORDER BY ?o'
            bin/nunatak check
            """);

    assertThat(output).contains("Nothing was changed", "Recovered", "\"added\"\n\"kept\"");
  }

  @Test
  void stopsTheNodesOfARenamedDirectoryButNotOfACopy() throws Exception {
    assertThat(
            program.runSuccessfully(
                """
                bin/nunatak cluster start --nodes 1 --data-dir first --base-port $PORT --memory 512m
                mv first my-cluster
                mkdir copy
                cp my-cluster/node-0.pid copy
                bin/nunatak cluster stop --data-dir copy
                """))
        .endsWith("Nodes stopped: 0\n");
    assertThat(
            program.runFailing(
                """
                mv my-cluster/node-0.pid .
                trap 'mv node-0.pid my-cluster' EXIT
                bin/nunatak cluster stop --data-dir my-cluster
                """))
        .contains("node-0 is in use");
    assertThat(program.runSuccessfully("bin/nunatak cluster stop --data-dir my-cluster"))
        .isEqualTo("Nodes stopped: 1\n");
  }

  @Test
  void securesANodeAndKeepsSecretsOutOfItsLog() throws Exception {
    String log =
        program.runSuccessfully(
            """
            bin/nunatak credentials create secrets
            bin/nunatak cluster start --nodes 1 --data-dir my-cluster --base-port $PORT --memory 512m \\
              --credentials secrets/node --log-level debug --slow-query-threshold 1ms
            export NUNATAK_ENDPOINT=https://localhost:$PORT NUNATAK_CA_FILE=secrets/ca.pem
            printf '\\xef\\xbb\\xbfINSERT DATA {\\r\\n <urn:s> <urn:p> 1 }' > update.ru
            bin/nunatak update --token-file secrets/write.token --file update.ru
            cat my-cluster/node-0.log
            """);

    assertThat(log)
        .contains("logger=slow-query", "user=write")
        .doesNotContain(
            Files.readString(program.getDirectory().resolve("secrets/write.token")).strip());
    String update =
        "bin/nunatak update 'CLEAR ALL' --endpoint https://localhost:$PORT --ca-file secrets/ca.pem";
    assertThat(program.runFailing(update)).contains("HTTP 401");
    assertThat(program.runFailing(update + " --token-file secrets/read.token"))
        .contains("needs the write role");
    assertThat(
            program.runFailing(
                "bin/nunatak server --data-dir my-cluster/node-0 --port $((PORT + 1)) --memory 256m"))
        .contains("in use by another node");
  }

  @Test
  void restrictsAUserToTheGraphsOfARole() throws Exception {
    String environment =
        "export NUNATAK_ENDPOINT=https://localhost:$PORT NUNATAK_CA_FILE=secrets/ca.pem NUNATAK_TOKEN_FILE=secrets/ada.token\n";
    String output =
        program.runSuccessfully(
            environment
                + """
                bin/nunatak credentials create secrets
                bin/nunatak credentials add-user secrets ada --role restricted
                bin/nunatak cluster start --nodes 1 --data-dir my-cluster --base-port $PORT --memory 512m \\
                  --credentials secrets/node
                bin/nunatak roles set team --user ada --write 'urn:own:*' --token-file secrets/admin.token
                bin/nunatak roles list --token-file secrets/admin.token
                echo '<urn:s> <urn:p> 1 .' | bin/nunatak load --format turtle --graph urn:own:1 -
                bin/nunatak export
                """);

    assertThat(output).containsPattern("team +ada +- +urn:own:").contains("<urn:own:1> .");
    assertThat(
            program.runFailing(
                environment
                    + "bin/nunatak roles remove team --token-file secrets/admin.token; bin/nunatak export"))
        .contains("no role gives user ada read access");
  }

  @Test
  void reportsMistakesWithoutStackTraces() throws Exception {
    assertThat(program.runFailing("bin/nunatak query 'ASK {}'"))
        .contains("cannot connect to http://127.0.0.1:" + program.getBasePort());
    assertThat(program.runFailing("bin/nunatak query --file missing.rq"))
        .contains("missing.rq: no such file");
    assertThat(program.runFailing("bin/nunatak qeury")).contains("nunatak query");
    assertThat(program.runFailing("bin/nunatak server --data-dir data --host 0.0.0.0"))
        .contains("refusing to listen");
  }

  @Test
  void refusesUndecodableArgumentsAndKeepsValidOnes() throws Exception {
    startSingleNode();
    Files.writeString(program.getDirectory().resolve("data.nt"), "<urn:s> <urn:p> <urn:o> .\n");

    assertThat(program.runFailing("bin/nunatak load --graph $'urn:\\xe9' data.nt"))
        .contains("argument 3 is not valid in UTF-8");
    assertThat(program.runFailing("bin/nunatak update $'CLEAR GRAPH <urn:\\xe9>'"))
        .contains("argument 2 is not valid in UTF-8");
    assertThat(
            program.runSuccessfully(
                """
                LC_ALL=C bin/nunatak load --graph $'urn:\\xc3\\xa9\\xef\\xbf\\xbd' data.nt >&2
                bin/nunatak query 'SELECT ?g { GRAPH ?g { ?s ?p ?o } }'
                """))
        .isEqualTo("?g\n<urn:é\ufffd>\n");
  }

  @Test
  void failsIfAResultCannotBeWrittenButNotAfterACommit() throws Exception {
    startSingleNode();

    for (String command : List.of("status --json", "status", "check", "--version")) {
      assertThat(program.runFailing("bin/nunatak " + command + " > /dev/full"))
          .contains("cannot write to standard output");
    }
    assertThat(program.runSuccessfully("bin/nunatak update 'CLEAR ALL' 2>&1 > /dev/full"))
        .contains("the command succeeded");
  }

  private void startSingleNode() throws Exception {
    program.runSuccessfully(
        "bin/nunatak cluster start --nodes 1 --data-dir my-cluster --base-port $PORT --memory 512m");
  }

  @Test
  void runsThroughASymbolicLinkFromAnotherDirectory() throws Exception {
    assertThat(
            program.runSuccessfully(
                "mkdir other && cd other && ln -s ../bin/nunatak link && ./link server --help"))
        .contains("--data-dir");
  }
}
