package org.nunatak.admin;

import java.util.Arrays;
import java.util.List;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/** Reads lexicon shards as sequences of terms. */
final class TermReader {
  private static final int READ_BYTE_LIMIT = 1 << 20;

  record Request(long firstIndex, long endIndex) {}

  private final AdminReads reads;
  private final RangeReader.Operation<Empty, long[]> countRead;
  private final RangeReader.Operation<Request, TermBatch> termRead;

  TermReader(AdminReads reads) {
    this.reads = reads;
    countRead =
        reads.registerLookup(
            RpcMethod.of("admin.countTerms", Empty.class, long[].class),
            (read, spans, _) ->
                spans.stream()
                    .flatMapToInt(Span::getShards)
                    .mapToLong(read.getLexicon()::getTermCount)
                    .toArray());
    termRead =
        reads.registerScan(
            RpcMethod.ofBulk("admin.readTerms", Request.class, TermBatch.class),
            (read, spans, request) ->
                readTerms(
                    read.getLexicon(),
                    spans.getFirst().getFirstShard(),
                    request.firstIndex(),
                    request.endIndex(),
                    READ_BYTE_LIMIT));
  }

  /** Returns the length of each shard at some position from {@code snapshot} on. */
  long[] countTerms(long snapshot) {
    long[] termCounts = new long[TermIds.SHARD_COUNT];
    List<Span> spans = List.of(Span.ofAll(Keyspace.LEXICON));
    for (RangeReader.Part<long[]> part :
        AdminReads.waitFor(
            countRead.read(snapshot, spans, _ -> Empty.INSTANCE, AdminReads.READ_TIMEOUT))) {
      int[] shards = part.spans().stream().flatMapToInt(Span::getShards).toArray();
      for (int i = 0; i < shards.length; i++) {
        termCounts[shards[i]] = part.response()[i];
      }
    }
    return termCounts;
  }

  /** Returns a non-empty prefix of the terms [firstIndex, endIndex) of {@code shard}. */
  TermBatch readTerms(long snapshot, int shard, long firstIndex, long endIndex) {
    return reads.readFirstRange(
        termRead, snapshot, Span.ofShard(shard), new Request(firstIndex, endIndex));
  }

  /** Reads from a local shard, or fails over if that has not reached {@code endIndex} yet. */
  static TermBatch readTerms(
      Lexicon lexicon, int shard, long firstIndex, long endIndex, int byteLimit) {
    long termCount = lexicon.getTermCount(shard);
    if (termCount < endIndex) {
      throw new StoreException(
          StoreException.Code.UNAVAILABLE,
          "lexicon shard %d has %d terms, expected %d".formatted(shard, termCount, endIndex));
    }
    TermBatch terms = lexicon.readTerms(shard, firstIndex, byteLimit);
    int count = (int) Math.min(terms.getCount(), endIndex - firstIndex);
    return new TermBatch(
        Arrays.copyOf(terms.data(), terms.getStart(count)),
        Arrays.copyOf(terms.offsets(), count + 1));
  }
}
