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
  /** The request is the term of the incomplete leader. */
  static final RpcMethod<Long, Empty> METHOD =
      RpcMethod.ofControl("log.noticeIncomplete", Long.class, Empty.class);

  /** The response is the term of the unresolved notice, or {@link #NO_TERM}. */
  static final RpcMethod<Empty, Long> GET_TERM =
      RpcMethod.ofControl("log.getIncompleteTerm", Empty.class, Long.class);

  private static final long NO_TERM = -1;

  private long lastIncompleteTerm = NO_TERM;
  private long lastServingTerm;

  /** Registers the handlers. All methods must be called on {@code loop}. */
  public IncompleteLogNotices(EventLoop loop, Transport transport) {
    transport.register(
        METHOD,
        loop,
        term -> {
          recordNotice(term);
          return CompletableFuture.completedFuture(Empty.INSTANCE);
        });
    transport.register(
        GET_TERM,
        loop,
        _ ->
            CompletableFuture.completedFuture(
                hasUnresolvedNotice() ? lastIncompleteTerm : NO_TERM));
  }

  void recordNotice(long term) {
    lastIncompleteTerm = Math.max(lastIncompleteTerm, term);
  }

  public void recordHeartbeat(Heartbeat heartbeat) {
    if (heartbeat.snapshot() > 0) {
      lastServingTerm = Math.max(lastServingTerm, heartbeat.term());
    }
  }

  /** Returns whether a leader was incomplete, and no leader of a later term has served. */
  boolean hasUnresolvedNotice() {
    return lastIncompleteTerm >= lastServingTerm;
  }
}
