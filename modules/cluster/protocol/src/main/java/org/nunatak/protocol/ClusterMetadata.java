package org.nunatak.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.ProgramVersion;
import org.nunatak.runtime.Since;

/**
 * The stored form of a {@link ClusterState}.
 *
 * @param nodes the members and the decommissioned nodes
 * @param logVoters the IDs of the nodes that hold the log
 * @param watermark the oldest snapshot that can be read without a name
 * @param finalizedVersion the cluster version, or 0 if a release before 0.4.0 created the cluster
 *     and no later upgrade was finalized
 * @param forks those of the {@link Timeline}
 * @param namedSnapshots in ascending order of their positions
 * @param accessRevision with {@code roles}, the {@link AccessRules}
 * @param shapePosition with {@code shapeBindings}, the {@link ShapeRules}
 * @param droppedSnapshots the last ones, newest first, which a repeated request must not create
 *     again
 * @param site null stands for {@link SiteState#PRIMARY}
 */
public record ClusterMetadata(
    int replicationFactor,
    List<NodeInfo> nodes,
    List<Long> logVoters,
    List<Range> ranges,
    List<OpenLoad> loads,
    long watermark,
    @Since(4) int finalizedVersion,
    @Since(4) List<Timeline.Fork> forks,
    @Since(4) List<ClusterJob> jobs,
    @Since(4) long accessRevision,
    @Since(4) List<AccessRules.GraphRole> roles,
    @Since(4) List<NamedSnapshot> namedSnapshots,
    @Since(4) long shapePosition,
    @Since(4) List<ShapeRules.Binding> shapeBindings,
    @Since(4) List<NamedSnapshot> droppedSnapshots,
    @Since(6) @Nullable SiteState site) {

  public SiteState getSite() {
    return site == null ? SiteState.PRIMARY : site;
  }

  public @Nullable ClusterJob findJob(long jobId) {
    return jobs.stream().filter(job -> job.id() == jobId).findAny().orElse(null);
  }

  public Timeline getTimeline() {
    return new Timeline(forks);
  }

  public AccessRules getAccessRules() {
    return new AccessRules(accessRevision, roles);
  }

  public ShapeRules getShapeRules() {
    return new ShapeRules(shapePosition, shapeBindings);
  }

  /** Returns the timestamp that a query reads if the log is at {@code position}. */
  public long getCurrentTimestamp(long position) {
    return getSite().isStandby()
        ? getSite().findCurrentSnapshot(position).map(SiteState.Snapshot::lastTimestamp).orElse(0L)
        : getTimeline().toTimestamp(position);
  }

  /** Returns the watermark as clients see it. */
  public long getOldestTimestamp() {
    if (getSite().isStandby()) {
      return getSite().snapshots().stream()
          .filter(snapshot -> !snapshot.isNamed() && snapshot.position() >= watermark)
          .mapToLong(SiteState.Snapshot::firstTimestamp)
          .findFirst()
          .orElse(0);
    }
    return getTimeline().toTimestamp(watermark);
  }

  /** Returns the version for which the following log records are encoded. */
  public int getClusterVersion() {
    return Math.max(finalizedVersion, ProgramVersion.FIRST_CLUSTER_VERSION);
  }

  /** Returns the members that are not {@link NodeInfo.State#LOST}. */
  public List<NodeInfo> listMembersWithDisks() {
    return listMembers().stream().filter(node -> node.state() != NodeInfo.State.LOST).toList();
  }

  /** Returns the members in the order in which they joined. */
  public List<NodeInfo> listMembers() {
    return nodes.stream().filter(node -> node.state() != NodeInfo.State.DECOMMISSIONED).toList();
  }
}
