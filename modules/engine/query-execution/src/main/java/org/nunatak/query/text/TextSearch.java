package org.nunatak.query.text;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.TextPredicate.Fragment;
import org.nunatak.expression.ValueKeyRange;
import org.nunatak.expression.WordQuery;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.Span;
import org.nunatak.replica.LocalRead;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.Since;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.ThreadClass;
import org.nunatak.runtime.ThreadPools;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.term.TermIds;

/** Searches the text indexes of all lexicon shards. A call usually takes one round. Thread-safe. */
public final class TextSearch implements AutoCloseable {
  /** A node's share of the matches varies, so it may return this many more. */
  private static final int MATCH_LIMIT_MARGIN = 64;

  /** Includes the hits that better ones displace. */
  private static final int HEAP_BYTES_PER_HIT = 128;

  /** A common word takes about a millisecond in this many. */
  private static final int DOCUMENTS_PER_TASK = 2_000_000;

  /** When the search that runs on this thread was queued. */
  private static final ScopedValue<Long> ARRIVAL_NANOS = ScopedValue.newInstance();

  /** Takes the ID of a search. */
  private static final RpcMethod<Long, Empty> CANCEL_SEARCH =
      RpcMethod.ofControl("lexicon.cancelSearch", Long.class, Empty.class);

  /** The terms that a search tests. */
  public enum Scope {
    STRINGS,
    IRIS,
    /** Strings, and the lexical forms of IRIs and typed literals. */
    ALL_TERMS
  }

  interface Answer {
    /** Returns whether the node's index covers nearly all terms of the searched shards. */
    boolean isIndexed();
  }

  record Request(
      TextQuery query,
      int matchLimit,
      @Since(value = 5, ignorable = true) @Nullable Duration timeout,
      @Since(value = 5, ignorable = true) long searchId) {}

  record ValueRequest(ValueKeyRange range, int matchLimit, Duration timeout, long searchId) {}

  /** {@code bounds} is null if there are too many matches, or if the index is unusable. */
  record Matches(long @Nullable [] bounds, boolean isIndexed) implements Answer {}

  record WordRequest(
      List<WordSearch> searches,
      @Since(value = 5, ignorable = true) @Nullable Duration timeout,
      @Since(value = 5, ignorable = true) long searchId) {}

  /** {@code hits} is null if the index is unusable. */
  record WordResponse(@Nullable List<WordHits> hits, boolean isIndexed) implements Answer {}

  private final Gateway gateway;
  private final NodeMemory memory;
  private final RunningSearches runningSearches = new RunningSearches();
  private final IndexMaintainer maintainer;
  private final ExecutorService searchExecutor =
      ThreadPools.createElasticPool(
          Runtime.getRuntime().availableProcessors(),
          Duration.ofSeconds(10),
          ThreadClass.REQUEST.createDaemonFactory("text-search-"));
  private final RangeReader.Operation<Request, Matches> fragmentOperation;
  private final RangeReader.Operation<ValueRequest, Matches> valueOperation;
  private final RangeReader.Operation<WordRequest, WordResponse> wordOperation;
  private final LongAdder searchCount = new LongAdder();

  /**
   * Keeps this node's index in {@code directory}.
   *
   * @param hasRunningQueries whether this node is running a part of any node's query
   */
  public TextSearch(
      Gateway gateway, Path directory, int coreCount, BooleanSupplier hasRunningQueries) {
    this.gateway = gateway;
    memory = gateway.getMemory();
    maintainer = new IndexMaintainer(gateway, directory, coreCount, hasRunningQueries);
    RangeReader reader = gateway.getRangeReader();
    fragmentOperation =
        reader.register(
            RpcMethod.ofLongRead("lexicon.searchText", Request.class, Matches.class),
            this::enqueueSearch,
            this::matchFragments);
    valueOperation =
        reader.register(
            RpcMethod.ofLongRead("lexicon.searchValues", ValueRequest.class, Matches.class),
            this::enqueueSearch,
            this::matchValues);
    wordOperation =
        reader.register(
            RpcMethod.ofLongRead("lexicon.searchWords", WordRequest.class, WordResponse.class),
            this::enqueueSearch,
            this::rankWords);
    gateway
        .getTransport()
        .register(
            CANCEL_SEARCH,
            Runnable::run,
            searchId -> {
              runningSearches.cancelSearch(searchId);
              return CompletableFuture.completedFuture(Empty.INSTANCE);
            });
  }

  private void enqueueSearch(Runnable search) {
    long arrivalNanos = System.nanoTime();
    searchExecutor.execute(() -> ScopedValue.where(ARRIVAL_NANOS, arrivalNanos).run(search));
  }

  /**
   * The time in the queue counts. A node of release 0.5.0 omits {@code timeout} until it has
   * learned the cluster version.
   */
  private static Deadline createDeadline(@Nullable Duration timeout) {
    long nowNanos = System.nanoTime();
    return timeout == null
        ? Deadline.createUnlimited()
        : new Deadline(timeout.minusNanos(nowNanos - ARRIVAL_NANOS.orElse(nowNanos)));
  }

  /** Sets whether this node extends its index, and whether its queries search. */
  public void setEnabled(boolean enabled) {
    maintainer.setEnabled(enabled);
  }

  /**
   * Returns unsorted [start, end) pairs of IDs that include every term at {@code snapshot} that has
   * all fragments of one of the {@code alternatives}. Returns null if the fragments are too short,
   * or if there are more than about {@code matchLimit} such terms.
   */
  public long @Nullable [] findTerms(
      List<List<Fragment>> alternatives,
      Scope scope,
      int matchLimit,
      long snapshot,
      Deadline deadline) {
    TextQuery query = TextQuery.createQuery(alternatives, scope);
    if (query == null || !maintainer.isEnabled()) {
      return null;
    }
    return mergeMatches(
        query.findInlineBounds(),
        readAllShards(
            fragmentOperation,
            (timeout, searchId) -> new Request(query, matchLimit, timeout, searchId),
            snapshot,
            deadline));
  }

  /** Like {@link #findTerms}, for the minted terms of {@code range} and all of other tags. */
  public long @Nullable [] findValues(
      ValueKeyRange range, int matchLimit, long snapshot, Deadline deadline) {
    if (!maintainer.isEnabled()
        || gateway.getTransport().getClusterVersion().getActiveVersion() < 6) {
      return null;
    }
    int tag = TermIds.getMintedTag(range.kind());
    return mergeMatches(
        new long[] {0, TermIds.createId(tag, 0), TermIds.createId(tag + 1, 0), Long.MAX_VALUE},
        readAllShards(
            valueOperation,
            (timeout, searchId) -> new ValueRequest(range, matchLimit, timeout, searchId),
            snapshot,
            deadline));
  }

  private static long @Nullable [] mergeMatches(long[] otherBounds, List<Matches> parts) {
    LongArrayList bounds = new LongArrayList(otherBounds);
    for (Matches part : parts) {
      if (part.bounds == null) {

        return null;
      }
      bounds.addElements(bounds.size(), part.bounds);
    }
    return bounds.toLongArray();
  }

  /**
   * Like {@link #findTerms}, for the terms that match one of {@code sources}. The index ranks only
   * strings, so all other terms of the {@code scope} are candidates.
   */
  public long @Nullable [] findWordMatches(
      List<WordQuery.Source> sources,
      Scope scope,
      int matchLimit,
      long snapshot,
      Deadline deadline) {
    List<WordSearch> searches =
        sources.stream()
            .map(source ->
                new WordSearch(
                    source,
                    WordSearch.ALL_PHRASES,
                    "",
                    new int[0],
                    Long.MAX_VALUE,
                    matchLimit / sources.size(),
                    MATCH_LIMIT_MARGIN))
            .toList();
    List<WordHits> results = findHits(searches, snapshot, deadline);
    if (results == null || results.stream().anyMatch(hits -> hits.rankFloor() > 0)) {
      return null;
    }
    LongArrayList bounds = new LongArrayList();
    if (scope != Scope.STRINGS) {
      ShardReader.addNewestTerms(Tokens.OTHER_FIELD, 0, bounds);
      ShardReader.addNewestTerms(Tokens.TEMPLATE_FIELD, 0, bounds);
      bounds.addElements(bounds.size(), TextQuery.findInlineBounds(_ -> true));
    }
    for (WordHits hits : results) {
      Arrays.stream(hits.ids()).forEach(id -> ShardReader.addBounds(id, bounds));
      bounds.addElements(bounds.size(), hits.unrankedBounds());
    }
    return bounds.toLongArray();
  }

  /**
   * Returns the hits of each search among a superset of the terms at {@code snapshot}, or null if
   * an index is unusable.
   */
  public @Nullable List<WordHits> findHits(
      List<WordSearch> searches, long snapshot, Deadline deadline) {
    if (!maintainer.isEnabled()) {
      return null;
    }
    List<List<WordHits>> parts = new ArrayList<>();
    for (WordResponse part :
        readAllShards(
            wordOperation,
            (timeout, searchId) -> new WordRequest(searches, timeout, searchId),
            snapshot,
            deadline)) {
      if (part.hits == null) {
        return null;
      }
      parts.add(part.hits);
    }
    return WordHits.mergeAnswers(parts);
  }

  /** Returns the number of rounds of searches that this node's queries have made. */
  public long getSearchCount() {
    return searchCount.sum();
  }

  /** Returns the size of this node's index. */
  public long getByteCount() {
    return maintainer.getIndex().getFileBytes();
  }

  /** Returns the number of terms whose index this node has copied from their primary. */
  public long getCopiedTermCount() {
    return maintainer.getCopiedTermCount();
  }

  /**
   * Returns the number of terms of this node's primary shards that its index does not cover yet.
   */
  public long countUnindexedTerms() {
    return maintainer
        .getIndex()
        .countUnindexedTerms(maintainer.findOwnShards(/* includesStandby= */ false));
  }

  /** {@code requestFactory} takes the timeout and the ID of the search. */
  private <Q, R extends Answer> List<R> readAllShards(
      RangeReader.Operation<Q, R> operation,
      BiFunction<Duration, Long, Q> requestFactory,
      long snapshot,
      Deadline deadline) {

    long searchId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    try {
      return readIndexers(
          operation,
          _ -> requestFactory.apply(deadline.getRemaining(), searchId),
          snapshot,
          deadline);
    } catch (StoreException failure) {
      if (deadline.isCancelled()) {
        for (NodeInfo node : gateway.getClusterState().getNodes()) {
          if (node.state() != NodeInfo.State.LOST) {
            gateway.getTransport().send(node.peer(), CANCEL_SEARCH, searchId);
          }
        }
      }
      throw failure;
    }
  }

  /** Asks the primaries, and in a second round the standbys of those that are still indexing. */
  private <Q, R extends Answer> List<R> readIndexers(
      RangeReader.Operation<Q, R> operation,
      Function<List<Span>, Q> createRequest,
      long snapshot,
      Deadline deadline) {
    searchCount.increment();
    IndexAssignment assignment = maintainer.getAssignment();
    var primaries = operation.withPreferredReplicas(assignment::listIndexers);
    var standbys =
        operation.withPreferredReplicas(range -> assignment.listIndexers(range).reversed());
    List<Span> spans = List.of(Span.ofAll(Keyspace.LEXICON));
    List<R> answers = new ArrayList<>();
    List<CompletableFuture<List<R>>> retries = new ArrayList<>();
    for (RangeReader.Part<R> part :
        Futures.await(
            primaries.read(snapshot, spans, createRequest, deadline.getRemaining()), deadline)) {
      if (part.response().isIndexed() || !assignment.hasStandbys()) {
        answers.add(part.response());
      } else {
        retries.add(
            standbys
                .read(snapshot, part.spans(), createRequest, deadline.getRemaining())
                .thenApply(parts -> Lists.transform(parts, RangeReader.Part::response))
                .thenApply(others ->
                    others.stream().allMatch(Answer::isIndexed)
                        ? others
                        : List.of(part.response())));
      }
    }
    retries.forEach(retry -> answers.addAll(Futures.await(retry, deadline)));
    return answers;
  }

  private boolean isIndexed(BitSet shards) {
    return maintainer.getIndex().countUnindexedTerms(shards)
        <= ShardReader.MAX_UNINDEXED_TERM_COUNT;
  }

  private Matches matchFragments(LocalRead read, List<Span> spans, Request request) {
    BitSet shards = listShards(spans);
    int matchLimit = divideMatchLimit(request.matchLimit, shards);
    return new Matches(
        searchShards(
            read.getLexicon(),
            shards,
            request.searchId,
            createDeadline(request.timeout),
            reader -> FragmentMatcher.findMatches(reader, request.query, matchLimit)),
        isIndexed(shards));
  }

  private Matches matchValues(LocalRead read, List<Span> spans, ValueRequest request) {
    BitSet shards = listShards(spans);
    int matchLimit = divideMatchLimit(request.matchLimit, shards);
    return new Matches(
        searchShards(
            read.getLexicon(),
            shards,
            request.searchId,
            createDeadline(request.timeout),
            reader -> ValueMatcher.findMatches(reader, request.range, matchLimit)),
        isIndexed(shards));
  }

  private static int divideMatchLimit(int matchLimit, BitSet shards) {
    return (int) (matchLimit * getShare(shards)) + MATCH_LIMIT_MARGIN;
  }

  private WordResponse rankWords(LocalRead read, List<Span> spans, WordRequest request) {
    BitSet shards = listShards(spans);
    double share = getShare(shards);
    try (MemoryAccount account = memory.openRequest(NodeMemory.INTERNAL_USER)) {
      account.reserveBytes(
          HEAP_BYTES_PER_HIT
              * request.searches.stream().mapToLong(search -> search.computeHitLimit(share)).sum());
      return new WordResponse(
          searchShards(
              read.getLexicon(),
              shards,
              request.searchId,
              createDeadline(request.timeout),
              reader ->
                  WordRanker.findHits(
                      reader.splitSegments(DOCUMENTS_PER_TASK),
                      request.searches,
                      share,
                      searchExecutor)),
          isIndexed(shards));
    }
  }

  @FunctionalInterface
  private interface ShardSearch<R> {
    @Nullable R searchShards(ShardReader reader) throws IOException;
  }

  /** Returns null if the index is stale or damaged, so that the query scans. */
  private <R> @Nullable R searchShards(
      Lexicon lexicon, BitSet shards, long searchId, Deadline deadline, ShardSearch<R> search) {
    runningSearches.addSearch(searchId, deadline);
    try (IndexVersion version = maintainer.getIndex().acquireVersion()) {
      BitSet invalidShards = version.findInvalidShards(lexicon, shards);
      if (invalidShards.isEmpty()) {
        return search.searchShards(new ShardReader(lexicon, version, shards, deadline));
      }
      maintainer.reportInvalidShards(invalidShards);
    } catch (IOException | RuntimeException | InternalError failure) {
      if (!CheckedDirectory.isDamage(failure)) {
        Throwables.throwIfUnchecked(failure);
      }
      maintainer.reportDamage(failure);
    } finally {
      runningSearches.removeSearch(searchId, deadline);
    }
    return null;
  }

  private static BitSet listShards(List<Span> spans) {
    BitSet shards = new BitSet(TermIds.SHARD_COUNT);
    spans.forEach(span -> shards.set(span.getFirstShard(), span.getEndShard()));
    return shards;
  }

  private static double getShare(BitSet shards) {
    return (double) shards.cardinality() / TermIds.SHARD_COUNT;
  }

  @Override
  public void close() {
    maintainer.close();
    searchExecutor.shutdown();
  }
}
