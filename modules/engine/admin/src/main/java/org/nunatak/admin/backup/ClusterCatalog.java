package org.nunatak.admin.backup;

import com.google.common.collect.Comparators;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import org.nunatak.admin.AdminReads;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.snapshot.NamedSnapshotService;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.protocol.AccessRules;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.NamedSnapshot;
import org.nunatak.protocol.RuleVersion;
import org.nunatak.protocol.ShapeRules;
import org.nunatak.runtime.Deadline;

/** Reads and restores what a backup holds besides terms and statements. Methods block. */
record ClusterCatalog(Gateway gateway, Deadline deadline) {
  /** Returns the named snapshots up to {@code position}, oldest first. */
  List<SnapshotName> listNames(long position) {
    return Futures.await(
            gateway.getNamedSnapshots().listSnapshots(AdminReads.READ_TIMEOUT), deadline)
        .stream()
        .filter(named -> named.position() <= position)
        .sorted(Comparator.comparingLong(NamedSnapshot::position))
        .map(named ->
            new SnapshotName(
                named.name(),
                gateway.getTimelines().toTimestamp(named.position()),
                named.createdEpochMillis()))
        .toList();
  }

  /** Gives {@code name} to the current snapshot, unless an earlier attempt has created it. */
  void restoreName(SnapshotName name) {
    NamedSnapshotService names = gateway.getNamedSnapshots();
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

  void restoreAccessRules(AccessRules accessRules) {
    gateway.getAccess().restoreRules(accessRules, new Deadline(AdminReads.READ_TIMEOUT));
  }

  /** Returns the rules at {@code position}, or the first that the log retains. */
  RuleVersion readRules(long position) {
    return AdminReads.waitFor(gateway.getCommitHistory().readRules(position), deadline);
  }

  /** Returns the rules at the start of {@code window}, and then those after each change in it. */
  List<RuleVersion> listRuleVersions(ChangeCollector.Window window) {
    Deque<RuleVersion> versions = new ArrayDeque<>();
    for (long position = window.through(); position >= window.after(); ) {
      RuleVersion version = readRules(position);
      boolean isReleased = version.position() > position;
      if (isReleased) {
        return versions.isEmpty() ? List.of(version) : List.copyOf(versions);
      }
      // Each checkpoint of the log repeats the rules.
      if (!versions.isEmpty() && versions.getFirst().hasSameRules(version)) {
        versions.removeFirst();
      }
      versions.addFirst(version);
      position = version.position() - 1;
    }
    return List.copyOf(versions);
  }

  /** Must follow the last commit of a restore, whose earlier snapshots need not conform. */
  void restoreShapeBindings(List<ShapeRules.Binding> bindings) {
    gateway
        .getShapeRules()
        .changeBindings(
            bindingsByIri ->
                bindings.forEach(
                    binding -> bindingsByIri.putIfAbsent(binding.shapesIri(), binding)),
            new Deadline(AdminReads.READ_TIMEOUT));
  }
}
