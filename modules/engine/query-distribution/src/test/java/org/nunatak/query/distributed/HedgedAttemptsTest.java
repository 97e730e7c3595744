package org.nunatak.query.distributed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;

class HedgedAttemptsTest {
  private final List<ScriptedAttempt> startedAttempts = new ArrayList<>();
  private int failureCount;

  /** Each step takes one letter of its script: running, stalled, failed or done. */
  private static final class ScriptedAttempt implements HedgedAttempts.Attempt<Integer> {
    private final int index;
    private final String script;
    private int stepIndex = -1;
    private int closeCount;

    ScriptedAttempt(int index, String script) {
      this.index = index;
      this.script = script;
    }

    @Override
    public @Nullable Integer advanceAttempt(boolean mayWait) {
      assertThat(closeCount).isZero();
      return switch (script.charAt(++stepIndex)) {
        case 'f' -> throw new StoreException(StoreException.Code.UNAVAILABLE, "attempt " + index);
        case 'd' -> index;
        default -> null;
      };
    }

    @Override
    public boolean isStalled() {
      return script.charAt(stepIndex) == 's';
    }

    @Override
    public void close() {
      closeCount++;
    }
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "no hedge without a stall, rrd d, 0, 1, 0",
    "the hedge finishes first, rsss rd, 1, 2, 0",
    "a resumed attempt cancels its hedge, sssrrd rrrd, 0, 2, 0",
    "a second stall starts another hedge, srss r d, 2, 3, 0",
    "no nodes for a hedge, ssssd, 0, 1, 0",
    "open attempts are bounded, ssssrd ssss ssss d, 0, 3, 0",
    "the hedge outlasts a failure, sf rrd, 1, 2, 1",
    "a stalled attempt outlasts the failure limit, ssssrd f f d, 0, 3, 2",
    "a failure is repeated, rf d, 1, 2, 1"
  })
  void returnsTheFirstResult(
      String name,
      String scripts,
      int expectedIndex,
      int expectedStartCount,
      int expectedFailureCount) {
    assertThat(runScripts(scripts)).as(name).isEqualTo(expectedIndex);

    assertThat(startedAttempts)
        .hasSize(expectedStartCount)
        .allMatch(attempt -> attempt.closeCount == 1);
    assertThat(failureCount).isEqualTo(expectedFailureCount);
  }

  @Test
  void throwsTheLastFailure() {
    assertThatThrownBy(() -> runScripts("f rf d")).hasMessage("attempt 1");

    assertThat(startedAttempts).hasSize(2).allMatch(attempt -> attempt.closeCount == 1);
  }

  /** Runs one attempt for each word of {@code scripts}, and starts none after two failures. */
  private int runScripts(String scripts) {
    List<String> words = Splitter.on(' ').splitToList(scripts);
    return HedgedAttempts.runAttempts(
        new Deadline(Duration.ofHours(1)),
        () -> {
          int index = startedAttempts.size();
          if (index == words.size()) {
            throw new StoreException(StoreException.Code.UNAVAILABLE, "no nodes");
          }
          startedAttempts.add(new ScriptedAttempt(index, words.get(index)));
          return startedAttempts.getLast();
        },
        (_, _) -> ++failureCount < 2,
        _ -> {});
  }
}
