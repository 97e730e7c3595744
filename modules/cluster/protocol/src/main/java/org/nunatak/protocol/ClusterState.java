package org.nunatak.protocol;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.row.Retention;

/** The cluster metadata at one log position: a deterministic function of the log. Immutable. */
public final class ClusterState {
  /** The state before the first record, which has no nodes and no ranges. */
  public static final ClusterState EMPTY =
      of(
          new ClusterMetadata(
              0, List.of(), List.of(), List.of(), List.of(), 0, 0, List.of(), List.of(), 0,
              List.of(), List.of(), 0, List.of(), List.of(), null));

  /** A smaller cluster has no dedicated voters. */
  public static final int MIN_LARGE_NODE_COUNT = 19;

  private final ClusterMetadata metadata;
  private final RangeMap rangeMap;
  private final Retention retention;
  private final List<NodeInfo> members;
  private final Map<Long, NodeInfo> nodesById = new HashMap<>();
  private final Supplier<Set<Long>> dedicatedVoters = Suppliers.memoize(this::findDedicatedVoters);
  private final Supplier<Set<Long>> dedicatedNodes = Suppliers.memoize(this::findDedicatedNodes);

  private ClusterState(ClusterMetadata metadata, RangeMap rangeMap) {
    this.metadata = metadata;
    this.rangeMap = rangeMap;
    retention =
        new Retention(
            metadata.watermark(),
            Lists.transform(metadata.namedSnapshots(), NamedSnapshot::position));
    members = metadata.listMembers();
    members.forEach(node -> nodesById.put(node.getNodeId(), node));
  }

  public static ClusterState of(ClusterMetadata metadata) {
    return new ClusterState(metadata, new RangeMap(metadata.ranges()));
  }

  /** Returns the state after {@code record}, which is this state unless it changes metadata. */
  public ClusterState apply(LogRecord record, long position) {
    List<NodeInfo> nodes = metadata.nodes();
    List<Long> logVoters = metadata.logVoters();
    List<OpenLoad> loads = metadata.loads();
    RangeMap ranges = rangeMap;
    List<Timeline.Fork> forks = metadata.forks();
    List<ClusterJob> jobs = metadata.jobs();
    AccessRules accessRules = metadata.getAccessRules();
    ShapeRules shapeRules = metadata.getShapeRules();
    List<NamedSnapshot> namedSnapshots = metadata.namedSnapshots();
    List<NamedSnapshot> droppedSnapshots = metadata.droppedSnapshots();
    SiteState site = metadata.site();
    long watermark = metadata.watermark();
    int finalizedVersion = metadata.finalizedVersion();
    switch (record) {
      case LogRecord.Commit _,
          LogRecord.Abort _,
          LogRecord.BeginLeadership _,
          LogRecord.SetLineage _,
          LogRecord.Intern _,
          LogRecord.SkipStagedTerms _,
          LogRecord.InternStaged _,
          LogRecord.VoterRecord _ -> {
        return this;
      }
      case LogRecord.Checkpoint checkpoint -> {
        return checkpoint.metadata().equals(metadata) ? this : of(checkpoint.metadata());
      }
      case LogRecord.PutNode(NodeInfo node) -> nodes = put(nodes, node, NodeInfo::getNodeId);
      case LogRecord.RemoveNode(long nodeId) -> nodes = remove(nodes, nodeId, NodeInfo::getNodeId);
      case LogRecord.SetLogVoters(List<Long> nodeIds) -> logVoters = nodeIds;
      case LogRecord.ReplaceRanges(List<Range> changed) ->
          ranges =
              ranges.replaceRanges(Lists.transform(changed, range -> range.withEpoch(position)));
      case LogRecord.BeginLoad _ ->
          loads = put(loads, new OpenLoad(position, false, null), OpenLoad::loadId);
      case LogRecord.BeginStaging(long loadId) ->
          loads =
              findHold(loadId) != null
                  ? loads
                  : put(
                      loads,
                      new OpenLoad(loadId, true, findSegmentDigest(loadId)),
                      OpenLoad::loadId);
      case LogRecord.FixLoadSegments(long loadId, String digest) ->
          loads =
              findHold(loadId) != null
                  ? loads
                  : put(loads, new OpenLoad(loadId, true, digest), OpenLoad::loadId);
      case LogRecord.HoldLoad(long loadId, LoadHold hold, long expiryEpochMillis) ->
          loads =
              put(
                  loads,
                  new OpenLoad(loadId, true, findSegmentDigest(loadId), hold, expiryEpochMillis),
                  OpenLoad::loadId);
      case LogRecord.AbortLoad(long loadId) -> loads = remove(loads, loadId, OpenLoad::loadId);
      case LogRecord.Publish publish -> {
        loads = remove(loads, publish.loadId(), OpenLoad::loadId);
        jobs = jobs.stream().map(job -> job.recordPublication(publish.loadId(), position)).toList();
      }
      case LogRecord.PutJob(ClusterJob job) ->
          jobs = put(jobs, job.inheritPublication(metadata.findJob(job.id())), ClusterJob::id);
      case LogRecord.RemoveJob(long jobId) -> jobs = remove(jobs, jobId, ClusterJob::id);
      case LogRecord.SetTimeline(Timeline timeline) ->
          forks = metadata.getTimeline().replaceBefore(position, timeline).forks();
      case LogRecord.SetAccessRules(AccessRules rules) -> accessRules = rules;
      case LogRecord.SetShapeBindings(List<ShapeRules.Binding> bindings) ->
          shapeRules = new ShapeRules(position, bindings);
      case LogRecord.SetNamedSnapshots(List<NamedSnapshot> all) -> {
        namedSnapshots = all;
        droppedSnapshots = listDroppedSnapshots(all);
      }
      case LogRecord.SetSite(SiteState state) -> site = state.recordAt(position);
      case LogRecord.SetWatermark(long timestamp) -> watermark = timestamp;
      case LogRecord.SetClusterVersion(int version) -> finalizedVersion = version;
    }
    return new ClusterState(
        new ClusterMetadata(
            getReplicationFactor(),
            nodes,
            logVoters,
            ranges.getRanges(),
            loads,
            watermark,
            finalizedVersion,
            forks,
            jobs,
            accessRules.revision(),
            accessRules.roles(),
            namedSnapshots,
            shapeRules.position(),
            shapeRules.bindings(),
            droppedSnapshots,
            site),
        ranges);
  }

  private List<NamedSnapshot> listDroppedSnapshots(List<NamedSnapshot> keptSnapshots) {
    Set<NamedSnapshot> keptSet = Set.copyOf(keptSnapshots);
    return Stream.concat(metadata.namedSnapshots().stream(), metadata.droppedSnapshots().stream())
        .filter(named -> !keptSet.contains(named))
        .limit(NamedSnapshot.MAX_DROPPED_COUNT)
        .toList();
  }

  public ClusterMetadata getMetadata() {
    return metadata;
  }

  public RangeMap getRangeMap() {
    return rangeMap;
  }

  public int getReplicationFactor() {
    return metadata.replicationFactor();
  }

  /** Returns the members in the order in which they joined. */
  public List<NodeInfo> getNodes() {
    return members;
  }

  public @Nullable NodeInfo findNode(long nodeId) {
    return nodesById.get(nodeId);
  }

  /** Returns whether the node has left the cluster after a decommission. */
  public boolean isDecommissioned(long nodeId) {
    return findNode(nodeId) == null
        && metadata.nodes().stream().anyMatch(node -> node.getNodeId() == nodeId);
  }

  /** Returns whether the node is no log voter and stores no range. */
  public boolean isRemovable(long nodeId) {
    return !getLogVoters().contains(nodeId)
        && getRangeMap().getRanges().stream().noneMatch(range -> range.isStoredOn(nodeId));
  }

  /** Returns the number of members on the host of {@code nodeId}, or 0 if that is no member. */
  public int countColocatedNodes(long nodeId) {
    NodeInfo self = findNode(nodeId);
    return self == null
        ? 0
        : (int)
            getNodes().stream()
                .filter(node -> node.peer().host().equals(self.peer().host()))
                .count();
  }

  public List<Long> getLogVoters() {
    return metadata.logVoters();
  }

  /**
   * Returns the log voters of a large cluster that store no range. They are preferred as leaders
   * (journal/dedicated-voters.md).
   */
  public Set<Long> getDedicatedVoters() {
    return dedicatedVoters.get();
  }

  /** See {@link #getDedicatedVoters}. */
  public boolean isDedicatedVoter(long nodeId) {
    return getDedicatedVoters().contains(nodeId);
  }

  /**
   * Returns the {@link #getDedicatedVoters} and the {@link RelayCandidates} that store no range.
   * They get no work that another node can do.
   */
  public Set<Long> getDedicatedNodes() {
    return dedicatedNodes.get();
  }

  /** See {@link #getDedicatedNodes}. */
  public boolean isDedicatedNode(long nodeId) {
    return getDedicatedNodes().contains(nodeId);
  }

  public List<OpenLoad> getLoads() {
    return metadata.loads();
  }

  /** Returns null unless the load is open and has a {@link LogRecord.FixLoadSegments}. */
  public @Nullable String findSegmentDigest(long loadId) {
    return getLoads().stream()
        .filter(load -> load.loadId() == loadId)
        .findAny()
        .map(OpenLoad::segmentDigest)
        .orElse(null);
  }

  /** Returns null unless the load is held. */
  public @Nullable LoadHold findHold(long loadId) {
    return getLoads().stream()
        .filter(load -> load.loadId() == loadId)
        .findAny()
        .map(OpenLoad::hold)
        .orElse(null);
  }

  public List<OpenLoad> listHeldLoads() {
    return getLoads().stream().filter(load -> load.hold() != null).toList();
  }

  public boolean isLoadOpen(long loadId) {
    return metadata.loads().stream().anyMatch(load -> load.loadId() == loadId);
  }

  public long getWatermark() {
    return metadata.watermark();
  }

  /** Returns the snapshots that can be read. */
  public Retention getRetention() {
    return retention;
  }

  /**
   * Like {@link #checkReadable}, for a read that needs no later commit, and so can be at a name.
   */
  public void checkRetained(long snapshot) {
    if (!retention.containsSnapshot(snapshot)) {
      checkReadable(snapshot);
    }
  }

  /** Throws {@code SNAPSHOT_COLLECTED} if {@code snapshot} is below the watermark. */
  public void checkReadable(long snapshot) {
    if (snapshot < getWatermark()) {
      throw new StoreException(
          StoreException.Code.SNAPSHOT_COLLECTED,
          "snapshot %d has been garbage collected; the oldest readable one is %d"
              .formatted(
                  metadata.getTimeline().toTimestamp(snapshot), metadata.getOldestTimestamp()));
    }
  }

  private Set<Long> findDedicatedVoters() {
    return members.size() < MIN_LARGE_NODE_COUNT
        ? ImmutableSet.of()
        : getLogVoters().stream()
            .filter(this::storesNoRange)
            .collect(ImmutableSet.toImmutableSet());
  }

  private Set<Long> findDedicatedNodes() {
    return Stream.concat(
            getDedicatedVoters().stream(),
            RelayCandidates.selectNodes(this).stream()
                .map(NodeInfo::getNodeId)
                .filter(this::storesNoRange))
        .collect(ImmutableSet.toImmutableSet());
  }

  private boolean storesNoRange(long nodeId) {
    return rangeMap.getRanges().stream().noneMatch(range -> range.isStoredOn(nodeId));
  }

  private static <T> List<T> put(List<T> values, T value, ToLongFunction<T> getId) {
    Map<Long, T> valuesById = new LinkedHashMap<>();
    values.forEach(existing -> valuesById.put(getId.applyAsLong(existing), existing));
    valuesById.put(getId.applyAsLong(value), value);
    return List.copyOf(valuesById.values());
  }

  private static <T> List<T> remove(List<T> values, long id, ToLongFunction<T> getId) {
    return values.stream().filter(value -> getId.applyAsLong(value) != id).toList();
  }
}
