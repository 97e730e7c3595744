package org.nunatak.sequencer.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.nunatak.protocol.Submission;

class ReorderWindowTest {
  private static final int QUAD_COUNT = 12;
  private static final Submission.StableReads NO_STABLE_READS =
      new Submission.StableReads(new long[0], 0);

  /** Reads, adds and retracts sets of quads, as bits. It saw {@code readState}. */
  private record Update(
      int reads, int readState, int adds, int retractions, double serialPosition) {
    int applyTo(int state) {
      return (state & ~retractions) | adds;
    }
  }

  @Test
  void everySnapshotEqualsASerialRunOfItsUpdates() {
    int reorderedCount = 0;
    for (int seed = 0; seed < 2_000; seed++) {
      reorderedCount += checkRandomHistory(seed);
    }
    assertThat(reorderedCount).isGreaterThan(500);
  }

  @Test
  void refusesReadsFromBeforeTheLeadership() {
    ReorderWindow window = new ReorderWindow(10);
    WriteSet writes = new WriteSet(createQuads(1), createQuads(0));

    assertThat(window.canReorder(new Submission.Reads(createQuads(2), 9, NO_STABLE_READS), writes))
        .isFalse();
    assertThat(window.canReorder(new Submission.Reads(createQuads(2), 10, NO_STABLE_READS), writes))
        .isTrue();
  }

  @Test
  void remembersReadsOfMoreGraphsAndPredicatesThanItsLimit() {
    ReorderWindow window = new ReorderWindow(0);
    WriteSet noWrites = new WriteSet(new long[0], new long[0]);
    for (long id = 1; id < 20_000; id++) {
      window.addCommit(
          new Submission.Reads(new long[] {1, id, 1, id}, 0, null), noWrites, false, id);
    }

    assertThat(
            window.canReorder(
                new Submission.Reads(createQuads(1), 0, NO_STABLE_READS),
                new WriteSet(new long[] {1, 1, 1, 1}, new long[0])))
        .isFalse();
  }

  /** Returns the number of reordered updates. */
  private static int checkRandomHistory(int seed) {
    Random random = new Random(seed);
    ReorderWindow window = new ReorderWindow(0);
    List<Update> log = new ArrayList<>();
    List<Integer> states = new ArrayList<>(List.of(random.nextInt(1 << QUAD_COUNT)));
    int reorderedCount = 0;
    for (int step = 0; step < 30; step++) {
      int base = Math.max(0, log.size() - random.nextInt(5));
      int reads = drawQuads(random);
      reads |= drawQuads(random);
      int adds = drawQuads(random);
      int retractions = drawQuads(random);
      int changed =
          log.stream()
              .skip(base)
              .mapToInt(update -> update.adds | update.retractions)
              .reduce(0, (left, right) -> left | right);
      boolean isStale = (changed & reads) != 0;
      Submission.Reads readSet = new Submission.Reads(createQuads(reads), base, NO_STABLE_READS);
      WriteSet writes = new WriteSet(createQuads(adds), createQuads(retractions));
      if ((changed & retractions) != 0 || (isStale && !window.canReorder(readSet, writes))) {
        continue;
      }
      log.add(
          new Update(
              reads,
              states.get(base) & reads,
              adds,
              retractions,
              isStale ? base + 0.5 : log.size() + 1));
      states.add(log.getLast().applyTo(states.getLast()));
      window.addCommit(readSet, writes, isStale, log.size());
      reorderedCount += isStale ? 1 : 0;

      int state = states.getFirst();
      for (Update update :
          log.stream().sorted(Comparator.comparingDouble(Update::serialPosition)).toList()) {
        assertThat(state & update.reads).as("seed %d", seed).isEqualTo(update.readState);
        state = update.applyTo(state);
      }
      assertThat(state).as("seed %d", seed).isEqualTo(states.getLast());
    }
    return reorderedCount;
  }

  private static int drawQuads(Random random) {
    return random.nextInt(4) == 0 ? 0 : 1 << random.nextInt(QUAD_COUNT);
  }

  private static long[] createQuads(int bits) {
    return LongStream.range(0, QUAD_COUNT)
        .filter(bit -> (bits >> bit & 1) != 0)
        .flatMap(bit -> LongStream.of(1, bit + 1, 1, 0))
        .toArray();
  }
}
