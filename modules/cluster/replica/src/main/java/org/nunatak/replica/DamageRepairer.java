package org.nunatak.replica;

import java.util.concurrent.atomic.AtomicLong;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.runtime.DamagedReplicaException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns the damage that a running node finds into gaps, and deletes quarantined and unused files
 * once it has caught up. Confined to the apply loop, apart from the getters.
 */
final class DamageRepairer {
  private static final Logger LOGGER = LoggerFactory.getLogger(DamageRepairer.class);

  private final ReplicaContext context;
  private final GapFiller filler;
  private boolean hasUnusedFiles = true;
  private volatile boolean hasUnrepairedDamage;
  private final AtomicLong repairCount = new AtomicLong();

  DamageRepairer(ReplicaContext context, GapFiller filler) {
    this.context = context;
    this.filler = filler;

    context.storage().applier.setRepairer(this::repairAtOnce);
  }

  boolean hasUnrepairedDamage() {
    return hasUnrepairedDamage;
  }

  long getRepairCount() {
    return repairCount.get();
  }

  void tick() {
    ReplicaStorage storage = context.storage();
    ReplicaDamage damage = ReplicaDamage.find(storage.store, storage.lexicon);
    hasUnrepairedDamage = !damage.isEmpty() && !isReplaceable(damage);
    if (!damage.isEmpty() && !hasUnrepairedDamage) {
      repairDamage(damage);
    }
    if (hasUnusedFiles && isComplete()) {
      hasUnusedFiles = false;
      context
          .environment()
          .getBackgroundExecutor()
          .execute(() -> {
            storage.directory.deleteQuarantinedFiles();
            storage.store.deleteUnusedFiles();
          });
    }
  }

  /** The log cannot be applied to {@code damage}, so this does not wait for a reachable peer. */
  private boolean repairAtOnce(ReplicaDamage damage) {
    if (damage.isEmpty()
        || !context.getState().hasOtherReplicas(damage.getSpans(), context.self().nodeId())) {
      return false;
    }
    repairDamage(damage);
    return true;
  }

  private void repairDamage(ReplicaDamage damage) {
    LOGGER.warn("copying from the other nodes what is damaged: {}", damage);
    ReplicaStorage storage = context.storage();
    filler.cancelCopies();
    try {
      damage.replaceByGaps(storage.applier, storage.store, storage.lexicon);
    } catch (DamagedReplicaException failure) {
      LOGGER.warn("the next repair includes another file: {}", failure.getMessage());
    }
    context.writer().publishProgress();
    repairCount.incrementAndGet();
  }

  private boolean isReplicated() {
    ClusterState cluster = context.getState().cluster();
    return cluster.getNodes().size() > 1 && cluster.getReplicationFactor() > 1;
  }

  /** Until a peer can replace them, the intact rows around a damaged block remain readable. */
  private boolean isReplaceable(ReplicaDamage damage) {
    AppliedState state = context.getState();
    return context.leaderTracker().getLeader() != null
        && isReplicated()
        && damage.getSpans().intersect(state.coverage().stored()).stream()
            .allMatch(filler::hasSources);
  }

  private boolean isComplete() {
    LeaderTracker tracker = context.leaderTracker();
    ReplicaWriter.Progress progress = context.writer().getProgress();
    return tracker.getKnownSnapshot() > 0
        && progress.durablePosition() >= tracker.getKnownSnapshot()
        && progress.gaps().isEmpty();
  }
}
