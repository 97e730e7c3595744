package org.nunatak.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.sparql.core.DatasetGraph;
import org.apache.jena.sparql.core.DatasetGraphFactory;
import org.apache.jena.sparql.core.Quad;
import org.apache.jena.sparql.util.IsoMatcher;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Opens the data directories and backups that {@code bin/create-upgrade-fixture} archived. */
@Timeout(600)
class UpgradeTest {
  private static final String START_COMMAND =
      "bin/nunatak cluster start --data-dir my-cluster --base-port $PORT --memory 512m --nodes ";

  @RegisterExtension final ProgramExtension program = new ProgramExtension();

  static List<Path> listFixtures() throws IOException {
    try (Stream<Path> archives = Files.list(Path.of("src/test/fixtures"))) {
      return archives.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void opensTheDataDirectory(Path archive) throws Exception {
    extractFixture(archive);
    program.runSuccessfully(
        "echo port = $PORT > my-cluster/nunatak.conf; "
            + START_COMMAND
            + "$(ls -d my-cluster/node-*/ | wc -l)");
    assertExpectedStatements();
    assertThat(program.runSuccessfully("cat my-cluster/node-*.log")).doesNotContain("level=ERROR");

    // If a term were encoded differently now, adding its statements again would duplicate them.
    program.runSuccessfully("grep -v _: expected.nq | bin/nunatak load --format nquads -");
    assertExpectedStatements();
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void restoresTheBackup(Path archive) throws Exception {
    extractFixture(archive);
    program.runSuccessfully(
        "rm -r my-cluster; " + START_COMMAND + "1; bin/nunatak backup --list backups");
    assertThat(program.runFailing("bin/nunatak restore backups")).contains("--assume-no-rollback");
    program.runSuccessfully("bin/nunatak restore backups --assume-no-rollback");
    assertExpectedStatements();
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void restoresAChainThatTheUpgradedClusterHasVerified(Path archive) throws Exception {
    extractFixture(archive);
    program.runSuccessfully(
        "echo port = $PORT > my-cluster/nunatak.conf; "
            + START_COMMAND
            + "$(ls -d my-cluster/node-*/ | wc -l); bin/nunatak backup backups");
    program.runSuccessfully("bin/nunatak cluster stop --data-dir my-cluster; rm -r my-cluster");
    program.runSuccessfully(START_COMMAND + "1; bin/nunatak restore backups");
    assertExpectedStatements();
  }

  private void extractFixture(Path archive) throws Exception {
    Files.copy(archive, program.getDirectory().resolve("fixture.tar.gz"));
    program.runSuccessfully("tar -xzf fixture.tar.gz");
  }

  private void assertExpectedStatements() throws Exception {
    String expectedText = Files.readString(program.getDirectory().resolve("expected.nq"));
    String actualText = program.runSuccessfully("bin/nunatak export");
    assertThat(actualText).hasLineCount(Math.toIntExact(expectedText.lines().count()));
    assertThat(parseQuads(actualText, false)).isEqualTo(parseQuads(expectedText, false));
    assertThat(
            IsoMatcher.isomorphic(
                parseBlankNodeQuads(actualText), parseBlankNodeQuads(expectedText)))
        .as("the statements with blank nodes are isomorphic")
        .isTrue();
    program.runSuccessfully("bin/nunatak check");
  }

  private static DatasetGraph parseBlankNodeQuads(String text) {
    DatasetGraph dataset = DatasetGraphFactory.create();
    parseQuads(text, true).forEach(dataset::add);
    return dataset;
  }

  private static Set<Quad> parseQuads(String text, boolean hasBlankNode) {
    return RDFParser.fromString(text, Lang.NQUADS).checking(false).toDatasetGraph().stream()
        .filter(quad -> hasBlankNode == (quad.getSubject().isBlank() || quad.getObject().isBlank()))
        .collect(Collectors.toSet());
  }
}
