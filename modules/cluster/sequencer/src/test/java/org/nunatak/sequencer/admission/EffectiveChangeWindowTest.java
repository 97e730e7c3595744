package org.nunatak.sequencer.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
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

  /** A commit may add and retract one statement, and a load may retract any in its scope. */
  @Test
  void reportsEveryChangeOfASetOfStatements() {
    Random random = new Random(1);
    Set<Long> presentObjects = new HashSet<>();
    for (long position = 11; position < 20_000; position++) {
      List<Long> added = random.longs(random.nextInt(4), 1, 7).boxed().toList();
      List<Long> retracted = random.longs(random.nextInt(3), 1, 7).boxed().toList();
      WriteSet writes = new WriteSet(createQuads(added), createQuads(retracted));
      if (random.nextInt(20) == 0) {
        window.addLoad(new WriteSet(writes.adds(), PATTERN), position);
      } else {
        window.addCommit(writes, position);
      }
      Set<Long> previousObjects = Set.copyOf(presentObjects);
      retracted.forEach(presentObjects::remove);
      presentObjects.addAll(added);
      for (long object : Sets.symmetricDifference(previousObjects, presentObjects)) {
        assertThat(
                window.mayHaveChanged(
                    createQuads(List.of(object)), position - 1 - random.nextInt(3)))
            .as("position=%d object=%d", position, object)
            .isTrue();
      }
    }
  }

  private static long[] createQuads(List<Long> objects) {
    return objects.stream().flatMapToLong(object -> LongStream.of(1, 2, object, 4)).toArray();
  }

  private void assertLastChange(long expectedPosition) {
    assertThat(window.mayHaveChanged(PATTERN, expectedPosition - 1)).isTrue();
    assertThat(window.mayHaveChanged(PATTERN, expectedPosition)).isFalse();
  }
}
