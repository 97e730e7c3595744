package org.nunatak.replica;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.WorkAccount;
import org.nunatak.storage.read.StoreView;

/** What the parts of a running replica share. {@code loop} is the apply loop. */
record ReplicaContext(
    Environment environment,
    EventLoop loop,
    Transport transport,
    LeaderTracker leaderTracker,
    Peer self,
    ReplicaStorage storage,
    ReplicaWriter writer) {

  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMillis(200);

  AppliedState getState() {
    return storage.applier.getState();
  }

  /** Returns the account of the copies that this node sends and receives. */
  WorkAccount getCopyAccount(CopyPriority priority) {
    return environment.getBackgroundScheduler().getAccount(priority.workClass);
  }

  /** Completes once {@code position}, which a peer asks for, is applied or a timeout has passed. */
  CompletableFuture<Void> waitBrieflyForApplied(long position) {
    return Futures.waitAtMost(loop, writer.waitForApplied(position), CATCH_UP_TIMEOUT);
  }

  /** A view, and a state whose coverage held from before the view was opened until after. */
  record ConsistentView(AppliedState state, StoreView view) {}

  /** Thread-safe. */
  @SuppressWarnings("ReferenceEquality") // An equal coverage may have been dropped and refilled.
  ConsistentView openView() {
    while (true) {
      AppliedState before = getState();
      StoreView view = storage.store.openView();
      AppliedState after = getState();
      if (before.coverage() == after.coverage()) {
        return new ConsistentView(before, view);
      }
      view.close();
    }
  }
}
