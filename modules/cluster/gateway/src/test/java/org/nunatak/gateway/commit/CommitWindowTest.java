package org.nunatak.gateway.commit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.nunatak.runtime.StoreException;

class CommitWindowTest {
  private static final int BASE_PERMIT_COUNT = 16;

  private long nowNanos;
  private final CommitWindow window = new CommitWindow(() -> nowNanos, () -> 48);

  @Test
  void growsWithRecentSuccessesAndGrantsInOrder() {
    List<CommitWindow.Permit> permits = requestPermits(100);
    assertThat(countGrants(permits)).isEqualTo(BASE_PERMIT_COUNT);

    window.releasePermit(permits.get(0), false);
    assertThat(countGrants(permits)).isEqualTo(BASE_PERMIT_COUNT + 1);

    window.releasePermit(permits.get(1), true);
    assertThat(countGrants(permits)).isEqualTo(BASE_PERMIT_COUNT + 3);

    advanceClock(CommitWindow.TARGET_DELAY);
    window.releasePermit(permits.get(2), false);
    assertThat(countGrants(permits)).isEqualTo(BASE_PERMIT_COUNT + 3);
  }

  @Test
  void commitsLeaveTheWindowAtOnceWhileARangeIsUnavailable() {
    List<CommitWindow.Permit> permits = requestPermits(100);

    advanceClock(CommitWindow.TARGET_DELAY);
    assertThat(countGrants(permits)).isEqualTo(BASE_PERMIT_COUNT);

    window.expirePermits(true);
    assertThat(countGrants(permits)).isEqualTo(2 * BASE_PERMIT_COUNT);
  }

  @Test
  void blockedCommitsLeaveTheWindow() {
    List<CommitWindow.Permit> permits = requestPermits(100);

    advanceClock(CommitWindow.PERMIT_TIMEOUT);

    assertThat(countGrants(permits)).isEqualTo(2 * BASE_PERMIT_COUNT);
  }

  @Test
  void refusesAWaitingCommitAtItsOwnTimeoutOrThatOfTheQueue() {
    CommitWindow.Permit last = requestPermits(100).getLast();
    CommitWindow.Permit urgent = window.requestPermit(Duration.ofMillis(10));

    advanceClock(Duration.ofMillis(10));
    assertThat(StoreException.from(urgent.grant.exceptionNow()).getCode())
        .isEqualTo(StoreException.Code.UNAVAILABLE);
    assertThat(last.grant).isNotDone();

    advanceClock(CommitWindow.QUEUE_TIMEOUT);
    assertThat(last.grant).isCompletedExceptionally();
  }

  private List<CommitWindow.Permit> requestPermits(int count) {
    return Stream.generate(() -> window.requestPermit(Duration.ofMinutes(1))).limit(count).toList();
  }

  private void advanceClock(Duration duration) {
    nowNanos += duration.toNanos();
    window.expirePermits(false);
  }

  private static long countGrants(List<CommitWindow.Permit> permits) {
    return permits.stream().takeWhile(permit -> permit.grant.isDone()).count();
  }
}
