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

  /** Lists the fixtures of the releases that have roles, bindings, names, jobs and archives. */
  static List<Path> listFixturesWithMetadata() throws IOException {
    return listFixtures().stream().filter(archive -> !isBeforeVersion4(archive)).toList();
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
    assertThat(program.runSuccessfully("bin/nunatak upgrade status")).contains("Cluster version 5");
    if (!isBeforeVersion4(archive)) {
      assertExpectedMetadata();
      assertThat(program.runSuccessfully("bin/nunatak jobs")).contains("succeeded", "cancelled");
      // The load command of 0.4.0 may send the term IDs of another cluster.
      assertThat(
              program.runSuccessfully(
                  "curl -s -H 'Content-Type: application/octet-stream' -d '' $NUNATAK_ENDPOINT/load/retract"))
          .contains("needs the header Nunatak-Cluster");
      program.runSuccessfully("bin/nunatak upgrade finalize");
      assertExpectedMetadata();
    }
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
    if (isBeforeVersion4(archive)) {
      assertThat(program.runFailing("bin/nunatak restore backups"))
          .contains("--assume-no-rollback");
      program.runSuccessfully("bin/nunatak restore backups --assume-no-rollback");
    } else {
      program.runSuccessfully("bin/nunatak restore backups");
      assertExpectedMetadata();
    }
    assertExpectedStatements();
  }

  @ParameterizedTest
  @MethodSource("listFixturesWithMetadata")
  void restoresTheArchive(Path archive) throws Exception {
    extractFixture(archive);
    program.runSuccessfully(
        "rm -r my-cluster; " + START_COMMAND + "1 --backup-roots \"$PWD/shared\"");
    program.runSuccessfully("bin/nunatak backup --shared \"$PWD/shared/main\" --verify");
    program.runSuccessfully("bin/nunatak restore --shared \"$PWD/shared/main\" --to latest");
    assertExpectedStatements();
    assertExpectedMetadata();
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

  /** The manual says that the incremental backups of these releases are refused. */
  private static boolean isBeforeVersion4(Path archive) {
    return archive.getFileName().toString().matches("0\\.[123]\\..*");
  }

  private void assertExpectedMetadata() throws Exception {
    for (int number = 1; number <= 2; number++) {
      assertThat(program.runSuccessfully("bin/nunatak roles list"))
          .contains("role-" + number, "group-" + number, "urn:graph:" + number);
      assertThat(program.runSuccessfully("bin/nunatak shapes list"))
          .contains("urn:shapes:" + number);
      assertThat(
              program.runFailing(
                  "bin/nunatak update 'INSERT DATA { <urn:s> <urn:checked:%d> 1 }'"
                      .formatted(number)))
          .contains("422");
      assertExportEquals("name-%d.nq".formatted(number), "--snapshot name-" + number);
    }
  }

  private void assertExpectedStatements() throws Exception {
    assertExportEquals("expected.nq", "");
    program.runSuccessfully("bin/nunatak check");
  }

  private void assertExportEquals(String fileName, String exportOptions) throws Exception {
    String expectedText = Files.readString(program.getDirectory().resolve(fileName));
    String actualText = program.runSuccessfully("bin/nunatak export " + exportOptions);
    assertThat(actualText).hasLineCount(Math.toIntExact(expectedText.lines().count()));
    assertThat(parseQuads(actualText, false)).isEqualTo(parseQuads(expectedText, false));
    assertThat(
            IsoMatcher.isomorphic(
                parseBlankNodeQuads(actualText), parseBlankNodeQuads(expectedText)))
        .as("the statements with blank nodes are isomorphic")
        .isTrue();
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
