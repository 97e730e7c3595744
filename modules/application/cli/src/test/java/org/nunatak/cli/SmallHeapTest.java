package org.nunatak.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Sends requests whose data exceeds the heap of real node processes, which must keep running. */
@Timeout(600)
class SmallHeapTest {
  @RegisterExtension final ProgramExtension program = new ProgramExtension();

  @Test
  void readsBackLongLiteralsFromOtherNodes() throws Exception {
    startCluster(2);
    // The longest literals are just below the limit of a load.
    loadLiterals(1000, 200_000, 5_500_000);
    assertThat(
            program
                .runSuccessfully(
                    """
                    query() { bin/nunatak query --format csv "$1" | tail -n +2 | tr -d '\\r'; }
                    query 'SELECT * { ?s ?p ?o }' | wc -l
                    query 'SELECT (UCASE(?o) AS ?text) { ?s ?p ?o }' | wc -l
                    query 'SELECT (SUM(STRLEN(?o)) AS ?length) { ?s ?p ?o }'
                    query 'SELECT ?s { ?s ?p ?o } ORDER BY DESC(?o) OFFSET 997'
                    query 'SELECT (SUBSTR(MAX(?o), 1, 4) AS ?start) { ?s ?p ?o }'
                    bin/nunatak export | wc -l
                    bin/nunatak changes --after 0 | grep -c '^A '
                    bin/nunatak check > /dev/null
                    """)
                .lines())
        .containsExactly(
            "1000", "1000", "221200000", "urn:s:2", "urn:s:1", "urn:s:0", "0999", "1000", "1000");
  }

  @Test
  void refusesExpressionThatHoldsManyLongStrings() throws Exception {
    startCluster(1);
    loadLiterals(1, 0, 4_000_000);
    String sum =
        IntStream.range(0, 80)
            .mapToObj("STRLEN(CONCAT(?o, '%d'))"::formatted)
            .collect(Collectors.joining(" + "));
    assertThat(runFailingQuery("SELECT (%s AS ?sum) { ?s ?p ?o }".formatted(sum)))
        .contains("strings that the request needs at once exceed the limit");
    assertThat(
            program.runSuccessfully(
                "bin/nunatak query 'SELECT (STRLEN(CONCAT(?o, \"x\")) AS ?n) { ?s ?p ?o }'"))
        .contains("4000001");
  }

  @Test
  void laterOperationFindsComputedTermsThatExceedTheHeap() throws Exception {
    startCluster(1);
    loadLiterals(1000, 200_000, 200_000);
    assertThat(
            program.runSuccessfully(
                """
                bin/nunatak update '
                  INSERT { ?s <urn:upper> ?text } WHERE { ?s <urn:p> ?o BIND(UCASE(?o) AS ?text) };
                  INSERT { ?t <urn:found> true }
                  WHERE { ?s <urn:p> ?o BIND(UCASE(?o) AS ?text) ?t <urn:upper> ?text }' > /dev/null
                bin/nunatak query --format csv 'SELECT (COUNT(*) AS ?n) { ?t <urn:found> true }'
                """))
        .contains("1000");
  }

  private void startCluster(int nodeCount) throws Exception {
    program.runSuccessfully(
        "bin/nunatak cluster start --nodes %d --data-dir my-cluster --base-port $PORT"
                .formatted(nodeCount)
            + " --memory 400m --cores 2 --replication-factor 1");
  }

  private String runFailingQuery(String text) throws Exception {
    return program.runFailing("bin/nunatak query \"%s\"".formatted(text));
  }

  /** Loads literals of {@code length}, but every 250th of {@code maxLength}. */
  private void loadLiterals(int count, int length, int maxLength)
      throws IOException, InterruptedException {
    try (Writer writer = Files.newBufferedWriter(program.getDirectory().resolve("long.nt"))) {
      for (int index = 0; index < count; index++) {
        String text = "acgt".repeat((index % 250 == 0 ? maxLength : length) / 4 - 1);
        writer.write("<urn:s:%d> <urn:p> \"%04d%s\" .\n".formatted(index, index, text));
      }
    }
    program.runSuccessfully("bin/nunatak load long.nt");
  }
}
