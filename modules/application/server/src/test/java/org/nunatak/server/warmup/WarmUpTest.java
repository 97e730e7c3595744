package org.nunatak.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.server.settings.SharedSettings;

class WarmUpTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runsEveryShapeAndDeletesItsFiles(boolean hasCredentials, @TempDir Path directory)
      throws Exception {
    SharedSettings settings = new SharedSettings();
    settings.httpsEnabled = true;
    settings.credentialsDirectory = hasCredentials ? directory.resolve("never-read") : null;
    Path scratchDirectory = Files.createDirectory(directory.resolve("scratch"));

    AtomicInteger queryCount = new AtomicInteger();
    SyntheticWorkload.runWorkload(scratchDirectory, settings, Duration.ZERO, queryCount);

    assertThat(queryCount).hasValueGreaterThanOrEqualTo(SyntheticRequests.SHAPE_COUNT);
    assertThat(directory).isEmptyDirectory();
  }

  @ParameterizedTest
  @CsvSource({
    "2048, 1024, true, 20",
    "2047, 1024, false, 0",
    "2048, 1023, true, 0",
    "2048, 0, false, 20"
  })
  void isOnByDefaultOnlyForLargeNodes(
      long heapMebibytes, long storeMebibytes, boolean isOnLoopback, long expectedSeconds) {
    assertThat(WarmUp.getDefaultDuration(heapMebibytes << 20, storeMebibytes << 20, isOnLoopback))
        .hasSeconds(expectedSeconds);
  }
}
