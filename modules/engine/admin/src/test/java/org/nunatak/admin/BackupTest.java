package org.nunatak.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.runtime.CorruptDataException;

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
                  new ByteArrayInputStream(stream, 0, stream.length - 1), "admin"))
          .hasMessageContaining("truncated");
      assertThat(target.exportText(OptionalLong.empty())).isEmpty();

      assertThat(service.restoreBackup(new ByteArrayInputStream(stream), "admin").statementCount())
          .isEqualTo(4 * 20_007);
      assertThat(AdminCluster.parseQuads(target.exportText(OptionalLong.empty())))
          .isEqualTo(AdminCluster.parseQuads(expectedText));
      assertThat(target.internQuads(expectedText)).isEqualTo(expectedIds);
      assertThat(target.checkConsistency().problems()).isEmpty();

      assertThatThrownBy(() -> service.restoreBackup(new ByteArrayInputStream(stream), "admin"))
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
                  .restoreBackup(new ByteArrayInputStream(output.toByteArray()), "admin"))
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
}
