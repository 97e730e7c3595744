package org.nunatak.admin;

import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.lexicon.ShardDigest;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/** Reads lexicon shards as sequences of terms. */
public final class TermReader {
  private static final int READ_BYTE_LIMIT = 1 << 20;

  /**
   * Selects the terms [firstIndex, endIndex) of a shard.
   *
   * @param allowsLongTerm whether the response may take more than twice {@link #READ_BYTE_LIMIT}
   */
  public record Request(long firstIndex, long endIndex, boolean allowsLongTerm) {}

  private final AdminReads reads;
  private final RangeReader.Operation<Empty, long[]> countRead;
  private final RangeReader.Operation<Request, TermBatch> termRead;
  private final RangeReader.Operation<Long, ShardDigest> digestRead;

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
                readRequestedTerms(read.getLexicon(), spans.getFirst().getFirstShard(), request));
    digestRead =
        reads.registerScan(
            RpcMethod.ofBulk("admin.computeShardDigest", Long.class, ShardDigest.class),
            (read, spans, termCount) ->
                read.getLexicon().computeDigest(spans.getFirst().getFirstShard(), termCount));
  }

  /** Returns whether each shard starts with the terms of its digest in {@code digestByShard}. */
  public boolean hasPrefixes(List<ShardDigest> digestByShard, Deadline deadline) {
    AtomicBoolean hasMismatch = new AtomicBoolean();
    try (Snapshot snapshot = reads.openSnapshot(OptionalLong.empty(), deadline)) {
      // A backup may hold terms that were minted after the newest snapshot.
      long position =
          Math.max(
              snapshot.getTimestamp(),
              reads.getGateway().getLeaderTracker().getCommittedPosition());
      AdminReads.runInParallel(
          IntStream.range(0, TermIds.SHARD_COUNT)
              .filter(shard -> digestByShard.get(shard).termCount() > 0)
              .boxed()
              .toList(),
          reads.getParallelism(),
          shard -> {
            ShardDigest expected = digestByShard.get(shard);
            if (!hasMismatch.get()
                && !expected.equals(
                    reads.readFirstRange(
                        digestRead,
                        position,
                        Span.ofShard(shard),
                        expected.termCount(),
                        deadline))) {
              hasMismatch.set(true);
            }
          });
    }
    return !hasMismatch.get();
  }

  /** Returns the read of the length of each shard in the requested spans. */
  RangeReader.Operation<Empty, long[]> getCountRead() {
    return countRead;
  }

  /** Returns the length of each shard at some position from {@code snapshot} on. */
  public long[] countTerms(long snapshot, Deadline deadline) {
    long[] termCounts = new long[TermIds.SHARD_COUNT];
    List<Span> spans = List.of(Span.ofAll(Keyspace.LEXICON));
    for (RangeReader.Part<long[]> part :
        AdminReads.waitFor(
            countRead.read(snapshot, spans, _ -> Empty.INSTANCE, AdminReads.READ_TIMEOUT),
            deadline)) {
      int[] shards = part.spans().stream().flatMapToInt(Span::getShards).toArray();
      for (int i = 0; i < shards.length; i++) {
        termCounts[shards[i]] = part.response()[i];
      }
    }
    return termCounts;
  }

  /** Returns a prefix of the requested terms, which is empty only before a disallowed long term. */
  public TermBatch readTerms(long snapshot, int shard, Request request, Deadline deadline) {
    return reads.readFirstRange(termRead, snapshot, Span.ofShard(shard), request, deadline);
  }

  private static TermBatch readRequestedTerms(Lexicon lexicon, int shard, Request request) {
    TermBatch terms =
        readTerms(lexicon, shard, request.firstIndex(), request.endIndex(), READ_BYTE_LIMIT);
    // Only the last term can take the batch past the limit.
    return request.allowsLongTerm() || terms.getStart(terms.getCount()) <= 2 * READ_BYTE_LIMIT
        ? terms
        : copyPrefix(terms, terms.getCount() - 1);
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
    return copyPrefix(terms, (int) Math.min(terms.getCount(), endIndex - firstIndex));
  }

  private static TermBatch copyPrefix(TermBatch terms, int count) {
    if (count == terms.getCount()) {
      return terms;
    }
    return new TermBatch(
        Arrays.copyOf(terms.data(), terms.getStart(count)),
        Arrays.copyOf(terms.offsets(), count + 1));
  }
}
