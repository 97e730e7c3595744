package org.nunatak.protocol;

import java.util.List;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Empty;

/**
 * The messages that a relay handles, besides {@link LogStream}. A relay stands between a group of
 * nodes and the log voters. It holds no durable state and decides nothing, so any node can bypass
 * it at any time.
 */
public final class RelayMethods {
  /** A heartbeat, and the nodes to which the relay forwards it, including itself. */
  public record GroupHeartbeat(Heartbeat heartbeat, List<Peer> members) {}

  public static final RpcMethod<GroupHeartbeat, Empty> FORWARD_HEARTBEAT =
      RpcMethod.ofControl("relay.heartbeat", GroupHeartbeat.class, Empty.class);

  public static final RpcMethod<ProgressReport, Empty> FORWARD_PROGRESS =
      RpcMethod.ofControl("relay.progress", ProgressReport.class, Empty.class);

  /** Passes a {@link LeaderMethods#SUBMIT} on, once, in one packet with those of other members. */
  public static final RpcMethod<Submission, Submission.Result> FORWARD_SUBMISSION =
      RpcMethod.ofControl("relay.submit", Submission.class, Submission.Result.class)
          .withDeduplication();

  /**
   * Returns a snapshot that the relay requested from the voters after this call arrived. Takes the
   * term of the caller's last heartbeat, and fails if the relay knows a later one.
   */
  public static final RpcMethod<Long, Long> GET_SNAPSHOT =
      RpcMethod.ofControl("relay.snapshot", Long.class, Long.class);

  private RelayMethods() {}
}
