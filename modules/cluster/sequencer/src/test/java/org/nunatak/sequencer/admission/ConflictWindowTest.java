package org.nunatak.sequencer.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.nunatak.protocol.PatternSet;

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
    window.addUnlistedChanges(PatternSet.createUniversalPattern(), 20);

    assertThat(window.mayHaveChanged(QUAD, 19)).isTrue();
    assertThat(window.mayHaveChanged(new long[0], 19)).isFalse();
  }

  @Test
  void reportsAChangeToEveryPatternThatItMatches() {
    window.addChanges(QUAD, 10);

    for (int mask = 0; mask <= PatternSet.ALL_COLUMNS; mask++) {
      long[] pattern = PatternSet.projectPattern(QUAD, 0, mask).toArray();
      assertThat(window.mayHaveChanged(pattern, 9)).as("mask %d", mask).isTrue();
      assertThat(window.mayHaveChanged(pattern, 10)).as("mask %d", mask).isFalse();
    }
  }

  /** 100 commits of 25 statements take 50 ms at 2,000 commits/s. */
  @Test
  void rarelyRequiresValidationForChangesOfOtherSubjects() {
    for (long subject = 1; subject <= 100; subject++) {
      for (long predicate = 1; predicate <= 25; predicate++) {
        window.addChanges(new long[] {subject, predicate, subject + predicate, 0}, 10 + subject);
      }
    }

    long falsePositiveCount =
        LongStream.range(1_000, 101_000)
            .filter(subject ->
                window.mayHaveChanged(new long[] {subject, 1, PatternSet.WILDCARD, 0}, 10))
            .count();

    assertThat(falsePositiveCount).isLessThan(100);
  }

  @Test
  void aLoadChangesOnlyItsScope() {
    window.addUnlistedChanges(QUAD, 20);

    assertThat(window.mayHaveChanged(new long[] {7, PatternSet.WILDCARD, 8, 0}, 19)).isTrue();
    assertThat(window.mayHaveChanged(OTHER_QUAD, 19)).isFalse();
  }

  @Test
  void aScopeIgnoresOtherPredicates() {
    long[] scope = PatternSet.createScope().addPatterns(QUAD).toArray();
    window.addChanges(OTHER_QUAD, 10);
    assertThat(window.mayHaveChanged(scope, 5)).isFalse();

    window.addChanges(new long[] {8, 2, 9, 0}, 11);
    assertThat(window.mayHaveChanged(scope, 10)).isTrue();
  }
}
