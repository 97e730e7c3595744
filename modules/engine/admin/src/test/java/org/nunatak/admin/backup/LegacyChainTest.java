package org.nunatak.admin.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.jena.graph.NodeFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.FileDisk;
import org.nunatak.runtime.FileFormat;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.segment.SegmentEncoder;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;

/** Reads chains in the format of releases before 0.4.0. {@code UpgradeTest} restores real ones. */
final class LegacyChainTest {
  private static final TermBatch TERMS =
      TermBatch.fromNodes(List.of(NodeFactory.createLiteralString("a discarded value")));
  private static final long TERM_ID = TermIds.createMintedId(TERMS.data()[0], 0, 1);
  private static final long INLINE_ID = TermIds.createId(TermIds.TAG_INTEGER, 1);

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "9, false, follows snapshot",
    "10, false, different statements",
    "11, true, another kind"
  })
  void findsARollback(long snapshot, boolean changesKind, String expectedReason)
      throws IOException {
    writeBackup(1, 9, TERM_ID);
    writeBackup(2, 10, INLINE_ID);
    writeBackup(3, snapshot, changesKind ? TermIds.createMintedId(TermBytes.BLANK, 0, 1) : TERM_ID);
    BackupDirectory backups = new BackupDirectory(directory);
    backups.checkTerms(2, true);
    assertThatThrownBy(() -> backups.checkTerms(3, true))
        .hasMessageContainingAll(expectedReason, "--backup 2");
  }

  @Test
  void refusesAnIncrementalBackupByDefault() throws IOException {
    writeBackup(1, 9, TERM_ID);
    writeBackup(2, 10, INLINE_ID);
    BackupDirectory backups = new BackupDirectory(directory);
    backups.verifyBackups();
    backups.checkTerms(1, false);
    assertThatThrownBy(() -> backups.checkTerms(2, false))
        .hasMessageContainingAll("older copies", "nunatak backup", "--assume-no-rollback");
  }

  @Test
  void aRestoreNeedsNoAttribution() throws IOException {
    writeBackup(1, 9, TERM_ID);
    Files.writeString(directory.resolve("1.attribution"), "damaged");
    BackupDirectory backups = new BackupDirectory(directory);
    assertThat(backups.readSnapshot(1)).isEqualTo(9);
    backups.checkTerms(1, false);
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    backups.writeRestoreStream(1, true, stream, _ -> {});
    assertThat(
            RestoreStream.readFrames(new ByteArrayInputStream(stream.toByteArray()), 1, _ -> {})
                .getTermCount())
        .isOne();
  }

  /** Writes a backup of one statement. The first one also has {@link #TERMS}. */
  private void writeBackup(int number, long snapshot, long objectId) throws IOException {
    SegmentEncoder encoder = new SegmentEncoder();
    encoder.add(INLINE_ID, INLINE_ID, objectId, IndexOrder.DEFAULT_GRAPH, false);
    byte[] segment = encoder.finish();
    long[] termCounts = new long[TermIds.SHARD_COUNT];
    termCounts[1] = 1;
    LegacyManifest manifest =
        new LegacyManifest(1, snapshot, termCounts, List.of(LegacyManifest.hashSegment(segment)));
    try (OutputStream output = Files.newOutputStream(directory.resolve(number + ".data"))) {
      BackupStream.writeHeader(output);
      if (number == 1) {
        output.write(BackupStream.encodeFrame(new BackupFrame.Terms(1, 0, TERMS)));
      }
      output.write(BackupStream.encodeFrame(new BackupFrame.Statements(segment)));
      output.write(BackupStream.encodeFrame(new BackupFrame.End(manifest)));
    }
    new FileFormat("backup-manifest", 1)
        .writeFile(
            new FileDisk(directory),
            number + ".manifest",
            Codecs.of(LegacyManifest.class).encode(manifest));
  }
}
