package org.nunatak.sequencer.admission;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RecentTermsTest {
  private static final int BATCH_COUNT = 60;

  private final RecentTerms terms = new RecentTerms(0, () -> false);
  private final LongSet admittedFingerprints = new LongOpenHashSet();
  private long lastPosition;

  @Test
  void concurrentSearchesFindTheTermsOfEachOtherAndOfCommits() {
    SplittableRandom random = new SplittableRandom(1);
    List<Runnable> tasks = new ArrayList<>();
    List<CompletableFuture<Void>> admissions = new ArrayList<>();
    while (admissions.size() < BATCH_COUNT || !tasks.isEmpty()) {
      if (admissions.size() < BATCH_COUNT && tasks.size() < 4) {
        long[] fingerprints = random.longs(1000, 0, 50_000).map(HashCommon::mix).toArray();
        admissions.add(
            terms
                .prepareMatches(fingerprints, 0, lastPosition, tasks::add, tasks::add)
                .thenRun(() -> admitBatch(fingerprints)));
      } else {
        admitBatch(random.longs(20, 0, 50_000).map(HashCommon::mix).toArray());
        tasks.remove(random.nextInt(tasks.size())).run();
      }
    }
    assertThat(admissions).allSatisfy(admission -> assertThat(admission).isCompleted());
  }

  @Test
  void aSearchFindsTheTermsOfCommitsFromTheHorizonOn() {
    while (terms.getHorizon() == 0) {
      terms.addBatch(new long[] {++lastPosition}, lastPosition);
    }
    long horizon = terms.getHorizon();
    long[] fingerprints = {lastPosition, horizon + 1, horizon, lastPosition + 1};

    terms.prepareMatches(fingerprints, horizon, lastPosition, Runnable::run, Runnable::run).join();

    assertThat(terms.findMatches(fingerprints, horizon))
        .isEqualTo(LongSet.of(horizon + 1, lastPosition));
  }

  private void admitBatch(long[] fingerprints) {
    LongSet expected =
        LongOpenHashSet.toSet(Arrays.stream(fingerprints).filter(admittedFingerprints::contains));
    assertThat(terms.findMatches(fingerprints, 0)).isEqualTo(expected);
    terms.addBatch(fingerprints, ++lastPosition);
    Arrays.stream(fingerprints).forEach(admittedFingerprints::add);
  }
}
