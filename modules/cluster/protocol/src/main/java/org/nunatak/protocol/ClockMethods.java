package org.nunatak.protocol;

import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Empty;

/** The leader's methods for the cluster's clock. */
public final class ClockMethods {
  /**
   * Returns the cluster's time in milliseconds since the epoch. Fails with {@code INVALID_INPUT}
   * while that is unknown.
   */
  public static final RpcMethod<Empty, Long> READ_TIME =
      RpcMethod.ofControl("leader.readTime", Empty.class, Long.class);

  private ClockMethods() {}
}
