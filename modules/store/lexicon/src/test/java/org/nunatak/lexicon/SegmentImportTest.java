package org.nunatak.lexicon;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nunatak.lexicon.TestTerms.createBatch;

import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.nunatak.simulatedruntime.SimulatedNode;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

class SegmentImportTest {
  private static final int[] ALL_SHARDS = IntStream.range(0, TermIds.SHARD_COUNT).toArray();

  private Simulation simulation;
  private SimulatedNode node;
  private Lexicon source;
  private Lexicon target;
  private long termCount;

  static LongStream getSeeds() {
    return LongStream.range(0, 10);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void importsSurviveDropsMergesAndCrashesOnceTheyAreInACheckpoint(long seed) {
    openLexicons(seed);
    Random random = new Random(seed);
    addSourceTerms(8000);
    for (int round = 0; round < 12; round++) {
      addSourceTerms(random.nextInt(1, 1500));
      int[] shards = random.ints(3, 0, 6).distinct().sorted().toArray();
      if (random.nextBoolean()) {
        target.dropShard(shards[0]);
      }
      while (importExtract(shards, random.nextInt(50, 500), _ -> {})) {
        assertPrefixesOfSource();
      }
      if (random.nextInt(3) == 0) {
        target.dropShard(shards[0]);
      }
      if (random.nextBoolean()) {
        target.intern(source.readTerms(shards[0], target.getTermCount(shards[0]), 1 << 20));
      }
      long[] expectedCounts = countTerms(target);
      var checkpoint = target.checkpoint();
      simulation.runFor(Duration.ofNanos(random.nextLong(1L << random.nextInt(22, 30))));
      node.crash();
      node.restart();
      target = openLexicon(node);
      assertThat(target.hasLostSegments()).isFalse();
      assertPrefixesOfSource();
      if (checkpoint.isDone()) {
        assertThat(countTerms(target)).isEqualTo(expectedCounts);
      }
    }
  }

  @Test
  void startsAgainIfTheSourceMergesTheSegment() {
    openLexicons(0);
    addSourceTerms(1000);
    Consumer<ExtractChunk> merge =
        chunk -> {
          if (chunk.position().offset() > 0 && termCount == 1000) {
            addSourceTerms(1000);
            addSourceTerms(1000);
          }
        };
    assertThat(importExtract(ALL_SHARDS, 4096, merge)).isTrue();
    assertThat(Arrays.stream(countTerms(target)).sum()).isEqualTo(3000);
    assertPrefixesOfSource();
    assertThat(node.getEnvironment().getDisk().listNames()).hasSize(1);
  }

  @Test
  void refusesAndDeletesADamagedExtract() {
    openLexicons(0);
    addSourceTerms(1000);
    assertThat(
            importExtract(
                ALL_SHARDS,
                4096,
                chunk -> {
                  if (chunk.position().offset() == 4096) {
                    Arrays.fill(chunk.bytes(), (byte) 0);
                  }
                }))
        .isFalse();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(countTerms(target)).containsOnly(0);
    assertThat(node.getEnvironment().getDisk().listNames()).isEmpty();
  }

  @Test
  void acceptsAnExtractAfterInternedTermsOnlyWithACheckpointInBetween() {
    openLexicons(0);
    addSourceTerms(8000);
    addSourceTerms(1000);
    target.intern(createBatch(LongStream.range(0, 8000)));
    assertThat(importExtract(ALL_SHARDS, 4096, _ -> {})).isFalse();
    target.checkpoint();
    assertThat(importExtract(ALL_SHARDS, 4096, _ -> {})).isTrue();
    assertThat(countTerms(target)).isEqualTo(countTerms(source));
  }

  /** Returns whether there was an extract, and the target has accepted it. */
  private boolean importExtract(int[] shards, int byteLimit, Consumer<ExtractChunk> chunkListener) {
    long[] firstIndexes = Arrays.stream(shards).mapToLong(target::getTermCount).toArray();
    ExtractChunk.Position position = ExtractChunk.Position.START;
    SegmentImport segmentImport = target.startImport();
    ExtractChunk chunk;
    do {
      chunk = source.readExtract(shards, firstIndexes, position, byteLimit);
      if (chunk == null) {
        return false;
      }
      if (chunk.position().offset() == 0) {
        segmentImport.discardFile();
        segmentImport = target.startImport();
      }
      chunkListener.accept(chunk);
      simulation.await(segmentImport.writeChunk(chunk));
      position = chunk.getNextPosition();
    } while (!chunk.isLast());
    boolean isAccepted = target.addImport(segmentImport);
    if (!isAccepted) {
      segmentImport.discardFile();
    }
    return isAccepted;
  }

  private void assertPrefixesOfSource() {
    for (int shard : ALL_SHARDS) {
      long count = target.getTermCount(shard);
      if (count > 0) {
        assertThat(target.computeDigest(shard, count))
            .isEqualTo(source.computeDigest(shard, count));
        TermBatch terms = target.readTerms(shard, 0, Integer.MAX_VALUE);
        assertThat(target.findIds(terms))
            .hasSize((int) count)
            .doesNotContain(TermIds.UNBOUND)
            .isEqualTo(source.findIds(terms));
      }
    }
  }

  private void addSourceTerms(int count) {
    source.intern(createBatch(LongStream.range(termCount, termCount + count)));
    termCount += count;
    simulation.await(source.checkpoint());
    simulation.runFor(Duration.ofSeconds(1));
  }

  private void openLexicons(long seed) {
    simulation = new Simulation(seed);
    source = openLexicon(simulation.addNode("source"));
    node = simulation.addNode("target");
    target = openLexicon(node);
  }

  private static long[] countTerms(Lexicon lexicon) {
    return Arrays.stream(ALL_SHARDS).mapToLong(lexicon::getTermCount).toArray();
  }

  private static Lexicon openLexicon(SimulatedNode node) {
    Lexicon opened =
        LexiconStore.open(node.getEnvironment(), node.getEnvironment().getDisk(), 1 << 20);
    opened.setClusterVersion(() -> LexiconSegment.NAMESPACE_CLUSTER_VERSION);
    return opened;
  }
}
