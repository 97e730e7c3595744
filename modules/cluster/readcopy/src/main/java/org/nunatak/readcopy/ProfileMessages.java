package org.nunatak.readcopy;

import java.util.List;
import org.nunatak.gateway.context.Column;
import org.nunatak.rpc.RpcMethod;

/** The periodic call of each node to the {@link ProfileCoordinator}. */
final class ProfileMessages {
  static final RpcMethod<Report, Reply> REPORT =
      RpcMethod.ofBulk("copy.report", Report.class, Reply.class);

  /** The queries of one shape that a node has run since its last report. */
  record Demand(
      long shapeKey, List<Column> columns, long queryCount, long callCount, long elapsedNanos) {}

  /** The columns that a node should copy, and the ID of their profile. */
  record Assignment(long profileId, List<Column> columns) {
    static final Assignment NONE = new Assignment(0, List.of());
  }

  /**
   * The copies of one node.
   *
   * @param budgetBytes 0 if the node takes no profile
   * @param stableBudgetBytes the part of {@code budgetBytes} that is likely to outlast a load
   * @param recordsPerSecond the log records that its copies apply
   */
  record Holdings(
      String zone,
      long budgetBytes,
      long stableBudgetBytes,
      Assignment assignment,
      List<Column> servedColumns,
      long recordsPerSecond) {}

  record Report(
      long nodeId,
      Holdings holdings,
      List<Demand> demands,
      boolean needsSizes,
      long routeVersion) {}

  /** Nodes that serve the same columns. */
  record HolderGroup(List<Column> columns, List<Long> nodeIds) {}

  record Route(long shapeKey, List<Integer> groupIndexes) {}

  /** All holders, and the groups of them that each frequent shape goes to. */
  record Routes(List<HolderGroup> groups, List<Route> shapeRoutes) {
    static final Routes NONE = new Routes(List.of(), List.of());
  }

  /**
   * The coordinator's answer.
   *
   * @param routes valid only if {@code routeVersion} differs from that of the report
   * @param bytesByKeyspace empty while the sizes are not measured
   */
  record Reply(
      Assignment assignment, long routeVersion, Routes routes, List<Long> bytesByKeyspace) {}

  private ProfileMessages() {}
}
