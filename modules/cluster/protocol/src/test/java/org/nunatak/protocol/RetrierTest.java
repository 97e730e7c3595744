package org.nunatak.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nunatak.runtime.Cancellable;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.StoreException.Code;

class RetrierTest {
  /** Runs each timer at once, and advances the clock by its delay. */
  private static final class ImmediateLoop implements EventLoop {
    final List<Duration> delays = new ArrayList<>();
    long nowNanos;

    @Override
    public void execute(Runnable task) {
      task.run();
    }

    @Override
    public Cancellable schedule(Duration delay, Runnable task) {
      delays.add(delay);
      nowNanos += delay.toNanos();
      task.run();
      return () -> {};
    }

    @Override
    public long getNanoTime() {
      return nowNanos;
    }
  }

  private final ImmediateLoop loop = new ImmediateLoop();
  private final Retrier retrier = new Retrier(loop, new SplittableRandom(1));
  private int attemptCount;

  @Test
  void doublesTheDelayUpToTheMaximumUntilAnAttemptSucceeds() {
    CompletableFuture<Integer> result =
        retrier.retryAsync(
            RetryPolicy.INTERACTIVE,
            () -> {
              if (++attemptCount < 6) {
                throw new StoreException(Code.WRONG_NODE, "refused");
              }
              return CompletableFuture.completedFuture(attemptCount);
            });

    assertThat(result).isCompletedWithValue(6);
    long[] limitMillis = {10, 20, 40, 80, 80};
    for (int index = 0; index < limitMillis.length; index++) {
      assertThat(loop.delays.get(index).toMillis())
          .isBetween(limitMillis[index] / 2, limitMillis[index]);
    }
    assertThat(loop.delays).doesNotHaveDuplicates();
  }

  @Test
  void doesNotRepeatAPermanentFailure() {
    assertThat(runFailingAttempts(Deadline.createUnlimited(), Code.CONFLICT))
        .isEqualTo(Code.CONFLICT);
    assertThat(attemptCount).isOne();
  }

  @Test
  void stopsExactlyAtTheDeadline() {
    Duration timeout = Duration.ofMillis(500);
    assertThat(runFailingAttempts(new Deadline(timeout, loop::getNanoTime), Code.UNAVAILABLE))
        .isEqualTo(Code.TIMEOUT);
    assertThat(loop.nowNanos).isEqualTo(timeout.toNanos());
  }

  @Test
  void stopsAfterACancellation() {
    Deadline deadline = Deadline.createUnlimited();
    deadline.cancel();
    assertThat(runFailingAttempts(deadline, Code.UNAVAILABLE)).isEqualTo(Code.CANCELLED);
  }

  @Test
  void reportsARefusalOnlyIfNoAttemptMayHaveTakenEffect() {
    assertThat(runFailingAttempts(Deadline.createUnlimited(), Code.UNAVAILABLE))
        .isEqualTo(Code.UNAVAILABLE);
    assertThat(Duration.ofNanos(loop.nowNanos).toMillis()).isBetween(3000L, 3080L);
    attemptCount = 0;
    assertThat(runFailingAttempts(Deadline.createUnlimited(), Code.TIMEOUT))
        .isEqualTo(Code.TIMEOUT);
  }

  @Test
  void postponesRetriesBeyondTheBudgetUntilItHasRefilled() {
    List<Duration> delays =
        IntStream.range(0, RetryBudget.BURST_RETRY_COUNT + RetryBudget.RETRIES_PER_SECOND)
            .mapToObj(_ -> reserveFirstRetry())
            .toList();

    Duration firstDelay = RetryPolicy.INTERACTIVE.firstDelay();
    assertThat(delays.get(RetryBudget.BURST_RETRY_COUNT)).isLessThanOrEqualTo(firstDelay);
    assertThat(delays.getLast()).isEqualTo(Duration.ofSeconds(1));
    loop.nowNanos += Duration.ofSeconds(1).toNanos();
    assertThat(reserveFirstRetry()).isLessThanOrEqualTo(firstDelay);
  }

  private Duration reserveFirstRetry() {
    return retrier.startBackoff(RetryPolicy.INTERACTIVE).reserveRetry();
  }

  /** The first attempt fails with {@code firstCode}, and all others with {@code UNAVAILABLE}. */
  private Code runFailingAttempts(Deadline deadline, Code firstCode) {
    CompletableFuture<Void> result =
        retrier.retryAsync(
            RetryPolicy.INTERACTIVE,
            deadline,
            () ->
                CompletableFuture.failedFuture(
                    new StoreException(
                        attemptCount++ == 0 ? firstCode : Code.UNAVAILABLE, "failed")));
    return StoreException.from(result.exceptionNow()).getCode();
  }
}
