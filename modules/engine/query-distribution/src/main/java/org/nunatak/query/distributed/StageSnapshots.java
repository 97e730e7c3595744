package org.nunatak.query.distributed;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import org.nunatak.gateway.context.ReadCopies;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.protocol.Futures;
import org.nunatak.query.access.StatementSource;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;

/** Opens the snapshots of other nodes' queries. Blocking. */
final class StageSnapshots {
  /** How long a task waits for this node to apply its snapshot, before another node gets it. */
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMillis(500);

  private static final Duration RETRY_DELAY = Duration.ofMillis(5);

  private StageSnapshots() {}

  /** The coordinator has opened {@code timestamp}, so the leader need not confirm it again. */
  static Snapshot openSnapshot(NodeServices services, long timestamp) {
    return Futures.await(services.gateway().openPeerSnapshot(timestamp));
  }

  /** Opens a snapshot at which this node has all statements, or throws. */
  static Snapshot openCompleteSnapshot(NodeServices services, long timestamp, Deadline deadline) {
    ReadCopies copies = services.gateway().getReadCopies();
    Deadline catchUp = new Deadline(CATCH_UP_TIMEOUT);
    while (true) {
      boolean isApplied = copies.waitForApplied(timestamp).isDone();
      Snapshot snapshot = openSnapshot(services, timestamp);
      if (openSource(services, snapshot, deadline).isLocal()) {
        return snapshot;
      }
      isApplied &= !snapshot.getLocalRead().getServedSpans().getSpans().isEmpty();
      boolean isTooOld =
          isApplied
              && snapshot.getCopyRead() == null
              && copies.getStatistics().statementBytes() > 0;
      snapshot.close();
      if (isApplied || catchUp.getRemaining().isZero()) {
        throw new StoreException(
            isTooOld ? StoreException.Code.SNAPSHOT_COLLECTED : StoreException.Code.WRONG_NODE,
            "the node does not have all statements at snapshot %d".formatted(timestamp));
      }
      deadline.checkActive();
      Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
    }
  }

  static StatementSource openSource(NodeServices services, Snapshot snapshot, Deadline deadline) {
    return services
        .sourceFactory()
        .openSource(new UnsampledRead(snapshot.getLocalRead()), snapshot.getCopyRead(), deadline);
  }
}
