package org.nunatak.node;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.nunatak.gateway.NodeGateway;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.InitialReplication;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.ScrubbedFile;
import org.nunatak.runtime.lifecycle.NodeStateFile;
import org.nunatak.runtime.lifecycle.NodeStateFile.Flag;

/**
 * Writes what a member needs at its next start: its peers, and whether it has the only copy of some
 * data. Deletes the stores of its earlier identities. Runs on the control loop.
 */
final class IdentityUpdater {
  private final Environment environment;
  private final NodeGateway gateway;
  private final LeaderTracker leaderTracker;
  private final InitialReplication initialReplication;
  private final List<Long> directoryNodeIds;
  private final ScrubbedFile identityFile;
  private volatile NodeIdentity identity;
  private boolean areOldStoresDeleted;
  private boolean isMarkedUnreplicated;
  private boolean isMarkedSoleMember;

  IdentityUpdater(
      Environment environment,
      NodeGateway gateway,
      LeaderTracker leaderTracker,
      NodeIdentity identity,
      InitialReplication initialReplication) {
    this.environment = environment;
    this.gateway = gateway;
    this.leaderTracker = leaderTracker;
    this.identity = identity;
    this.initialReplication = initialReplication;
    directoryNodeIds = NodeIdentity.listStoredNodeIds(environment.getDisk());
    identityFile = NodeIdentity.openFile(environment.getDisk());
    isMarkedUnreplicated = NodeStateFile.hasFlag(environment.getDisk(), Flag.UNREPLICATED);
  }

  NodeIdentity getIdentity() {
    return identity;
  }

  ScrubbedFile getIdentityFile() {
    return identityFile;
  }

  /** Returns the IDs of the identities whose stores were in the data directory at the start. */
  List<Long> getDirectoryNodeIds() {
    return directoryNodeIds;
  }

  /** The caller must await the result before the next call. */
  CompletableFuture<Void> updateFiles(ClusterState state) {
    NodeIdentity updated =
        (initialReplication.isComplete(state) ? identity.withoutInitialReplication() : identity)
            .withKnownPeers(selectKnownPeers());
    boolean isChanged = !updated.equals(identity);
    // The files of an earlier identity are kept until its replicas have all been replaced.
    boolean deletesOldStores =
        !areOldStoresDeleted
            && state.getNodes().stream().noneMatch(node -> node.state() == NodeInfo.State.LOST)
            && directoryNodeIds.stream()
                .noneMatch(id -> id != identity.nodeId() && state.findNode(id) != null);
    boolean isUnreplicated = isUnreplicated();
    boolean changesFlag = isUnreplicated != isMarkedUnreplicated;
    boolean isSoleMember = isCurrent() && updated.knownPeers().isEmpty();
    boolean changesSoleMember = isSoleMember && !isMarkedSoleMember;
    if (!isChanged && !deletesOldStores && !changesFlag && !changesSoleMember) {
      return CompletableFuture.completedFuture(null);
    }
    identity = updated;
    areOldStoresDeleted |= deletesOldStores;
    isMarkedUnreplicated = isUnreplicated;
    isMarkedSoleMember = isSoleMember;
    Disk disk = environment.getDisk();
    return CompletableFuture.runAsync(
            () -> {
              if (changesFlag) {
                NodeStateFile.writeFlag(disk, Flag.UNREPLICATED, isUnreplicated);
              }
              if (isSoleMember || !updated.knownPeers().isEmpty()) {
                SoleMemberFile.updateFile(disk, isSoleMember);
              }
              if (isChanged) {
                updated.write(identityFile);
              }
              for (String name : NodeIdentity.listStoreDirectories(disk)) {
                if (deletesOldStores && !name.equals(updated.getStoreDirectoryName())) {
                  disk.delete(name);
                }
              }
            },
            environment.getIoExecutor())
        .exceptionally(failure -> {
          environment.halt(failure);
          return null;
        });
  }

  /** A node that replays the log may pass through the time when it was alone. Thread-safe. */
  boolean isCurrent() {
    long snapshot = leaderTracker.getKnownSnapshot();
    return snapshot > 0 && gateway.getAppliedPosition() >= snapshot;
  }

  private List<Peer> selectKnownPeers() {
    boolean isCurrent = isCurrent();
    List<Peer> peers = identity.selectPeers(gateway.getClusterState());
    return isCurrent || peers.size() >= identity.knownPeers().size()
        ? peers
        : identity.knownPeers();
  }

  /** A new cluster has no data until it has replicated, so its founder has no only copy. */
  private boolean isUnreplicated() {
    boolean isCurrent = isCurrent();
    ClusterState state = gateway.getClusterState();
    List<Long> selfIds = List.of(identity.nodeId());
    return state.getReplicationFactor() == 1
        || ((isMarkedUnreplicated || (isCurrent && initialReplication.isComplete(state)))
            && state.getRangeMap().getRanges().stream()
                .anyMatch(range -> range.getFilledReplicas().equals(selfIds)));
  }
}
