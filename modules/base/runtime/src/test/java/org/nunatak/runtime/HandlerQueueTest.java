package org.nunatak.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HandlerQueueTest {
  private final Queue<Runnable> startingThreads = new ArrayDeque<>();
  private final HandlerQueue queue = new HandlerQueue(startingThreads::add);

  /** No handler returns before all later ones have run, as if each blocked. */
  @Test
  void runsBlockingHandlersInOrderWithFewStartingThreads() {
    List<Integer> order = new ArrayList<>();
    IntStream.range(0, 50)
        .forEach(index ->
            queue.addHandler(() -> {
              order.add(index);
              runNextThread();
            }));

    runNextThread();

    assertThat(order).isEqualTo(IntStream.range(0, 50).boxed().toList());
    assertThat(startingThreads).isEmpty();
  }

  private void runNextThread() {
    assertThat(startingThreads).hasSizeLessThanOrEqualTo(HandlerQueue.STARTING_THREAD_LIMIT);
    Optional.ofNullable(startingThreads.poll()).ifPresent(Runnable::run);
  }
}
