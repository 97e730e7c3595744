package org.nunatak.gateway;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.nunatak.cluster.Attribution;
import org.nunatak.cluster.ClusterState;
import org.nunatak.cluster.FutureSequence;
import org.nunatak.cluster.Futures;
import org.nunatak.cluster.Keyspace;
import org.nunatak.cluster.LeaderMethods;
import org.nunatak.cluster.LogRecord;
import org.nunatak.cluster.Range;
import org.nunatak.cluster.RangeMap;
import org.nunatak.cluster.Span;
import org.nunatak.cluster.SpanSet;
import org.nunatak.cluster.Submission;
import org.nunatak.cluster.Submission.NewTerms;
import org.nunatak.cluster.TermShards;
import org.nunatak.cluster.TransactionId;
import org.nunatak.lexicon.SearchStarts;
import org.nunatak.replica.ReplicaMethods;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.Empty;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/**
 * Orders batches of new terms. A small batch travels in the log. A large one is staged on all
 * replicas of its shards, and only a reference is logged; terms of which a replica does not confirm
 * travel in the log too, so no replica ever depends on a peer for them.
 */
final class TermMinter {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration STAGING_TIMEOUT = Duration.ofSeconds(10);
  private static final int STAGING_THRESHOLD_BYTES = 16 << 10;

  /** A voter that joins a range after the batch was staged invalidates it. */
  private static final int STAGING_ATTEMPT_LIMIT = 3;

  /** A replica applies a batch of this size in about a millisecond. */
  private static final int BATCH_TERM_LIMIT = 4_096;

  private static final int BATCH_BYTE_LIMIT = 512 << 10;

  private final GatewayContext context;
  private final FutureSequence bulkInterns = new FutureSequence();

  TermMinter(GatewayContext context) {
    this.context = context;
  }

  /**
   * Returns a committed position at which {@code terms} have IDs, unless the leader could not rule
   * out that they had been minted since their lookup. Terms of one shard that fit into one batch
   * are minted in the given order, on which a restore relies.
   */
  CompletableFuture<Long> mintTerms(NewTerms terms, SearchStarts starts) {
    // The limits apply to a replica's part, which shrinks as the cluster grows.
    ClusterState state = context.getState();
    int scale = Math.max(1, state.getNodes().size() / Math.max(1, state.getReplicationFactor()));
    return orderBatches(terms, scale, batch -> stageBatch(batch, starts, STAGING_ATTEMPT_LIMIT));
  }

  private CompletableFuture<Long> logTerms(NewTerms terms) {
    return orderBatches(terms, 1, this::logBatch);
  }

  private CompletableFuture<Long> logBatch(NewTerms terms) {
    return isSmall(terms.terms())
        ? context.leader().call(LeaderMethods.INTERN, terms, TIMEOUT)
        : bulkInterns.submit(() ->
            context.leader().call(LeaderMethods.INTERN_BULK, terms, TIMEOUT, STAGING_TIMEOUT));
  }

  /** Returns whether {@code terms} travel in the log, among the commits. */
  static boolean isSmall(TermBatch terms) {
    return terms.getStart(terms.getCount()) < STAGING_THRESHOLD_BYTES;
  }

  /**
   * Cuts {@code terms} into batches of {@code scale} times the limits, and returns the last
   * position.
   */
  private static CompletableFuture<Long> orderBatches(
      NewTerms newTerms, int scale, Function<NewTerms, CompletableFuture<Long>> orderBatch) {
    TermBatch terms = newTerms.terms();
    List<CompletableFuture<Long>> positions = new ArrayList<>();
    int first = 0;
    for (int end = 1; end <= terms.getCount(); end++) {
      if (end == terms.getCount()
          || end - first == scale * BATCH_TERM_LIMIT
          || terms.getStart(end) - terms.getStart(first) >= scale * BATCH_BYTE_LIMIT) {
        positions.add(orderBatch.apply(newTerms.select(IntStream.range(first, end).toArray())));
        first = end;
      }
    }
    return findLastPosition(positions);
  }

  private CompletableFuture<Long> stageBatch(
      NewTerms terms, SearchStarts starts, int attemptsLeft) {
    if (attemptsLeft == 0 || isSmall(terms.terms())) {
      return logTerms(terms);
    }
    long basePosition = context.replica().getAppliedPosition();
    ClusterState state = context.getState();
    Map<Range, IntArrayList> indexesByRange = groupByRange(terms.terms(), state.getRangeMap());
    IntArrayList loggedIndexes = new IntArrayList();
    IntArrayList stagedIndexes = new IntArrayList();
    Map<Long, IntArrayList> indexesByNode = new TreeMap<>();
    List<LogRecord.StagedSpan> spans = new ArrayList<>();
    Map<Long, List<Span>> spansByNode = new HashMap<>();
    indexesByRange.forEach((range, indexes) -> {
      if (range.getReplicas().stream().anyMatch(context.leaderTracker()::isSuspected)) {
        loggedIndexes.addAll(indexes);
      } else {
        stagedIndexes.addAll(indexes);
        spans.add(new LogRecord.StagedSpan(range.span(), range.getReplicas()));
        for (long nodeId : range.getReplicas()) {
          indexesByNode.computeIfAbsent(nodeId, _ -> new IntArrayList()).addAll(indexes);
          spansByNode.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(range.span());
        }
      }
    });
    if (spans.isEmpty()) {
      return logTerms(terms);
    }
    TransactionId id = context.createTransactionId(null);
    List<Peer> peers = new ArrayList<>();
    List<CompletableFuture<Empty>> receipts = new ArrayList<>();
    indexesByNode.forEach((nodeId, indexes) -> {
      ReplicaMethods.StagedTerms staged =
          new ReplicaMethods.StagedTerms(
              id,
              basePosition,
              requireNonNull(spansByNode.get(nodeId)),
              select(terms.terms(), indexes));
      peers.add(requireNonNull(state.findNode(nodeId)).peer());
      receipts.add(
          context
              .peers()
              .callUnlessSuspected(
                  peers.getLast(),
                  ReplicaMethods.STAGE_TERMS,
                  new ReplicaMethods.TermStaging(staged, starts),
                  STAGING_TIMEOUT));
    });
    Submission.StagedOn condition = describeStagedTerms(terms, stagedIndexes, spans);
    Runnable discard =
        () ->
            peers.forEach(peer -> context.transport().send(peer, ReplicaMethods.DISCARD_TERMS, id));
    Function<Long, CompletableFuture<Long>> retry =
        position -> {
          discard.run();
          return context
              .waitBrieflyForApplied(position)
              .thenComposeAsync(
                  _ -> stageBatch(terms, starts, attemptsLeft - 1),
                  context.environment().getIoExecutor());
        };
    CompletableFuture<Long> stagedPosition =
        Futures.collect(receipts)
            .handle((_, failure) ->
                failure == null
                    ? submitReference(id, condition, basePosition, retry, discard)
                    : retry.apply(0L))
            .thenCompose(position -> position);
    return loggedIndexes.isEmpty()
        ? stagedPosition
        : findLastPosition(
            List.of(stagedPosition, logTerms(terms.select(loggedIndexes.toIntArray()))));
  }

  /** Calls {@code retry} or {@code discard} only if the reference was certainly not ordered. */
  private CompletableFuture<Long> submitReference(
      TransactionId id,
      Submission.StagedOn condition,
      long basePosition,
      Function<Long, CompletableFuture<Long>> retry,
      Runnable discard) {
    LogRecord.InternStaged reference =
        new LogRecord.InternStaged(
            id,
            SpanSet.of(Lists.transform(condition.spans(), LogRecord.StagedSpan::span)).getSpans());
    return context
        .leader()
        .submit(reference, null, Attribution.NO_USER, basePosition, condition, TIMEOUT)
        .thenCompose(result ->
            switch (result) {
              case Submission.ValidationRequired(long position) -> retry.apply(position);
              case Submission.LookupRequired(long position) -> {
                discard.run();
                yield CompletableFuture.completedFuture(position);
              }
              default ->
                  CompletableFuture.completedFuture(((Submission.Committed) result).timestamp());
            });
  }

  private static Submission.StagedOn describeStagedTerms(
      NewTerms terms, IntArrayList indexes, List<LogRecord.StagedSpan> spans) {
    long[] fingerprints = new long[indexes.size()];
    long[] termCountByShard = new long[TermIds.SHARD_COUNT];
    for (int element = 0; element < fingerprints.length; element++) {
      int index = indexes.getInt(element);
      fingerprints[element] = TermShards.computeFingerprint(terms.terms(), index);
      termCountByShard[TermShards.getFingerprintShard(fingerprints[element])] =
          terms.shardTermCounts()[index];
    }
    Arrays.sort(fingerprints);
    return new Submission.StagedOn(spans, fingerprints, termCountByShard, terms.lookupPosition());
  }

  private static Map<Range, IntArrayList> groupByRange(TermBatch terms, RangeMap rangeMap) {
    Map<Range, IntArrayList> indexesByRange = new LinkedHashMap<>();
    IntArrayList[] indexesByShard = new IntArrayList[TermIds.SHARD_COUNT];
    for (int index = 0; index < terms.getCount(); index++) {
      int shard = TermShards.getShard(terms, index);
      if (indexesByShard[shard] == null) {
        Range range = rangeMap.findRange(Keyspace.LEXICON, Span.getShardKey(shard));
        indexesByShard[shard] = indexesByRange.computeIfAbsent(range, _ -> new IntArrayList());
      }
      indexesByShard[shard].add(index);
    }
    return indexesByRange;
  }

  /**
   * Any order of the ranges' groups keeps the order within each shard, which is all that matters.
   */
  private static TermBatch select(TermBatch terms, IntArrayList indexes) {
    return TermShards.select(terms, indexes.toIntArray());
  }

  private static CompletableFuture<Long> findLastPosition(List<CompletableFuture<Long>> positions) {
    return Futures.collect(positions).thenApply(Collections::max);
  }
}
