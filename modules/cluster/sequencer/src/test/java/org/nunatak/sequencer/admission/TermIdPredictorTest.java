package org.nunatak.sequencer.admission;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.jena.graph.NodeFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.Submission;
import org.nunatak.protocol.Submission.NewTerms;
import org.nunatak.protocol.TermShards;
import org.nunatak.term.MemoryDictionary;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

class TermIdPredictorTest {
  private static final long START_POSITION = 10;

  private final TermIdPredictor predictor = new TermIdPredictor(START_POSITION, () -> false);

  /** Small and large batches overlap, logged and staged ones alternate, and no lookup is recent. */
  @Test
  void predictsTheIdsOfALexiconFromOldLookups() {
    MemoryDictionary lexicon = new MemoryDictionary();
    RandomGenerator random = new SplittableRandom(1);
    Set<Long> minted = new HashSet<>();
    for (long position = START_POSITION + 1; position < 300; position++) {
      TermBatch terms =
          createTerms(random.nextInt(50_000), 1 + random.nextInt(random.nextBoolean() ? 20 : 600));
      long[] fingerprints = TermShards.computeFingerprints(terms);

      LongSet matches = predictor.findMatches(fingerprints, START_POSITION);

      assertThat(Set.copyOf(matches))
          .isEqualTo(
              Arrays.stream(fingerprints)
                  .boxed()
                  .filter(minted::contains)
                  .collect(Collectors.toSet()));
      TermBatch others = TermShards.select(terms, TermShards.findOtherTerms(terms, matches));
      long[] expectedIds = lexicon.internTerms(others);
      if (random.nextBoolean()) {
        assertThat(
                appendBatch(
                    new NewTerms(others, new long[others.getCount()], START_POSITION), position))
            .isEqualTo(expectedIds);
      } else {
        addStagedBatch(fingerprints, matches, position);
      }
      Arrays.stream(fingerprints).forEach(minted::add);
    }
  }

  @Test
  void knowsTheIdsOfRecentLoggedTermsButNotOfStagedOnes() {
    long[] ids = appendBatch(new NewTerms(createTerms(0, 2), new long[2], START_POSITION), 11);
    addStagedBatch(TermShards.computeFingerprints(createTerms(3, 1)), LongSet.of(), 12);

    assertThat(
            predictor.findRecentIds(new NewTerms(createTerms(1, 2), new long[2], START_POSITION)))
        .containsExactly(ids[1], TermIds.UNBOUND);
    assertThat(
            predictor.findRecentIds(new NewTerms(createTerms(1, 3), new long[3], START_POSITION)))
        .isNull();
  }

  @Test
  void continuesFromTheSubmittedCountOfAShardThatItHasNotSeen() {
    assertThat(
            TermIds.getCounter(
                appendBatch(new NewTerms(createTerms(0, 1), new long[] {70}, START_POSITION), 11)[
                    0]))
        .isEqualTo(70);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1000})
  void matchesOnlyTermsAfterTheLookup(int termCount) {
    long[] fingerprints = TermShards.computeFingerprints(createTerms(0, termCount));
    addStagedBatch(fingerprints, LongSet.of(), 11);

    assertThat(predictor.findMatches(fingerprints, 10).size()).isEqualTo(termCount);
    assertThat(predictor.findMatches(fingerprints, 11).size()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 100_000})
  void aLookupExpiresBeforeALaterTermIsForgotten(int batchSize) {
    assertThat(predictor.isExpired(START_POSITION - 1)).isTrue();
    long position = START_POSITION;
    while (!predictor.isExpired(START_POSITION)) {
      long first = (position - START_POSITION) * batchSize;
      assertThat(predictor.findMatches(new long[] {0}, START_POSITION).size())
          .isEqualTo(first == 0 ? 0 : 1);
      addStagedBatch(
          LongStream.range(first, first + batchSize).toArray(), LongSet.of(), ++position);
    }
    assertThat(predictor.isExpired(position - 1)).isFalse();
  }

  @Test
  void aDedicatedLeaderAcceptsOlderLookups() {
    RecentTerms shared = new RecentTerms(START_POSITION, () -> false);
    RecentTerms dedicated = new RecentTerms(START_POSITION, () -> true);
    long[] fingerprints = LongStream.range(0, 100_000).toArray();

    for (long position = START_POSITION + 1; shared.getHorizon() == START_POSITION; position++) {
      shared.addBatch(fingerprints, position);
      dedicated.addBatch(fingerprints, position);
    }

    assertThat(dedicated.getHorizon()).isEqualTo(START_POSITION);
  }

  @Test
  void aPreparedSearchAlsoFindsTheBatchesThatFollowItsStart() {
    long[] fingerprints = {1, 1001, 2001, 3001, 4001};
    addStagedBatch(LongStream.range(0, 1000).toArray(), LongSet.of(), START_POSITION + 1);
    List<Runnable> tasks = new ArrayList<>();
    predictor
        .getRecentTerms()
        .prepareMatches(
            fingerprints, START_POSITION, START_POSITION + 1, tasks::add, Runnable::run);
    addStagedBatch(LongStream.range(1000, 2000).toArray(), LongSet.of(), START_POSITION + 2);
    tasks.getFirst().run();
    addStagedBatch(LongStream.range(2000, 3000).toArray(), LongSet.of(), START_POSITION + 3);
    addStagedBatch(new long[] {3001}, LongSet.of(), START_POSITION + 4);

    assertThat(predictor.findMatches(fingerprints, START_POSITION).toLongArray())
        .containsExactlyInAnyOrder(1, 1001, 2001, 3001);
  }

  @Test
  void aSearchInSeveralTasksFindsEveryMatch() {
    long[] fingerprints = LongStream.range(0, 20_000).toArray();
    addStagedBatch(fingerprints, LongSet.of(), START_POSITION + 1);
    List<Runnable> tasks = new ArrayList<>();
    predictor
        .getRecentTerms()
        .prepareMatches(
            fingerprints, START_POSITION, START_POSITION + 1, tasks::add, Runnable::run);
    tasks.reversed().forEach(Runnable::run);

    assertThat(tasks).hasSizeGreaterThan(1);
    assertThat(predictor.findMatches(fingerprints, START_POSITION).toLongArray())
        .hasSameSizeAs(fingerprints);
  }

  private void addStagedBatch(long[] fingerprints, LongSet matches, long position) {
    predictor.addStagedBatch(
        new Submission.StagedOn(
            List.of(), fingerprints, new long[TermIds.SHARD_COUNT], START_POSITION),
        matches,
        position);
  }

  private long[] appendBatch(NewTerms newTerms, long position) {
    long[] ids = predictor.predictIds(newTerms);
    predictor.addLoggedBatch(new LogRecord.Intern(newTerms.terms(), ids), position);
    return ids;
  }

  private static TermBatch createTerms(int firstNumber, int count) {
    return TermBatch.fromNodes(
        IntStream.range(firstNumber, firstNumber + count)
            .mapToObj(number -> NodeFactory.createLiteralString("term " + number))
            .toList());
  }
}
