package org.nunatak.admin.backup;

import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.nunatak.admin.AdminReads;
import org.nunatak.admin.job.RunningJob;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.snapshot.NamedSnapshotService;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.protocol.AccessRules;
import org.nunatak.protocol.CatalogVersion;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.NamedSnapshot;
import org.nunatak.protocol.RuleVersion;
import org.nunatak.protocol.ShapeRules;
import org.nunatak.runtime.Deadline;

/** Reads and restores what a backup holds besides terms and statements. Methods block. */
record ClusterCatalog(Gateway gateway, Deadline deadline) {
  /** The part of an {@link ArchiveRecord} that describes the catalog. */
  record History(
      List<SnapshotName> names,
      List<RuleVersion> ruleVersions,
      ArchiveRecord.NameHistory nameHistory) {}

  /** Returns the current names of the snapshots up to {@code position}, oldest first. */
  List<SnapshotName> listNames(long position) {
    return convertNames(
        Futures.await(gateway.getNamedSnapshots().listSnapshots(AdminReads.READ_TIMEOUT), deadline),
        position);
  }

  private List<SnapshotName> convertNames(List<NamedSnapshot> names, long lastPosition) {
    return names.stream()
        .filter(named -> named.position() <= lastPosition)
        .sorted(Comparator.comparingLong(NamedSnapshot::position))
        .map(named ->
            new SnapshotName(
                named.name(),
                gateway.getTimelines().toTimestamp(named.position()),
                named.createdEpochMillis()))
        .toList();
  }

  /**
   * Returns whether {@code accessRules} or {@code names} may differ from those at {@code position}.
   */
  boolean hasChangedSince(long position, AccessRules accessRules, List<SnapshotName> names) {

    CatalogVersion version = readVersion(position);
    return version.position() > position
        || !version.accessRules().equals(accessRules)
        || !convertNames(version.names(), position).equals(names);
  }

  /** Gives {@code name} to the current snapshot, unless an earlier attempt has created it. */
  void restoreName(SnapshotName name, RunningJob job) {
    NamedSnapshotService names = gateway.getNamedSnapshots().withFence(job.getFence());
    if (Futures.await(names.findSnapshot(name.name(), AdminReads.READ_TIMEOUT)).isEmpty()) {
      try (Snapshot snapshot = Futures.await(gateway.openSnapshot(AdminReads.READ_TIMEOUT))) {
        Futures.await(
            names.createSnapshot(
                new NamedSnapshot(name.name(), snapshot.getTimestamp(), name.createdEpochMillis()),
                AdminReads.READ_TIMEOUT));
      }
    }
  }

  AccessRules readAccessRules() {
    return gateway
        .getAccess()
        .fetchRules(Comparators.min(AdminReads.READ_TIMEOUT, deadline.getRemaining()));
  }

  /** Returns the rules at {@code position}, or the first that the log retains. */
  RuleVersion readRules(long position) {
    return AdminReads.waitFor(gateway.getCommitHistory().readRules(position), deadline);
  }

  /**
   * Returns the catalog at the start of {@code window} and its changes in it, as far as the log
   * retains them.
   *
   * @param startMillis the time of the last log record before the window
   */
  History readHistory(ChangeCollector.Window window, long startMillis) {

    CatalogVersion version = readVersion(window.through());
    List<SnapshotName> names = convertNames(version.names(), window.through());
    Deque<RuleVersion> ruleVersions = new ArrayDeque<>(List.of(version.getRules()));
    List<ArchiveRecord.NameChange> nameChanges = new ArrayList<>();
    while (version.position() > window.after()) {
      CatalogVersion previous = readVersion(version.position() - 1);
      boolean isReleased = previous.position() >= version.position();
      if (isReleased) {
        break;
      }
      // Each checkpoint of the log repeats the catalog.
      if (ruleVersions.getFirst().hasSameRules(previous.getRules())) {
        ruleVersions.removeFirst();
      }
      ruleVersions.addFirst(previous.getRules());
      nameChanges.addAll(
          listNameChanges(
              version.position(), version.names(), previous.names(), /* isDrop= */ false));
      nameChanges.addAll(
          listNameChanges(
              version.position(), previous.names(), version.names(), /* isDrop= */ true));
      version = previous;
    }
    boolean hasReleasedChange =
        version.position() > window.after()
            && (version.shapeRules().position() > window.after()
                || version.droppedCreationMillis() > startMillis);
    return new History(
        names,
        List.copyOf(ruleVersions),
        new ArchiveRecord.NameHistory(nameChanges, hasReleasedChange));
  }

  private List<ArchiveRecord.NameChange> listNameChanges(
      long position,
      List<NamedSnapshot> names,
      List<NamedSnapshot> unchangedNames,
      boolean isDrop) {
    return convertNames(
            List.copyOf(Sets.difference(new LinkedHashSet<>(names), Set.copyOf(unchangedNames))),
            position)
        .stream()
        .map(name -> new ArchiveRecord.NameChange(position, name, isDrop))
        .toList();
  }

  private CatalogVersion readVersion(long position) {
    return AdminReads.waitFor(gateway.getCommitHistory().readCatalog(position), deadline);
  }

  /** Must follow the last commit of a restore, whose earlier snapshots need not conform. */
  void restoreShapeBindings(List<ShapeRules.Binding> bindings, RunningJob job) {
    gateway
        .getShapeRules()
        .withFence(job.getFence())
        .changeBindings(
            bindingsByIri ->
                bindings.forEach(binding -> bindingsByIri.put(binding.shapesIri(), binding)),
            new Deadline(AdminReads.READ_TIMEOUT));
  }

  /** A restore that fails after this call leaves the grants of {@code accessRules}. */
  void restoreAccessRules(AccessRules accessRules, RunningJob job) {
    gateway
        .getAccess()
        .withFence(job.getFence())
        .restoreRules(accessRules, new Deadline(AdminReads.READ_TIMEOUT));
  }
}
