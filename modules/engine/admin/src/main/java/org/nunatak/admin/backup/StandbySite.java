package org.nunatak.admin.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.admin.AdminReads;
import org.nunatak.admin.job.RunningJob;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.snapshot.SiteService;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.protocol.ClusterJob;
import org.nunatak.protocol.ClusterMetadata;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.NamedSnapshot;
import org.nunatak.protocol.SiteState;
import org.nunatak.runtime.Deadline;

/**
 * The changes that a standby's job makes to its own cluster, each fenced by the job. Methods block.
 */
record StandbySite(RunningJob job, AdminReads reads) {
  /** Each change of the state repeats them. At one for each round, they cover 17 minutes. */
  private static final int SNAPSHOT_LIMIT = 512;

  SiteState getState() {
    return getService().getLocalState();
  }

  SiteState.Source getSource() {
    return requireNonNull(getState().source());
  }

  SiteState.Snapshot getCurrentSnapshot() {
    return getState().findCurrentSnapshot(Long.MAX_VALUE).orElseThrow();
  }

  /** Makes an empty cluster a standby. */
  void beginStandby(SiteState.Source source, long emptyPosition) {
    changeState(
        SiteState.Mode.PRIMARY,
        new SiteState(SiteState.Mode.STANDBY, ClusterJob.NO_HOLD, source, List.of()),
        createTimeline(source.archiveId(), emptyPosition));
  }

  /** Precedes the first commit of {@code replay}, so that any later attempt completes it. */
  void beginReplay(SiteState.Replay replay) {
    saveState(getSource().withReplay(replay), List.of());
  }

  /** Lets clients read the present statements as the primary's snapshot of these timestamps. */
  void serveSnapshot(
      SiteState.Source source,
      long firstTimestamp,
      long lastTimestamp,
      List<SiteState.Snapshot> namedSnapshots) {
    try (Snapshot local = reads.openSnapshot(OptionalLong.empty())) {
      saveState(
          source,
          ImmutableList.<SiteState.Snapshot>builder()
              .addAll(namedSnapshots)
              .add(
                  new SiteState.Snapshot(
                      local.getTimestamp(), firstTimestamp, lastTimestamp, false, 0))
              .build());
    }
  }

  /**
   * Keeps the present statements, which are those of {@code timestamp}, for a name. Returns their
   * position.
   */
  long keepSnapshot(long timestamp) {
    try (Snapshot local = reads.openSnapshot(OptionalLong.empty())) {
      keepSnapshot(timestamp, local.getTimestamp());
      return local.getTimestamp();
    }
  }

  void keepSnapshot(long timestamp, long position) {
    saveState(getSource(), List.of(createNamedSnapshot(position, timestamp)));
  }

  static SiteState.Snapshot createNamedSnapshot(long position, long timestamp) {
    return new SiteState.Snapshot(position, timestamp, timestamp, true, 0);
  }

  /** Makes the cluster writable. Its statements must be those of the current snapshot. */
  void promoteCluster() {
    SiteState.Snapshot current = getCurrentSnapshot();
    changeState(
        SiteState.Mode.STANDBY,
        new SiteState(SiteState.Mode.PRIMARY, ClusterJob.NO_HOLD, getSource(), List.of(current)),
        createTimeline(current.lastTimestamp(), 0));
  }

  private void saveState(SiteState.Source source, List<SiteState.Snapshot> addedSnapshots) {
    ClusterState cluster = reads.getGateway().getClusterState();
    List<SiteState.Snapshot> snapshots =
        Stream.concat(getState().snapshots().stream(), addedSnapshots.stream())
            .sorted(Comparator.comparingLong(SiteState.Snapshot::position))
            .toList();
    List<SiteState.Snapshot> servedSnapshots =
        snapshots.stream().filter(snapshot -> !snapshot.isNamed()).toList();
    long firstServedPosition =
        servedSnapshots.get(Math.max(0, servedSnapshots.size() - SNAPSHOT_LIMIT)).position();
    changeState(
        SiteState.Mode.STANDBY,
        new SiteState(
            SiteState.Mode.STANDBY,
            servedSnapshots.getLast().position(),
            source,
            snapshots.stream()
                .filter(snapshot ->
                    cluster.getRetention().containsSnapshot(snapshot.position())
                        && (snapshot.isNamed() || snapshot.position() >= firstServedPosition))
                .toList()),
        null);
  }

  private void changeState(
      SiteState.Mode expectedMode,
      SiteState state,
      LeaderMethods.@Nullable TimelineRequest timeline) {
    getService()
        .changeState(new LeaderMethods.SiteChange(expectedMode, state, timeline), job.getFence());
  }

  private static LeaderMethods.TimelineRequest createTimeline(
      long lastTimestamp, long emptyPosition) {
    return new LeaderMethods.TimelineRequest(
        lastTimestamp, ThreadLocalRandom.current().nextLong(), emptyPosition);
  }

  /** Sets the roles and the bindings of {@code catalog}. */
  void applyRules(Catalog catalog) {
    Gateway gateway = reads.getGateway();
    ClusterMetadata metadata = gateway.getClusterState().getMetadata();
    if (!metadata.roles().equals(catalog.accessRules().roles())) {
      gateway
          .getAccess()
          .withFence(job.getFence())
          .replaceRules(catalog.accessRules(), new Deadline(AdminReads.READ_TIMEOUT));
    }
    if (!metadata.shapeBindings().equals(catalog.shapeBindings())) {
      gateway
          .getShapeRules()
          .withFence(job.getFence())
          .changeBindings(
              bindingsByIri -> {
                bindingsByIri.clear();
                catalog
                    .shapeBindings()
                    .forEach(binding -> bindingsByIri.put(binding.shapesIri(), binding));
              },
              new Deadline(AdminReads.READ_TIMEOUT));
    }
  }

  void dropOtherNames(List<SnapshotName> names) {
    Set<SnapshotName> expectedNames = Set.copyOf(names);
    for (NamedSnapshot named : listLocalNames()) {
      if (!expectedNames.contains(convertName(named))) {
        Futures.await(
            reads
                .getGateway()
                .getNamedSnapshots()
                .withFence(job.getFence())
                .dropSnapshot(named, AdminReads.READ_TIMEOUT));
      }
    }
  }

  List<NamedSnapshot> listLocalNames() {
    return reads.getGateway().getClusterState().getMetadata().namedSnapshots();
  }

  /** Returns those of {@code names} that the cluster lacks. */
  List<SnapshotName> listMissingNames(List<SnapshotName> names) {
    Set<SnapshotName> localNames =
        listLocalNames().stream().map(this::convertName).collect(Collectors.toSet());
    return names.stream().filter(name -> !localNames.contains(name)).toList();
  }

  void createName(SnapshotName name, long position) {
    Futures.await(
        reads
            .getGateway()
            .getNamedSnapshots()
            .withFence(job.getFence())
            .createSnapshot(
                new NamedSnapshot(name.name(), position, name.createdEpochMillis()),
                AdminReads.READ_TIMEOUT));
    catchUp();
  }

  /**
   * Returns a retained position with the statements of {@code timestamp} that a name can have, and
   * keeps it for that.
   */
  OptionalLong findNameablePosition(long timestamp) {
    ClusterState cluster = reads.getGateway().getClusterState();
    SiteState state = getState();
    List<SiteState.Snapshot> snapshots =
        state.snapshots().reversed().stream()
            .filter(snapshot ->
                snapshot.containsTimestamp(timestamp)
                    && cluster.getRetention().containsSnapshot(snapshot.position()))
            .toList();
    for (SiteState.Snapshot snapshot : snapshots) {
      if (snapshot.isNamed()) {
        return OptionalLong.of(snapshot.position());
      }
    }
    for (SiteState.Snapshot snapshot : snapshots) {
      // A position has one timestamp. No commit precedes the record that has added a served
      // snapshot.
      if (state.findSnapshotAt(snapshot.recordPosition() - 1).isEmpty()) {
        keepSnapshot(timestamp, snapshot.recordPosition() - 1);
        return OptionalLong.of(snapshot.recordPosition() - 1);
      }
    }
    return OptionalLong.empty();
  }

  private SnapshotName convertName(NamedSnapshot named) {
    return new SnapshotName(
        named.name(), reads.toTimestamp(named.position()), named.createdEpochMillis());
  }

  /** Waits until this node has applied every earlier change. */
  void catchUp() {
    Futures.await(getService().catchUp(AdminReads.READ_TIMEOUT));
  }

  private SiteService getService() {
    return reads.getGateway().getTimelines().getSite();
  }
}
