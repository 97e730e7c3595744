package org.nunatak.protocol;

import java.util.List;
import java.util.Map;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Empty;

/** The leader's methods for {@link NamedSnapshot}s. */
public final class NamedSnapshotMethods {
  /**
   * The names, in ascending order of their positions.
   *
   * @param bytesByPosition the size on all replicas of the versions that no later snapshot needs
   */
  public record Listing(List<NamedSnapshot> snapshots, Map<Long, Long> bytesByPosition) {}

  /** Completes once every new snapshot includes the record of the name. */
  public static final ChangeMethod<NamedSnapshot, Empty> CREATE =
      ChangeMethod.wrapMethod(
          RpcMethod.ofControl("leader.createSnapshot", NamedSnapshot.class, Empty.class));

  /** Like {@link #CREATE}. Leaves a name that has been created again since the caller read it. */
  public static final ChangeMethod<NamedSnapshot, Empty> DROP =
      ChangeMethod.wrapMethod(
          RpcMethod.ofControl("leader.dropSnapshot", NamedSnapshot.class, Empty.class));

  /** Returns the names at a committed position that is at least the requested one. */
  public static final RpcMethod<Long, Listing> LIST =
      RpcMethod.ofControl("leader.listSnapshots", Long.class, Listing.class);

  private NamedSnapshotMethods() {}
}
