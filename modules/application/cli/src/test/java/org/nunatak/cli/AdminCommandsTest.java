package org.nunatak.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs the administrative commands against real node processes. */
@Timeout(600)
class AdminCommandsTest {
  @RegisterExtension final ProgramExtension program = new ProgramExtension();

  @Test
  void exportsFollowsBacksUpAndRestores() throws Exception {
    program.runSuccessfully(
        """
        bin/nunatak cluster start --nodes 1 --data-dir my-cluster --base-port $PORT --memory 512m --max-request-size 1k
        bin/nunatak update 'INSERT DATA { _:a <urn:p> "α\\n" . GRAPH <urn:g> { <urn:s> <urn:p> 1 } }'
        bin/nunatak backup backups
        bin/nunatak export --output first.nq.gz 2> message
        bin/nunatak update 'DELETE WHERE { GRAPH ?g { ?s ?p ?o } }; INSERT DATA { <urn:s> <urn:p> "b" }'
        bin/nunatak backup backups
        bin/nunatak export > second.nq
        """);
    assertThat(program.runSuccessfully("bin/nunatak changes --after $(grep -o '[0-9]*$' message)"))
        .contains(
            "TX .\n",
            "A <urn:s> <urn:p> \"b\" .\n",
            "D <urn:s> <urn:p> \"1\"^^<http://www.w3.org/2001/XMLSchema#integer> <urn:g> .\n")
        .doesNotContain("α");
    assertThat(
            program.runSuccessfully(
                """
                bin/nunatak changes --follow --after 0 > feed 2> position &
                until grep -q '"b"' feed; do sleep 0.1; done
                kill $!
                wait $! || cat position
                """))
        .matches("Complete through timestamp [0-9]+\n");
    assertThat(program.runFailing("bin/nunatak restore backups")).contains("has statements");
    assertThatThrownBy(() ->
            NodeClient.create("127.0.0.1:" + program.getBasePort(), null, null)
                .createRequest("POST", "/restore")
                .setHeader("Idempotency-Key", "1")
                .sendForText())
        .hasMessageContaining("/restore takes no Idempotency-Key");
    assertThat(program.runFailing("bin/nunatak restore backups --backup 3"))
        .contains("backup 3 is missing");
    assertThat(
            program.runSuccessfully(
                """
                bin/nunatak snapshot create first --snapshot $(grep -o '[0-9]*$' message)
                bin/nunatak snapshot list
                bin/nunatak diff first --default-graph
                bin/nunatak snapshot drop first
                """))
        .contains(
            "Created first",
            "SIZE\nfirst ",
            "TX .\nA <urn:s> <urn:p> \"b\" .\nTC .\n",
            "Dropped first");
    assertThat(program.runFailing("bin/nunatak diff first"))
        .contains("no snapshot is named 'first'");
    assertThat(program.runFailing("bin/nunatak restore absent")).contains("holds no backup");

    program.runSuccessfully(
        """
        bin/nunatak cluster stop --data-dir my-cluster
        rm -r my-cluster
        bin/nunatak cluster start --nodes 2 --data-dir my-cluster --base-port $PORT --memory 512m
        cp -r backups damaged
        truncate -s 20 damaged/2/*.data
        """);
    assertThat(program.runFailing("bin/nunatak restore damaged")).contains(".data is truncated");
    assertThat(program.runSuccessfully("curl -s $NUNATAK_ENDPOINT/jobs")).contains("\"failed\"");
    assertThat(
            program.runSuccessfully(
                """
                bin/nunatak restore backups
                bin/nunatak export | cmp - second.nq
                bin/nunatak check
                """))
        .contains("Restored backup 2: 2 statements", "OK: ");
    assertThat(program.runSuccessfully("bin/nunatak load first.nq.gz"))
        .contains("Loaded 2 statements");
    // The restored cluster has the term IDs of the backup.
    assertThat(program.runSuccessfully("bin/nunatak restore backups --backup 1 --graph urn:g"))
        .contains("Restored backup 1: 1 statements");
  }

  @Test
  void restoresLongLiteralsWithTheMemoryThatLoadedThem() throws Exception {
    String sequence = "ACGT".repeat(2_000_000);
    try (Writer writer = Files.newBufferedWriter(program.getDirectory().resolve("long.nt"))) {
      for (int index = 0; index < 40; index++) {
        writer.write("<urn:s> <urn:p> \"%d%s\" .\n".formatted(index, sequence));
      }
    }
    assertThat(
            program.runSuccessfully(
                """
                bin/nunatak cluster start --nodes 1 --data-dir my-cluster --base-port $PORT --memory 700m
                bin/nunatak load long.nt
                bin/nunatak backup backups
                bin/nunatak cluster stop --data-dir my-cluster
                rm -r my-cluster
                bin/nunatak cluster start --nodes 1 --data-dir my-cluster --base-port $PORT --memory 700m
                bin/nunatak restore backups
                """))
        .contains("Restored backup 1: 40 statements");
  }

  /** Earlier releases stored such terms with the memory that restores them here. */
  @Test
  void restoresAndExportsTermsAboveAnEighthOfTheHeap() throws Exception {
    assertThat(
            program.runSuccessfully(
                """
                for index in 1 2 3 4; do
                  echo "<urn:s:$index> <urn:p>" '"'"$(seq -s ' ' $index 2150000)"'" .'
                done > long.nt
                bin/nunatak cluster start --nodes 1 --data-dir my-cluster --base-port $PORT --memory 1g
                bin/nunatak load long.nt
                bin/nunatak backup backups
                bin/nunatak cluster stop --data-dir my-cluster
                rm -r my-cluster
                bin/nunatak cluster start --nodes 1 --data-dir my-cluster --base-port $PORT --memory 256m --cores 2
                bin/nunatak restore backups
                bin/nunatak export | LC_ALL=C sort | cmp - long.nt
                """))
        .contains("Restored backup 1: 4 statements");

    program.runSuccessfully(
        """
        bin/nunatak update 'DROP ALL'
        bin/nunatak load long.nt
        bin/nunatak export | LC_ALL=C sort | cmp - long.nt
        sed '1s/2150000/2150001/' long.nt > new.nt
        """);
    assertThat(program.runFailing("bin/nunatak load new.nt")).contains("exceeds the limit");
  }

  @Test
  void syncsEachFileThatItReportsAsWritten() throws Exception {
    program.runSuccessfully(
        """
        bin/nunatak cluster start --nodes 1 --data-dir my-cluster --base-port $PORT --memory 512m
        mkdir exports
        """);
    assertThat(listSyncedNames("export --output exports/all.nq"))
        .satisfiesExactly(
            name -> assertThat(name).startsWith("all.nq."),
            name -> assertThat(name).isEqualTo("exports"));
    assertThat(listSyncedNames("generate --triples 1000 --output exports/generated.nt"))
        .containsExactly("generated.nt", "exports");
    assertThat(listSyncedNames("credentials create secrets")).contains("secrets", "node");
  }

  /** Runs a command, and returns the names of the files and directories that it syncs, in order. */
  private List<String> listSyncedNames(String arguments) throws Exception {
    program.runSuccessfully(
        "JAVA_TOOL_OPTIONS=-XX:StartFlightRecording:filename=syncs.jfr,+jdk.FileForce#threshold=0ms"
            + " bin/nunatak "
            + arguments);
    return RecordingFile.readAllEvents(program.getDirectory().resolve("syncs.jfr")).stream()
        .filter(event -> event.getEventType().getName().equals("jdk.FileForce"))
        .sorted(Comparator.comparing(RecordedEvent::getStartTime))
        .map(event -> Path.of(event.getString("path")).getFileName().toString())
        .toList();
  }

  @Test
  void undoesAReplacementFromASnapshotOrABackup() throws Exception {
    String listObjects = "bin/nunatak export | cut -d ' ' -f 3 | sort | xargs";
    program.runSuccessfully(
        """
        bin/nunatak cluster start --nodes 3 --data-dir my-cluster --base-port $PORT --memory 512m
        echo '<u:s> <u:p> <u:a> . <u:g> { <u:s> <u:p> <u:kept>, <u:old> }' > good.trig
        echo '<u:s> <u:p> <u:b> . <u:g> { <u:s> <u:p> <u:kept>, <u:new> } <u:h> { <u:s> <u:p> <u:c> }' > bad.trig
        bin/nunatak load good.trig | grep -o '[0-9]*$' > good
        bin/nunatak backup backups
        bin/nunatak load --replace-named-graphs bad.trig | grep -o 'snapshot [0-9]*' | cut -c 10- > bad
        """);
    assertThat(program.runSuccessfully("bin/nunatak changes --after $(cat good)"))
        .contains("D <u:s> <u:p> <u:old>", "A <u:s> <u:p> <u:new>")
        .doesNotContain("<u:kept>");

    assertThat(program.runFailing("bin/nunatak revert --to $(cat good)")).contains("--all");
    assertThat(program.runSuccessfully("bin/nunatak revert --to $(cat good) --graph u:g"))
        .contains("added 1 and retracted 1");
    assertThat(program.runSuccessfully(listObjects))
        .isEqualTo("<u:a> <u:b> <u:c> <u:kept> <u:old>\n");
    program.runSuccessfully("bin/nunatak revert --to $(cat bad) --all");
    assertThat(program.runSuccessfully(listObjects))
        .isEqualTo("<u:a> <u:b> <u:c> <u:kept> <u:new>\n");

    assertThat(program.runFailing("bin/nunatak restore backups --graph u:h"))
        .contains("graph u:h has no statements in the backup");
    program.runSuccessfully(
        "bin/nunatak restore backups --graph u:g --default-graph; bin/nunatak check");
    assertThat(program.runSuccessfully(listObjects)).isEqualTo("<u:a> <u:c> <u:kept> <u:old>\n");

    assertThat(program.runSuccessfully("bin/nunatak backup --list backups"))
        .containsPattern(", at 2\\S+Z by \\(anonymous\\)");
    program.runSuccessfully("bin/nunatak update 'DROP GRAPH <u:g>'; bin/nunatak check");
    assertThat(
            program.runSuccessfully(
                "grep -h logger=audit my-cluster/node-*.log | sed 's/ user=\"(anonymous)\" snapshot=[0-9]*//'"))
        .contains(
            "action=load statements=3 ",
            "action=backup bytes=",
            "added=1 retracted=1 graphs=u:g",
            "action=restore statements=3 ",
            "action=check statements=4 problems=0",
            "action=update added=0 retracted=2 cleared_graphs=u:g");
  }
}
