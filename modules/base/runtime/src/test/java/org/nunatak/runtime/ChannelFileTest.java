package org.nunatak.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ChannelFileTest {
  @Test
  void theMonitorTimesEveryCallThatChangesTheFile(@TempDir Path directory) {
    AtomicLong clockReadCount = new AtomicLong();
    try (ChannelFile file =
        new ChannelFile(
            directory.resolve("file"),
            Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE),
            new SyncMonitor(clockReadCount::incrementAndGet))) {
      assertThat(clockReadCount.getAndSet(0)).isEqualTo(2);
      for (Runnable call :
          List.<Runnable>of(
              () -> file.write(0, ByteBuffer.allocate(2)), () -> file.truncate(1), file::sync)) {
        call.run();
        assertThat(clockReadCount.getAndSet(0)).isEqualTo(2);
      }
    }
  }
}
