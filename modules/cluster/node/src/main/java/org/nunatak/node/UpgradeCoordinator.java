package org.nunatak.node;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.nunatak.gateway.NodeGateway;
import org.nunatak.node.UpgradeStatus.Member;
import org.nunatak.node.UpgradeStatus.NodeVersions;
import org.nunatak.node.UpgradeStatus.Phase;
import org.nunatak.protocol.ClusterMetadata;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.ClusterVersion;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.ProgramVersion;
import org.nunatak.runtime.StoreException;

/**
 * Reports and finalizes a rolling upgrade, on any node. A finalization polls all members, makes
 * each of them durably require the new version, and only then has the leader commit it. So no
 * member can return to a release that would misread the log. Thread-safe.
 */
public final class UpgradeCoordinator {
  /** Makes a node require a version, if it supports that. {@link ClusterVersion#UNKNOWN} polls. */
  private static final RpcMethod<Integer, NodeVersions> REQUIRE_VERSION =
      RpcMethod.of("upgrade.requireVersion", Integer.class, NodeVersions.class);

  private static final Duration MEMBER_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(10);

  private final NodeGateway gateway;

  UpgradeCoordinator(Environment environment, NodeGateway gateway, ClusterVersionFile file) {
    this.gateway = gateway;
    ProgramVersion program = gateway.getTransport().getClusterVersion().getProgram();
    gateway
        .getTransport()
        .register(
            REQUIRE_VERSION,
            environment.getIoExecutor(),
            version -> {
              if (program.supportsVersion(version)) {
                file.requireVersion(version);
              }
              return CompletableFuture.completedFuture(
                  new NodeVersions(program, file.getRequiredVersion()));
            });
  }

  /** Asks the leader for the members, and each of them for its versions. */
  public CompletableFuture<UpgradeStatus> fetchStatus() {
    return gateway
        .getLeaderClient()
        .call(LeaderMethods.GET_STATUS, Empty.INSTANCE, LEADER_TIMEOUT)
        .thenCompose(status -> {
          ClusterMetadata metadata = status.metadata();
          return requireVersion(
              metadata.getClusterVersion(),
              metadata.listMembersWithDisks(),
              ClusterVersion.UNKNOWN);
        });
  }

  /**
   * Activates the latest version that the members support, and returns it. Idempotent. Fails with
   * {@code CONFLICT} if a member is not upgraded or does not answer.
   */
  public CompletableFuture<Integer> finalizeUpgrade() {
    return fetchStatus()
        .thenCompose(status -> {
          int version = status.getTargetVersion();
          if (status.getPhase() == Phase.CURRENT) {
            // The leader's status may include a version that is not committed yet.
            return commitVersion(version, List.of());
          }
          checkUnblocked(status, status.getPhase() == Phase.FINALIZING);
          List<NodeInfo> nodes = status.members().stream().map(Member::node).toList();
          return requireVersion(status.clusterVersion(), nodes, version)
              .thenCompose(prepared ->
                  commitVersion(version, listPreparedNodes(prepared, version))
                      .exceptionallyCompose(UpgradeCoordinator::reportBegunFinalization));
        });
  }

  /** {@code UNAVAILABLE} would deny that the members require the version by now. */
  private static CompletableFuture<Integer> reportBegunFinalization(Throwable error) {
    StoreException failure = StoreException.from(error);
    return CompletableFuture.failedFuture(
        failure.isTransient()
            ? new StoreException(
                StoreException.Code.TIMEOUT,
                "the finalization has begun, so repeat it: " + failure.getMessage())
            : failure);
  }

  private static List<Long> listPreparedNodes(UpgradeStatus prepared, int version) {
    checkUnblocked(prepared, true);
    return prepared.members().stream()
        .filter(
            member -> member.versions() != null && member.versions().requiredVersion() >= version)
        .map(member -> member.node().getNodeId())
        .toList();
  }

  private CompletableFuture<Integer> commitVersion(int version, List<Long> nodeIds) {
    return gateway
        .getLeaderClient()
        .submitChange(
            LeaderMethods.SET_CLUSTER_VERSION,
            new LeaderMethods.PreparedVersion(version, nodeIds),
            LEADER_TIMEOUT)
        .thenApply(_ -> version);
  }

  private CompletableFuture<UpgradeStatus> requireVersion(
      int clusterVersion, List<NodeInfo> nodes, int requiredVersion) {
    List<CompletableFuture<Member>> answers =
        nodes.stream()
            .map(node ->
                gateway
                    .getTransport()
                    .call(node.peer(), REQUIRE_VERSION, requiredVersion, MEMBER_TIMEOUT)
                    .handle((versions, _) -> new Member(node, versions)))
            .toList();
    return Futures.collect(answers)
        .thenApply(members -> new UpgradeStatus(clusterVersion, members));
  }

  private static void checkUnblocked(UpgradeStatus status, boolean hasBegun) {
    List<String> blockers = status.listBlockers();
    if (!blockers.isEmpty()) {
      throw new StoreException(
          StoreException.Code.CONFLICT,
          "%d of %d nodes prevent cluster version %d: %s. %s"
              .formatted(
                  blockers.size(),
                  status.members().size(),
                  status.getTargetVersion(),
                  blockers.getFirst(),
                  hasBegun
                      ? "The finalization has begun, so repeat it; a rollback is no longer possible"
                      : "Nothing was changed"));
    }
  }
}
