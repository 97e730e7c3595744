package org.nunatak.sequencer.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.nunatak.protocol.PatternSet;

class EffectiveChangeWindowTest {
  private static final long[] QUAD = {1, 2, 3, 4};
  private static final long[] PATTERN = {1, 2, PatternSet.WILDCARD, 4};
  private static final WriteSet ADD = new WriteSet(QUAD, new long[0]);
  private static final WriteSet RETRACTION = new WriteSet(new long[0], QUAD);

  private final EffectiveChangeWindow window = new EffectiveChangeWindow(10);

  @Test
  void provesNothingBeforeItsStartPosition() {
    assertLastChange(10);
  }

  @Test
  void ignoresOnlyTheRepeatedAddOfAStatement() {
    window.addCommit(ADD, 11);
    window.addCommit(ADD, 12);
    assertLastChange(11);
    window.addCommit(new WriteSet(new long[] {1, 2, 3, 4, 1, 2, 5, 4}, new long[0]), 13);
    assertLastChange(13);
  }

  @Test
  void recordsAnAddAfterARetractionOrALoad() {
    window.addCommit(ADD, 11);
    window.addCommit(RETRACTION, 12);
    assertLastChange(12);
    window.addCommit(ADD, 13);
    assertLastChange(13);
    window.addLoad(new WriteSet(new long[0], PatternSet.createUniversalPattern()), 14);
    assertLastChange(14);
    window.addCommit(ADD, 15);
    assertLastChange(15);
  }

  private void assertLastChange(long expectedPosition) {
    assertThat(window.mayHaveChanged(PATTERN, expectedPosition - 1)).isTrue();
    assertThat(window.mayHaveChanged(PATTERN, expectedPosition)).isFalse();
  }
}
