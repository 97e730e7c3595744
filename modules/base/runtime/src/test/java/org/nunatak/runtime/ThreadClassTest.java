package org.nunatak.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(
    value = OS.LINUX,
    architectures = {"amd64", "aarch64"})
class ThreadClassTest {
  private static final int POLICY_FIELD_NUMBER = 41;
  private static final int NICE_FIELD_NUMBER = 19;
  private static final int SCHED_BATCH = 3;

  @Test
  void changesOnlyTheThreadsOfItsFactory() throws Exception {
    int ownPolicy = readPolicy();
    try (ExecutorService executor =
        Executors.newSingleThreadExecutor(
            ThreadClass.BACKGROUND.createFactory(Thread.ofPlatform()))) {
      assertThat(executor.submit(ThreadClassTest::readPolicy).get()).isEqualTo(SCHED_BATCH);
    }
    assertThat(readPolicy()).isEqualTo(ownPolicy);
  }

  @Test
  void raisesTheNiceValueOfThreadsByName() throws Exception {
    int ownNiceValue = readField(NICE_FIELD_NUMBER);
    try (ExecutorService executor =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().name("selected").factory())) {
      assertThat(executor.submit(() -> readField(NICE_FIELD_NUMBER)).get()).isEqualTo(ownNiceValue);

      ThreadClass.REQUEST.applyToNativeThreads(Pattern.compile("selected"));

      assertThat(executor.submit(() -> readField(NICE_FIELD_NUMBER)).get())
          .isEqualTo(Math.min(19, ownNiceValue + 5));
    }
    assertThat(readField(NICE_FIELD_NUMBER)).isEqualTo(ownNiceValue);
  }

  private static int readPolicy() throws IOException {
    return readField(POLICY_FIELD_NUMBER);
  }

  private static int readField(int fieldNumber) throws IOException {
    String status = Files.readString(Path.of("/proc/thread-self/stat"));
    String[] fieldsFromThird = status.substring(status.lastIndexOf(')') + 2).split(" ", -1);
    return Integer.parseInt(fieldsFromThird[fieldNumber - 3]);
  }
}
