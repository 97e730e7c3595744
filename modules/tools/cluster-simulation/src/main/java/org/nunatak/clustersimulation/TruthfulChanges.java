package org.nunatak.clustersimulation;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.nunatak.protocol.AccessRules;
import org.nunatak.protocol.AccessRules.GraphRole;
import org.nunatak.protocol.ChangeMethod;
import org.nunatak.protocol.ClusterJob;
import org.nunatak.protocol.ClusterMetadata;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.GraphPermissions;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.NamedSnapshot;
import org.nunatak.protocol.NamedSnapshotMethods;
import org.nunatak.protocol.Submission;
import org.nunatak.runtime.StoreException;

/**
 * Clients that change roles, bindings, jobs and reused names, and the checker of their outcomes: an
 * acknowledged change is in the log, a refused one never is, and none is there twice.
 */
final class TruthfulChanges {
  private static final int NAME_COUNT = 3;

  private final RunContext context;

  // Each change is known by a description that no other change has.
  private final Set<String> committedChanges = new HashSet<>();
  private final Set<String> requestedChanges = new HashSet<>();
  private final Set<String> refusedChanges = new HashSet<>();
  private final Set<String> acknowledgedChanges = new TreeSet<>();
  private long requestCount;

  TruthfulChanges(RunContext context) {
    this.context = context;
    context.history().addStateListener(this::recordCommittedChanges);
  }

  CompletableFuture<?> runRandomChange(Session session) {
    long number = ++requestCount;
    ClusterMetadata metadata = session.getNode().getGateway().getClusterState().getMetadata();
    return switch (context.getRandom().nextInt(4)) {
      case 0 -> replaceRoles(session, metadata, number);
      case 1 -> replaceBindings(session, metadata);
      case 2 -> startAndRemoveJob(session, number);
      default -> createOrDropName(session, metadata, number);
    };
  }

  /** Must be called once the model has the whole log. */
  void checkAcknowledgedChanges() {
    for (String change : acknowledgedChanges) {
      context
          .recorder()
          .check(
              this,
              committedChanges.contains(change),
              "%s was acknowledged, but is not in the log",
              change);
    }
  }

  private CompletableFuture<?> replaceRoles(
      Session session, ClusterMetadata metadata, long number) {
    GraphRole role = new GraphRole("role" + number, List.of(), List.of(), GraphPermissions.NONE);
    return submitChange(
        session,
        role.name(),
        LeaderMethods.SET_ACCESS_RULES,
        new AccessRules(metadata.accessRevision() + 1, List.of(role)));
  }

  /** Bound shapes would need a validator, so the change is known by the rules that it replaces. */
  private CompletableFuture<?> replaceBindings(Session session, ClusterMetadata metadata) {
    return requestedChanges.contains(describeBindingChange(metadata))
        ? CompletableFuture.completedFuture(null)
        : submitChange(
            session,
            describeBindingChange(metadata),
            LeaderMethods.SET_SHAPE_BINDINGS,
            new LeaderMethods.BindingChange(
                List.of(),
                Submission.ShapeCheck.createUnconditional(metadata.shapePosition()),
                Submission.NO_RESERVATION));
  }

  private CompletableFuture<?> startAndRemoveJob(Session session, long jobId) {
    ClusterJob job = new ClusterJob(jobId, 1, 0, ClusterJob.NO_HOLD, new byte[0]);
    return submitChange(session, "job" + jobId, LeaderMethods.PUT_JOB, job)
        .thenCompose(_ -> sendChange(session, LeaderMethods.REMOVE_JOB, jobId));
  }

  private CompletableFuture<?> createOrDropName(
      Session session, ClusterMetadata metadata, long number) {
    String name = "reused" + context.getRandom().nextInt(NAME_COUNT);
    for (NamedSnapshot existing : metadata.namedSnapshots()) {
      if (existing.name().equals(name) && context.getRandom().nextBoolean()) {
        context.history().registerDrop(existing);
        return sendChange(session, NamedSnapshotMethods.DROP, existing);
      }
    }
    long position = session.getNode().getGateway().getLeaderTracker().getKnownSnapshot();
    NamedSnapshot named = new NamedSnapshot(name, Math.max(1, position), number);
    return submitChange(session, named.toString(), NamedSnapshotMethods.CREATE, named);
  }

  private <Q, R> CompletableFuture<R> submitChange(
      Session session, String change, ChangeMethod<Q, R> method, Q arguments) {
    requestedChanges.add(change);
    return sendChange(session, method, arguments)
        .whenComplete((response, failure) -> {
          if (failure == null && !Boolean.FALSE.equals(response)) {
            acknowledgedChanges.add(change);
          } else if (failure == null
              || StoreException.from(failure).getCode() != StoreException.Code.TIMEOUT) {
            refusedChanges.add(change);
            checkNotBoth(change);
          }
        });
  }

  private static <Q, R> CompletableFuture<R> sendChange(
      Session session, ChangeMethod<Q, R> method, Q arguments) {
    return session.call(
        method.rpcMethod().name(),
        gateway -> gateway.getLeaderClient().submitChange(method, arguments, Readers.TIMEOUT));
  }

  private void recordCommittedChanges(ClusterState previousState, ClusterState nextState) {
    ClusterMetadata previous = previousState.getMetadata();
    ClusterMetadata next = nextState.getMetadata();
    List<String> changes = new ArrayList<>(listContents(next));
    changes.removeAll(listContents(previous));
    if (next.shapePosition() != previous.shapePosition()) {
      changes.add(describeBindingChange(previous));
    }
    changes.retainAll(requestedChanges);
    for (String change : changes) {
      context
          .recorder()
          .check(this, committedChanges.add(change), "%s is in the log twice", change);
      checkNotBoth(change);
    }
  }

  private void checkNotBoth(String change) {
    context
        .recorder()
        .check(
            this,
            !(refusedChanges.contains(change) && committedChanges.contains(change)),
            "%s was refused, but is in the log",
            change);
  }

  private static List<String> listContents(ClusterMetadata metadata) {
    return Streams.concat(
            metadata.roles().stream().map(GraphRole::name),
            metadata.jobs().stream().map(job -> "job" + job.id()),
            metadata.namedSnapshots().stream().map(NamedSnapshot::toString))
        .toList();
  }

  private static String describeBindingChange(ClusterMetadata previous) {
    return "the change of the bindings of position " + previous.shapePosition();
  }
}
