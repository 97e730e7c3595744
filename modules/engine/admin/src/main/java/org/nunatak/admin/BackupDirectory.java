package org.nunatak.admin;

import com.google.common.hash.Hashing;
import com.google.common.io.CountingOutputStream;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.Attribution;
import org.nunatak.runtime.Codec;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.FileDisk;
import org.nunatak.runtime.FileFormat;
import org.nunatak.runtime.StoreException;

/**
 * A chain of backups in a local directory. Backup N, from 1, is the stream {@code N.data}, the
 * optional {@code N.attribution} and {@code N.verification}, and the file {@code N.manifest}, which
 * is written last. It needs all earlier backups.
 */
public final class BackupDirectory {
  private static final FileFormat MANIFEST_FORMAT = new FileFormat("backup-manifest", 1);
  private static final Codec<BackupManifest> MANIFEST_CODEC = Codecs.of(BackupManifest.class);
  private static final String MANIFEST_SUFFIX = ".manifest";
  private static final FileFormat ATTRIBUTION_FORMAT = new FileFormat("backup-attribution", 1);
  private static final Codec<Attribution> ATTRIBUTION_CODEC = Codecs.of(Attribution.class);
  private static final String ATTRIBUTION_SUFFIX = ".attribution";

  /** The file holds the hash of the manifest, so it is valid for no other backup. */
  private static final FileFormat VERIFICATION_FORMAT = new FileFormat("backup-verification", 1);

  private static final String VERIFICATION_SUFFIX = ".verification";

  /** The response header by which a node confirms {@link OpenedBackup#isBaseVerified}. */
  public static final String BASE_VERIFIED_HEADER = "Nunatak-Base-Verified";

  /**
   * The stream of a backup, with the time of its snapshot and the user who asked for it.
   *
   * @param isBaseVerified whether the node has found each term of the base under the same ID
   */
  public record OpenedBackup(
      InputStream content, Attribution attribution, boolean isBaseVerified) {}

  /** Opens the stream of a backup that extends a base. */
  @FunctionalInterface
  public interface BackupSource {
    /** Takes the base in the form that {@link AdminService#readBase} decodes. */
    OpenedBackup openBackup(byte[] encodedBase) throws IOException;
  }

  /**
   * A backup in this directory.
   *
   * @param byteCount does not include the earlier backups
   * @param attribution null if release 0.1.0 wrote the backup
   */
  public record Backup(
      int number, BackupManifest manifest, long byteCount, @Nullable Attribution attribution) {}

  private final Path path;
  private final Disk disk;

  /** Opens the directory, and creates it if it is absent. */
  public BackupDirectory(Path path) {
    this.path = path;
    disk = new FileDisk(path);
  }

  /** Returns the number of the last complete backup, or 0. */
  public int getBackupCount() {
    return disk.listNames().stream()
        .filter(name -> name.matches("[0-9]{1,9}\\" + MANIFEST_SUFFIX))
        .mapToInt(name -> Integer.parseInt(name, 0, name.indexOf('.'), 10))
        .max()
        .orElse(0);
  }

  /** Fails unless backup {@code number} has a valid manifest and a data file. */
  public BackupManifest readManifest(int number) {
    byte[] payload = MANIFEST_FORMAT.readFile(disk, number + MANIFEST_SUFFIX);
    if (payload == null || !Files.exists(getDataPath(number))) {
      throw new CorruptDataException("backup %d is missing from %s".formatted(number, path));
    }
    return MANIFEST_CODEC.decode(payload);
  }

  public Backup readBackup(int number) throws IOException {
    BackupManifest manifest = readManifest(number);
    byte[] attribution = ATTRIBUTION_FORMAT.readFile(disk, number + ATTRIBUTION_SUFFIX);
    return new Backup(
        number,
        manifest,
        Files.size(getDataPath(number)),
        attribution == null ? null : ATTRIBUTION_CODEC.decode(attribution));
  }

  /**
   * Verifies all earlier backups, and then verifies and stores the next one. A failure leaves the
   * earlier ones intact.
   */
  public Backup addBackup(BackupSource source, LongConsumer byteCountListener) throws IOException {
    try (FileChannel lockFile =
            FileChannel.open(
                path.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        FileLock lock = lockFile.tryLock()) {
      if (lock == null) {
        throw new IOException("another backup is writing to " + path);
      }
      int number = getBackupCount() + 1;
      BackupVerifier verifier = new BackupVerifier();
      BackupRollbackCheck rollbackCheck = new BackupRollbackCheck();
      OpenedBackup opened =
          source.openBackup(verifyChain(number - 1, verifier, rollbackCheck).encodeRequest());
      try (InputStream input = opened.content()) {
        BackupManifest manifest =
            copyStream(input, getDataPath(number), verifier, rollbackCheck, byteCountListener);
        disk.syncDirectory();
        ATTRIBUTION_FORMAT.writeFile(
            disk, number + ATTRIBUTION_SUFFIX, ATTRIBUTION_CODEC.encode(opened.attribution()));
        if (opened.isBaseVerified()) {
          VERIFICATION_FORMAT.writeFile(disk, number + VERIFICATION_SUFFIX, hashManifest(manifest));
        }
        MANIFEST_FORMAT.writeFile(disk, number + MANIFEST_SUFFIX, MANIFEST_CODEC.encode(manifest));
      }
      return readBackup(number);
    } catch (BackupRollbackCheck.RollbackException failure) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT, failure.getMessage() + "; use another directory");
    }
  }

  /** Reads backups 1 to {@code lastNumber} completely, as a restore of any later one would. */
  private BackupContents verifyChain(
      int lastNumber, BackupVerifier verifier, BackupRollbackCheck rollbackCheck)
      throws IOException {
    BackupManifest manifest = BackupManifest.EMPTY;
    try {
      for (int number = 1; number <= lastNumber; number++) {
        manifest = readManifest(number);
        String name = getDataPath(number).toString();
        BackupManifest streamManifest =
            readDataFile(
                number,
                encoded -> {
                  verifier.verifyFrame(encoded.frame(), name);
                  rollbackCheck.checkFrame(encoded.frame());
                });
        if (!Arrays.equals(
            MANIFEST_CODEC.encode(streamManifest), MANIFEST_CODEC.encode(manifest))) {
          throw new CorruptDataException(
              "%s does not belong to %d%s".formatted(name, number, MANIFEST_SUFFIX));
        }
      }
    } catch (CorruptDataException failure) {
      throw new CorruptDataException(
          "%s; a backup that extends this chain could not be restored, so use another directory"
              .formatted(failure.getMessage()),
          failure);
    }
    return new BackupContents(manifest, verifier.getTermDigests());
  }

  /**
   * Fails if backups 1 to {@code lastNumber} prove a rollback of the cluster between two of them.
   */
  public void checkNoRollback(int lastNumber) throws IOException {
    if (lastNumber == 1) {
      return;
    }
    BackupRollbackCheck rollbackCheck = new BackupRollbackCheck();
    for (int number = 1; number <= lastNumber; number++) {
      try {
        readDataFile(number, encoded -> rollbackCheck.checkFrame(encoded.frame()));
      } catch (BackupRollbackCheck.RollbackException failure) {
        throw new StoreException(
            StoreException.Code.INVALID_INPUT,
            ("%s, so later statements may have wrong terms; restore --backup %d, or accept such"
                    + " statements with --ignore-rollback")
                .formatted(failure.getMessage(), number - 1));
      }
    }
  }

  /**
   * Fails unless backup {@code number} is a full one, or its cluster has verified the terms that it
   * takes from earlier ones. The streams alone cannot prove that; see
   * journal/backup-verification.md.
   */
  public void checkVerified(int number) {
    if (number > 1
        && !Arrays.equals(
            VERIFICATION_FORMAT.readFile(disk, number + VERIFICATION_SUFFIX),
            hashManifest(readManifest(number)))) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          """
          incremental backup %1$d is unverified: it has no matching %1$d%2$s, like all backups of releases before 0.4.0.
          It has wrong terms if release 0.1.0 or 0.2.0 extended the chain after the cluster was started from older copies of its data directories.
            If the cluster still exists, upgrade it and run 'nunatak backup %3$s', which adds a verified backup.
            If release 0.3.0 or later wrote backup %1$d, or the cluster was never started from such copies, add --assume-no-rollback.
            Otherwise restore the full backup with --backup 1.\
          """
              .formatted(number, VERIFICATION_SUFFIX, path));
    }
  }

  private static byte[] hashManifest(BackupManifest manifest) {
    return Hashing.sha256().hashBytes(MANIFEST_CODEC.encode(manifest)).asBytes();
  }

  /** Writes one stream with exactly the contents of backup {@code number}. */
  public void writeRestoreStream(int number, OutputStream output, LongConsumer byteCountListener)
      throws IOException {
    BackupManifest manifest = readManifest(number);
    Set<String> missingHashes = new HashSet<>(manifest.segmentHashes());
    BackupStream.writeHeader(output);
    CountingOutputStream countedOutput = new CountingOutputStream(output);
    for (int earlier = 1; earlier <= number; earlier++) {
      readDataFile(
          earlier,
          encoded -> {
            boolean isNeeded =
                switch (encoded.frame()) {
                  case BackupFrame.Terms _ -> true;
                  case BackupFrame.Statements frame -> missingHashes.remove(frame.computeHash());
                  case BackupFrame.End _ -> false;
                };
            if (isNeeded) {
              encoded.writeBytes(countedOutput);
              byteCountListener.accept(countedOutput.getCount());
            }
          });
    }
    output.write(BackupStream.encodeFrame(new BackupFrame.End(manifest)));
  }

  private BackupManifest readDataFile(int number, BackupStream.FrameConsumer consumer)
      throws IOException {
    try (InputStream input = new BufferedInputStream(Files.newInputStream(getDataPath(number)))) {
      return BackupStream.readFrames(input, getDataPath(number).toString(), consumer);
    }
  }

  private Path getDataPath(int number) {
    return path.resolve(number + ".data");
  }

  private static BackupManifest copyStream(
      InputStream input,
      Path target,
      BackupVerifier verifier,
      BackupRollbackCheck rollbackCheck,
      LongConsumer byteCountListener)
      throws IOException {
    String name = "the backup stream";
    try (FileChannel file =
        FileChannel.open(
            target,
            StandardOpenOption.CREATE,
            StandardOpenOption.TRUNCATE_EXISTING,
            StandardOpenOption.WRITE)) {
      OutputStream output = Channels.newOutputStream(file);
      BackupStream.writeHeader(output);
      BackupManifest manifest =
          BackupStream.readFrames(
              input,
              name,
              encoded -> {
                verifier.verifyFrame(encoded.frame(), name);
                rollbackCheck.checkFrame(encoded.frame());
                encoded.writeBytes(output);
                byteCountListener.accept(file.position());
              });
      file.force(true);
      return manifest;
    }
  }
}
