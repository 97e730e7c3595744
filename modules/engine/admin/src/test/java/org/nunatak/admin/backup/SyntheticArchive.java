package org.nunatak.admin.backup;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.nunatak.admin.ChangeFeed.Change;
import org.nunatak.admin.MarkedVersions;
import org.nunatak.admin.job.JobCheckpoint;
import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.protocol.Timeline;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.memory.AccountedCache;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.storage.row.Rows;
import org.nunatak.storage.segment.SegmentEncoder;

/**
 * Writes the records of an archive without a cluster. Record N has the positions (100 N, 100 N +
 * 100].
 */
record SyntheticArchive(ObjectStore store, JobCheckpoint.HistoryStart start) {
  static final int POSITIONS_PER_RECORD = 100;

  static String getUser(long position) {
    return "user" + position / POSITIONS_PER_RECORD % 7;
  }

  /** {@code changes} have distinct statements. */
  void writeRecord(long sequence, List<Change> changes) {
    SegmentEncoder encoder = new SegmentEncoder();
    changes.stream()
        .sorted(Comparator.comparing(Change::quad))
        .forEach(change ->
            encoder.addVersion(
                change.quad().toArray(),
                Rows.encodeVersion(change.timestamp(), change.isRetraction())));
    MarkedVersions versions = new MarkedVersions(encoder.finish(), new byte[0]);
    GraphCounter counter = new GraphCounter();
    List<ArchiveRecord.VersionFrame> frames =
        changes.isEmpty()
            ? List.of()
            : List.of(
                new ArchiveRecord.VersionFrame(
                    counter.addVersions(versions), changes.size(), 0, null));
    long[] positions = changes.stream().mapToLong(Change::timestamp).distinct().sorted().toArray();
    ArchiveRecord record =
        new ArchiveRecord(
            1,
            new Timeline(List.of()),
            sequence * POSITIONS_PER_RECORD,
            (sequence + 1) * POSITIONS_PER_RECORD,
            new ArchiveRecord.Times(
                0, positions, positions, new long[0], List.of(), List.of(), List.of()),
            List.of(),
            List.of(
                BackupStream.encodeFrame(
                    new BackupFrame.Versions(versions.segment(), versions.redundantSegment()))),
            List.of(),
            List.of(),
            List.of(),
            null,
            new ArchiveRecord.History(
                start,
                Arrays.stream(positions).mapToObj(SyntheticArchive::getUser).toList(),
                Collections.nCopies(positions.length, ""),
                counter.listCounts(),
                frames,
                counter.listPredicateIds()),
            0);
    ArchiveRecord.FORMAT.createValue(
        store, new ArchiveRecord.Id(start.archiveId(), sequence).getObjectName(), record);
  }

  /** Opens the index with empty caches. */
  HistoryIndex openIndex(long recordCount) {
    NodeMemory memory = new NodeMemory(1L << 30);
    return new HistoryIndex(
        1,
        store,
        start,
        recordCount,
        new AccountedCache<>(memory, "runs", 16 << 20, (_, run) -> run.estimateBytes()),
        new AccountedCache<>(
            memory, "records", 16 << 20, (_, record) -> ArchivedRound.estimateBytes(record)),
        Deadline.createUnlimited());
  }
}
