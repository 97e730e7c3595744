package org.nunatak.gateway;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.cluster.ClusterState;
import org.nunatak.cluster.Futures;
import org.nunatak.cluster.IdempotencyKey;
import org.nunatak.cluster.LeaderTracker;
import org.nunatak.cluster.PeerMonitor;
import org.nunatak.cluster.Retrier;
import org.nunatak.cluster.TransactionId;
import org.nunatak.replica.Replica;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.EventLoop;

/** What the parts of a gateway share. {@code loop} runs their timers. */
record GatewayContext(
    Environment environment,
    EventLoop loop,
    Transport transport,
    Peer self,
    LeaderTracker leaderTracker,
    LeaderClient leader,
    PeerMonitor peers,
    Retrier retrier,
    Replica replica,
    Supplier<ReadCopies> copySupplier) {

  /** How long a read waits for the local replica before it uses other nodes. */
  private static final Duration LOCAL_APPLY_TIMEOUT = Duration.ofMillis(30);

  /** A replica that is further behind is catching up after an absence. */
  private static final long CATCH_UP_DISTANCE = 10_000;

  ClusterState getState() {
    return replica.getClusterState();
  }

  Deadline startDeadline(Duration timeout) {
    return new Deadline(timeout, loop::getNanoTime);
  }

  /** Returns the read copies, which are created after the reader that fills them. */
  ReadCopies getCopies() {
    return copySupplier.get();
  }

  /** Like {@link #waitBrieflyForApplied}, for the replica and the read copies. */
  CompletableFuture<Void> waitForLocalData(long position) {
    CompletableFuture<Void> copies = getCopies().waitForApplied(position);
    return copies.isDone() || position - replica.getAppliedPosition() > CATCH_UP_DISTANCE
        ? waitBrieflyForApplied(position)
        : Futures.waitAtMost(
            loop,
            CompletableFuture.allOf(copies, replica.waitForApplied(position)),
            LOCAL_APPLY_TIMEOUT);
  }

  /** Completes when the local replica has applied {@code position}, or is unlikely to soon. */
  CompletableFuture<Void> waitBrieflyForApplied(long position) {
    long distance = position - replica.getAppliedPosition();
    return distance <= 0 || distance > CATCH_UP_DISTANCE
        ? CompletableFuture.completedFuture(null)
        : Futures.waitAtMost(loop, replica.waitForApplied(position), LOCAL_APPLY_TIMEOUT);
  }

  TransactionId createTransactionId(@Nullable IdempotencyKey idempotencyKey) {
    return idempotencyKey == null
        ? TransactionId.createRandom(environment.getRandom())
        : TransactionId.ofIdempotencyKey(idempotencyKey.value());
  }
}
