package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nunatak.runtime.lifecycle.NodeStateFile;
import org.nunatak.runtime.lifecycle.NodeStateFile.Flag;
import org.nunatak.simulatedruntime.PowerLossError;
import org.nunatak.simulatedruntime.SimulatedDisk;

final class NodeStateFileTest {
  private static final List<String> RELEASED_MARKER_NAMES =
      List.of("damaged", "decommissioned", "diverged", "unreplicated");
  private static final int OPERATION_LIMIT = 20;

  @Test
  void aPowerLossInTheConversionOrInAChangeLosesNoOtherFlag() {
    for (int seed = 0; seed < 20 * OPERATION_LIMIT; seed++) {
      SimulatedDisk disk = new SimulatedDisk(seed);
      RELEASED_MARKER_NAMES.forEach(name -> disk.overwriteFile(name, new byte[16]));
      disk.schedulePowerLoss(seed % OPERATION_LIMIT);

      PowerLossError powerLoss =
          catchThrowableOfType(PowerLossError.class, () -> convertAndClearDamage(disk));
      disk.crash();

      assertThat(NodeStateFile.readFlags(disk))
          .as("seed %d", seed)
          .contains(Flag.DECOMMISSIONED, Flag.DIVERGED, Flag.UNREPLICATED);
      if (powerLoss == null) {
        assertThat(NodeStateFile.readFlags(disk)).doesNotContain(Flag.DAMAGED);
      }
      convertAndClearDamage(disk);
      assertThat(disk.listNames())
          .filteredOn(name -> !name.endsWith(".tmp"))
          .containsExactly("node-state+decommissioned+diverged+unreplicated");
    }
  }

  @Test
  void aRestoredOrDamagedFileClearsNoFlag() {
    SimulatedDisk disk = new SimulatedDisk(1);
    NodeStateFile.writeFlag(disk, Flag.DIVERGED, true);
    disk.truncateFile("node-state+diverged", 0);
    disk.overwriteFile("node-state+unreplicated", new byte[16]);

    NodeStateFile.convertMarkers(disk);

    assertThat(disk.listNames()).containsExactly("node-state+diverged+unreplicated");
  }

  @Test
  void setsAFlagOnAFullDisk() {
    SimulatedDisk disk = new SimulatedDisk(1);
    NodeStateFile.convertMarkers(disk);
    disk.setCapacityBytes(disk.getUsedBytes());

    NodeStateFile.writeFlag(disk, Flag.DIVERGED, true);

    assertThat(NodeStateFile.readFlags(disk.copyDurable())).containsExactly(Flag.DIVERGED);
  }

  private static void convertAndClearDamage(SimulatedDisk disk) {
    NodeStateFile.convertMarkers(disk);
    NodeStateFile.writeFlag(disk, Flag.DAMAGED, false);
  }
}
