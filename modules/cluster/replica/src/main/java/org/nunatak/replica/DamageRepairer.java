package org.nunatak.replica;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Gap;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.DamagedReplicaException;
import org.nunatak.runtime.Empty;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns the damage that a running node finds into gaps, and deletes quarantined and unused files
 * once it has caught up. Confined to the apply loop, apart from the getters.
 */
final class DamageRepairer {
  private static final Logger LOGGER = LoggerFactory.getLogger(DamageRepairer.class);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration STATUS_INTERVAL = Duration.ofMillis(250);

  private final ReplicaContext context;
  private final GapFiller filler;
  private boolean hasUnusedFiles = true;
  private boolean hasUnusedLoadFiles = true;

  /** The first one from an active leader, or 0. No load from before the start has a higher ID. */
  private long firstCommittedPosition;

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
    Coverage coverage = context.getState().coverage();
    if (!storage.unconfirmedSpans.getSpans().isEmpty()) {
      storage.unconfirmedSpans =
          SpanSet.of(storage.unconfirmedSpans.intersect(coverage.stored()))
              .subtract(coverage.served());
    }
    Peer leader = context.leaderTracker().getLeader();
    if ((hasUnrepairedDamage || !storage.unconfirmedSpans.getSpans().isEmpty())
        && !isProbing
        && leader != null
        && isReplicated()) {
      probePeers(leader, storage.unconfirmedSpans.add(findStoredSpans(damage)).getSpans());
    }
    if (hasUnusedFiles && isComplete()) {
      hasUnusedFiles = false;
      context
          .environment()
          .getBackgroundExecutor()
          .execute(() -> {
            storage.directory.deleteQuarantinedFiles();
            storage.store.deleteUnusedFiles();
            storage.lexicon.deleteUnusedFiles();
          });
    }
    if (firstCommittedPosition == 0 && context.leaderTracker().getKnownSnapshot() > 0) {
      firstCommittedPosition = context.leaderTracker().getCommittedPosition();
    }
    if (hasUnusedLoadFiles
        && haveRecoveredLoadsEnded()
        && storage.unconfirmedSpans.getSpans().isEmpty()) {
      hasUnusedLoadFiles = false;
      context.environment().getBackgroundExecutor().execute(storage.store::deleteUnusedLoadFiles);
    }
  }

  /** Until then, a publication can name a seal that was missing at the start. */
  private boolean haveRecoveredLoadsEnded() {
    AppliedState state = context.writer().getProgress().applied();
    return firstCommittedPosition > 0
        && state.position() >= firstCommittedPosition
        && state.cluster().getLoads().stream()
            .allMatch(load -> load.loadId() > firstCommittedPosition);
  }

  /**
   * The log cannot be applied to {@code damage}, so this drops it in memory before any peer has
   * answered.
   */
  private boolean repairAtOnce(ReplicaDamage damage) {
    if (damage.isEmpty()
        || !context.getState().hasOtherReplicas(damage.getSpans(), context.self().nodeId())) {
      return false;
    }
    ReplicaStorage storage = context.storage();
    storage.unconfirmedSpans = storage.unconfirmedSpans.add(findStoredSpans(damage));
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
    // A replay that waits for a checkpoint may have stopped before the other nodes joined.
    return (cluster.getNodes().size() > 1 || context.writer().isFull())
        && cluster.getReplicationFactor() > 1;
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
  private void probePeers(Peer leader, List<Span> spans) {
    long position = context.getState().position();
    isProbing = true;
    Futures.onCompletion(
        findClusterState(leader)
            .thenCompose(cluster ->
                Futures.collect(
                    filler.listSources(cluster, spans).stream()
                        .map(peer -> requestIntactSpans(peer, position))
                        .toList())),
        context.loop(),
        spansByPeer -> {
          isProbing = false;
          SpanSet intact = SpanSet.of(spansByPeer.stream().flatMap(List::stream).toList());
          if (intact.containsAll(context.storage().unconfirmedSpans.getSpans())) {
            context.storage().unconfirmedSpans = SpanSet.EMPTY;
          }
          ReplicaDamage current = findDamage();
          if (!current.isEmpty() && intact.containsAll(findStoredSpans(current))) {
            repairDamage(current);
          }
        },
        context.environment()::halt);
  }

  /**
   * A node that waits for a checkpoint applies no log, and so would miss the moves of its ranges.
   */
  private CompletableFuture<ClusterState> findClusterState(Peer leader) {
    ClusterState applied = context.getState().cluster();
    if (!context.writer().isFull()) {
      return CompletableFuture.completedFuture(applied);
    }
    return Futures.delay(context.loop(), STATUS_INTERVAL)
        .thenCompose(_ ->
            context
                .transport()
                .call(leader, LeaderMethods.GET_STATUS, Empty.INSTANCE, PROBE_TIMEOUT))
        .handle((status, _) -> status == null ? applied : ClusterState.of(status.metadata()));
  }

  private CompletableFuture<List<Span>> requestIntactSpans(Peer peer, long position) {
    return context
        .transport()
        .call(peer, ReplicaMethods.LIST_INTACT_SPANS, position, PROBE_TIMEOUT)
        .handle((answer, _) -> answer == null ? List.<Span>of() : answer.spans());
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
