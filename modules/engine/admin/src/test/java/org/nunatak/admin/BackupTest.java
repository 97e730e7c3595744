package org.nunatak.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.protocol.Attribution;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Deadline;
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
      BackupDirectory.Backup full = source.addBackup(backups);
      source.commitText(
          AdminCluster.generateQuads(20_000, 20_010), AdminCluster.generateQuads(0, 3));
      assertThat(source.addBackup(backups).byteCount()).isLessThan(full.byteCount() / 3);
      source.commitText(AdminCluster.generateQuads(30_000, 30_010), "");
      source.addBackup(backups);
      expectedIds = source.internQuads(expectedText);
    }

    ByteArrayOutputStream output = new ByteArrayOutputStream();
    backups.writeRestoreStream(2, output, _ -> {});
    byte[] stream = output.toByteArray();
    try (AdminCluster target = new AdminCluster(directory.resolve("target"), 1)) {
      AdminService service = target.getService();
      assertThatThrownBy(() ->
              service.restoreBackup(
                  new ByteArrayInputStream(stream, 0, stream.length - 1),
                  0,
                  "admin",
                  Deadline.createUnlimited()))
          .hasMessageContaining("truncated");
      assertThat(target.exportText(OptionalLong.empty())).isEmpty();

      assertThat(
              service
                  .restoreBackup(
                      new ByteArrayInputStream(stream), 0, "admin", Deadline.createUnlimited())
                  .statementCount())
          .isEqualTo(4 * 20_007);
      assertThat(AdminCluster.parseQuads(target.exportText(OptionalLong.empty())))
          .isEqualTo(AdminCluster.parseQuads(expectedText));
      assertThat(target.internQuads(expectedText)).isEqualTo(expectedIds);
      assertThat(target.checkConsistency().problems()).isEmpty();

      assertThatThrownBy(() ->
              service.restoreBackup(
                  new ByteArrayInputStream(stream), 0, "admin", Deadline.createUnlimited()))
          .hasMessageContaining("has statements");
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
    backups.writeRestoreStream(1, output, _ -> {});
    try (AdminCluster target = new AdminCluster(directory.resolve("target"), 1)) {
      target.internQuads(AdminCluster.generateQuads(500, 600));
      assertThatThrownBy(() ->
              target
                  .getService()
                  .restoreBackup(
                      new ByteArrayInputStream(output.toByteArray()),
                      0,
                      "admin",
                      Deadline.createUnlimited()))
          .hasMessageContaining("other terms");
      assertThat(target.exportText(OptionalLong.empty())).isEmpty();
    }

    Path dataFile = directory.resolve("backups/1.data");
    byte[] bytes = Files.readAllBytes(dataFile);
    bytes[bytes.length / 2] ^= 1;
    Files.write(dataFile, bytes);
    assertThatThrownBy(() -> backups.writeRestoreStream(1, output, _ -> {}))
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
    backups.writeRestoreStream(1, output, _ -> {});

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

      assertThatThrownBy(() ->
              target
                  .getService()
                  .restoreBackup(
                      new ByteArrayInputStream(output.toByteArray()),
                      0,
                      "admin",
                      Deadline.createUnlimited()))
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
    try (AdminCluster copy = new AdminCluster(directory.resolve("copy"), 1)) {
      assertThatThrownBy(() -> copy.addBackup(backups)).hasMessageContaining("under other IDs");
      // Now each shard is longer than in the backup, and the snapshot is later.
      copy.commitText(AdminCluster.generateQuads(20, 3000), "");
      assertThatThrownBy(() -> copy.addBackup(backups)).hasMessageContaining("under other IDs");
    }
    assertThat(backups.getBackupCount()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"-1, '', follows snapshot", "0, '', different statements", "1, @en, another kind"})
  void findsTheRollbackInAChainOfAnEarlierRelease(
      int snapshotDistance, String literalSuffix, String expectedReason) throws IOException {
    BackupDirectory backups = new BackupDirectory(directory.resolve("backups"));
    BackupManifest base;
    try (AdminCluster discarded = new AdminCluster(directory.resolve("discarded"), 1)) {
      discarded.commitText(generateLiterals("discarded", "", 2000), "");
      discarded.addBackup(backups);
      base = discarded.addBackup(backups).manifest();
    }
    try (AdminCluster current = new AdminCluster(directory.resolve("current"), 1)) {
      current.commitText(generateLiterals("current", literalSuffix, 100), "");
      Files.write(
          directory.resolve("backups/3.data"),
          writeUncheckedBackup(current, base, base.snapshot() + snapshotDistance));
    }

    backups.checkNoRollback(2);
    assertThatThrownBy(() -> backups.checkNoRollback(3))
        .hasMessageContainingAll(expectedReason, "--backup 2");
  }

  @Test
  void refusesToAddABackupThatARestoreWouldRefuse() throws IOException {
    BackupDirectory backups = new BackupDirectory(directory.resolve("backups"));
    try (AdminCluster source = new AdminCluster(directory.resolve("source"), 1)) {
      source.commitText(AdminCluster.generateQuads(0, 10), "");
      BackupManifest base = source.addBackup(backups).manifest();
      BackupDirectory.OpenedBackup older =
          new BackupDirectory.OpenedBackup(
              new ByteArrayInputStream(writeUncheckedBackup(source, base, base.snapshot() - 1)),
              new Attribution(0, "admin"),
              true);
      assertThatThrownBy(() -> backups.addBackup(_ -> older, _ -> {}))
          .hasMessageContainingAll("follows snapshot", "use another directory");
    }
    assertThat(backups.getBackupCount()).isOne();
  }

  @Test
  void refusesAnIncrementalBackupThatItsClusterHasNotVerified() throws IOException {
    Path path = directory.resolve("backups");
    BackupDirectory backups = new BackupDirectory(path);
    try (AdminCluster source = new AdminCluster(directory.resolve("source"), 1)) {
      source.commitText(AdminCluster.generateQuads(0, 10), "");
      BackupManifest base = source.addBackup(backups).manifest();
      long timestamp = source.commitText(AdminCluster.generateQuads(10, 20), "");
      byte[] stream =
          writeUncheckedBackup(
              source, base, source.getGateway().getTimelines().toTimestamp(timestamp));
      backups.addBackup(
          _ ->
              new BackupDirectory.OpenedBackup(
                  new ByteArrayInputStream(stream), new Attribution(0, "admin"), false),
          _ -> {});
      source.commitText(AdminCluster.generateQuads(20, 30), "");
      source.addBackup(backups);
    }

    backups.checkVerified(1);
    backups.checkVerified(3);
    assertThatThrownBy(() -> backups.checkVerified(2))
        .hasMessageContainingAll("older copies", "nunatak backup", "--assume-no-rollback");
    Files.copy(path.resolve("3.verification"), path.resolve("2.verification"));
    assertThatThrownBy(() -> backups.checkVerified(2)).hasMessageContaining("unverified");
  }

  @Test
  void refusesToExtendADamagedChain() throws IOException {
    BackupDirectory backups = new BackupDirectory(directory.resolve("backups"));
    try (AdminCluster source = new AdminCluster(directory.resolve("source"), 1)) {
      source.commitText(AdminCluster.generateQuads(0, 500), "");
      source.addBackup(backups);
      source.commitText(AdminCluster.generateQuads(500, 510), "");
      source.addBackup(backups);
      source.addBackup(new BackupDirectory(directory.resolve("other")));

      Path dataFile = directory.resolve("backups/1.data");
      byte[] intact = Files.readAllBytes(dataFile);
      byte[] flipped = intact.clone();
      flipped[flipped.length / 2] ^= 1;
      for (byte[] damaged :
          List.of(
              new byte[0],
              Arrays.copyOf(intact, intact.length - 1),
              flipped,
              Files.readAllBytes(directory.resolve("other/1.data")))) {
        Files.write(dataFile, damaged);
        assertThatThrownBy(() -> source.addBackup(backups))
            .isInstanceOf(CorruptDataException.class)
            .hasMessageContainingAll("1.data", "use another directory");
      }
      Files.write(dataFile, intact);
      assertThat(source.addBackup(backups).number()).isEqualTo(3);
    }
    assertRestores(backups, AdminCluster.generateQuads(0, 510));
  }

  @Test
  void acceptsARequestWithoutDigestsOnlyForAFullBackup() throws IOException {
    try (AdminCluster source = new AdminCluster(directory.resolve("source"), 1)) {
      source.commitText(AdminCluster.generateQuads(0, 10), "");
      BackupManifest base =
          source.addBackup(new BackupDirectory(directory.resolve("backups"))).manifest();
      AdminService service = source.getService();
      assertThat(service.readBase(openEndFrame(BackupManifest.EMPTY)).getTermCount()).isZero();
      assertThatThrownBy(() -> service.readBase(openEndFrame(base)))
          .hasMessageContaining("release 0.3.0");
    }
  }

  private static String generateLiterals(String text, String suffix, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> "<urn:s> <urn:p> \"%s value %d\"%s .\n".formatted(text, index, suffix))
        .collect(Collectors.joining());
  }

  /**
   * Extends {@code base} without comparing its terms, as 0.2.0 does, and names {@code timestamp}.
   */
  private static byte[] writeUncheckedBackup(
      AdminCluster cluster, BackupManifest base, long timestamp) throws IOException {
    ByteArrayOutputStream original = new ByteArrayOutputStream();
    try (var snapshot = cluster.openSnapshot()) {
      cluster.getService().writeBackup(snapshot, base, original);
    }
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    BackupStream.writeHeader(output);
    BackupStream.readFrames(
        new ByteArrayInputStream(original.toByteArray()),
        "the stream",
        encoded ->
            output.write(
                encoded.frame() instanceof BackupFrame.End(BackupManifest manifest)
                    ? BackupStream.encodeFrame(
                        new BackupFrame.End(
                            new BackupManifest(
                                base.clusterId(),
                                timestamp,
                                manifest.termCounts(),
                                manifest.segmentHashes())))
                    : Bytes.concat(encoded.header(), encoded.payload())));
    return output.toByteArray();
  }

  private static InputStream openEndFrame(BackupManifest manifest) {
    return new ByteArrayInputStream(BackupStream.encodeFrame(new BackupFrame.End(manifest)));
  }

  private void assertRestores(BackupDirectory backups, String expectedText) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    backups.writeRestoreStream(backups.getBackupCount(), output, _ -> {});
    try (AdminCluster target = new AdminCluster(directory.resolve("target"), 1)) {
      target
          .getService()
          .restoreBackup(
              new ByteArrayInputStream(output.toByteArray()),
              0,
              "admin",
              Deadline.createUnlimited());
      assertThat(AdminCluster.parseQuads(target.exportText(OptionalLong.empty())))
          .isEqualTo(AdminCluster.parseQuads(expectedText));
      assertThat(target.checkConsistency().problems()).isEmpty();
    }
  }

  /** Spells {@code number} in the letters g to p, since a template has no digits. */
  private static Node createIriWithOwnTemplate(int number) {
    StringBuilder iri = new StringBuilder("http://example.org/gene/");
    Integer.toString(number).chars().forEach(digit -> iri.append((char) (digit - '0' + 'g')));
    return NodeFactory.createURI(iri + "1");
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }
}
