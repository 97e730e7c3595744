package org.nunatak.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.apache.jena.graph.NodeFactory;
import org.junit.jupiter.api.Test;
import org.nunatak.cluster.LogRecord;
import org.nunatak.cluster.Submission.NewTerms;
import org.nunatak.cluster.TermShards;
import org.nunatak.term.MemoryDictionary;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

class TermIdPredictorTest {
  private static final long START_POSITION = 10;

  private final TermIdPredictor predictor = new TermIdPredictor(START_POSITION);

  @Test
  void predictsTheIdsOfALexiconFromOldLookups() {
    MemoryDictionary lexicon = new MemoryDictionary();
    long position = START_POSITION;
    for (int batchIndex = 0; batchIndex < 200; batchIndex++) {
      TermBatch terms = createTerms(batchIndex * 10, 10);
      NewTerms newTerms = new NewTerms(terms, new long[terms.getCount()], START_POSITION);

      assertThat(predictor.findRequiredPosition(newTerms)).isEqualTo(START_POSITION);
      assertThat(appendBatch(newTerms, ++position)).isEqualTo(lexicon.internTerms(terms));
    }
  }

  @Test
  void requiresALookupAfterABatchWithTheSameTerm() {
    appendBatch(describeTerm(0, START_POSITION), 11);

    assertThat(predictor.findRequiredPosition(describeTerm(0, START_POSITION))).isEqualTo(11);
  }

  @Test
  void continuesFromTheSubmittedCountAfterAnUnknownBatch() {
    appendBatch(new NewTerms(createTerms(1, 2_000), new long[2_000], START_POSITION), 11);
    predictor.addUnknownBatch(TermShards.getShard(createTerms(0, 1), 0), 12);

    assertThat(predictor.findRequiredPosition(describeTerm(70, 11))).isEqualTo(12);
    assertThat(predictor.findRequiredPosition(describeTerm(70, 12))).isEqualTo(12);
    assertThat(TermIds.getCounter(appendBatch(describeTerm(70, 12), 13)[0])).isEqualTo(70);
  }

  @Test
  void requiresALookupOnceATermIsForgotten() {
    appendBatch(describeTerm(0, START_POSITION), 11);
    appendBatch(new NewTerms(createTerms(1, 20_000), new long[20_000], 11), 12);

    assertThat(predictor.findRequiredPosition(describeTerm(0, START_POSITION)))
        .isGreaterThan(START_POSITION);
  }

  private long[] appendBatch(NewTerms newTerms, long position) {
    long[] ids = predictor.predictIds(newTerms);
    predictor.addPredictedBatch(new LogRecord.Intern(newTerms.terms(), ids), position);
    return ids;
  }

  private static NewTerms describeTerm(long shardTermCount, long lookupPosition) {
    return new NewTerms(createTerms(0, 1), new long[] {shardTermCount}, lookupPosition);
  }

  private static TermBatch createTerms(int firstNumber, int count) {
    return TermBatch.fromNodes(
        IntStream.range(firstNumber, firstNumber + count)
            .mapToObj(number -> NodeFactory.createLiteralString("term " + number))
            .toList());
  }
}
