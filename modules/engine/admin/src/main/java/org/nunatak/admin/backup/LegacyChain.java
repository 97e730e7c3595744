package org.nunatak.admin.backup;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.nunatak.lexicon.ShardDigest;
import org.nunatak.protocol.Attribution;
import org.nunatak.runtime.Codec;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.FileDisk;
import org.nunatak.runtime.FileFormat;
import org.nunatak.runtime.StoreException;

/**
 * Reads the backups of releases before 0.4.0. Backup N, from 1, is the stream {@code N.data}, the
 * optional {@code N.attribution}, and {@code N.manifest}. It needs all earlier backups.
 */
final class LegacyChain {
  private static final FileFormat MANIFEST_FORMAT = new FileFormat("backup-manifest", 1);
  private static final Codec<LegacyManifest> MANIFEST_CODEC = Codecs.of(LegacyManifest.class);
  private static final String MANIFEST_SUFFIX = ".manifest";
  private static final FileFormat ATTRIBUTION_FORMAT = new FileFormat("backup-attribution", 1);
  private static final Codec<Attribution> ATTRIBUTION_CODEC = Codecs.of(Attribution.class);
  private static final String ATTRIBUTION_SUFFIX = ".attribution";

  private final Path path;
  private final Disk disk;

  /** Opens the directory, and creates it if it is absent. */
  LegacyChain(Path path) {
    this.path = path;
    disk = new FileDisk(path);
  }

  static boolean isManifest(byte[] contents) {
    return Arrays.equals(
        Arrays.copyOf(contents, FileFormat.HEADER_BYTES), MANIFEST_FORMAT.createHeader());
  }

  /** Fails unless backup {@code number} has a valid manifest and a data file. */
  LegacyManifest readManifest(int number) {
    byte[] payload = MANIFEST_FORMAT.readFile(disk, number + MANIFEST_SUFFIX);
    if (payload == null || !Files.exists(getDataPath(number))) {
      throw new CorruptDataException("backup %d is missing from %s".formatted(number, path));
    }
    return MANIFEST_CODEC.decode(payload);
  }

  BackupSummary readSummary(int number) throws IOException {
    LegacyManifest manifest = readManifest(number);
    byte[] attribution = ATTRIBUTION_FORMAT.readFile(disk, number + ATTRIBUTION_SUFFIX);
    return BackupSummary.createSummary(
        number,
        manifest.snapshot(),
        Files.size(getDataPath(number)),
        attribution == null ? null : ATTRIBUTION_CODEC.decode(attribution));
  }

  /** Reads backups 1 to {@code lastNumber} completely. */
  void verifyChain(int lastNumber) throws IOException {
    LegacyVerifier verifier = new LegacyVerifier();
    for (int number = 1; number <= lastNumber; number++) {
      LegacyManifest manifest = readManifest(number);
      String name = getDataPath(number).toString();
      LegacyManifest streamManifest =
          readDataFile(
              number, OutputStream.nullOutputStream(), frame -> verifier.verifyFrame(frame, name));
      if (!Arrays.equals(MANIFEST_CODEC.encode(streamManifest), MANIFEST_CODEC.encode(manifest))) {
        throw new CorruptDataException(
            "%s does not belong to %d%s".formatted(name, number, MANIFEST_SUFFIX));
      }
    }
  }

  /**
   * Fails if backups 1 to {@code lastNumber} prove a rollback of the cluster between two of them.
   */
  void checkNoRollback(int lastNumber) throws IOException {
    if (lastNumber == 1) {
      return;
    }
    LegacyRollbackCheck rollbackCheck = new LegacyRollbackCheck();
    for (int number = 1; number <= lastNumber; number++) {
      try {
        readDataFile(
            number, OutputStream.nullOutputStream(), frame -> rollbackCheck.checkFrame(frame));
      } catch (LegacyRollbackCheck.RollbackException failure) {
        throw new StoreException(
            StoreException.Code.INVALID_INPUT,
            ("%s, so later statements may have wrong terms; restore --backup %d, or accept such"
                    + " statements with --ignore-rollback")
                .formatted(failure.getMessage(), number - 1));
      }
    }
  }

  /**
   * Fails for an incremental backup, whose files cannot prove its terms right; see
   * journal/backup-verification.md.
   */
  void checkFullBackup(int number) {
    if (number > 1) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          """
          incremental backup %1$d is unverified: a release before 0.4.0 wrote it.
          It has wrong terms if release 0.1.0 or 0.2.0 extended the chain after the cluster was started from older copies of its data directories.
            If the cluster still exists, upgrade it and run 'nunatak backup %2$s', which adds a verified backup.
            If release 0.3.0 wrote backup %1$d, or the cluster was never started from such copies, add --assume-no-rollback.
            Otherwise restore the full backup with --backup 1.\
          """
              .formatted(number, path));
    }
  }

  /**
   * Writes the terms and statements of backup {@code number}, and returns the digests of its
   * shards.
   */
  List<ShardDigest> copyFrames(int number, OutputStream output) throws IOException {
    LegacyManifest manifest = readManifest(number);
    Set<String> missingHashes = new HashSet<>(manifest.segmentHashes());
    LegacyVerifier verifier = new LegacyVerifier();
    String name = "backup " + number;
    ByteArrayOutputStream storedFrame = new ByteArrayOutputStream();
    for (int earlier = 1; earlier <= number; earlier++) {
      readDataFile(
          earlier,
          storedFrame,
          frame -> {
            boolean isNeeded =
                switch (frame) {
                  case BackupFrame.Terms _ -> true;
                  case BackupFrame.Statements statements ->
                      missingHashes.remove(LegacyManifest.hashSegment(statements.segment()));
                  default -> false;
                };
            if (isNeeded) {
              verifier.verifyFrame(frame, name);
              storedFrame.writeTo(output);
            }
            storedFrame.reset();
          });
    }
    verifier.verifyFrame(new BackupFrame.End(manifest), name);
    return verifier.getTermDigests();
  }

  private LegacyManifest readDataFile(
      int number, OutputStream storedFrames, BackupStream.FrameConsumer consumer)
      throws IOException {
    try (InputStream input = new BufferedInputStream(Files.newInputStream(getDataPath(number)))) {
      return BackupStream.readFrames(
              input,
              getDataPath(number).toString(),
              BackupStream.FRAME_BYTE_LIMIT,
              BackupFrame.End.class,
              storedFrames,
              consumer)
          .manifest();
    }
  }

  private Path getDataPath(int number) {
    return path.resolve(number + ".data");
  }
}
