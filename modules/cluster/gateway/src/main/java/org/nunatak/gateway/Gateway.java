package org.nunatak.gateway;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.access.AccessService;
import org.nunatak.gateway.bulk.BulkCommits;
import org.nunatak.gateway.change.ChangeCounter;
import org.nunatak.gateway.commit.ConflictRetry;
import org.nunatak.gateway.commit.ShapeRuleService;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.gateway.commit.UpdateQueues;
import org.nunatak.gateway.context.LeaderClient;
import org.nunatak.gateway.context.ReadCopies;
import org.nunatak.gateway.dictionary.EarlyLookup;
import org.nunatak.gateway.dictionary.TermResolver;
import org.nunatak.gateway.read.ForwardedReads;
import org.nunatak.gateway.read.QuadPages;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.gateway.snapshot.CommitHistory;
import org.nunatak.gateway.snapshot.NamedSnapshotService;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.gateway.snapshot.SnapshotPredictor;
import org.nunatak.gateway.snapshot.TimelineService;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.IdempotencyKey;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.protocol.PeerMonitor;
import org.nunatak.protocol.Retrier;
import org.nunatak.protocol.Submission;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.BackgroundScheduler;
import org.nunatak.runtime.Cancellable;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.DerivedSpace;
import org.nunatak.runtime.OverloadController;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermDictionary;

/**
 * The cluster as seen from one node. Thread-safe. Futures fail with a {@link StoreException} and
 * complete on protocol threads, where callers must neither block nor do long work.
 */
public interface Gateway {
  /** Opens a snapshot that includes every commit acknowledged, or read, before this call. */
  CompletableFuture<Snapshot> openSnapshot(Duration timeout);

  /**
   * Returns a ticket, without a message. A request that takes one when it arrives can share any
   * round trip to the voters that starts while it waits.
   */
  long getSnapshotTicket();

  /**
   * Returns a timestamp that includes every commit acknowledged, or read, before {@code ticket} was
   * taken. The future may be shared.
   */
  CompletableFuture<Long> requestTimestamp(long ticket, Duration timeout);

  /** Returns the newest snapshot timestamp that this node has heard of, without a message. */
  long getKnownTimestamp();

  /** Opens the snapshot at exactly {@code timestamp}. */
  CompletableFuture<Snapshot> openSnapshotAt(long timestamp, Duration timeout);

  /**
   * Opens a snapshot that another node has open, without asking the leader. It does not raise
   * {@link #getKnownTimestamp}, because that node may have commits that the cluster has lost.
   */
  CompletableFuture<Snapshot> openPeerSnapshot(long timestamp);

  /**
   * Opens the base snapshot of an update's current evaluation. The first one needs no request, and
   * is {@linkplain ConflictRetry#isSpeculative speculative}: only a commit whose read set has
   * {@code retry} may reveal what it has read.
   */
  CompletableFuture<Snapshot> openBaseSnapshot(ConflictRetry retry, Duration timeout);

  /** Returns the argument of {@link ConflictRetry#runUpdate}. */
  UpdateQueues getUpdateQueues();

  /**
   * Commits a transaction and returns its timestamp once it is durable. After {@code TIMEOUT} the
   * outcome is unknown; after any other failure nothing was applied.
   */
  CompletableFuture<Long> commit(Transaction transaction, Duration timeout);

  /** Like the other form, and also stops waiting when {@code deadline} is cancelled. */
  default CompletableFuture<Long> commit(Transaction transaction, Deadline deadline) {
    return commit(transaction, null, deadline);
  }

  /** Like the other forms, and uses {@code earlyLookup} if that is of the transaction's terms. */
  CompletableFuture<Long> commit(
      Transaction transaction, @Nullable EarlyLookup earlyLookup, Deadline deadline);

  /** Starts to look up the terms of a later commit, or returns null if they need interning. */
  default @Nullable EarlyLookup startEarlyLookup(TermBatch terms) {
    return startEarlyLookup(terms, new long[0], new long[0]);
  }

  /**
   * Like the other form, but leaves to the leader the terms that are probably new in these quads.
   */
  @Nullable EarlyLookup startEarlyLookup(TermBatch terms, long[] adds, long[] retractions);

  /**
   * Keeps an idempotency key from expiring for this node, until the result is cancelled. Meanwhile
   * the key commits only if it provably has no outcome after {@code expiredKeyPosition}. Does not
   * block.
   *
   * @param expiredKeyPosition at most a {@link LeaderTracker#getExpiredKeyPosition} that was read
   *     before the request reached this machine
   */
  Cancellable watchKey(String keyValue, long expiredKeyPosition);

  /** Returns whether an idempotency key is used. Fails with {@code TIMEOUT} if that is unknown. */
  CompletableFuture<Boolean> hasOutcome(String keyValue, Duration timeout);

  /**
   * Returns the commit with {@code idempotencyKey}, if there is one. Fails with {@code CONFLICT} if
   * the key's outcome is an abort, and with {@code KEY_REUSED} if it is that of another request.
   */
  CompletableFuture<Optional<Submission.Committed>> findOutcome(
      IdempotencyKey idempotencyKey, Duration timeout);

  /** See {@link org.nunatak.gateway.commit.Committer#refuseKey}. */
  CompletableFuture<Submission.Committed> refuseKey(
      IdempotencyKey key, StoreException failure, String user, Duration timeout);

  /**
   * Returns whether a statement in {@code graphs} matches one of {@code patterns}, which are as in
   * a {@link org.nunatak.protocol.PatternSet}, and is present at only one of two snapshots.
   */
  CompletableFuture<Boolean> hasDifferences(
      long[] patterns,
      GraphScope graphs,
      long olderTimestamp,
      long newerTimestamp,
      Deadline deadline);

  /** Returns the blocking dictionary. */
  TermDictionary getDictionary();

  TermResolver getTermResolver();

  RangeReader getRangeReader();

  /** Registers a kind of short read that one node may send for another. */
  <Q, R> ForwardedReads<Q, R> registerForwardedReads(
      RpcMethod<Q, R> method, ForwardedReads.Handler<Q, R> handler);

  ReadCopies getReadCopies();

  /** Returns this node's lexicon, for derived data. Any of its shards may be incomplete. */
  Lexicon getLocalLexicon();

  BulkCommits getBulkCommits();

  ChangeCounter getChangeCounter();

  CommitHistory getCommitHistory();

  NamedSnapshotService getNamedSnapshots();

  AccessService getAccess();

  ShapeRuleService getShapeRules();

  QuadPages getQuadPages();

  /** Returns the conversion between the timestamps of clients and those of this interface. */
  TimelineService getTimelines();

  /** Returns the latest cluster state that this node has applied. */
  ClusterState getClusterState();

  /** Returns a position that a later {@link #getClusterState} includes. */
  long getAppliedPosition();

  SnapshotPredictor getSnapshotPredictor();

  long getNodeId();

  LeaderTracker getLeaderTracker();

  LeaderClient getLeaderClient();

  OverloadController getOverloadController();

  BackgroundScheduler getBackgroundScheduler();

  DerivedSpace getDerivedSpace();

  NodeMemory getMemory();

  /** Returns the random, non-zero ID that the cluster received when it was founded. */
  long getClusterId();

  /** Returns the transport, on which other modules may register messages of their own. */
  Transport getTransport();

  PeerMonitor getPeerMonitor();

  Retrier getRetrier();
}
