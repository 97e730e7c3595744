package org.nunatak.admin.backup;

import java.util.List;
import java.util.Locale;
import org.nunatak.admin.storage.ObjectFormat;
import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.lexicon.ShardDigest;
import org.nunatak.protocol.ClockCorrection;
import org.nunatak.protocol.RuleVersion;
import org.nunatak.protocol.Timeline;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.FileFormat;

/**
 * The changes at the source's positions (afterPosition, throughPosition]. An archive is a sequence
 * of such records, each of which continues the one before. The first continues a backup.
 *
 * @param times when the commits were made
 * @param termDigests those of all shards, through the last term of this record
 * @param frames the encoded terms and versions of the tasks that had few
 * @param indexes those of the other tasks
 * @param names all named snapshots up to {@code throughPosition}
 * @param ruleVersions ascending and not empty. The first also stands for all positions before it
 */
record ArchiveRecord(
    long clusterId,
    Timeline timeline,
    long afterPosition,
    long throughPosition,
    Times times,
    List<ShardDigest> termDigests,
    List<byte[]> frames,
    List<IndexReference> indexes,
    List<SnapshotName> names,
    List<RuleVersion> ruleVersions) {
  static final ObjectFormat<ArchiveRecord> FORMAT =
      new ObjectFormat<>(new FileFormat("archive-record", 1), Codecs.of(ArchiveRecord.class));
  static final String DIRECTORY = "archive/";

  /**
   * The times of the log entries that have one, unless the log had released them.
   *
   * @param startMillis no earlier commit has a later time, after {@code corrections}
   * @param untimedSnapshots the positions just before an entry that no time names
   * @param corrections all since the start of the archive, because they affect earlier records. The
   *     times decrease only for one of these
   */
  record Times(
      long startMillis,
      long[] positions,
      long[] epochMillis,
      long[] untimedSnapshots,
      List<ClockCorrection> corrections) {
    static Times createEmpty(long startMillis) {
      return new Times(startMillis, new long[0], new long[0], new long[0], List.of());
    }

    long getEndMillis() {
      return epochMillis.length == 0 ? startMillis : epochMillis[epochMillis.length - 1];
    }
  }

  /**
   * Names a record.
   *
   * @param archiveId the timestamp at which the archive starts
   * @param sequence counts from 0, so that a list of names shows a missing record
   */
  record Id(long archiveId, long sequence) {
    String getObjectName() {
      return String.format(Locale.ROOT, "%s%016d-%010d", DIRECTORY, archiveId, sequence);
    }

    ArchiveRecord readRecord(ObjectStore store) {
      return FORMAT.readValue(store, getObjectName());
    }
  }

  RuleVersion getRules(long position) {
    return ruleVersions.reversed().stream()
        .filter(version -> version.position() <= position)
        .findFirst()
        .orElse(ruleVersions.getFirst());
  }

  long getAfterTimestamp() {
    return timeline.toTimestamp(afterPosition);
  }

  long getThroughTimestamp() {
    return timeline.toTimestamp(throughPosition);
  }
}
