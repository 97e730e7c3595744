package org.nunatak.lexicon;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nunatak.lexicon.TestTerms.createBatch;

import java.time.Duration;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.nunatak.simulatedruntime.SimulatedNode;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.term.MemoryDictionary;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

class LexiconCrashTest {
  private static final int BATCH_SIZE = 300;

  static LongStream getSeeds() {
    return LongStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void recoversEveryCheckpointAndReplaysToTheSameIds(long seed) {
    Simulation simulation = new Simulation(seed);
    SimulatedNode node = simulation.addNode("node");
    Random random = new Random(seed);
    MemoryDictionary expected = new MemoryDictionary();
    AtomicLong durableCount = new AtomicLong();
    long termCount = 0;
    for (int restart = 0; restart < 5; restart++) {
      Lexicon lexicon =
          LexiconStore.open(node.getEnvironment(), node.getEnvironment().getDisk(), 1 << 20);
      TermBatch durableTerms = createBatch(LongStream.range(0, durableCount.get()));
      assertThat(lexicon.findIds(durableTerms)).isEqualTo(expected.findIds(durableTerms, 0));
      for (int round = random.nextInt(1, 8); round > 0; round--) {
        termCount += BATCH_SIZE;
        if (random.nextInt(3) == 0) {
          // The replay below refills the shard before the next checkpoint.
          lexicon.dropShard(random.nextInt(TermIds.SHARD_COUNT));
        }
        TermBatch terms = createBatch(LongStream.range(0, termCount));
        assertThat(lexicon.intern(terms)).isEqualTo(expected.internTerms(terms));
        long checkpointCount = termCount;
        lexicon.checkpoint().thenRun(() -> durableCount.set(checkpointCount));
        simulation.runFor(Duration.ofNanos(random.nextLong(1L << random.nextInt(15, 28))));
      }
      node.crash();
      node.restart();
    }
  }
}
