package org.nunatak.runtime;

import com.google.common.base.Splitter;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** Measures the CPU time that the hypervisor withholds from this machine. Thread-safe. */
final class StolenCpuMeter {
  private static final Path STATISTICS_PATH = Path.of("/proc/stat");
  private static final int[] DEMAND_COLUMNS = {1, 2, 3, 6, 7, 8};
  private static final int STEAL_COLUMN = 8;

  /**
   * The average spans about this much demand, 30 s of one core, so idle periods leave it unchanged.
   */
  private static final double AVERAGE_TICK_COUNT = 3_000;

  private long demandedTicks;
  private long stolenTicks;
  private double fraction;

  /**
   * Returns the recently withheld fraction of the demanded time, or 0 where Linux does not report
   * it.
   */
  double readFraction() {
    try (BufferedReader reader = Files.newBufferedReader(STATISTICS_PATH)) {
      return addSample(reader.readLine());
    } catch (IOException notLinux) {
      return 0;
    }
  }

  synchronized double addSample(String cpuLine) {
    List<String> columns = Splitter.on(' ').omitEmptyStrings().splitToList(cpuLine);
    long demanded =
        Arrays.stream(DEMAND_COLUMNS).mapToLong(index -> Long.parseLong(columns.get(index))).sum();
    long stolen = Long.parseLong(columns.get(STEAL_COLUMN));
    if (demandedTicks > 0) {
      fraction =
          (fraction * AVERAGE_TICK_COUNT + (double) (stolen - stolenTicks))
              / (AVERAGE_TICK_COUNT + (double) (demanded - demandedTicks));
    }
    demandedTicks = demanded;
    stolenTicks = stolen;
    return fraction;
  }
}
