package org.nunatak.sparql.evaluation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongToIntFunction;
import org.junit.jupiter.api.Test;
import org.nunatak.query.ResultSink;
import org.nunatak.runtime.Deadline;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermDictionary;
import org.nunatak.term.TermIds;

class PrefetchingSinkTest {
  private static final int BATCH_ROW_COUNT = 2000;
  private static final int REPLICA_GROUP_COUNT = 64;

  private final long[] ids =
      new Random(1).longs(200_000, 0, 1 << 20).map(value -> TermIds.createId(1, value)).toArray();
  private final CountingDictionary lexicon = new CountingDictionary();
  private LongToIntFunction termLength = _ -> 60;

  /** The term of an ID is its number, padded with spaces. */
  private final class CountingDictionary implements TermDictionary {
    long callCount;

    @Override
    public TermBatch getTerms(long[] requestedIds, int count, int byteLimit) {
      callCount +=
          Arrays.stream(requestedIds, 0, count)
              .filter(TermIds::isMinted)
              .map(id -> TermIds.getShard(id) * (long) REPLICA_GROUP_COUNT / TermIds.SHARD_COUNT)
              .distinct()
              .count();
      TermBatchBuilder terms = new TermBatchBuilder();
      for (long id : Arrays.copyOf(requestedIds, count)) {
        byte[] term = (id == 0 ? "" : id + " ".repeat(termLength.applyAsInt(id))).getBytes(UTF_8);
        if (terms.getSizeInBytes() + term.length > byteLimit) {
          break;
        }
        terms.addTerm(term, 0, term.length);
      }
      return terms.build();
    }

    CompletableFuture<TermBatch> fetchTerms(long[] requestedIds, int count, int byteLimit) {
      return CompletableFuture.completedFuture(getTerms(requestedIds, count, byteLimit));
    }

    @Override
    public long[] findIds(TermBatch terms, long snapshot) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long[] internTerms(TermBatch terms) {
      throw new UnsupportedOperationException();
    }
  }

  @Test
  void callsEachReplicaGroupPerWindowAndNotPerBatch() {
    assertThat(decodeResult(lexicon::fetchTerms, ids.length)).isEqualTo(ids);
    assertThat(lexicon.callCount)
        .isLessThan((long) REPLICA_GROUP_COUNT * ids.length / BATCH_ROW_COUNT / 5);
  }

  @Test
  void termsBeyondTheByteLimitOfAReadAreReadWithTheirRows() {
    termLength = id -> id % 1000 == 0 ? 200_000 : 1;

    assertThat(decodeResult(lexicon::fetchTerms, ids.length)).isEqualTo(ids);
  }

  @Test
  void termsOfFailedReadsAreReadWithTheirRows() {
    TermWindow.TermFetcher fetcher =
        (_, _, _) -> CompletableFuture.failedFuture(new IllegalStateException());

    assertThat(decodeResult(fetcher, ids.length)).isEqualTo(ids);
  }

  @Test
  void passesNoRowAfterTheSinkHasEndedTheResult() {
    assertThat(decodeResult(lexicon::fetchTerms, 10_000)).isEqualTo(Arrays.copyOf(ids, 10_000));
  }

  /** Returns the numbers in the decoded terms, and checks that no memory stays reserved. */
  private long[] decodeResult(TermWindow.TermFetcher fetcher, int rowLimit) {
    PrefetchedDictionary dictionary = new PrefetchedDictionary(lexicon);
    LongArrayList decodedIds = new LongArrayList();
    ResultSink decoder =
        (columns, rowCount) -> {
          for (int start = 0; start < rowCount; ) {
            long[] rest = Arrays.copyOfRange(columns[0], start, rowCount);
            TermBatch terms = dictionary.getTerms(rest, rest.length, 300_000);
            assertThat(terms.getByteCount()).isBetween(1, 300_000);
            for (int index = 0; index < terms.getCount(); index++, start++) {
              decodedIds.add(Long.parseLong(new String(terms.copyTerm(index), UTF_8).strip()));
            }
          }
          return decodedIds.size() < rowLimit;
        };
    Deadline deadline = new Deadline(Duration.ofMinutes(1));
    try (PrefetchingSink sink =
        new PrefetchingSink(decoder, dictionary, fetcher, BitSet::new, deadline)) {
      long[][] batch = new long[1][BATCH_ROW_COUNT];
      boolean needsRows = true;
      for (int start = 0; needsRows && start < ids.length; start += BATCH_ROW_COUNT) {
        System.arraycopy(ids, start, batch[0], 0, BATCH_ROW_COUNT);
        needsRows = sink.acceptRows(batch, BATCH_ROW_COUNT);
      }
      sink.finishRows();
    }
    assertThat(deadline.getMemory().getUsedBytes()).isZero();
    return decodedIds.toLongArray();
  }
}
