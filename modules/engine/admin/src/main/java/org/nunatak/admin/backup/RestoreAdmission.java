package org.nunatak.admin.backup;

import com.google.common.base.Suppliers;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.nunatak.admin.AdminReads;
import org.nunatak.admin.AdminService;
import org.nunatak.admin.job.JobRequest;
import org.nunatak.admin.job.JobState;
import org.nunatak.admin.job.RunningJob;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.protocol.AccessRules;
import org.nunatak.protocol.ClusterJob;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;

/**
 * The conditions of a whole restore, all of which are checked before its first change. Methods
 * block.
 */
record RestoreAdmission(AdminService admin) {
  private static final long NO_JOB = 0;

  /** Checks a request, apart from {@link #checkRoles}. */
  void checkRequest() {
    checkJobs(NO_JOB);
    checkEmpty();
  }

  /**
   * Roles of the cluster would grant more than the source did, so it may have only those that make
   * {@code user} an administrator, and those that the restore sets too.
   *
   * @param restoredRoleFinder maps the roles of the cluster to roles that the restore sets
   */
  void checkRoles(
      String user,
      List<String> groups,
      UnaryOperator<List<AccessRules.GraphRole>> restoredRoleFinder) {
    List<AccessRules.GraphRole> clusterRoles =
        new ClusterCatalog(getGateway(), Deadline.createUnlimited()).readAccessRules().roles();
    Supplier<List<AccessRules.GraphRole>> restoredRoles =
        Suppliers.memoize(() -> restoredRoleFinder.apply(clusterRoles));
    List<String> roleNames =
        clusterRoles.stream()
            .filter(role ->
                !new AccessRules(0, List.of(role))
                    .resolvePermissions(user, groups)
                    .isAdministrator())
            .filter(role -> !restoredRoles.get().contains(role))
            .map(AccessRules.GraphRole::name)
            .toList();
    if (!roleNames.isEmpty()) {
      throw createRefusal(
          "the cluster has %d roles, such as '%s'; remove them, and set them again after the restore"
              .formatted(roleNames.size(), roleNames.getFirst()));
    }
  }

  /** Checks a job, whose position in the log orders it against all concurrent ones. */
  void checkJob(RunningJob job) {
    checkJobs(job.getId());
    checkEmpty();
    AdminReads.waitFor(
        getGateway()
            .getTimelines()
            .awaitAllMembers(getGateway().getLeaderTracker().getCommittedPosition()));
  }

  /**
   * Fails if the cluster has statements, named snapshots or bound shapes. Returns the checked
   * position.
   */
  long checkEmpty() {
    long position;
    try (Snapshot snapshot = admin.openSnapshot(OptionalLong.empty())) {
      position = snapshot.getTimestamp();
      admin
          .getStatementReader()
          .readSegments(
              snapshot.getTimestamp(),
              Span.ofAll(Keyspace.SPO),
              _ -> {
                throw createRefusal(
                    "the cluster has statements; restore a whole backup into a new cluster, or single graphs with --graph");
              });
    }
    if (!new ClusterCatalog(getGateway(), Deadline.createUnlimited())
        .listNames(Long.MAX_VALUE)
        .isEmpty()) {
      throw createRefusal(
          "the cluster has named snapshots; restore a whole backup into a new cluster");
    }
    if (!getGateway()
        .getShapeRules()
        .fetchRules(new Deadline(AdminReads.READ_TIMEOUT))
        .bindings()
        .isEmpty()) {
      throw createRefusal(
          "the cluster has bound shapes; unbind them, or restore a whole backup into a new cluster");
    }
    return position;
  }

  /** Fails if an archive is running, or a whole restore that precedes {@code jobId} in the log. */
  private void checkJobs(long jobId) {
    boolean isEarlier = true;
    for (ClusterJob job : getGateway().getClusterState().getMetadata().jobs()) {
      isEarlier &= job.id() != jobId;
      JobState state = JobState.decodeState(job);
      if (state.status() != JobState.Status.RUNNING) {
        continue;
      }
      if (state.request() instanceof JobRequest.Archive) {
        throw new StoreException(
            StoreException.Code.CONFLICT,
            "archive job %d is running, and a restore changes all timestamps; cancel it, and start it again after the restore"
                .formatted(job.id()));
      }
      if (isEarlier
          && (state.request() instanceof JobRequest.Restore
              || state.request() instanceof JobRequest.Standby)) {
        throw new StoreException(
            StoreException.Code.CONFLICT,
            "%s job %d is running; see 'nunatak jobs'"
                .formatted(state.request().getKind(), job.id()));
      }
    }
  }

  private Gateway getGateway() {
    return admin.getReads().getGateway();
  }

  private static StoreException createRefusal(String message) {
    return new StoreException(StoreException.Code.INVALID_INPUT, message);
  }
}
