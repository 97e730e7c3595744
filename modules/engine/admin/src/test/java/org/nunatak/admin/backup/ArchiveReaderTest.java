package org.nunatak.admin.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.admin.job.JobRequest;
import org.nunatak.admin.storage.DirectoryStore;
import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.protocol.AccessRules;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.ShapeRules;
import org.nunatak.protocol.Timeline;

final class ArchiveReaderTest {
  private ObjectStore store;

  @BeforeEach
  void startArchive(@TempDir Path directory) {
    store = new DirectoryStore(directory, /* isShared= */ false);
    writeBackup(1, 10);
    writeRecord(new ArchiveRecord.Id(10, 0), 10, 20, 1000, 15);
  }

  @Test
  void aRecordWithoutTimesIsNotAssumedToPrecedeATime() {
    writeRecord(new ArchiveRecord.Id(10, 1), 20, 30, 1500);
    writeRecord(new ArchiveRecord.Id(10, 2), 30, 40, 1500, 35);
    assertThat(new ArchiveReader(store).planTime("", 2200).replay())
        .isEqualTo(new JobRequest.Replay(10, 0, 2, 10, 34, 20));
  }

  @Test
  void theLastRecordOfACancelledArchiveMayOverlapTheNextArchive() {
    writeBackup(2, 18);
    writeRecord(new ArchiveRecord.Id(18, 0), 18, 30, 1800, 25);
    assertThat(new ArchiveReader(store).planLatest("").replay())
        .isEqualTo(new JobRequest.Replay(18, 0, 0, 18, 30, 30));
  }

  private void writeBackup(int number, long snapshot) {
    Manifest.FORMAT.createValue(
        store,
        BackupChain.getManifestName(number),
        new Manifest(
            1,
            number,
            snapshot,
            new Attribution(0, "admin"),
            0,
            List.of(),
            List.of(),
            List.of(),
            AccessRules.EMPTY,
            List.of()));
  }

  /** The time of each commit is 100 ms times its position. */
  private void writeRecord(
      ArchiveRecord.Id id,
      long afterPosition,
      long throughPosition,
      long startMillis,
      long... commitPositions) {
    ArchiveRecord.Times times =
        new ArchiveRecord.Times(
            startMillis,
            commitPositions,
            Arrays.stream(commitPositions).map(position -> 100 * position).toArray());
    ArchiveRecord.FORMAT.createValue(
        store,
        id.getObjectName(),
        new ArchiveRecord(
            1,
            new Timeline(List.of()),
            afterPosition,
            throughPosition,
            times,
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            AccessRules.EMPTY,
            new ShapeRules(0, List.of())));
  }
}
