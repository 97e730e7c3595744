package org.nunatak.node;

import org.nunatak.runtime.ClusterVersion;
import org.nunatak.runtime.Codec;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.FileFormat;
import org.nunatak.runtime.ProgramVersion;
import org.nunatak.runtime.ScrubbedFile;
import org.nunatak.runtime.UnsupportedFormatException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records the cluster version of a data directory before any other file uses it, so that an earlier
 * release refuses the directory instead of taking its files for damaged. Thread-safe.
 */
final class ClusterVersionFile {
  /**
   * The payload. Earlier releases must decode it, so it can gain no component.
   *
   * @param requiredVersion exceeds {@code activeVersion} while a finalization is incomplete, or
   *     after {@link #requireOldestVersion}
   */
  private record Contents(long clusterId, int activeVersion, int requiredVersion) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterVersionFile.class);
  private static final String FILE_NAME = "cluster-version";
  private static final FileFormat FORMAT = new FileFormat("cluster-version", 1);
  private static final Codec<Contents> CODEC = Codecs.of(Contents.class);
  private static final Contents ABSENT =
      new Contents(0, ClusterVersion.UNKNOWN, ClusterVersion.UNKNOWN);

  private final ScrubbedFile file;
  private final long clusterId;
  private volatile Contents contents;

  /** Restores {@code version} from {@code disk}, and records its later changes there. */
  ClusterVersionFile(Disk disk, long clusterId, ClusterVersion version) {
    this.clusterId = clusterId;
    file = new ScrubbedFile(disk, FILE_NAME, FORMAT);
    Contents stored = readContents(file);
    contents =
        stored.clusterId() == clusterId
            ? stored
            : new Contents(clusterId, ClusterVersion.UNKNOWN, stored.requiredVersion());
    version.confirmVersion(contents.activeVersion());
    version.setRecorder(activeVersion -> raiseVersions(activeVersion, activeVersion));
  }

  /** Throws {@link UnsupportedFormatException} unless {@code program} may open {@code disk}. */
  static void checkSupported(Disk disk, ProgramVersion program) {
    Contents stored = readContents(new ScrubbedFile(disk, FILE_NAME, FORMAT));
    if (stored.requiredVersion() > program.newestClusterVersion()) {
      throw new UnsupportedFormatException(
          "the data directory needs cluster version %d, and %s; a finalized upgrade cannot be rolled back, so start the later release"
              .formatted(stored.requiredVersion(), program.describeSupport()));
    }
  }

  /**
   * Durably keeps those releases from opening {@code disk} that cannot read what {@code program}
   * writes for its oldest cluster version. The node must be stopped.
   */
  static void requireOldestVersion(Disk disk, ProgramVersion program) {
    ScrubbedFile file = new ScrubbedFile(disk, FILE_NAME, FORMAT);
    Contents stored = readContents(file);
    if (stored.requiredVersion() < program.oldestClusterVersion()) {
      file.writePayload(
          CODEC.encode(
              new Contents(
                  stored.clusterId(), stored.activeVersion(), program.oldestClusterVersion())));
    }
  }

  ScrubbedFile getFile() {
    return file;
  }

  int getRequiredVersion() {
    return contents.requiredVersion();
  }

  /** Durably keeps releases that do not support {@code version} from opening the directory. */
  void requireVersion(int version) {
    raiseVersions(ClusterVersion.UNKNOWN, version);
  }

  private synchronized void raiseVersions(int activeVersion, int requiredVersion) {
    Contents raised =
        new Contents(
            clusterId,
            Math.max(activeVersion, contents.activeVersion()),
            Math.max(requiredVersion, contents.requiredVersion()));
    if (!raised.equals(contents)) {
      file.writePayload(CODEC.encode(raised));
      contents = raised;
    }
  }

  /** The next message or commit restores a damaged or missing file. */
  private static Contents readContents(ScrubbedFile file) {
    try {
      byte[] payload = file.recoverPayload();
      return payload == null ? ABSENT : CODEC.decode(payload);
    } catch (CorruptDataException failure) {
      LOGGER.error("ignoring the damaged file {}: {}", FILE_NAME, failure.getMessage());
      return ABSENT;
    }
  }
}
