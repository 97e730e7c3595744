package org.nunatak.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.admin.backup.BackupDirectory;
import org.nunatak.admin.backup.BackupSummary;
import org.nunatak.node.SoleMemberFile;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.FileDisk;
import org.nunatak.runtime.ForwardingDisk;
import org.nunatak.term.IriTemplates;
import org.nunatak.term.TermBatch;

class BackupTest {
  @TempDir Path directory;

  @Test
  void restoresAnIncrementalBackupIntoAnotherClusterWithTheSameIds() throws IOException {
    BackupDirectory backups = new BackupDirectory(directory.resolve("backups"));
    String expectedText = AdminCluster.generateQuads(3, 20_010);
    long[] expectedIds;
    try (AdminCluster source = new AdminCluster(directory.resolve("source"), 3)) {
      source.loadText(AdminCluster.generateQuads(0, 20_000));
      BackupSummary full = source.addBackup(backups);
      source.commitText(
          AdminCluster.generateQuads(20_000, 20_010), AdminCluster.generateQuads(0, 3));
      assertThat(source.addBackup(backups).byteCount()).isLessThan(full.byteCount() / 3);
      source.commitText(AdminCluster.generateQuads(30_000, 30_010), "");
      source.addBackup(backups);
      expectedIds = source.internQuads(expectedText);
    }

    ByteArrayOutputStream output = new ByteArrayOutputStream();
    backups.writeRestoreStream(2, true, output, _ -> {});
    byte[] stream = output.toByteArray();
    try (AdminCluster target = new AdminCluster(directory.resolve("target"), 1)) {
      assertThatThrownBy(() -> target.restoreStream(Arrays.copyOf(stream, stream.length - 1)))
          .hasMessageContaining("truncated");
      assertThat(target.exportText(OptionalLong.empty())).isEmpty();

      assertThat(target.restoreStream(stream).statementCount()).isEqualTo(4 * 20_007);
      assertThat(AdminCluster.parseQuads(target.exportText(OptionalLong.empty())))
          .isEqualTo(AdminCluster.parseQuads(expectedText));
      assertThat(target.internQuads(expectedText)).isEqualTo(expectedIds);
      assertThat(target.checkConsistency().problems()).isEmpty();

      assertThatThrownBy(() -> target.restoreStream(stream)).hasMessageContaining("has statements");
      assertThatThrownBy(() -> target.addBackup(backups)).hasMessageContaining("another directory");
      assertThat(backups.getBackupCount()).isEqualTo(3);
    }
  }

  @Test
  void refusesADamagedBackupAndAClusterWithOtherTerms() throws IOException {
    BackupDirectory backups = new BackupDirectory(directory.resolve("backups"));
    try (AdminCluster source = new AdminCluster(directory.resolve("source"), 1)) {
      source.commitText(AdminCluster.generateQuads(0, 500), "");
      source.addBackup(backups);
    }
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    backups.writeRestoreStream(1, true, output, _ -> {});
    try (AdminCluster target = new AdminCluster(directory.resolve("target"), 1)) {
      target.internQuads(AdminCluster.generateQuads(500, 600));
      assertThatThrownBy(() -> target.restoreStream(output.toByteArray()))
          .hasMessageContaining("other terms");
      assertThat(target.exportText(OptionalLong.empty())).isEmpty();
    }

    Path dataFile = findDataFile("backups");
    byte[] bytes = Files.readAllBytes(dataFile);
    bytes[bytes.length / 2] ^= 1;
    Files.write(dataFile, bytes);
    assertThatThrownBy(() -> backups.writeRestoreStream(1, true, output, _ -> {}))
        .isInstanceOf(CorruptDataException.class);
  }

  @Test
  @Timeout(120)
  void mintsNoTermsOnReplicasWithoutDiskSpace() throws Exception {
    BackupDirectory backups = new BackupDirectory(directory.resolve("backups"));
    try (AdminCluster source = new AdminCluster(directory.resolve("source"), 1)) {
      source.internQuads(AdminCluster.generateQuads(0, 10));
      source.addBackup(backups);
    }
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    backups.writeRestoreStream(1, true, output, _ -> {});

    try (AdminCluster target =
        new AdminCluster(
            directory.resolve("target"),
            1,
            path ->
                new ForwardingDisk(new FileDisk(path)) {
                  @Override
                  public long getUsableBytes() {
                    return 40 << 20;
                  }
                })) {
      while (target.getGateway().getBulkCommits().findRequiredNodesWithoutDiskSpace().isEmpty()) {
        Thread.sleep(10);
      }

      assertThatThrownBy(() -> target.restoreStream(output.toByteArray()))
          .hasMessageContaining("free disk space");
    }
  }

  @Test
  void restoresIrisWhoseTemplatesExceedTheLimit() throws IOException {
    BackupDirectory backups = new BackupDirectory(directory.resolve("backups"));
    List<Node> iris =
        IntStream.range(0, IriTemplates.MAX_TEMPLATE_COUNT + 2000)
            .mapToObj(BackupTest::createIriWithOwnTemplate)
            .toList();
    String expectedText =
        iris.subList(iris.size() - 4000, iris.size()).stream()
            .map(iri -> "<%s> <urn:p> <urn:o> .\n".formatted(iri.getURI()))
            .collect(Collectors.joining());
    try (AdminCluster source = new AdminCluster(directory.resolve("source"), 1)) {
      Lists.partition(iris, 16_384)
          .forEach(
              part -> source.getGateway().getDictionary().internTerms(TermBatch.fromNodes(part)));
      assertThat(source.getGateway().getLocalLexicon().getTermCount(0)).isEqualTo(iris.size());
      source.commitText(expectedText, "");
      source.addBackup(backups);
    }
    assertRestores(backups, expectedText);
  }

  @Test
  void restoresTermsThatExceedTheReadLimit() throws IOException {
    BackupDirectory backups = new BackupDirectory(directory.resolve("backups"));
    try (AdminCluster source = new AdminCluster(directory.resolve("source"), 1)) {
      String longText = "<urn:s> <urn:p> \"%s\" .\n".formatted("ACGT".repeat(1 << 20));
      source.commitText(AdminCluster.generateQuads(0, 1000), "");
      source.commitText(longText, "");
      source.commitText(AdminCluster.generateQuads(1000, 2000), "");
      source.addBackup(backups);
      assertRestores(backups, AdminCluster.generateQuads(0, 2000) + longText);
    }
  }

  @Test
  void refusesToExtendTheBackupOfADiscardedHistory() throws IOException {
    BackupDirectory backups = new BackupDirectory(directory.resolve("backups"));
    try (AdminCluster source = new AdminCluster(directory.resolve("source"), 1)) {
      source.commitText(AdminCluster.generateQuads(0, 10), "");
    }
    copyDirectory(directory.resolve("source"), directory.resolve("copy"));
    try (AdminCluster source = new AdminCluster(directory.resolve("source"), 1)) {
      source.commitText(AdminCluster.generateQuads(10, 20), "");
      source.addBackup(backups);
    }
    SoleMemberFile.writeConfirmation(new FileDisk(directory.resolve("copy/node-0")));
    try (AdminCluster copy = new AdminCluster(directory.resolve("copy"), 1)) {
      assertThatThrownBy(() -> copy.addBackup(backups)).hasMessageContaining("under other IDs");
      // Now each shard is longer than in the backup, and the snapshot is later.
      copy.commitText(AdminCluster.generateQuads(20, 3000), "");
      assertThatThrownBy(() -> copy.addBackup(backups)).hasMessageContaining("under other IDs");
    }
    assertThat(backups.getBackupCount()).isOne();
  }

  @Test
  void refusesToAddAnOlderSnapshot() throws IOException {
    BackupDirectory backups = new BackupDirectory(directory.resolve("backups"));
    try (AdminCluster source = new AdminCluster(directory.resolve("source"), 1)) {
      long position = source.commitText(AdminCluster.generateQuads(0, 10), "");
      source.addBackup(backups);
      assertThatThrownBy(() -> source.addBackup(backups, OptionalLong.of(position - 1)))
          .hasMessageContainingAll("later snapshot", "use another directory");
    }
    assertThat(backups.getBackupCount()).isOne();
  }

  @Test
  void refusesToExtendADamagedChain() throws IOException {
    BackupDirectory backups = new BackupDirectory(directory.resolve("backups"));
    try (AdminCluster source = new AdminCluster(directory.resolve("source"), 1)) {
      source.commitText(AdminCluster.generateQuads(0, 500), "");
      source.addBackup(backups);
      source.addBackup(backups);
      source.commitText(AdminCluster.generateQuads(500, 510), "");

      Path dataFile = findDataFile("backups");
      byte[] intact = Files.readAllBytes(dataFile);
      byte[] flipped = intact.clone();
      flipped[flipped.length / 2] ^= 1;
      source.addBackup(new BackupDirectory(directory.resolve("other")));
      byte[] foreign = Files.readAllBytes(findDataFile("other"));
      for (byte[] damaged :
          List.of(new byte[0], Arrays.copyOf(intact, intact.length - 1), flipped, foreign)) {
        Files.write(dataFile, damaged);
        assertThatThrownBy(backups::verifyBackups)
            .hasMessageContaining(dataFile.getFileName().toString());
        assertThatThrownBy(() -> source.addBackup(backups))
            .isInstanceOf(CorruptDataException.class)
            .hasMessageContainingAll(dataFile.getFileName().toString(), "use another directory");
      }
      Files.write(dataFile, intact);
      backups.verifyBackups();
      assertThat(source.addBackup(backups).number()).isEqualTo(3);
    }
    assertRestores(backups, AdminCluster.generateQuads(0, 510));
  }

  private Path findDataFile(String chainName) throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve(chainName, "1"))) {
      return files
          .filter(file -> file.toString().endsWith(".data"))
          .max(Comparator.comparingLong(file -> file.toFile().length()))
          .orElseThrow();
    }
  }

  private void assertRestores(BackupDirectory backups, String expectedText) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    backups.writeRestoreStream(backups.getBackupCount(), true, output, _ -> {});
    try (AdminCluster target = new AdminCluster(directory.resolve("target"), 1)) {
      target.restoreStream(output.toByteArray());
      assertThat(AdminCluster.parseQuads(target.exportText(OptionalLong.empty())))
          .isEqualTo(AdminCluster.parseQuads(expectedText));
      assertThat(target.checkConsistency().problems()).isEmpty();
    }
  }

  /** Spells {@code number} in the letters g to p, since a template has no digits. */
  private static Node createIriWithOwnTemplate(int number) {
    StringBuilder iri = new StringBuilder("http://example.org/gene/");
    Integer.toString(number).chars().forEach(digit -> iri.append((char) (digit - '0' + 'g')));
    return NodeFactory.createURI(iri + "1000");
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }
}
