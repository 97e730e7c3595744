package org.nunatak.gateway;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.nunatak.cluster.ClusterState;
import org.nunatak.cluster.Futures;
import org.nunatak.cluster.LeaderMethods;
import org.nunatak.cluster.LogRecord;
import org.nunatak.cluster.Range;
import org.nunatak.cluster.Submission;
import org.nunatak.cluster.TermShards;
import org.nunatak.cluster.TransactionId;
import org.nunatak.replica.ReplicaMethods;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.Empty;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;

/**
 * Orders batches of new terms. A small batch travels in the log. A large one is staged on all
 * replicas of its shards, and only a reference is logged; if one of them does not confirm, the
 * batch travels in the log too, so no replica ever depends on a peer for it.
 */
final class TermMinter {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration STAGING_TIMEOUT = Duration.ofSeconds(2);
  private static final int STAGING_THRESHOLD_BYTES = 16 << 10;

  /** A replica applies a batch of this size in about a millisecond. */
  private static final int BATCH_TERM_LIMIT = 4_096;

  private static final int BATCH_BYTE_LIMIT = 512 << 10;

  private final GatewayContext context;

  TermMinter(GatewayContext context) {
    this.context = context;
  }

  /**
   * Returns a committed position at which the terms at {@code indexes} all have IDs. Terms of one
   * shard that fit into one batch are minted in the given order, on which a restore relies.
   */
  CompletableFuture<Long> mintTerms(TermBatch terms, int[] indexes) {
    // Sorted by shard, each batch involves few ranges.
    long[] shardsAndIndexes = new long[indexes.length];
    Arrays.setAll(
        shardsAndIndexes,
        element -> (long) TermShards.getShard(terms, indexes[element]) << 32 | indexes[element]);
    Arrays.sort(shardsAndIndexes);
    List<CompletableFuture<Long>> positions = new ArrayList<>();
    TermBatchBuilder batch = new TermBatchBuilder();
    IntArrayList shards = new IntArrayList();
    for (int element = 0; element < indexes.length; element++) {
      batch.addTerm(terms, (int) shardsAndIndexes[element]);
      shards.add((int) (shardsAndIndexes[element] >>> 32));
      if (element + 1 == indexes.length
          || batch.getCount() == BATCH_TERM_LIMIT
          || batch.getSizeInBytes() >= BATCH_BYTE_LIMIT) {
        positions.add(orderBatch(batch.build(), shards.toIntArray()));
        batch.clear();
        shards.clear();
      }
    }
    return Futures.collect(positions).thenApply(Collections::max);
  }

  private CompletableFuture<Long> orderBatch(TermBatch terms, int[] shards) {
    if (terms.data().length < STAGING_THRESHOLD_BYTES) {
      return logBatch(terms);
    }
    long basePosition = context.replica().getAppliedPosition();
    ClusterState state = context.getState();
    List<Range> ranges = state.getRangeMap().findLexiconRanges(Arrays.stream(shards));
    Map<Long, BitSet> shardsByNode = new TreeMap<>();
    for (Range range : ranges) {
      for (long nodeId : range.getReplicas()) {
        shardsByNode
            .computeIfAbsent(nodeId, _ -> new BitSet())
            .set(range.span().getFirstShard(), range.span().getEndShard());
      }
    }
    if (shardsByNode.keySet().stream().anyMatch(context.leaderTracker()::isSuspected)) {
      return logBatch(terms);
    }
    TransactionId id = context.createTransactionId(null);
    List<CompletableFuture<Empty>> receipts = new ArrayList<>();
    shardsByNode.forEach((nodeId, nodeShards) -> {
      int[] selected =
          IntStream.range(0, shards.length)
              .filter(index -> nodeShards.get(shards[index]))
              .toArray();
      ReplicaMethods.StagedTerms staged =
          new ReplicaMethods.StagedTerms(id, basePosition, TermShards.select(terms, selected));
      Peer peer = requireNonNull(state.findNode(nodeId)).peer();
      receipts.add(
          context.transport().call(peer, ReplicaMethods.STAGE_TERMS, staged, STAGING_TIMEOUT));
    });
    LogRecord.InternStaged reference =
        new LogRecord.InternStaged(id, ranges.stream().map(Range::span).toList());
    return Futures.collect(receipts)
        .thenCompose(_ -> context.leader().submit(reference, basePosition, null, TIMEOUT))
        .handle((result, _) ->
            result instanceof Submission.Committed(long position)
                ? CompletableFuture.completedFuture(position)
                : logBatch(terms))
        .thenCompose(position -> position);
  }

  private CompletableFuture<Long> logBatch(TermBatch terms) {
    return context.leader().call(LeaderMethods.INTERN, terms, TIMEOUT);
  }
}
