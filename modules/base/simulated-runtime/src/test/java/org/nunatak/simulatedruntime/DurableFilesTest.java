package org.nunatak.simulatedruntime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.FileFormat;
import org.nunatak.runtime.RecordFile;
import org.nunatak.runtime.UnsupportedFormatException;

/** Checks the checksummed files of the runtime against the faults of the simulated disk. */
class DurableFilesTest {
  private static final FileFormat FORMAT = new FileFormat("test", 1);
  private static final String NAME = "records";

  @Property(seed = "1", tries = 300)
  void recordFileRecoversAPrefixThatIncludesAllSyncedRecords(@ForAll long seed) {
    Random random = new Random(seed);
    SimulatedDisk disk = new SimulatedDisk(seed);
    List<byte[]> appended = new ArrayList<>();
    int syncedCount = 0;
    for (int round = 0; round < 6; round++) {
      disk.schedulePowerLoss(random.nextInt(20));
      List<byte[]> recovered = new ArrayList<>();
      try (RecordFile file =
          RecordFile.open(disk, NAME, FORMAT, (offset, payload) -> recovered.add(payload))) {
        assertThat(recovered).hasSizeBetween(syncedCount, appended.size());
        appended.subList(recovered.size(), appended.size()).clear();
        assertThat(Arrays.deepEquals(recovered.toArray(), appended.toArray())).isTrue();
        syncedCount = recovered.size();
        while (true) {
          byte[] payload = new byte[random.nextInt(200)];
          random.nextBytes(payload);
          appended.add(payload);
          long offset = file.append(payload);
          switch (random.nextInt(8)) {
            case 0, 1 -> {
              file.sync();
              syncedCount = appended.size();
            }
            case 2, 3 -> assertThat(file.read(offset)).isEqualTo(payload);
            case 4 -> {
              file.truncate(offset);
              appended.removeLast();
            }
            default -> {}
          }
        }
      } catch (PowerLossError expected) {
        disk.crash();
      }
    }
  }

  @Test
  void recordFileReportsEveryFlippedBitBeforeTheLastSyncedBatch() {
    SimulatedDisk original = new SimulatedDisk(1);
    long lastOffset = 0;
    try (RecordFile file = openFile(original)) {
      for (int count = 0; count < 4; count++) {
        lastOffset = file.append(new byte[10 * count]);
        file.sync();
      }
    }
    for (long offset = 0; offset < lastOffset; offset++) {
      SimulatedDisk disk = original.copy();
      disk.corruptByte(NAME, offset);
      assertThatThrownBy(() -> openFile(disk))
          .isInstanceOf(CorruptDataException.class)
          .hasMessageContaining(NAME);
    }
  }

  @Test
  void recordFileNeverReportsSuccessAfterAFailedSync() {
    SimulatedDisk disk = new SimulatedDisk(1);
    RecordFile file = openFile(disk);
    file.append(new byte[10]);
    disk.failNextSyncs(1);
    assertThatThrownBy(file::sync).isInstanceOf(UncheckedIOException.class);
    assertThatThrownBy(file::sync).isInstanceOf(UncheckedIOException.class);
  }

  @Test
  void recordFileDropsARecordThatAFullDiskCutShort() {
    SimulatedDisk disk = new SimulatedDisk(1);
    RecordFile file = openFile(disk);
    file.append(new byte[10]);
    long syncedSize = file.sync();
    disk.setCapacityBytes(disk.getUsedBytes() + 30);
    file.append(new byte[1 << 22]);
    assertThatThrownBy(file::sync).hasMessageContaining("no space left");
    assertThat(openFile(disk).getSize()).isEqualTo(syncedSize);
  }

  @Property(seed = "2", tries = 200)
  void smallFileHoldsTheOldOrTheNewPayloadAfterAPowerLoss(@ForAll long seed) {
    SimulatedDisk disk = new SimulatedDisk(seed);
    FORMAT.writeFile(disk, NAME, new byte[100]);
    disk.schedulePowerLoss(Math.floorMod(seed, 5));
    assertThatThrownBy(() -> FORMAT.writeFile(disk, NAME, new byte[200]))
        .isInstanceOf(PowerLossError.class);
    disk.crash();
    assertThat(FORMAT.readFile(disk, NAME).length).isIn(100, 200);
    FORMAT.writeFile(disk, NAME, new byte[3]);
    disk.crash();
    assertThat(FORMAT.readFile(disk, NAME)).hasSize(3);
  }

  @Test
  void smallFileTellsAbsenceVersionAndCorruptionApart() {
    SimulatedDisk disk = new SimulatedDisk(1);
    assertThat(FORMAT.readFile(disk, NAME)).isNull();
    FORMAT.writeFile(disk, NAME, new byte[5]);
    assertThatThrownBy(() -> new FileFormat("test", 2).readFile(disk, NAME))
        .isInstanceOf(UnsupportedFormatException.class);
    assertThatThrownBy(() -> new FileFormat("other", 1).readFile(disk, NAME))
        .isInstanceOf(CorruptDataException.class);
    for (long offset = 0; offset < disk.getUsedBytes(); offset++) {
      SimulatedDisk damaged = disk.copy();
      damaged.corruptByte(NAME, offset);
      assertThatThrownBy(() -> FORMAT.readFile(damaged, NAME))
          .isInstanceOf(CorruptDataException.class);
    }
  }

  private static RecordFile openFile(Disk disk) {
    return RecordFile.open(disk, NAME, FORMAT, (offset, payload) -> {});
  }
}
