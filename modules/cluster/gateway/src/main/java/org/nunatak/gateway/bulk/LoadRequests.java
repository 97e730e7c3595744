package org.nunatak.gateway.bulk;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.bulk.BulkCommits.RetractionCheck;
import org.nunatak.gateway.commit.CollisionFinder;
import org.nunatak.gateway.commit.CommitAttempt;
import org.nunatak.gateway.commit.Committer;
import org.nunatak.gateway.commit.RecordSource;
import org.nunatak.gateway.commit.ShapeChecker;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.gateway.dictionary.TermResolver;
import org.nunatak.gateway.read.QuadPages;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.IdempotencyKey;
import org.nunatak.protocol.KeySample;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LoadHold;
import org.nunatak.protocol.LoadPolicy;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.PatternSet;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.protocol.Submission;
import org.nunatak.protocol.TransactionId;
import org.nunatak.replica.LocalRead;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.read.GraphReplacement;

/** One attempt at each step of a {@link BulkCommit}. All are harmless to repeat, on any node. */
final class LoadRequests {
  private static final Duration CONTROL_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration PREPARATION_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration PREPARATION_POLL_INTERVAL = Duration.ofSeconds(10);
  private static final Duration PUBLISH_TIMEOUT = Duration.ofMinutes(10);
  private static final int COLLISION_ATTEMPTS_PER_NODE = 5;

  /** Half of the patterns that the leader keeps for all reservations. */
  private static final int RESERVED_GRAPH_LIMIT = 1 << 14;

  /** Asks for a statement that a sealed load retracts and that has changed after a timestamp. */
  record CollisionQuery(long loadId, long afterTimestamp, List<GraphReplacement> replacements) {}

  private final GatewayContext context;
  private final QuadPages quadPages;
  private final Committer committer;
  private final StagingClient staging;
  private final SealedChanges sealedChanges;
  private final RetractionGuard guard;
  private final RangeReader.Operation<CollisionQuery, CollisionFinder.Changes> collisionRead;

  LoadRequests(
      GatewayContext context,
      RangeReader reader,
      QuadPages quadPages,
      Committer committer,
      StagingClient staging,
      TermResolver terms) {
    sealedChanges = new SealedChanges(context, reader);
    guard = new RetractionGuard(sealedChanges, terms);
    this.quadPages = quadPages;
    this.context = context;
    this.committer = committer;
    this.staging = staging;
    collisionRead =
        reader.register(
            RpcMethod.ofBulk(
                "load.findCollision", CollisionQuery.class, CollisionFinder.Changes.class),
            context.environment().getBulkReadExecutor(),
            this::findLocalCollision);
  }

  StagingClient getStaging() {
    return staging;
  }

  SealedChanges getSealedChanges() {
    return sealedChanges;
  }

  RetractionGuard getGuard() {
    return guard;
  }

  CompletableFuture<Long> beginLoad() {
    return context.leader().call(LeaderMethods.BEGIN_LOAD, Empty.INSTANCE, CONTROL_TIMEOUT);
  }

  /** Fails with {@code CANCELLED} if the load is not open. */
  CompletableFuture<Void> keepLoadAlive(long loadId) {
    return context
        .leader()
        .call(LeaderMethods.KEEP_LOAD_ALIVE, loadId, CONTROL_TIMEOUT)
        .thenAccept(_ -> {});
  }

  CompletableFuture<Void> prepareRanges(long loadId, List<KeySample> samples) {
    return context
        .leader()
        .call(
            LeaderMethods.PREPARE_LOAD,
            new LeaderMethods.LoadSamples(
                loadId, context.environment().getRandom().nextLong(), samples),
            PREPARATION_TIMEOUT.multipliedBy(3),
            PREPARATION_POLL_INTERVAL)
        .thenCompose(position ->
            Futures.waitAtMost(
                context.loop(), context.replica().waitForApplied(position), CONTROL_TIMEOUT));
  }

  /** The reservation has the ID of the load, which its publication names. */
  CompletableFuture<Void> reserveGraphs(long loadId, long[] graphIds) {
    PatternSet patterns = new PatternSet(RESERVED_GRAPH_LIMIT);
    long[] pattern = PatternSet.createUniversalPattern();
    // One more graph would widen the patterns to all graphs.
    for (long graphId : Arrays.copyOf(graphIds, Math.min(graphIds.length, RESERVED_GRAPH_LIMIT))) {
      pattern[pattern.length - 1] = graphId;
      patterns.addPattern(pattern, 0);
    }
    long leaseMillis = LeaderMethods.ReservationRequest.COMMIT_HOLD_LIMIT.toMillis();
    return context
        .leader()
        .call(
            LeaderMethods.RESERVE_PATTERNS,
            new LeaderMethods.ReservationRequest(
                loadId, patterns.toArray(), leaseMillis, Long.MAX_VALUE),
            CONTROL_TIMEOUT)
        .thenAccept(_ -> {});
  }

  /**
   * Returns the position of the commit, or {@link LeaderMethods#LOAD_HELD}. Without a {@code
   * policy}, the load may retract anything.
   */
  CompletableFuture<Long> publishLoad(
      long loadId, BulkCommits.Publication publication, @Nullable LoadPolicy policy) {
    if (!publication.isReported()) {
      return sealAndPublish(loadId, publication, policy);
    }
    // A replica publishes whatever it has sealed, so all seals of a load need the same receipts.
    return CompletableFuture.supplyAsync(
            () -> computeDigest(publication.receipts()), staging.getBackgroundExecutor())
        .thenCompose(digest ->
            context
                .leader()
                .call(
                    LeaderMethods.FIX_LOAD_SEGMENTS,
                    new LogRecord.FixLoadSegments(loadId, digest),
                    CONTROL_TIMEOUT))
        .thenCompose(_ -> sealAndPublish(loadId, publication, policy));
  }

  private static String computeDigest(List<BulkCommits.Receipt> receipts) {
    Hasher hasher = Hashing.sha256().newHasher();
    receipts.stream()
        .mapToLong(BulkCommits.Receipt::segmentId)
        .sorted()
        .distinct()
        .forEach(hasher::putLong);
    return hasher.hash().toString();
  }

  private CompletableFuture<Long> sealAndPublish(
      long loadId, BulkCommits.Publication publication, @Nullable LoadPolicy policy) {
    RetractionCheck check = publication.check();
    IdempotencyKey key = publication.key();

    return new LoadSealer(
            staging,
            context.getState().getRangeMap(),
            loadId,
            publication.receipts(),
            check != null && check.isReplacement())
        .sealLoad()
        .thenCompose(spans -> {
          LogRecord.Publish record = createRecord(loadId, key, spans);
          CompletableFuture<Void> guardCheck =
              policy == null || policy.isDryRun() || check == null
                  ? CompletableFuture.completedFuture(null)
                  : guard.checkLoad(record, check.baseSnapshot(), policy.retractionLimit());
          return guardCheck.thenCompose(_ ->
              policy != null && policy.isHeld()
                  ? holdLoad(record, publication, policy)
                  : commitSealedLoad(
                      record,
                      publication,
                      policy,
                      (_, _) -> CompletableFuture.completedFuture(null)));
        });
  }

  static LogRecord.Publish createRecord(
      long loadId, @Nullable IdempotencyKey key, List<LogRecord.StagedSpan> spans) {
    return new LogRecord.Publish(getTransactionId(loadId, key), loadId, spans);
  }

  private CompletableFuture<Long> holdLoad(
      LogRecord.Publish record, BulkCommits.Publication publication, LoadPolicy policy) {
    RetractionCheck check = publication.check();
    checkArgument(
        check == null || check.isReplacement(),
        "load %s retracts, but is no replacement",
        record.loadId());
    if (check != null && check.replacedGraphIds().length > LoadHold.MAX_GRAPH_COUNT) {
      throw new StoreException(
          StoreException.Code.LIMIT_EXCEEDED,
          "the load replaces %d graphs, and a held load at most %d"
              .formatted(check.replacedGraphIds().length, LoadHold.MAX_GRAPH_COUNT));
    }
    for (LogRecord.StagedSpan staged : record.spans()) {
      if (!context.getState().getRangeMap().findRanges(staged.span()).stream()
          .allMatch(range -> range.hasMajority(staged.nodeIds()::contains))) {
        // The leader tells whether the load has ended meanwhile.
        return keepLoadAlive(record.loadId())
            .thenApply(_ -> {
              throw new StoreException(
                  StoreException.Code.UNAVAILABLE,
                  "load %d is not sealed on a majority of the replicas of a %s range"
                      .formatted(record.loadId(), staged.span().keyspace()));
            });
      }
    }
    LoadHold hold =
        new LoadHold(
            publication.user(),
            publication.message(),
            policy,
            SpanSet.of(Lists.transform(record.spans(), LogRecord.StagedSpan::span)).getSpans(),
            check == null ? 0 : check.baseSnapshot(),
            check == null ? List.of() : Longs.asList(check.scope()),
            check == null ? List.of() : Longs.asList(check.replacedGraphIds()),
            publication.isRebasable());
    return publication
        .authorization()
        .confirmCurrent()
        .thenCompose(_ ->
            context
                .leader()
                .call(
                    LeaderMethods.HOLD_LOAD,
                    new LeaderMethods.HoldRequest(record.loadId(), hold),
                    CONTROL_TIMEOUT));
  }

  /** Each rebased record must pass the limit of {@code policy}, and then {@code rebaseVerifier}. */
  CompletableFuture<Long> commitSealedLoad(
      LogRecord.Publish record,
      BulkCommits.Publication publication,
      @Nullable LoadPolicy policy,
      HeldLoad.Verifier rebaseVerifier) {
    HeldLoad.Verifier verifier =
        policy == null
            ? rebaseVerifier
            : (rebased, position) ->
                guard
                    .checkLoad(rebased, position, policy.retractionLimit())
                    .thenCompose(_ -> rebaseVerifier.verifyLoad(rebased, position));
    return context
        .getCopies()
        .announceLoad(record)
        .thenCompose(_ -> commitPublication(record, publication, verifier));
  }

  ReplacementRebaser createRebaser(LogRecord.Publish record, RetractionCheck check) {
    return new ReplacementRebaser(quadPages, staging.getBackgroundExecutor(), record, check);
  }

  private CompletableFuture<Long> commitPublication(
      LogRecord.Publish record,
      BulkCommits.Publication publication,
      HeldLoad.Verifier rebaseVerifier) {
    Deadline deadline = context.startDeadline(PUBLISH_TIMEOUT);
    deadline.setAuthorization(publication.authorization());
    deadline.setCommitMessage(publication.message());
    PublicationSource source = new PublicationSource(record, publication, rebaseVerifier);
    return committer
        .startAttempt(record.id(), publication.key(), publication.user(), deadline)
        .commitRecord(source, source.scope.baseSnapshot(), publication.reads(), null);
  }

  private final class PublicationSource implements RecordSource {
    private final LogRecord.Publish sealedRecord;
    private final BulkCommits.Publication publication;
    private final Submission.LoadScope scope;
    private final @Nullable ReplacementRebaser rebaser;
    private final HeldLoad.Verifier rebaseVerifier;

    PublicationSource(
        LogRecord.Publish record,
        BulkCommits.Publication publication,
        HeldLoad.Verifier rebaseVerifier) {
      this.rebaseVerifier = rebaseVerifier;
      sealedRecord = record;
      this.publication = publication;
      scope = publication.createScope();
      rebaser =
          publication.isRebasable()
              ? createRebaser(record, requireNonNull(publication.check()))
              : null;
    }

    @Override
    public CompletableFuture<Candidate> prepareRecord() {
      return CompletableFuture.completedFuture(createCandidate(sealedRecord, scope));
    }

    @Override
    public CompletableFuture<List<Key>> findCollisions(
        LogRecord.Outcome record,
        long afterTimestamp,
        long throughTimestamp,
        List<GraphReplacement> replacements) {
      // Without retractions, the base snapshot is unpinned or 0.
      return scope.retractions().length == 0
          ? CompletableFuture.completedFuture(List.of())
          : findLoadCollisions(sealedRecord, afterTimestamp, throughTimestamp, replacements);
    }

    @Override
    public CompletableFuture<Optional<Candidate>> rebaseRecord(long position) {
      return rebaser == null
          ? RecordSource.super.rebaseRecord(position)
          : rebaser
              .rebaseLoad(position)
              .thenCompose(result ->
                  result.isEmpty()
                      ? CompletableFuture.completedFuture(result)
                      : rebaseVerifier.verifyLoad(result.get(), position).thenApply(_ -> result))
              .thenApply(result ->
                  result.map(rebased ->
                      createCandidate(rebased, publication.createRebasedScope(position))));
    }

    private Candidate createCandidate(LogRecord.Publish record, Submission.LoadScope recordScope) {
      ShapeChecker checker =
          publication.shapeCheckers() == null ? null : publication.shapeCheckers().apply(record);
      return new Candidate(
          record,
          recordScope,
          publication.reads(),
          checker,
          checker == null ? null : checker.getInitialCheck());
    }
  }

  /**
   * Returns the timestamp of a load that is closed at {@code closedPosition}, or fails with {@code
   * CANCELLED} if it has none. The failure is transient if the leader may have forgotten an outcome
   * after {@code earliestPosition}.
   */
  CompletableFuture<Long> findOutcome(
      long loadId, @Nullable IdempotencyKey key, long earliestPosition, long closedPosition) {
    TransactionId id = getTransactionId(loadId, key);
    CommitAttempt attempt =
        committer.startAttempt(
            id, key, Attribution.NO_USER, context.startDeadline(CONTROL_TIMEOUT));
    return requestOutcome(id, earliestPosition)
        .thenApply(result -> {
          if (Committer.requirePosition(result, closedPosition) instanceof Submission.Absent) {
            throw new StoreException(
                StoreException.Code.CANCELLED, "load %d was aborted".formatted(loadId));
          }
          return attempt.getCommit(result).timestamp();
        });
  }

  /** An unknown outcome suffices, since the log releases only what is durable. */
  CompletableFuture<Void> awaitDurability(long loadId, long position) {
    return requestOutcome(getTransactionId(loadId, null), position - 1)
        .thenAccept(result -> Committer.requirePosition(result, position));
  }

  private CompletableFuture<Submission.Result> requestOutcome(
      TransactionId id, long afterPosition) {
    return context
        .leader()
        .callWithTerm(
            LeaderMethods.FIND_OUTCOME,
            term -> new LeaderMethods.OutcomeQuery(id, afterPosition, term),
            CONTROL_TIMEOUT);
  }

  /** Without a client key, the load itself identifies the commit. */
  private static TransactionId getTransactionId(long loadId, @Nullable IdempotencyKey key) {
    return TransactionId.ofIdempotencyKey(key != null ? key.value() : "\0load " + loadId);
  }

  CompletableFuture<OptionalLong> findPublication(long loadId, long snapshot) {
    return loadId <= 0 || loadId > snapshot
        ? CompletableFuture.completedFuture(OptionalLong.empty())
        : requestOutcome(getTransactionId(loadId, null), loadId)
            .thenApply(result ->
                result instanceof Submission.Committed commit
                    ? OptionalLong.of(commit.timestamp())
                    : OptionalLong.empty());
  }

  CompletableFuture<Long> abortHeldLoad(long loadId) {
    return context.leader().call(LeaderMethods.ABORT_HELD_LOAD, loadId, CONTROL_TIMEOUT);
  }

  /** See {@link LeaderMethods#ABORT_LOAD}. */
  CompletableFuture<Long> abortLoad(long loadId) {
    return context.leader().call(LeaderMethods.ABORT_LOAD, loadId, CONTROL_TIMEOUT);
  }

  CompletableFuture<List<Key>> findLoadCollisions(
      LogRecord.Publish publish,
      long afterTimestamp,
      long throughTimestamp,
      List<GraphReplacement> replacements) {
    CollisionQuery query = new CollisionQuery(publish.loadId(), afterTimestamp, replacements);
    return Futures.collect(
            publish.spans().stream()
                .filter(staged -> staged.span().keyspace() == Keyspace.SPO)
                .map(staged -> findCollision(staged, query, throughTimestamp, 0))
                .toList())
        .thenApply(
            results -> results.stream().flatMap(changes -> changes.keys().stream()).toList());
  }

  /** Asks the nodes that have all segments of the span, in turn, until one answers. */
  private CompletableFuture<CollisionFinder.Changes> findCollision(
      LogRecord.StagedSpan staged, CollisionQuery query, long snapshot, int attemptCount) {
    List<Peer> peers =
        context.getState().getNodes().stream()
            .filter(node -> staged.nodeIds().contains(node.getNodeId()))
            .filter(node -> !context.leaderTracker().isSuspected(node.getNodeId()))
            .map(NodeInfo::peer)
            .toList();
    if (attemptCount >= COLLISION_ATTEMPTS_PER_NODE * peers.size()) {
      return CompletableFuture.failedFuture(
          new StoreException(
              StoreException.Code.UNAVAILABLE, "no replica can validate load " + query.loadId()));
    }
    Peer peer = peers.get(attemptCount % peers.size());
    return collisionRead
        .readFrom(peer, snapshot, List.of(staged.span()), query, PREPARATION_TIMEOUT)
        .exceptionallyCompose(error ->
            StoreException.from(error).getCode() == StoreException.Code.SNAPSHOT_COLLECTED
                ? CompletableFuture.failedFuture(error)
                : findCollision(staged, query, snapshot, attemptCount + 1));
  }

  private CollisionFinder.Changes findLocalCollision(
      LocalRead read, List<Span> spans, CollisionQuery query) {
    Span span = spans.getFirst();
    Key key =
        context
            .replica()
            .findCollision(
                query.loadId(),
                span.interval(),
                query.afterTimestamp(),
                read.getTimestamp(),
                query.replacements());
    // The store was read after the view was opened, so its coverage is checked again.
    context.getState().checkReadable(query.afterTimestamp());
    if (!context.replica().getServedSpans().contains(span)) {
      throw new StoreException(StoreException.Code.WRONG_NODE, "the range moved during the read");
    }
    return new CollisionFinder.Changes(key == null ? List.of() : List.of(key));
  }
}
