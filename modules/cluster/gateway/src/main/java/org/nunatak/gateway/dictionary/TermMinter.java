package org.nunatak.gateway.dictionary;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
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
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.gateway.context.SubmissionAttempts;
import org.nunatak.lexicon.SearchStarts;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.FutureSequence;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.RangeMap;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.protocol.Submission;
import org.nunatak.protocol.Submission.NewTerms;
import org.nunatak.protocol.TermShards;
import org.nunatak.protocol.TransactionId;
import org.nunatak.replica.ReplicaMethods;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.StoreException;
import org.nunatak.term.FrontCodedTerms;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Orders batches of new terms. A small batch travels in the log. A large one is staged on the
 * replicas of its shards, and only a reference is logged. Suspected and slow replicas are left out
 * while a majority remains, and copy the terms later. Terms whose staging keeps failing travel in
 * the log too, at a rate that the leader limits.
 */
final class TermMinter {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration STAGING_TIMEOUT = Duration.ofSeconds(10);
  private static final int STAGING_THRESHOLD_BYTES = 16 << 10;

  /** A voter that joins a range after the batch was staged invalidates it. */
  private static final int STAGING_ATTEMPT_LIMIT = 3;

  /** Lets a replica that has refused a batch apply earlier ones. */
  private static final Duration STAGING_RETRY_DELAY = Duration.ofMillis(200);

  private static final Duration LOGGING_RETRY_DELAY = Duration.ofMillis(500);

  /** A replica applies a batch of this size in about a millisecond. */
  private static final int BATCH_TERM_LIMIT = TermResolver.ORDERED_TERM_LIMIT;

  private static final int BATCH_BYTE_LIMIT = TermResolver.ORDERED_BYTE_LIMIT;

  /** From this count on, each repetition whose number is a power of 2 is logged. */
  private static final int MIN_LOGGED_REPETITION_COUNT = 4;

  private static final Logger LOGGER = LoggerFactory.getLogger(TermMinter.class);

  private final AtomicLong repetitionCount = new AtomicLong();
  private final GatewayContext context;
  private final FutureSequence bulkInterns = new FutureSequence();

  /** Follows a refusal by the leader. Until it completes, no large batch is sent there. */
  private volatile CompletableFuture<?> loggingPause = CompletableFuture.completedFuture(null);

  TermMinter(GatewayContext context) {
    this.context = context;
  }

  /**
   * Returns a committed position at which {@code terms} have IDs, unless the leader had too many
   * large batches or could not rule out that they had been minted since their lookup. Terms of one
   * shard that fit into one batch are minted in the given order, on which a restore relies.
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
    if (isSmall(terms.terms())) {
      return context.leader().call(LeaderMethods.INTERN, terms, TIMEOUT);
    }
    return bulkInterns
        .submit(() -> logLargeBatch(terms))
        .thenCompose(position ->
            position == LeaderMethods.NOT_ORDERED
                ? loggingPause.thenApply(_ -> terms.lookupPosition())
                : CompletableFuture.completedFuture(position));
  }

  private CompletableFuture<Long> logLargeBatch(NewTerms terms) {
    if (!loggingPause.isDone()) {
      return CompletableFuture.completedFuture(LeaderMethods.NOT_ORDERED);
    }
    return context
        .leader()
        .call(LeaderMethods.INTERN_BULK, terms, TIMEOUT, STAGING_TIMEOUT)
        .thenApply(position -> {
          if (position == LeaderMethods.NOT_ORDERED) {
            loggingPause = Futures.delay(context.loop(), LOGGING_RETRY_DELAY);
          }
          return position;
        });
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

  private void logRepetition(String cause) {
    long count = repetitionCount.incrementAndGet();
    if (count >= MIN_LOGGED_REPETITION_COUNT && Long.bitCount(count) == 1) {
      LOGGER.info("repetition {} of staging terms, because {}", count, cause);
    }
  }

  private CompletableFuture<Long> stageBatch(
      NewTerms terms, SearchStarts starts, int attemptsLeft) {
    if (attemptsLeft == 0 || isSmall(terms.terms())) {
      return logTerms(terms);
    }
    return new Staging(terms, starts, attemptsLeft).start();
  }

  /**
   * One attempt to stage a batch. A replica that fails affects only the terms of its own ranges.
   */
  private final class Staging {
    private final TransactionId id = context.createTransactionId(null);
    private final long basePosition = context.replica().getAppliedPosition();
    private final ClusterState state = context.getState();
    private final NewTerms terms;
    private final SearchStarts starts;
    private final int attemptsLeft;
    private final Map<Range, IntArrayList> indexesByRange;
    private final Map<Long, List<Range>> rangesByNode = new TreeMap<>();
    private final ListMultimap<Range, Long> nodeIdsByRange = ArrayListMultimap.create();
    private final Set<Long> confirmedNodeIds = ConcurrentHashMap.newKeySet();

    Staging(NewTerms terms, SearchStarts starts, int attemptsLeft) {
      this.terms = terms;
      this.starts = starts;
      this.attemptsLeft = attemptsLeft;
      indexesByRange = groupByRange(terms.terms(), state.getRangeMap());
    }

    CompletableFuture<Long> start() {
      List<Range> stagedRanges = new ArrayList<>();
      List<Range> loggedRanges = new ArrayList<>();
      for (Range range : indexesByRange.keySet()) {
        List<Long> nodeIds =
            range.getReplicas().stream()
                .filter(nodeId -> !context.peers().isSkippedInStaging(nodeId))
                .toList();
        if (!range.hasMajority(nodeIds::contains)) {
          loggedRanges.add(range);
        } else {
          stagedRanges.add(range);
          nodeIdsByRange.putAll(range, nodeIds);
          nodeIds.forEach(
              nodeId -> rangesByNode.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(range));
        }
      }

      // The nodes of a replica group get the same part.
      Map<List<Range>, ReplicaMethods.TermStaging> partsByRanges = new HashMap<>();
      CompletableFuture<Long> stagedPosition =
          Futures.collect(
                  rangesByNode.keySet().stream()
                      .map(nodeId -> sendPart(nodeId, partsByRanges))
                      .toList())
              .thenComposeAsync(
                  _ -> orderConfirmedRanges(stagedRanges),
                  context.environment().getBulkReadExecutor());
      return loggedRanges.isEmpty()
          ? stagedPosition
          : findLastPosition(
              List.of(
                  stagedPosition, logTerms(terms.select(listIndexes(loggedRanges).toIntArray()))));
    }

    /** Completes with whether the node has confirmed its part. */
    private CompletableFuture<Boolean> sendPart(
        long nodeId, Map<List<Range>, ReplicaMethods.TermStaging> partsByRanges) {
      ReplicaMethods.TermStaging part =
          partsByRanges.computeIfAbsent(requireNonNull(rangesByNode.get(nodeId)), this::createPart);
      return context
          .peers()
          .callForStaging(getPeer(nodeId), ReplicaMethods.STAGE_TERMS, part, STAGING_TIMEOUT)
          .handle((_, failure) -> {
            if (failure != null) {
              logRepetition(
                  "node %d failed: %s"
                      .formatted(nodeId, StoreException.from(failure).getMessage()));
            }
            return failure == null && confirmedNodeIds.add(nodeId);
          });
    }

    private ReplicaMethods.TermStaging createPart(List<Range> ranges) {
      // Any order of the ranges' groups keeps the order within each shard, which is all that
      // matters.
      int[] indexes = listIndexes(ranges).toIntArray();
      FrontCodedTerms part =
          context.transport().getClusterVersion().getActiveVersion() >= 6
              ? TermShards.selectFrontCoded(terms.terms(), indexes)
              : FrontCodedTerms.wrapTerms(TermShards.select(terms.terms(), indexes));
      return new ReplicaMethods.TermStaging(
          new ReplicaMethods.StagedTerms(
              id, basePosition, ranges.stream().map(Range::span).toList(), part.suffixes()),
          starts,
          part.prefixLengths());
    }

    private CompletableFuture<Long> orderConfirmedRanges(List<Range> ranges) {
      List<Range> confirmedRanges = ranges.stream().filter(this::isConfirmed).toList();
      List<Range> failedRanges = ranges.stream().filter(range -> !isConfirmed(range)).toList();
      discardParts(part -> part.stream().noneMatch(this::isConfirmed));

      List<CompletableFuture<Long>> positions = new ArrayList<>();
      positions.add(
          confirmedRanges.isEmpty()
              ? CompletableFuture.completedFuture(0L)
              : submitReference(confirmedRanges));
      if (!failedRanges.isEmpty()) {
        positions.add(
            repeatAfter(Futures.delay(context.loop(), STAGING_RETRY_DELAY), failedRanges));
      }
      return findLastPosition(positions);
    }

    /** Discards the staged parts only if no copy of the reference can be ordered any more. */
    private CompletableFuture<Long> submitReference(List<Range> ranges) {
      LogRecord.InternStaged reference =
          new LogRecord.InternStaged(
              id, SpanSet.of(Lists.transform(ranges, Range::span)).getSpans());
      Submission.StagedOn condition =
          describeStagedTerms(
              terms,
              listIndexes(ranges),
              ranges.stream()
                  .map(range -> new LogRecord.StagedSpan(range.span(), nodeIdsByRange.get(range)))
                  .toList());
      SubmissionAttempts attempts = new SubmissionAttempts(context.startDeadline(TIMEOUT), null);
      return context
          .leader()
          .submit(
              new Submission(reference, null, Attribution.NO_USER, 0, basePosition, condition),
              attempts)
          .whenComplete((_, failure) -> {
            if (failure != null) {
              discardParts(_ -> attempts.getUncertainCount() == 0);
            }
          })
          .thenCompose(result ->
              switch (result) {
                case Submission.Aborted aborted -> {
                  logRepetition("the leader refused them: " + aborted.message());
                  discardParts(_ -> true);
                  yield repeatAfter(context.waitForAppliedOrTimeout(aborted.timestamp()), ranges);
                }

                case Submission.LookupRequired(long position) -> {
                  logRepetition("their lookup has expired");
                  // A lookup that has expired stays so, also for each later leader.
                  discardParts(_ -> true);
                  yield CompletableFuture.completedFuture(position);
                }
                default ->
                    CompletableFuture.completedFuture(((Submission.Committed) result).timestamp());
              });
    }

    private CompletableFuture<Long> repeatAfter(CompletableFuture<?> event, List<Range> ranges) {
      return event.thenComposeAsync(
          _ -> stageBatch(terms.select(listIndexes(ranges).toIntArray()), starts, attemptsLeft - 1),
          context.environment().getBulkReadExecutor());
    }

    private void discardParts(Predicate<List<Range>> isUnused) {
      rangesByNode.forEach((nodeId, ranges) -> {
        if (isUnused.test(ranges)) {
          context.transport().send(getPeer(nodeId), ReplicaMethods.DISCARD_TERMS, id);
        }
      });
    }

    private boolean isConfirmed(Range range) {
      return confirmedNodeIds.containsAll(nodeIdsByRange.get(range));
    }

    private IntArrayList listIndexes(List<Range> ranges) {
      IntArrayList indexes = new IntArrayList();
      ranges.forEach(range -> indexes.addAll(requireNonNull(indexesByRange.get(range))));
      return indexes;
    }

    private Peer getPeer(long nodeId) {
      return requireNonNull(state.findNode(nodeId)).peer();
    }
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

  private static CompletableFuture<Long> findLastPosition(List<CompletableFuture<Long>> positions) {
    return Futures.collect(positions).thenApply(Collections::max);
  }
}
