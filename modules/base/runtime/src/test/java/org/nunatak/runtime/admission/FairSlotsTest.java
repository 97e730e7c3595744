package org.nunatak.runtime.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nunatak.runtime.memory.NodeMemory;

class FairSlotsTest {
  private final Users users = new Users();
  private final UserUsage alice = users.getUser("alice");
  private final FairSlots slots = FairSlots.createForRequests(64);

  @Test
  void oneUserLeavesTheLastSlotsToOthers() {
    acquireSlots(alice, 56);
    assertThatThrownBy(() -> slots.acquireSlot(alice))
        .hasMessage(
            "the node is near its limit of 64 requests (max-requests), and alice has 56 of them");

    acquireSlots(users.getUser("bob"), 8);
    assertThatThrownBy(() -> slots.acquireSlot(users.getUser("carol")))
        .hasMessage("the node is at its limit of 64 requests (max-requests)");

    slots.releaseSlot(alice);
    slots.acquireSlot(users.getUser("carol"));
    assertThat(slots.getUsedCount()).isEqualTo(64);
  }

  @Test
  void aConfiguredLimitAppliesToPresentUsersButNotToTheNodeItself() {
    users.updateLimits(_ -> new UserLimits(2, 1, 1, 1));

    acquireSlots(alice, 2);
    acquireSlots(users.getUser(NodeMemory.INTERNAL_USER), 3);

    assertThatThrownBy(() -> slots.acquireSlot(alice))
        .hasMessage("alice is at the limit of 2 requests (user-limits)");
    assertThat(alice.getRequestCount()).isEqualTo(2);
  }

  private void acquireSlots(UserUsage user, int slotCount) {
    IntStream.range(0, slotCount).forEach(_ -> slots.acquireSlot(user));
  }
}
