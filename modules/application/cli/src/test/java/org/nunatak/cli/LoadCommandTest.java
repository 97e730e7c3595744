package org.nunatak.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs the load command against real node processes. */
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

  @Test
  void followsTheGuideToANightlyRelease() throws Exception {
    String guide =
        Pattern.compile("(?s)```sh\n(.*?)```")
            .matcher(Files.readString(Path.of("../../../docs/releases.md")))
            .results()
            .map(match -> match.group(1))
            .collect(Collectors.joining())
            .replace("nunatak ", "bin/nunatak ");
    program.runSuccessfully(
        "bin/nunatak cluster start --nodes 1 --data-dir my-cluster --base-port $PORT --memory 768m");

    assertThat(program.runSuccessfully(guide))
        .containsSubsequence(
            "refused",
            "Dry run: 0 added, 100 retracted",
            "0      100        urn:genes",
            "Published load",
            "0 added, 100 retracted",
            "100 added, 0 retracted",
            "Published load");
    String replace = "bin/nunatak load --graph urn:genes --replace ";
    assertThat(program.runFailing(replace + "--max-retracted 100% --assert checks.rq truncated.nt"))
        .contains(
            "1 of 2 assertions are false: line 2 (The release is complete) (HTTP 400); nothing was loaded");
    assertThat(program.runFailing(replace + "--dry-run truncated.nt"))
        .contains("leaves less than half");
    assertThat(
            program.runSuccessfully(
                replace + "--dry-run --patch tuesday.nt | bin/nunatak patch --counts -"))
        .contains("0 added, 100 retracted");
    assertThat(
            program.runSuccessfully(
                """
                head -n 50 monday.nt > first.nt
                %1$s --join night --shard 0/2 --assert checks.rq first.nt & first_pid=$!
                bin/nunatak load --graph urn:genes --join night --shard 1/2 --assert checks.rq tuesday.nt > /dev/null
                wait $first_pid
                bin/nunatak held list
                """
                    .formatted(replace)))
        .contains("50 added, 0 retracted", "No held loads");
  }

  @Test
  void refusesAnEmptyJoinName() throws Exception {
    assertThat(program.runFailing("bin/nunatak load --join '' --shard 0/2 -"))
        .contains("--join is empty");
  }

  @Test
  void concurrentLoadsShareARejectFile() throws Exception {
    // A write of more than a pipe's capacity returns only once its loader is reading.
    program.runSuccessfully(
        """
        bin/nunatak cluster start --nodes 1 --data-dir my-cluster --base-port $PORT --memory 512m
        seq 20000 | sed 's/.*/<urn:s> <urn:p> <urn:o&> ./' > valid.nt
        mkfifo first.nt second.nt
        bin/nunatak load --skip-invalid first.nt & first_pid=$!
        exec 3> first.nt; cat valid.nt >&3
        bin/nunatak load --skip-invalid second.nt 3>&- & second_pid=$!
        exec 4> second.nt; cat valid.nt >&4
        exec 3>&-; wait $first_pid
        test ! -e rejected-lines.txt
        echo oops >&4; exec 4>&-; wait $second_pid
        """);

    assertThat(program.getDirectory().resolve("rejected-lines.txt")).content().endsWith("oops\n");
    assertThat(program.runFailing("bin/nunatak load --skip-invalid --reject-file a/b valid.nt"))
        .contains("--reject-file is 'a/b', which cannot be written");
  }

  @Test
  void replacesOnlyGraphsForWhichTheInputIsComplete() throws Exception {
    String listObjects = "bin/nunatak export | cut -d ' ' -f 3 | sort | xargs";
    program.runSuccessfully(
        """
        bin/nunatak cluster start --nodes 3 --data-dir my-cluster --base-port $PORT --memory 512m
        echo '<u:s> <u:p> <u:a> . <u:g> { <u:s> <u:p> <u:b>, <u:c> } <u:h> { <u:s> <u:p> <u:d> }' > old.trig
        echo '<u:g> { <u:s> <u:p> <u:c>, <u:e> }' > new.trig
        printf '<u:s> <u:p> <u:f> .\\noops\\n' > invalid.nt
        bin/nunatak load old.trig
        """);

    assertThat(program.runFailing("bin/nunatak load --replace new.trig"))
        .contains("no statements for the default graph", "--replace-named-graphs");
    assertThat(program.runFailing("bin/nunatak load --replace --skip-invalid invalid.nt"))
        .contains("1 invalid line(s) were skipped");
    assertThat(program.runSuccessfully("bin/nunatak load --replace-named-graphs new.trig"))
        .contains("Replaced 1 graph(s) that had 2 statements", "Retracted 1 statements");
    assertThat(program.runSuccessfully(listObjects)).isEqualTo("<u:a> <u:c> <u:d> <u:e>\n");
  }

  @Test
  void takesLocalJsonLdContextsAndNamesArchives() throws Exception {
    program.runSuccessfully(
        """
        bin/nunatak cluster start --nodes 3 --data-dir my-cluster --base-port $PORT --memory 512m
        echo '{"@context": {"name": "u:name"}}' > context.json
        echo '{"@context": "https://example.org/?v=1", "name": "x", "nmae": "y"}' > data.jsonld
        tar czf data.tar.gz data.jsonld
        "$JAVA_HOME/bin/jar" cMf data.zip data.jsonld
        """);

    assertThat(program.runFailing("bin/nunatak load data.tar.gz")).contains("a tar archive");
    assertThat(program.runFailing("bin/nunatak load data.zip")).contains("a ZIP archive");
    assertThat(program.runFailing("bin/nunatak load data.jsonld"))
        .contains("--jsonld-context https://example.org/?v=1=FILE");
    assertThat(
            program.runSuccessfully(
                "bin/nunatak load --jsonld-context 'https://example.org/?v=1=context.json' data.jsonld 2>&1"))
        .contains("Loaded 1 statements", "such as \"nmae\", are ignored");
  }
}
