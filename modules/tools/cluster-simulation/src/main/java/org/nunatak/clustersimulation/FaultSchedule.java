package org.nunatak.clustersimulation;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.ClusterStatus;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.Range;
import org.nunatak.replica.DamageStatistics;

/**
 * Chooses faults within the promised model. Transient ones may hit any number of machines at once.
 * Synced data is lost on a minority of each quorum, and again only after the cluster has repaired
 * it.
 */
final class FaultSchedule implements Faults {
  private static final Duration STATUS_INTERVAL = Duration.ofMillis(300);

  /** The time without faults in which a rolled-back voter can reach the other voters. */
  private static final Duration QUIET_TIME = Duration.ofMillis(2500);

  /** Longer than a restarted voter waits for the other voters, plus an election. */
  private static final Duration HOLDER_OUTAGE = Duration.ofSeconds(4);

  private static final Duration SCRUB_INTERVAL = Duration.ofMillis(500);
  private static final int MIN_NODE_COUNT_FOR_DATA_LOSS = 3;

  private final RunContext context;
  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final TransientFaults transientFaults;
  private final DiskFaults diskFaults;
  private final Set<Session> scrubbingSessions = new HashSet<>();
  private @Nullable ClusterStatus lastStatus;
  private long quietUntilNanos;
  private long lastLossNanos;
  private int addedNodeCount;
  private boolean hasFormed;
  private boolean isRepaired;
  private boolean isLossDue;
  private boolean isStopped;

  FaultSchedule(RunContext context, MinorityRefusal minorityRefusal) {
    this.context = context;
    cluster = context.cluster();
    random = context.getRandom();
    transientFaults = new TransientFaults(context, minorityRefusal);
    diskFaults = new DiskFaults(context, transientFaults);
  }

  @Override
  public void start() {
    cluster.setReshaping(context.scenario().reshapesRanges());
    Choices.repeatRandomly(
        context.simulation(),
        context.scenario().faultInterval(),
        () -> !isStopped,
        this::injectFault);
    pollStatus();
  }

  /** Injects no further fault, and ends those of the network. */
  @Override
  public void stop() {
    isStopped = true;
    cluster.setReshaping(false);
    transientFaults.healNetworkAndDisks();
  }

  @Override
  public void deliverHeldMessages() {
    transientFaults.deliverHeldMessages();
  }

  private void injectFault() {
    if (context.getNanoTime() < quietUntilNanos) {
      return;
    }
    Member target = pickTarget();
    switch (random.nextInt(20)) {
      case 0 -> diskFaults.failWrites(target);
      case 1 -> addNode();
      case 5, 6 -> loseDiskUnannounced(target);
      case 2, 3, 4 -> prepareLoss();
      default -> transientFaults.injectFault(target, hasFormed);
    }
  }

  /** Holds back other changes for a moment, so that the cluster may settle. */
  private void prepareLoss() {
    isLossDue = true;
    cluster.setReshaping(false);
    transientFaults.healNetworkAndDisks();
    quietUntilNanos = context.getNanoTime() + QUIET_TIME.toNanos();
  }

  /** Loses one disk amid whatever else is going on, if the previous loss has been repaired. */
  private void loseDiskUnannounced(Member target) {
    if (isRepaired && !isLossDue) {
      recordLoss();
      if (random.nextInt(3) == 0) {
        diskFaults.wipeDisk(target);
      } else {
        diskFaults.damageDisk(target);
      }
    }
  }

  private void recordLoss() {
    isRepaired = false;
    lastLossNanos = context.getNanoTime();
  }

  private void addNode() {
    if (addedNodeCount < context.scenario().spareNodeCount()) {
      addedNodeCount++;
      context.recorder().traceEvent("node added", cluster.addMember());
      transientFaults.extendPartition();
    }
  }

  /** Returns a random member, and the leader more often than the others. */
  private Member pickTarget() {
    Member leader = lastStatus == null ? null : cluster.findMember(lastStatus.leaderId());
    return leader != null && random.nextInt(3) == 0
        ? leader
        : Choices.pick(random, cluster.listMembers());
  }

  /** Also acts as the supervisor that restarts halted nodes, which goes on after the faults. */
  private void pollStatus() {
    context.simulation().schedule(STATUS_INTERVAL, this::pollStatus);
    for (Member member : cluster.listMembers()) {
      if (!member.getMachine().isRunning() && (isStopped || member.isCorrupt())) {
        transientFaults.scheduleStart(member, Duration.ZERO);
      }
      Session session = member.getSession();
      if (session != null && member.isCorrupt()) {
        checkRepair(member, session);
      }
    }
    if (isStopped) {
      return;
    }
    if (isLossDue && context.getNanoTime() >= quietUntilNanos) {
      endLossPreparation();
    }
    long requestNanos = context.getNanoTime();
    cluster
        .requestStatus()
        .thenAccept(status ->
            status.ifPresent(value ->
                context
                    .simulation()
                    .schedule(Duration.ZERO, () -> handleStatus(value, requestNanos))));
  }

  /** Counts the damage as gone once a whole scrub pass has followed the one that found it. */
  private void checkRepair(Member member, Session session) {
    DamageStatistics statistics = session.getNode().getDamageStatistics();
    if (scrubbingSessions.add(session)) {
      session.getNode().setScrubInterval(SCRUB_INTERVAL);
    } else if (statistics.scrubPassCount() > 1 && !statistics.hasUnrepairedDamage()) {
      context.recorder().traceEvent("damage repaired", member);
      scrubbingSessions.remove(session);
      member.markRepaired();
      member.setDiskLossNanos(context.getNanoTime());
      recordLoss();
    }
  }

  private void handleStatus(ClusterStatus status, long requestNanos) {
    lastStatus = status;
    if (isStopped
        || !cluster.isSettled(status)
        || requestNanos - lastLossNanos < QUIET_TIME.toNanos()) {
      return;
    }
    hasFormed = true;
    List<Member> members = cluster.listMembers();
    if (members.size() < MIN_NODE_COUNT_FOR_DATA_LOSS
        || members.stream().anyMatch(member -> member.isCorrupt() || member.hasFailingDisk())
        || members.stream()
            .filter(member -> status.metadata().logVoters().contains(member.getNodeId()))
            .anyMatch(member -> !member.hasVerifiedLog())) {
      return;
    }
    isRepaired = true;
    if (isLossDue && transientFaults.areAllRunning() && isCaughtUp(status)) {
      endLossPreparation();
      recordLoss();
      injectLoss(status, pickTarget());
    } else if (random.nextInt(4) == 0) {
      Choices.pickSeveral(random, members, 3).forEach(diskFaults::takeBackup);
    }
  }

  private void endLossPreparation() {
    isLossDue = false;
    cluster.setReshaping(context.scenario().reshapesRanges());
  }

  private void injectLoss(ClusterStatus status, Member target) {
    boolean hasSpareNode =
        cluster.listMembers().size()
            > Math.max(MIN_NODE_COUNT_FOR_DATA_LOSS, status.metadata().replicationFactor());
    quietUntilNanos = context.getNanoTime();
    switch (random.nextInt(hasSpareNode ? 8 : 6)) {
      case 0 -> pickMinority(status, target).forEach(diskFaults::wipeDisk);
      case 1 -> pickMinority(status, target).forEach(diskFaults::damageDisk);
      case 2 -> runQuietly(() -> pickMinority(status, target).forEach(diskFaults::rollBackDevice));
      case 3, 4, 5 -> damageBareMajority(status);
      case 6 -> cluster.retireMember(target);
      default -> decommissionMember(target);
    }
  }

  private void damageBareMajority(ClusterStatus status) {
    Member leader = requireNonNull(cluster.findMember(status.leaderId()));
    List<Long> voterIds = status.metadata().logVoters();
    List<Member> followers =
        cluster.listMembers().stream()
            .filter(member -> !member.equals(leader) && voterIds.contains(member.getNodeId()))
            .toList();
    if (cluster.listMembers().size() > voterIds.size() && random.nextBoolean()) {
      // The nodes that know the lost entries stay reachable until a voter with them has returned.
      quietUntilNanos = context.getNanoTime() + HOLDER_OUTAGE.plus(QUIET_TIME).toNanos();
      diskFaults.rollBackBareMajority(leader, followers, HOLDER_OUTAGE);
    } else {
      runQuietly(() -> diskFaults.damageBareMajority(leader, followers));
    }
  }

  /** Returns {@code target} and as many others as keep a majority of everything intact. */
  private List<Member> pickMinority(ClusterStatus status, Member target) {
    List<List<Long>> quorums =
        new ArrayList<>(Lists.transform(status.metadata().ranges(), Range::voters));
    quorums.add(status.metadata().logVoters());
    quorums.add(Lists.transform(cluster.listSeedMembers(), Member::getNodeId));
    quorums.add(Lists.transform(status.metadata().listMembers(), NodeInfo::getNodeId));
    Map<Long, Member> group = new LinkedHashMap<>(Map.of(target.getNodeId(), target));
    for (Member other : cluster.listMembers()) {
      if (group.putIfAbsent(other.getNodeId(), other) == null
          && quorums.stream()
              .anyMatch(nodeIds ->
                  2 * nodeIds.stream().filter(group::containsKey).count() >= nodeIds.size())) {
        group.remove(other.getNodeId());
      }
    }
    return List.copyOf(group.values());
  }

  private void runQuietly(Runnable fault) {
    quietUntilNanos = context.getNanoTime() + QUIET_TIME.toNanos();
    fault.run();
  }

  private void decommissionMember(Member member) {
    context.recorder().traceEvent("decommission", member);
    Session session = requireNonNull(cluster.pickSession());
    session.call("decommission", _ -> session.getNode().decommission(member.getNodeId()));
  }

  /** Returns whether every node has synced the log up to about the leader's position. */
  private static boolean isCaughtUp(ClusterStatus status) {
    return status.nodes().stream()
        .allMatch(node ->
            node.progress() != null
                && node.progress().durablePosition() + 20 > status.committedPosition());
  }
}
