package org.nunatak.sequencer.leader;

import java.util.concurrent.CompletableFuture;
import org.nunatak.protocol.Heartbeat;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.EventLoop;

/**
 * Records on a voter that a leader has refused service because its log lacks a node's entries. The
 * next leader may lack them too, and must not serve before that node has checked its history.
 */
public final class IncompleteLogNotices {
  /** The request is the term of the incomplete leader. Release 0.4.0 ignores it. */
  static final RpcMethod<Long, Empty> METHOD =
      RpcMethod.ofControl("log.noticeIncomplete", Long.class, Empty.class);

  private long lastIncompleteTerm = -1;
  private long lastServingTerm;

  /** Registers the handler. All methods must be called on {@code loop}. */
  public IncompleteLogNotices(EventLoop loop, Transport transport) {
    transport.register(
        METHOD,
        loop,
        term -> {
          lastIncompleteTerm = Math.max(lastIncompleteTerm, term);
          return CompletableFuture.completedFuture(Empty.INSTANCE);
        });
  }

  public void recordHeartbeat(Heartbeat heartbeat) {
    if (heartbeat.snapshot() > 0) {
      lastServingTerm = Math.max(lastServingTerm, heartbeat.term());
    }
  }

  /** Returns whether a leader was incomplete, and no leader of a later term has served. */
  public boolean hasUnresolvedNotice() {
    return lastIncompleteTerm >= lastServingTerm;
  }
}
