package org.nunatak.load.protocol;

import org.nunatak.rpc.RpcMethod;

/** Carries the {@link LoadMethods} of a loader that runs in a node. Needs cluster version 6. */
public final class InternalLoadMethods {
  /**
   * {@code body} has the form of {@link RequestFrames}. In the response to a listing of the nodes,
   * IDs stand for URLs.
   */
  public record Call(String methodName, String user, byte[] body) {}

  public static final RpcMethod<Call, byte[]> CALL =
      RpcMethod.of("load.call", Call.class, byte[].class);

  /** The same for a large body, behind which no poll must wait. */
  public static final RpcMethod<Call, byte[]> BULK_CALL =
      RpcMethod.ofBulk("load.bulkCall", Call.class, byte[].class);

  private InternalLoadMethods() {}
}
