package org.nunatak.node;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.nunatak.protocol.AccessRules;

/** The recovery of the survivors on one machine. An interrupted one continues with its plan. */
public final class ForcedRecovery {
  private final RecoveryPlan plan;
  private final boolean isResumed;
  private final SortedSet<String> removedRoleNames = new TreeSet<>();
  private final List<SurvivorDirectory> members;

  /**
   * Finds the stored plan of {@code directories}, or else creates one. Changes nothing. Blocking.
   *
   * @param otherReports those of the survivors on other machines; they may include the local ones
   * @param isCopy see {@link RecoveryPlan#isCopy}
   * @throws IllegalArgumentException if there is no plan, or the survivors do not belong together
   */
  public ForcedRecovery(
      List<SurvivorDirectory> directories, List<SurvivorReport> otherReports, boolean isCopy) {
    RecoveryPlan storedPlan =
        directories.stream()
            .map(SurvivorDirectory::getStoredPlan)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
    isResumed = storedPlan != null;
    if (storedPlan == null) {
      List<SurvivorReport> reports = new ArrayList<>(otherReports);
      directories.forEach(directory -> reports.add(directory.createReport()));
      plan = RecoveryPlanner.createPlan(reports, isCopy);
      List<AccessRules> knownRules =
          reports.stream().flatMap(SurvivorReport::listAccessRules).toList();
      long lastRevision = knownRules.stream().mapToLong(AccessRules::revision).max().orElse(0);
      knownRules.stream()
          .filter(rules -> rules.revision() == lastRevision)
          .flatMap(rules -> rules.roles().stream())
          .filter(role -> !plan.metadata().roles().contains(role))
          .forEach(role -> removedRoleNames.add(role.name()));
    } else {
      plan = storedPlan;
      checkArgument(
          plan.isCopy() == isCopy,
          "an earlier run has begun the recovery %s --copy; repeat it with the same options",
          plan.isCopy() ? "with" : "without");
      directories.forEach(this::checkCoveredByPlan);
    }
    members = directories.stream().filter(member -> plan.isMember(member.getNodeId())).toList();
  }

  public RecoveryPlan getPlan() {
    return plan;
  }

  /** Returns the roles that a new plan removes, because they changed after its last position. */
  public SortedSet<String> getRemovedRoleNames() {
    return removedRoleNames;
  }

  /** Returns whether the plan is that of an earlier run. */
  public boolean isResumed() {
    return isResumed;
  }

  /** Carries out the plan, and passes each member to {@code listener} once it can start. */
  public void applyPlan(RandomGenerator random, Consumer<SurvivorDirectory> listener) {
    storePlan();
    for (SurvivorDirectory member : members) {
      if (!member.isRecoveredBy(plan)) {
        member.applyPlan(plan, random);
      }
      listener.accept(member);
    }
  }

  /** Unless all members can store a new plan, none keeps it, so that another can be chosen. */
  private void storePlan() {
    List<SurvivorDirectory> changedMembers = new ArrayList<>();
    try {
      for (SurvivorDirectory member : members) {
        if (!member.isRecoveredBy(plan)) {
          member.storePlan(plan);
          changedMembers.add(member);
        }
      }
    } catch (RuntimeException failure) {
      if (!isResumed) {
        changedMembers.forEach(SurvivorDirectory::deletePlan);
      }
      throw failure;
    }
  }

  private void checkCoveredByPlan(SurvivorDirectory directory) {
    RecoveryPlan ownPlan = directory.getStoredPlan();
    boolean isCovered;
    if (ownPlan != null) {
      isCovered = ownPlan.clusterId() == plan.clusterId();
    } else if (directory.isRecoveredBy(plan)) {
      isCovered = true;
    } else {
      long fingerprint = directory.createReport().computeFingerprint();
      isCovered =
          plan.survivors().stream()
              .anyMatch(survivor -> survivor.reportFingerprint() == fingerprint);
    }
    checkArgument(
        isCovered,
        "an earlier run has begun the recovery as cluster %s, but %s was not part of it or has changed since; leave it out",
        Long.toHexString(plan.clusterId()),
        directory);
  }
}
