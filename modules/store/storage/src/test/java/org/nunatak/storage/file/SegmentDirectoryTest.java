package org.nunatak.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.ForwardingDisk;
import org.nunatak.simulatedruntime.SimulatedNode;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.storage.StoreReads;
import org.nunatak.storage.key.Key;

class SegmentDirectoryTest {
  private static final byte[] DATA =
      StoreReads.encodeLoadSegment(List.of(new Key(1, 2, 3, 0)), false);

  private final SimulatedNode machine = new Simulation(1).addNode("host");

  @Test
  void writesASegmentAgainWhoseNewFileIsDamaged() {
    SegmentFile file = openDirectory(1).writeSegment("current", DATA);

    assertThat(machine.getDisk().listNames()).containsExactly(file.getName());
    assertThat(machine.getDisk().readFile(file.getName())).isEqualTo(DATA);
  }

  @Test
  void failsIfTheDiskDamagesEveryFile() {
    assertThatThrownBy(() -> openDirectory(Integer.MAX_VALUE).writeSegment("current", DATA))
        .isInstanceOf(CorruptDataException.class);
  }

  /** Returns a directory that damages the footers of its first {@code damagedCount} files. */
  private SegmentDirectory openDirectory(int damagedCount) {
    return new SegmentDirectory(
        machine.getEnvironment(),
        new ForwardingDisk(machine.getDisk()) {
          private int fileCount;

          @Override
          public void rename(String sourceName, String targetName) {
            super.rename(sourceName, targetName);
            if (fileCount++ < damagedCount) {
              machine.getDisk().corruptByte(targetName, DATA.length - 10);
            }
          }
        });
  }
}
