package org.nunatak.gateway;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.access.AccessService;
import org.nunatak.gateway.bulk.BulkCommitService;
import org.nunatak.gateway.bulk.BulkCommits;
import org.nunatak.gateway.change.ChangeCounter;
import org.nunatak.gateway.commit.Committer;
import org.nunatak.gateway.commit.ConflictRetry;
import org.nunatak.gateway.commit.ReadSet;
import org.nunatak.gateway.commit.ShapeRuleService;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.gateway.commit.TransactionService;
import org.nunatak.gateway.commit.UpdateQueues;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.gateway.context.LeaderClient;
import org.nunatak.gateway.context.ReadCopies;
import org.nunatak.gateway.dictionary.BlockingDictionary;
import org.nunatak.gateway.dictionary.ClusterTermResolver;
import org.nunatak.gateway.dictionary.EarlyLookup;
import org.nunatak.gateway.dictionary.TermFilterBuilder;
import org.nunatak.gateway.dictionary.TermResolver;
import org.nunatak.gateway.read.ForwardedReads;
import org.nunatak.gateway.read.QuadPageService;
import org.nunatak.gateway.read.QuadPages;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.gateway.read.RoutingRangeReader;
import org.nunatak.gateway.snapshot.CommitHistory;
import org.nunatak.gateway.snapshot.NamedSnapshotService;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.gateway.snapshot.SnapshotPredictor;
import org.nunatak.gateway.snapshot.SnapshotService;
import org.nunatak.gateway.snapshot.TimelineService;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.IdempotencyKey;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.protocol.PeerMonitor;
import org.nunatak.protocol.Retrier;
import org.nunatak.protocol.Submission;
import org.nunatak.protocol.TermFilter;
import org.nunatak.replica.Replica;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.BackgroundScheduler;
import org.nunatak.runtime.Cancellable;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.DerivedSpace;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.OverloadController;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermDictionary;

/** The {@link Gateway} of a node. */
public final class NodeGateway implements Gateway {
  private final GatewayContext context;
  private final long clusterId;
  private final SnapshotService snapshots;
  private final SnapshotPredictor predictor;
  private final TimelineService timelines;
  private final AccessService access;
  private final RangeReader reader;
  private final QuadPages quadPages;
  private final ReadCopies copies;
  private final ClusterTermResolver resolver;
  private final TermFilterBuilder termFilters;
  private final TermDictionary dictionary;
  private final Committer committer;
  private final TransactionService transactions;
  private final UpdateQueues updateQueues;
  private final BulkCommits bulkCommits;
  private final ChangeCounter changeCounter;

  /** Creates the gateway and registers its messages. {@code loop} runs its timers. */
  public NodeGateway(
      Environment environment,
      EventLoop loop,
      Transport transport,
      long clusterId,
      Peer self,
      LeaderTracker leaderTracker,
      Replica replica,
      Duration maximumQueryAge,
      long termCacheBytes,
      Function<RangeReader, ReadCopies> copyFactory) {
    this.clusterId = clusterId;
    Retrier retrier = new Retrier(loop, environment.getRandom());
    LeaderClient leader =
        new LeaderClient(loop, environment.getRandom(), transport, leaderTracker, retrier);
    context =
        new GatewayContext(
            environment,
            loop,
            transport,
            self,
            leaderTracker,
            leader,
            new PeerMonitor(
                loop,
                transport,
                leaderTracker,
                self.nodeId(),
                replica::getClusterState,
                environment::getWakeUpDelay),
            retrier,
            replica,
            this::getReadCopies);
    snapshots = new SnapshotService(context, maximumQueryAge);
    predictor = new SnapshotPredictor(context);
    timelines = new TimelineService(context, snapshots);
    access = new AccessService(context, snapshots, null);
    reader = new RoutingRangeReader(context);
    quadPages = new QuadPageService(context, reader);
    changeCounter = new ChangeCounter(context, reader);
    copies = copyFactory.apply(reader);
    resolver = new ClusterTermResolver(context, reader, termCacheBytes);
    termFilters = new TermFilterBuilder(context, reader);
    dictionary = new BlockingDictionary(resolver);
    committer = new Committer(context, reader, resolver, snapshots);
    updateQueues = new UpdateQueues(context);
    transactions = new TransactionService(context, reader, resolver, committer);
    bulkCommits = new BulkCommitService(context, reader, quadPages, committer, resolver);
    leaderTracker.addListener(
        heartbeat -> replica.reportProgress(heartbeat, snapshots.findOldestPin()));
  }

  @Override
  public LeaderClient getLeaderClient() {
    return context.leader();
  }

  @Override
  public LeaderTracker getLeaderTracker() {
    return context.leaderTracker();
  }

  @Override
  public NodeMemory getMemory() {
    return context.environment().getMemory();
  }

  @Override
  public DerivedSpace getDerivedSpace() {
    return context.replica().getDerivedSpace();
  }

  @Override
  public BackgroundScheduler getBackgroundScheduler() {
    return context.environment().getBackgroundScheduler();
  }

  @Override
  public OverloadController getOverloadController() {
    return context.environment().getOverloadController();
  }

  @Override
  public CompletableFuture<Snapshot> openSnapshot(Duration timeout) {
    return snapshots.openSnapshot(timeout);
  }

  @Override
  public long getSnapshotTicket() {
    return snapshots.getTicket();
  }

  @Override
  public CompletableFuture<Long> requestTimestamp(long ticket, Duration timeout) {
    return snapshots.requestTimestamp(ticket, timeout);
  }

  @Override
  public long getKnownTimestamp() {
    return context.leaderTracker().getKnownSnapshot();
  }

  @Override
  public CompletableFuture<Snapshot> openSnapshotAt(long timestamp, Duration timeout) {
    return snapshots.openSnapshotAt(timestamp, timeout);
  }

  @Override
  public CompletableFuture<Snapshot> openPeerSnapshot(long timestamp) {
    return snapshots.pinSnapshot(timestamp);
  }

  @Override
  public UpdateQueues getUpdateQueues() {
    return updateQueues;
  }

  @Override
  public CompletableFuture<Snapshot> openBaseSnapshot(ConflictRetry retry, Duration timeout) {
    return context.leaderTracker().hasServingLeader() && retry.trySpeculate()
        ? snapshots.pinSnapshot(Math.max(getKnownTimestamp(), getAppliedPosition()))
        : snapshots.openSnapshot(timeout);
  }

  @Override
  public CompletableFuture<Long> commit(Transaction transaction, Duration timeout) {
    return commit(transaction, context.startDeadline(timeout));
  }

  @Override
  public CompletableFuture<Long> commit(
      Transaction transaction, @Nullable EarlyLookup earlyLookup, Deadline deadline) {
    ReadSet reads = transaction.reads();
    if (reads != null && reads.retry() != null && reads.retry().tryJoinQueue(transaction)) {
      // The members of a chain would otherwise wait for their new terms one after another.
      getTermResolver().internTerms(transaction.terms());
      return CompletableFuture.failedFuture(
          new StoreException(StoreException.Code.CONFLICT, "the update must be evaluated again"));
    }
    deadline.preventShedding();
    return transactions.commit(transaction, earlyLookup, deadline);
  }

  @Override
  public @Nullable EarlyLookup startEarlyLookup(TermBatch terms, long[] adds, long[] retractions) {
    return resolver.getEncoder().startEarlyLookup(terms, adds, retractions);
  }

  /** See {@link TermFilterBuilder#getFilter}. */
  public @Nullable TermFilter getTermFilter() {
    return termFilters.getFilter();
  }

  @Override
  public CompletableFuture<Boolean> hasOutcome(String keyValue, Duration timeout) {
    return committer.hasOutcome(keyValue, timeout);
  }

  @Override
  public Cancellable watchKey(String keyValue, long expiredKeyPosition) {
    return committer.watchKey(keyValue, expiredKeyPosition);
  }

  @Override
  public CompletableFuture<Optional<Submission.Committed>> findOutcome(
      IdempotencyKey idempotencyKey, Duration timeout) {
    return committer.findOutcome(idempotencyKey, timeout);
  }

  @Override
  public CompletableFuture<Submission.Committed> refuseKey(
      IdempotencyKey key, StoreException failure, String user, Duration timeout) {
    return committer.refuseKey(key, failure, user, timeout);
  }

  @Override
  public CompletableFuture<Boolean> hasDifferences(
      long[] patterns,
      GraphScope graphs,
      long olderTimestamp,
      long newerTimestamp,
      Deadline deadline) {
    return committer.hasStaleReads(
        new ReadSet(olderTimestamp, patterns, null, graphs), newerTimestamp, deadline);
  }

  @Override
  public TermDictionary getDictionary() {
    return dictionary;
  }

  @Override
  public TermResolver getTermResolver() {
    return resolver;
  }

  @Override
  public RangeReader getRangeReader() {
    return reader;
  }

  @Override
  public <Q, R> ForwardedReads<Q, R> registerForwardedReads(
      RpcMethod<Q, R> method, ForwardedReads.Handler<Q, R> handler) {
    return new ForwardedReads<>(context, method, handler);
  }

  @Override
  public ReadCopies getReadCopies() {
    return copies;
  }

  @Override
  public Lexicon getLocalLexicon() {
    return context.replica().getLexicon();
  }

  @Override
  public BulkCommits getBulkCommits() {
    return bulkCommits;
  }

  @Override
  public ChangeCounter getChangeCounter() {
    return changeCounter;
  }

  @Override
  public CommitHistory getCommitHistory() {
    return new CommitHistory(context.leader());
  }

  @Override
  public NamedSnapshotService getNamedSnapshots() {
    return new NamedSnapshotService(context, snapshots, null);
  }

  @Override
  public TimelineService getTimelines() {
    return timelines;
  }

  @Override
  public AccessService getAccess() {
    return access;
  }

  @Override
  public ShapeRuleService getShapeRules() {
    return new ShapeRuleService(context, snapshots, null);
  }

  @Override
  public QuadPages getQuadPages() {
    return quadPages;
  }

  @Override
  public ClusterState getClusterState() {
    return context.getState();
  }

  @Override
  public SnapshotPredictor getSnapshotPredictor() {
    return predictor;
  }

  @Override
  public long getAppliedPosition() {
    return context.replica().getAppliedPosition();
  }

  @Override
  public long getNodeId() {
    return context.self().nodeId();
  }

  @Override
  public long getClusterId() {
    return clusterId;
  }

  @Override
  public Transport getTransport() {
    return context.transport();
  }

  @Override
  public PeerMonitor getPeerMonitor() {
    return context.peers();
  }

  @Override
  public Retrier getRetrier() {
    return context.retrier();
  }
}
