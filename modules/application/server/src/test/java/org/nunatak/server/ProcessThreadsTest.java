package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ProcessThreadsTest {
  private static final CountDownLatch RELEASE = new CountDownLatch(1);

  /** Pins the carrier of its initializer, and of every virtual thread that waits for that one. */
  private static final class BlockingClass {
    static {
      Uninterruptibles.awaitUninterruptibly(RELEASE);
    }

    static void triggerInitialization() {}
  }

  @Test
  @Timeout(120)
  void resolvesADeadlockOfPinnedCarriers() throws InterruptedException {
    int carrierCount = Runtime.getRuntime().availableProcessors();
    CountDownLatch mounted = new CountDownLatch(carrierCount);
    for (int index = 0; index < carrierCount; index++) {
      Thread.startVirtualThread(() -> {
        mounted.countDown();
        BlockingClass.triggerInitialization();
      });
    }
    mounted.await();
    Thread releaser = Thread.startVirtualThread(RELEASE::countDown);

    Thread watchdog = Thread.ofPlatform().daemon().start(ProcessThreads::watchCarriers);

    try {
      assertThat(releaser.join(Duration.ofSeconds(60))).isTrue();
    } finally {
      RELEASE.countDown();
      watchdog.interrupt();
    }
  }
}
