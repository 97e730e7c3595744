package org.nunatak.storage;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class LsmStorePropertyTest {
  @Property(tries = 120, seed = "1", shrinking = ShrinkingMode.OFF)
  void agreesWithTheModelThroughCompactionsAndCrashes(@ForAll long seed) {
    new StoreScenario(seed, /* usesNames= */ false).run(300);
  }

  @Property(tries = 30, seed = "2", shrinking = ShrinkingMode.OFF)
  void keepsNamedSnapshotsThroughCompactionsAndCrashes(@ForAll long seed) {
    new StoreScenario(seed, /* usesNames= */ true).run(300);
  }
}
