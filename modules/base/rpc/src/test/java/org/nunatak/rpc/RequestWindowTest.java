package org.nunatak.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class RequestWindowTest {
  private final Queue<Runnable> timeouts = new ArrayDeque<>();
  private int packetCount;
  private final RequestWindow window =
      new RequestWindow(() -> packetCount++, (task, _) -> timeouts.add(task));

  @Test
  void sendsSequentialCallsAtOnce() {
    for (int callCount = 1; callCount <= 10; callCount++) {
      window.addCall();
      assertThat(packetCount).isEqualTo(callCount);
      window.handleResponses(1);
    }
    assertThat(timeouts).isEmpty();
  }

  @Test
  void combinesTheCallsBeyondTheWindowAtTheNextResponse() {
    addCalls(10);
    assertThat(packetCount).isEqualTo(2);
    window.handleResponses(1);
    assertThat(packetCount).isEqualTo(3);
    window.handleResponses(9);
    addCalls(2);
    assertThat(packetCount).isEqualTo(5);
  }

  @Test
  void releasesCallsThatWaitBehindUnansweredOnes() {
    addCalls(5);
    timeouts.remove().run();
    assertThat(packetCount).isEqualTo(3);
    assertThat(timeouts).isEmpty();
  }

  private void addCalls(int callCount) {
    for (int index = 0; index < callCount; index++) {
      window.addCall();
    }
  }
}
