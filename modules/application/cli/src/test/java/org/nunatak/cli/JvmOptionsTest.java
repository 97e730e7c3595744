package org.nunatak.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.runtime.memory.ProcessMemory;

class JvmOptionsTest {
  @ParameterizedTest
  @CsvSource({
    "3000, 3, true",
    "3000, 12, false",
    "16000, 1, true",
    "24000, 1, false",
    "240, 100, false"
  })
  void preTouchesHeapsOnlyIfTheyFitInHalfOfTheMachine(
      long heapMebibytes, int nodeCount, boolean expected) {
    assertThat(JvmOptions.shouldPreTouch(heapMebibytes << 20, nodeCount, 64L << 30))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "240, 100, -XX:+UseSerialGC, -Xms240m",
    "3000, 12, -XX:+UseG1GC, -Xms3000m",
    "9000, 3, -XX:+UseZGC, -Xms64m",
    "16000, 3, -XX:+UseZGC, -Xms4096m",
    "24000, 1, -XX:+UseG1GC, -Xms4096m"
  })
  void choosesTheCollectorAndTheInitialHeapBySize(
      long heapMebibytes, int nodeCount, String collectorOption, String heapOption) {
    assertThat(JvmOptions.listCollectorOptions(heapMebibytes << 20, 65_530))
        .startsWith(collectorOption);
    assertThat(
            JvmOptions.listHeapOptions(
                heapMebibytes << 20, nodeCount, 64L << 30, collectorOption.contains("ZGC")))
        .startsWith(heapOption);
  }

  @ParameterizedTest
  @CsvSource({"400, true", "499, true", "500, false", "1024, false"})
  void disablesTheOptimizingCompilerUnlessItFitsBesideTheHeap(
      long totalMebibytes, boolean expected) {
    long heapBytes = ProcessMemory.computeHeapBytes(totalMebibytes << 20);

    assertThat(JvmOptions.listFootprintOptions(heapBytes).contains("-XX:TieredStopAtLevel=1"))
        .isEqualTo(expected);
  }
}
