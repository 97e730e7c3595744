package org.nunatak.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProcessClusterTest {
  @ParameterizedTest
  @CsvSource({"shutdown-timeout = 10m,660", "retention = 1h,80", "invalid line,60"})
  void killsNodesOnlyAfterTheirShutdownTimeout(
      String settings, long expectedSeconds, @TempDir Path directory) throws IOException {
    Files.writeString(directory.resolve("nunatak.conf"), settings);

    assertThat(new ProcessCluster(directory).readStopTimeout()).hasSeconds(expectedSeconds);
  }
}
