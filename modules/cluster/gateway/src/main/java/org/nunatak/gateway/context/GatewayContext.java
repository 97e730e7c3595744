package org.nunatak.gateway.context;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.IdempotencyKey;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.protocol.PeerMonitor;
import org.nunatak.protocol.Retrier;
import org.nunatak.protocol.TransactionId;
import org.nunatak.replica.Replica;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.EventLoop;

/** What the parts of a gateway share. {@code loop} runs their timers. */
public record GatewayContext(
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

  public ClusterState getState() {
    return replica.getClusterState();
  }

  public Deadline startDeadline(Duration timeout) {
    return new Deadline(timeout, loop::getNanoTime);
  }

  /** Returns the read copies, which are created after the reader that fills them. */
  public ReadCopies getCopies() {
    return copySupplier.get();
  }

  /** Like {@link #waitForAppliedOrTimeout}, for the replica and the read copies. */
  public CompletableFuture<Void> waitForLocalData(long position) {
    CompletableFuture<Void> copies = getCopies().waitForApplied(position);
    return copies.isDone() || position - replica.getAppliedPosition() > CATCH_UP_DISTANCE
        ? waitForAppliedOrTimeout(position)
        : Futures.waitAtMost(
            loop,
            CompletableFuture.allOf(copies, replica.waitForApplied(position)),
            LOCAL_APPLY_TIMEOUT);
  }

  /** Completes when the local replica has applied {@code position}, or is unlikely to soon. */
  public CompletableFuture<Void> waitForAppliedOrTimeout(long position) {
    long distance = position - replica.getAppliedPosition();
    return distance <= 0 || distance > CATCH_UP_DISTANCE
        ? CompletableFuture.completedFuture(null)
        : Futures.waitAtMost(loop, replica.waitForApplied(position), LOCAL_APPLY_TIMEOUT);
  }

  public TransactionId createTransactionId(@Nullable IdempotencyKey idempotencyKey) {
    return idempotencyKey == null
        ? TransactionId.createRandom(environment.getRandom())
        : TransactionId.ofIdempotencyKey(idempotencyKey.value());
  }
}
