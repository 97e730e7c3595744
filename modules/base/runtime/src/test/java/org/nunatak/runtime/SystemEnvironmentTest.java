package org.nunatak.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.runtime.lifecycle.NodeLifecycle;
import org.nunatak.runtime.lifecycle.NodeStateFile;
import org.nunatak.runtime.lifecycle.NodeStateFile.Flag;

class SystemEnvironmentTest {
  private final CompletableFuture<Throwable> haltCause = new CompletableFuture<>();
  private SystemEnvironment environment;

  @BeforeEach
  void createEnvironment(@TempDir Path directory) {
    environment = new SystemEnvironment(new FileDisk(directory), haltCause::complete);
  }

  @AfterEach
  void closeEnvironment() {
    environment.close();
  }

  @Test
  void runsTheTasksOfEachSubmitterInOrder() throws Exception {
    EventLoop loop = environment.createEventLoop("test");
    int[] nextValues = new int[4];
    IntStream.range(0, nextValues.length)
        .parallel()
        .forEach(submitter ->
            IntStream.range(0, 50_000)
                .forEach(value ->
                    loop.execute(
                        () -> nextValues[submitter] += nextValues[submitter] == value ? 1 : 0)));
    assertThat(CompletableFuture.supplyAsync(nextValues::clone, loop).get(30, TimeUnit.SECONDS))
        .containsOnly(50_000);
  }

  @Test
  void runsTimersByDeadlineAndSkipsCancelledOnes() throws Exception {
    EventLoop loop = environment.createEventLoop("test");
    List<String> names = new ArrayList<>();
    CompletableFuture<List<String>> result = new CompletableFuture<>();
    loop.execute(() -> {
      loop.schedule(Duration.ofDays(1), () -> names.add("distant"));
      loop.schedule(Duration.ofMillis(1), () -> names.add("first"));
      IntStream.range(0, 5000)
          .forEach(index -> loop.schedule(Duration.ZERO, () -> names.add("cancelled")).cancel());
      loop.schedule(Duration.ofMillis(20), () -> result.complete(names));
    });
    assertThat(result.get(30, TimeUnit.SECONDS)).containsExactly("first");
  }

  @Test
  void haltsWhenALoopTaskThrows() throws Exception {
    environment
        .createEventLoop("test")
        .execute(() -> {
          throw new IllegalStateException("loop");
        });
    assertThat(haltCause.get(30, TimeUnit.SECONDS)).hasMessage("loop");
  }

  @Test
  void marksTheDiskOnlyAfterAHaltForCorruption() {
    new NodeLifecycle(environment.getDisk()).fenceNode(new IllegalStateException("defect"));
    assertThat(NodeStateFile.hasFlag(environment.getDisk(), Flag.DAMAGED)).isFalse();
    environment.halt(new CompletionException(new CorruptDataException("bad block")));
    assertThat(NodeStateFile.hasFlag(environment.getDisk(), Flag.DAMAGED)).isTrue();
  }

  @Test
  void haltsWhenAnIoTaskThrows() throws Exception {
    environment
        .getIoExecutor()
        .execute(() -> {
          throw new IllegalStateException("io");
        });
    assertThat(haltCause.get(30, TimeUnit.SECONDS)).hasMessage("io");
  }
}
