package org.nunatak.admin.backup;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.nunatak.admin.ArchivedHistory;
import org.nunatak.admin.job.JobCheckpoint;
import org.nunatak.admin.storage.ObjectFormat;
import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.lexicon.ShardDigest;
import org.nunatak.protocol.ClockCorrection;
import org.nunatak.protocol.ClockState;
import org.nunatak.protocol.EmbeddedSnapshotRanges;
import org.nunatak.protocol.LeaderMethods.SnapshotRange;
import org.nunatak.protocol.RuleVersion;
import org.nunatak.protocol.Timeline;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.FileFormat;
import org.nunatak.runtime.Since;
import org.nunatak.storage.key.KeyInterval;

/**
 * The changes at the source's positions (afterPosition, throughPosition]. An archive is a sequence
 * of such records, each of which continues the one before. The first continues a backup.
 *
 * @param times when the commits were made
 * @param termDigests those of all shards, through the last term of this record
 * @param frames the encoded terms and versions of the tasks that had few
 * @param indexes those of the other tasks
 * @param names the names at {@code throughPosition}; without {@code nameHistory}, those of shortly
 *     after it
 * @param ruleVersions ascending and not empty. The log had released the positions before the first
 * @param nameHistory null before cluster version 5
 * @param history null before cluster version 6
 * @param successorClusterId 0, or the promoted standby whose {@link ArchiveSeal} this record is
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
    List<RuleVersion> ruleVersions,
    @Since(5) @Nullable NameHistory nameHistory,
    @Since(6) @Nullable History history,
    @Since(6) long successorClusterId) {
  static final ObjectFormat<ArchiveRecord> FORMAT =
      new ObjectFormat<>(new FileFormat("archive-record", 1), Codecs.of(ArchiveRecord.class));
  static final String DIRECTORY = "archive/";

  /**
   * The times of the log entries that have one, unless the log had released them.
   *
   * @param startMillis no earlier commit has a later time, after {@code corrections}
   * @param untimedSnapshots the positions just before an entry that no time names
   * @param corrections all since the start of the archive, because they affect earlier records. The
   *     times decrease only for one of these. Before cluster version 5, with {@code untimedRanges}
   *     as {@link EmbeddedSnapshotRanges}
   * @param jumps all since the start of the archive, because the log records one after its first
   *     time
   * @param untimedRanges the snapshots of earlier records that no time names, because the source
   *     abandons the times of a clock step only after the clock has returned
   */
  record Times(
      long startMillis,
      long[] positions,
      long[] epochMillis,
      long[] untimedSnapshots,
      List<ClockCorrection> corrections,
      @Since(5) List<ClockState.Jump> jumps,
      @Since(5) List<SnapshotRange> untimedRanges) {
    static Times createEmpty(long startMillis) {
      return new Times(
          startMillis, new long[0], new long[0], new long[0], List.of(), List.of(), List.of());
    }

    /** Returns the time of the last entry up to {@code position}. */
    long findLastTime(long position) {
      int index = Arrays.binarySearch(positions, position);
      int lastIndex = index >= 0 ? index : -index - 2;
      return lastIndex < 0 ? startMillis : epochMillis[lastIndex];
    }

    /** Returns the untimed ranges of a record of any cluster version. */
    List<SnapshotRange> listUntimedRanges() {
      return untimedRanges.isEmpty()
          ? EmbeddedSnapshotRanges.extractRanges(corrections)
          : untimedRanges;
    }

    long getEndMillis() {
      return epochMillis.length == 0 ? startMillis : epochMillis[epochMillis.length - 1];
    }
  }

  /**
   * What the history of commits needs beyond a restore.
   *
   * @param users one for each of {@link Times#positions}, like {@code messages}
   * @param frames those with versions, in key order
   * @param predicateIds see {@link GraphCounter#listPredicateIds}
   */
  record History(
      JobCheckpoint.HistoryStart start,
      List<String> users,
      List<String> messages,
      List<ArchivedHistory.GraphCount> counts,
      List<VersionFrame> frames,
      long[] predicateIds) {}

  /**
   * The keys of a frame of versions, which is {@code stored}, or else has {@code inlineIndex} in
   * {@link ArchiveRecord#frames}.
   */
  record VersionFrame(
      KeyInterval keys, int rowCount, int inlineIndex, @Nullable FrameReference stored) {}

  /**
   * How the names changed within a record.
   *
   * @param changes latest first
   * @param hasReleasedChange whether a name or a binding was changed at a position that the log had
   *     released, which {@code changes} and the rule versions then lack
   */
  record NameHistory(List<NameChange> changes, boolean hasReleasedChange) {}

  /** The creation or the drop of a name by the log record at {@code position}. */
  record NameChange(long position, SnapshotName name, boolean isDrop) {}

  /**
   * Names a record.
   *
   * @param archiveId the timestamp at which the archive starts
   * @param sequence counts from 0, so that a list of names shows a missing record
   */
  record Id(long archiveId, long sequence) {
    private static final Pattern NAME_PATTERN = Pattern.compile("([0-9]{16})-([0-9]{10})");

    /** Takes a name within {@link #DIRECTORY}. */
    static Optional<Id> parseName(String name) {
      return Optional.of(NAME_PATTERN.matcher(name))
          .filter(Matcher::matches)
          .map(match -> new Id(Long.parseLong(match.group(1)), Long.parseLong(match.group(2))));
    }

    String getObjectName() {
      return DIRECTORY + getName();
    }

    String getName() {
      return String.format(Locale.ROOT, "%016d-%010d", archiveId, sequence);
    }

    Id getNext() {
      return new Id(archiveId, sequence + 1);
    }

    Id getPrevious() {
      return new Id(archiveId, sequence - 1);
    }

    ArchiveRecord readRecord(ObjectStore store) {
      return FORMAT.readValue(store, getObjectName());
    }
  }

  /** Returns a position from which the log still had all entries when this record was written. */
  long getFirstRetainedPosition() {
    return ruleVersions.getFirst().position();
  }

  /** Returns the catalog at {@code position}, or the first one that the log still had. */
  Catalog getCatalog(long position) {
    RuleVersion rules =
        ruleVersions.reversed().stream()
            .filter(version -> version.position() <= position)
            .findFirst()
            .orElse(ruleVersions.getFirst());
    Set<SnapshotName> namesAtPosition = new LinkedHashSet<>(names);
    for (NameChange change : nameHistory == null ? List.<NameChange>of() : nameHistory.changes()) {
      if (change.position() <= position) {
        break;
      } else if (change.isDrop()) {
        namesAtPosition.add(change.name());
      } else {
        namesAtPosition.remove(change.name());
      }
    }
    long timestamp = timeline.toTimestamp(position);
    return new Catalog(
        rules.accessRules(),
        rules.shapeBindings(),
        namesAtPosition.stream().filter(name -> name.timestamp() <= timestamp).toList());
  }

  long getAfterTimestamp() {
    return timeline.toTimestamp(afterPosition);
  }

  long getThroughTimestamp() {
    return timeline.toTimestamp(throughPosition);
  }
}
