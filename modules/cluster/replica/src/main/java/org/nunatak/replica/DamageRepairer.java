package org.nunatak.replica;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Gap;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.runtime.DamagedReplicaException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns the damage that a running node finds into gaps, and deletes quarantined and unused files
 * once it has caught up. Confined to the apply loop, apart from the getters.
 */
final class DamageRepairer {
  private static final Logger LOGGER = LoggerFactory.getLogger(DamageRepairer.class);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

  private final ReplicaContext context;
  private final GapFiller filler;
  private boolean hasUnusedFiles = true;
  private boolean isProbing;
  private volatile boolean hasUnrepairedDamage;
  private final AtomicLong repairCount = new AtomicLong();

  DamageRepairer(ReplicaContext context, GapFiller filler) {
    this.context = context;
    this.filler = filler;

    context.storage().applier.setRepairer(this::repairAtOnce);
    context
        .transport()
        .register(
            ReplicaMethods.LIST_INTACT_SPANS,
            Runnable::run,
            position ->
                context
                    .waitBrieflyForApplied(position)
                    .thenApplyAsync(_ -> listIntactSpans(position), context.loop()));
  }

  boolean hasUnrepairedDamage() {
    return hasUnrepairedDamage;
  }

  long getRepairCount() {
    return repairCount.get();
  }

  void tick() {
    ReplicaStorage storage = context.storage();
    ReplicaDamage damage = findDamage();
    hasUnrepairedDamage = !damage.isEmpty();
    if (hasUnrepairedDamage
        && !isProbing
        && context.leaderTracker().getLeader() != null
        && isReplicated()) {
      probePeers(damage);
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

  private ReplicaDamage findDamage() {
    return ReplicaDamage.find(context.storage().store, context.storage().lexicon);
  }

  private List<Span> findStoredSpans(ReplicaDamage damage) {
    return damage.getSpans().intersect(context.getState().coverage().stored());
  }

  /**
   * Repairs the damage if peers have all of its keys. Until then, the intact rows around a damaged
   * block remain readable, also for peers that lack them.
   */
  private void probePeers(ReplicaDamage damage) {
    long position = context.getState().position();
    isProbing = true;
    List<CompletableFuture<List<Span>>> answers =
        filler.listSources(findStoredSpans(damage)).stream()
            .map(peer ->
                context
                    .transport()
                    .call(peer, ReplicaMethods.LIST_INTACT_SPANS, position, PROBE_TIMEOUT)
                    .handle((answer, _) -> answer == null ? List.<Span>of() : answer.spans()))
            .toList();
    Futures.onCompletion(
        Futures.collect(answers),
        context.loop(),
        spansByPeer -> {
          isProbing = false;
          SpanSet intact = SpanSet.of(spansByPeer.stream().flatMap(List::stream).toList());
          ReplicaDamage current = findDamage();
          if (!current.isEmpty() && intact.containsAll(findStoredSpans(current))) {
            repairDamage(current);
          }
        },
        context.environment()::halt);
  }

  private ReplicaMethods.IntactSpans listIntactSpans(long position) {
    ReplicaWriter.Progress progress = context.writer().getProgress();
    SpanSet unusable = findDamage().getSpans().add(Lists.transform(progress.gaps(), Gap::span));
    return new ReplicaMethods.IntactSpans(
        progress.applied().position() < position
            ? List.of()
            : progress.applied().coverage().stored().subtract(unusable).getSpans());
  }

  private boolean isComplete() {
    LeaderTracker tracker = context.leaderTracker();
    ReplicaWriter.Progress progress = context.writer().getProgress();
    return tracker.getKnownSnapshot() > 0
        && progress.durablePosition() >= tracker.getKnownSnapshot()
        && progress.gaps().isEmpty();
  }
}
