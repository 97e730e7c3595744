package org.nunatak.sequencer.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.nunatak.protocol.ChangeScope;

class ConflictWindowTest {
  private static final long[] QUAD = {1, 2, 3, 0};
  private static final long[] OTHER_QUAD = {1, 5, 3, 0};

  private final ConflictWindow window = new ConflictWindow();

  @Test
  void reportsOnlyChangesAfterThePosition() {
    window.addChanges(QUAD, 10);

    assertThat(window.mayHaveChanged(QUAD, 9)).isTrue();
    assertThat(window.mayHaveChanged(QUAD, 10)).isFalse();
    assertThat(window.mayHaveChanged(OTHER_QUAD, 9)).isFalse();
  }

  @Test
  void requiresValidationOnceAChangeIsForgotten() {
    window.addChanges(QUAD, 10);
    for (long position = 11; position < 400_000; position++) {
      window.addChanges(new long[] {position, 2, 3, 0}, position);
    }

    assertThat(window.mayHaveChanged(QUAD, 9)).isTrue();
    assertThat(window.mayHaveChanged(QUAD, 399_000)).isFalse();
  }

  @Test
  void aBulkCommitMayHaveChangedAnyRetraction() {
    window.addUnknownChanges(20);

    assertThat(window.mayHaveChanged(QUAD, 19)).isTrue();
    assertThat(window.mayHaveChanged(new long[0], 19)).isFalse();
  }

  @Test
  void aScopeIgnoresOtherPredicates() {
    ChangeScope scope = ChangeScope.createEmpty();
    scope.addQuad(QUAD, 0);
    window.addChanges(OTHER_QUAD, 10);
    assertThat(window.mayHaveChanged(scope, 5)).isFalse();

    window.addChanges(new long[] {8, 2, 9, 0}, 11);
    assertThat(window.mayHaveChanged(scope, 10)).isTrue();
  }
}
