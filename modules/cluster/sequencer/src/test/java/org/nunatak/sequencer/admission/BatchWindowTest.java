package org.nunatak.sequencer.admission;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BatchWindowTest {
  private static final int BATCH_TERM_LIMIT = 500;
  private static final int RETAINED_BATCH_COUNT = 20;
  private static final long BYTE_LIMIT =
      (long) RETAINED_BATCH_COUNT * BATCH_TERM_LIMIT * BatchWindow.BYTES_PER_TERM;

  @Test
  void findsExactlyTheFingerprintsAfterAnyPositionFromTheHorizonOn() {
    BatchWindow window = new BatchWindow(0, () -> BYTE_LIMIT);
    Map<Long, Long> positionsByFingerprint = new HashMap<>();
    SplittableRandom random = new SplittableRandom(1);
    for (long position = 1; position <= 1000; position++) {
      long[] fingerprints =
          random
              .longs(1 + random.nextInt(BATCH_TERM_LIMIT), 0, 50_000)
              .map(HashCommon::mix)
              .toArray();
      for (long afterPosition :
          new long[] {window.getHorizon(), random.nextLong(window.getHorizon(), position)}) {
        LongSet matches = new LongAVLTreeSet();
        window.collectMatches(fingerprints, afterPosition, matches);
        assertThat(matches.toLongArray())
            .isEqualTo(
                Arrays.stream(fingerprints)
                    .filter(value -> positionsByFingerprint.getOrDefault(value, 0L) > afterPosition)
                    .distinct()
                    .sorted()
                    .toArray());
      }

      window.addBatch(fingerprints, position);
      for (long fingerprint : fingerprints) {
        positionsByFingerprint.put(fingerprint, position);
      }

      assertThat(window.getHorizon())
          .isLessThanOrEqualTo(Math.max(0, position - RETAINED_BATCH_COUNT));
      // The oldest and the newest generation have whole filters for a part of their terms.
      assertThat(window.estimateBytes()).isLessThan(BYTE_LIMIT * 7 / 6);
    }
  }

  @Test
  void releasesBatchesAndRaisesItsHorizonOnlyToTheLastOfThem() {
    BatchWindow window = new BatchWindow(0, () -> BYTE_LIMIT);
    window.addBatch(new long[] {1}, 10);
    window.addBatch(new long[] {2}, 20);

    window.releaseThrough(15);

    assertThat(window.getHorizon()).isEqualTo(10);
    LongSet matches = new LongOpenHashSet();
    window.collectMatches(new long[] {2, 3}, 10, matches);
    assertThat(matches.toLongArray()).containsExactly(2);
    window.releaseThrough(20);
    assertThat(window.estimateBytes()).isZero();
  }
}
