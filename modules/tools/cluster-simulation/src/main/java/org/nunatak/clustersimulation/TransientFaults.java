package org.nunatak.clustersimulation;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.simulatedruntime.Latency;
import org.nunatak.simulatedruntime.SimulatedNetwork;
import org.nunatak.simulatedruntime.SimulatedNode;

/** Faults that lose no synced data. Any number of them may overlap, on any number of machines. */
final class TransientFaults {
  private static final Latency NORMAL_IO_LATENCY = Latency.ofMicros(100, 2000);
  private static final Duration POWER_LOSS_DEADLINE = Duration.ofMillis(500);
  private static final Duration SUSPICION_DELAY = Duration.ofMillis(500);
  private static final long MAX_DURATION_MILLIS = 8000;

  private final RunContext context;
  private final SimulatedNetwork network;
  private final RandomGenerator random;
  private final MinorityRefusal minorityRefusal;
  private final StalledConnections stalledConnections;

  /** High in some runs, whose leaders then last until the late requests arrive. */
  private final int stallWeight;

  private long healCount;
  private int pendingStopCount;
  private List<Member> partitionedSide = List.of();
  private long partitionNumber;
  private long lastPauseEndNanos;

  TransientFaults(RunContext context, MinorityRefusal minorityRefusal) {
    this.context = context;
    this.minorityRefusal = minorityRefusal;
    network = context.simulation().getNetwork();
    random = context.getRandom();
    stallWeight = context.scenario().seed() % 3 == 0 ? 100 : 4;
    stalledConnections = new StalledConnections(context);
  }

  /** Injects one fault, which ends by itself, at {@code target} or at a group that includes it. */
  void injectFault(Member target, boolean hasFormed) {
    // A long outage makes loads, garbage collection and log truncation go on without the node.
    Duration duration =
        random.nextInt(15) == 0
            ? Duration.ofMillis(random.nextLong(MAX_DURATION_MILLIS, 2 * MAX_DURATION_MILLIS))
            : Choices.drawDuration(random, MAX_DURATION_MILLIS);
    SimulatedNode machine = target.getMachine();
    switch (random.nextInt(12 + stallWeight)) {
      case 0 -> stopMembers("power loss", List.of(target), SimulatedNode::crash, duration);
      case 1 -> stopMembers("kill", List.of(target), SimulatedNode::kill, duration);
      case 2 -> losePowerDuringIo(target, duration);
      case 3 ->
          stopMembers(
              "power loss of a group",
              random.nextBoolean() ? context.cluster().listMembers() : pickGroup(target),
              SimulatedNode::crash,
              duration.dividedBy(4));
      case 4 -> pauseMember(target, duration);
      case 5, 6 -> partitionNetwork(pickGroup(target), duration, hasFormed);
      case 7 -> blockLinks(target, duration);
      case 8 -> {
        Duration jump = Choices.drawDuration(random, 120_000);
        trace("clock jump", target, jump);
        machine.advanceClock(jump);
        // The wall clock goes back instead, stays, or jumps along with the monotonic one.
        machine.shiftWallClock(jump.multipliedBy(-random.nextInt(3)));
      }
      case 9 -> {
        trace("slow disk", target, duration);
        machine.setIoLatency(Latency.ofMicros(1000, 400_000));
        context.simulation().schedule(duration, () -> machine.setIoLatency(NORMAL_IO_LATENCY));
      }
      case 10 -> degradeNetwork();
      case 11 -> restartGracefully(target);
      default -> stallConnection(hasFormed);
    }
  }

  /** Pauses or kills {@code members} for {@code duration}. */
  void suspendMembers(List<Member> members, Duration duration) {
    if (random.nextBoolean()) {
      members.forEach(member -> pauseMember(member, duration));
    } else {
      stopMembers("kill", members, SimulatedNode::kill, duration);
    }
  }

  /** Puts machines that were added during a partition on its other side. */
  void extendPartition() {
    network.partition(partitionedSide.stream().map(Member::getMachine).toList());
  }

  /** Ends all faults of the network and all slow disks. */
  void healNetworkAndDisks() {
    healCount++;
    healPartitions();
    network.setLossProbability(0);
    network.setDuplicationProbability(0);
    network.setStragglers(0, NORMAL_IO_LATENCY);
    context
        .cluster()
        .listMembers()
        .forEach(member -> member.getMachine().setIoLatency(NORMAL_IO_LATENCY));
  }

  void deliverHeldMessages() {
    stalledConnections.deliverHeldMessages();
  }

  /** Returns whether all machines run, and none is paused or about to stop. */
  boolean areAllRunning() {
    return pendingStopCount == 0
        && context.getNanoTime() >= lastPauseEndNanos
        && context.cluster().listSessions().size() == context.cluster().listMembers().size();
  }

  /** Starts {@code member} after {@code delay}, unless it runs by then. */
  void scheduleStart(Member member, Duration delay) {
    context
        .simulation()
        .schedule(
            delay,
            () -> {
              if (!member.isRetired()
                  && !member.getMachine().isRunning()
                  && !member.hasFailingDisk()) {
                context.recorder().traceEvent("start", member);
                context.cluster().startMember(member);
              }
            });
  }

  /**
   * Holds a request alone, or through a partition or a restart of its sender. In half of the cases
   * a random machine is cut off before, so that the operation depends on a bare majority.
   */
  private void stallConnection(boolean hasFormed) {
    Duration duration = Duration.ofMillis(random.nextLong(MAX_DURATION_MILLIS / 2));
    long startHealCount = healCount;
    Runnable stall =
        () ->
            stalledConnections.scheduleStall(
                duration,
                () -> healCount == startHealCount,
                sender -> {
                  switch (random.nextInt(4)) {
                    case 0 -> {}
                    case 1 -> stopMembers("kill", List.of(sender), SimulatedNode::kill, duration);
                    default -> partitionNetwork(List.of(sender), duration, hasFormed);
                  }
                });
    if (random.nextBoolean()) {
      stall.run();
    } else {
      partitionNetwork(
          Choices.pickSeveral(random, context.cluster().listMembers(), 1),
          Duration.ofMillis(MAX_DURATION_MILLIS / 2),
          hasFormed);
      context.simulation().schedule(SUSPICION_DELAY, stall);
    }
  }

  private void pauseMember(Member member, Duration duration) {
    trace("pause", member, duration);
    minorityRefusal.setMinority(List.of());
    lastPauseEndNanos = Math.max(lastPauseEndNanos, context.getNanoTime() + duration.toNanos());
    member.getMachine().pause(duration);
  }

  private void stopMembers(
      String name, List<Member> members, Consumer<SimulatedNode> stop, Duration duration) {
    trace(name, members, duration);
    for (Member member : members) {
      stop.accept(member.getMachine());
      scheduleStart(member, duration.plusMillis(random.nextInt(50)));
    }
  }

  /** Cuts the power after a few more disk operations, or after a time if there are none. */
  private void losePowerDuringIo(Member member, Duration duration) {
    trace("power loss during I/O", member, duration);
    member.getMachine().getDisk().schedulePowerLoss(random.nextInt(30));
    pendingStopCount++;
    context
        .simulation()
        .schedule(
            POWER_LOSS_DEADLINE,
            () -> {
              pendingStopCount--;
              member.getMachine().crash();
              scheduleStart(member, duration);
            });
  }

  private void restartGracefully(Member member) {
    Session session = member.getSession();
    if (session != null) {
      pendingStopCount++;
      session
          .call("shutdown", _ -> session.getNode().prepareShutdown())
          .thenCompose(_ -> context.delay(Duration.ZERO))
          .thenRun(() ->
              stopMembers(
                  "graceful restart",
                  List.of(member),
                  SimulatedNode::kill,
                  Choices.drawDuration(random, 2000)))
          .whenComplete((_, _) -> pendingStopCount--);
    }
  }

  private void partitionNetwork(List<Member> side, Duration duration, boolean hasFormed) {
    trace("partition", side, duration);
    startPartition(duration);
    partitionedSide = side;
    extendPartition();
    // Members that join or are lost change the majority, so only a clear minority is checked.
    boolean isMinority =
        2 * side.size() + 1
            <= context.history().getState().getNodes().stream()
                .filter(node -> node.state() == NodeInfo.State.ACTIVE)
                .count();
    if (hasFormed && isMinority && context.getNanoTime() >= lastPauseEndNanos) {
      minorityRefusal.setMinority(side);
    }
  }

  private void blockLinks(Member member, Duration duration) {
    boolean isOutbound = random.nextBoolean();
    List<Member> members = context.cluster().listMembers();
    List<Member> others = Choices.pickSeveral(random, members, 1 + random.nextInt(members.size()));
    trace(
        "one-way partition",
        isOutbound ? member + " to " + others : others + " to " + member,
        duration);
    startPartition(duration);
    for (Member other : others) {
      network.blockLink(
          (isOutbound ? member : other).getMachine(), (isOutbound ? other : member).getMachine());
    }
  }

  private void startPartition(Duration duration) {
    healPartitions();
    long number = partitionNumber;
    context
        .simulation()
        .schedule(
            duration,
            () -> {
              if (number == partitionNumber) {
                healPartitions();
              }
            });
  }

  private void healPartitions() {
    partitionNumber++;
    partitionedSide = List.of();
    network.heal();
    minorityRefusal.setMinority(List.of());
  }

  private void degradeNetwork() {
    double lossProbability = Choices.pick(random, List.of(0.0, 0.0, 0.01, 0.1));
    double stragglerProbability = Choices.pick(random, List.of(0.0, 0.01, 0.1));
    context
        .recorder()
        .traceEvent(
            "lossy network", "loss " + lossProbability + ", stragglers " + stragglerProbability);
    network.setLossProbability(lossProbability);
    network.setDuplicationProbability(0.05);
    network.setStragglers(stragglerProbability, Latency.ofMicros(1000, 1_500_000));
  }

  /** Returns the zone of {@code member}, or a random group with it. */
  private List<Member> pickGroup(Member member) {
    List<Member> members = context.cluster().listMembers();
    if (context.scenario().zoneCount() > 1 && random.nextInt(3) == 0) {
      return members.stream().filter(other -> other.getZone().equals(member.getZone())).toList();
    }
    return Stream.concat(
            Stream.of(member),
            Choices.pickSeveral(random, members, random.nextInt(members.size() / 2 + 1)).stream())
        .distinct()
        .toList();
  }

  private void trace(String name, Object target, Duration duration) {
    context.recorder().traceEvent(name, target + " for " + duration.toMillis() + " ms");
  }
}
