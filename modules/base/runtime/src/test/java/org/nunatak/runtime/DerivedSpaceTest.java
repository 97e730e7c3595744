package org.nunatak.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.nunatak.runtime.DerivedSpace.Kind;

final class DerivedSpaceTest {
  private final Map<Kind, Long> usedBytes = new EnumMap<>(Kind.class);
  private long availableBytes = 800;
  private final DerivedSpace space =
      new DerivedSpace(() -> availableBytes - usedBytes.values().stream().reduce(0L, Long::sum));

  @Test
  void aKindReturnsTheSharesThatItHasBorrowed() {
    fillLimits(Kind.TEXT_INDEX);
    assertThat(usedBytes.values()).containsExactly(400L);
    fillLimits(Kind.TEXT_INDEX, Kind.READ_COPIES);
    assertThat(usedBytes.values()).containsExactly(200L, 200L);
  }

  @Test
  void allKindsShrinkAsOtherDataFillsTheDisk() {
    for (; availableBytes > 0; availableBytes -= 80) {
      fillLimits(Kind.values());
      assertThat(space.getUsedBytes()).isEqualTo(availableBytes / 2);
    }
  }

  private void fillLimits(Kind... kinds) {
    for (int round = 0; round < 4; round++) {
      for (Kind kind : kinds) {
        usedBytes.put(kind, space.updateLimit(kind, usedBytes.getOrDefault(kind, 0L)));
        usedBytes.forEach(space::updateLimit);
      }
    }
  }
}
