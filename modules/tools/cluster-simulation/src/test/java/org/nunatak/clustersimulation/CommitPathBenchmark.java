package org.nunatak.clustersimulation;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.protocol.RelayMethods;
import org.nunatak.protocol.TermProbe;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.CommitTimer;
import org.nunatak.simulatedruntime.Latency;
import org.nunatak.simulatedruntime.SimulatedNetwork;
import org.nunatak.simulatedruntime.Simulation;

/**
 * Measures commits and snapshots in simulated time, with a cost per packet and term caches that are
 * nearly useless. Clients use the nodes that are neither log voters nor slow.
 *
 * <p>Arguments: the number of nodes, then steps. {@code COMMITS/SNAPSHOTS} measures those rates per
 * second. {@code slow-members} slows a tenth of the nodes down, {@code slow-in-zone} does so within
 * one zone, so that every range keeps a fast majority, and {@code slow-voter} slows a follower.
 * {@code busy-storage} halves the speed of all nodes that store ranges, as a working day does.
 * {@code stragglers} delays 15% of all packets by up to 12 ms. {@code slow-relays} slows three
 * relays down, {@code crash-zone} stops the leader's zone, {@code restart-zone} starts it again,
 * {@code run:N} commits for N seconds, {@code load:N} stages N batches of terms per second, {@code
 * old-terms:N} makes N of the 12 terms of a commit old ones that it retracts, and {@code
 * costly-packets} charges 55 us per packet and 8 ns per byte. {@code stalls:N} pauses the nodes
 * that store ranges for N% of the time, dedicated ones for a third of that, and a tenth of either
 * kind for twice as long, as their hosts and their other work do.
 */
final class CommitPathBenchmark {
  /** A commit of the working day, whose terms are on 8 of 14 replica groups. */
  private static final int QUAD_COUNT = 26;

  private static final int TERM_COUNT = 12;
  private static final int STORED_TERM_COUNT = 200_000;
  private static final int SLOWDOWN_FACTOR = 3;
  private static final Duration MEAN_STALL_DURATION = Duration.ofMillis(4);
  private static final int RUN_SECONDS = Integer.getInteger("seconds", 1);
  private static final Duration RUN_DURATION = Duration.ofSeconds(RUN_SECONDS);

  private final CommitTraffic traffic;
  private final List<Member> members;
  private final List<Member> clientMembers = new ArrayList<>();
  private List<Member> crashedMembers = List.of();
  private Member leader;

  private CommitPathBenchmark(int nodeCount) {
    traffic = new CommitTraffic(Long.getLong("seed", 1), nodeCount, /* termCacheBytes= */ 1 << 13);
    members = new ArrayList<>(traffic.getContext().cluster().listMembers());
    leader = traffic.findLeader();
    clientMembers.addAll(selectMembers(member -> !isVoter(member)));
    traffic.setClientMembers(clientMembers);
    traffic.chargePackets();
    traffic.setCommitSize(QUAD_COUNT, TERM_COUNT);
    traffic.runCommits(500, Duration.ofSeconds(3));
  }

  public static void main(String[] arguments) {
    CommitPathBenchmark benchmark = new CommitPathBenchmark(Integer.parseInt(arguments[0]));
    List.of(arguments).subList(1, arguments.length).forEach(benchmark::runStep);
  }

  private void runStep(String step) {
    String[] parts = step.split(":", 2);
    switch (parts[0]) {
      case "stalls" -> startStalls(Integer.parseInt(parts[1]) / 100.0);
      case "slow-members" -> slowMembersDown(CommitPathBenchmark::hasNoRole, members.size() / 10);
      case "slow-in-zone" ->
          slowMembersDown(
              member -> hasNoRole(member) && member.getZone().equals(leader.getZone()),
              members.size() / 10);
      case "slow-relays" -> slowMembersDown(CommitPathBenchmark::isRelay, 3);
      case "costly-packets" ->
          traffic
              .getContext()
              .simulation()
              .getNetwork()
              .setPacketCost(Duration.ofNanos(55_000), Duration.ofNanos(8));
      case "crash-zone" -> crashLeaderZone();
      case "restart-zone" -> restartZone();
      case "run" -> traffic.runCommits(2000, Duration.ofSeconds(Long.parseLong(parts[1])));
      case "old-terms" -> {
        int oldTermCount = Integer.parseInt(parts[1]);
        traffic.storeTerms(STORED_TERM_COUNT);
        traffic.setCommitSize(QUAD_COUNT - oldTermCount, TERM_COUNT - oldTermCount);
        traffic.setOldTermCount(oldTermCount, true);
        traffic.runCommits(500, Duration.ofSeconds(2));
      }
      case "load" -> traffic.startLoad(Duration.ofSeconds(1).dividedBy(Long.parseLong(parts[1])));
      case "slow-voter" -> slowMembersDown(this::isFollower, 1);
      case "busy-storage" -> slowStorageNodesDown();
      case "stragglers" ->
          traffic
              .getContext()
              .simulation()
              .getNetwork()
              .setStragglers(0.15, Latency.ofMicros(2000, 12_000));
      default -> {
        String[] rates = step.split("/", 2);
        measureRates(Integer.parseInt(rates[0]), Integer.parseInt(rates[1]));
      }
    }
  }

  private void slowMembersDown(Predicate<Member> isCandidate, int count) {
    for (Member member : Choices.pickSeveral(new Random(1), selectMembers(isCandidate), count)) {
      member.getMachine().setSlowdownFactor(SLOWDOWN_FACTOR);
      clientMembers.remove(member);
    }
    CommitTraffic.Result commits = traffic.runCommits(1000, Duration.ofSeconds(3));
    System.out.printf(
        "%d more nodes are %d times slower; the longest commit took %.0f ms%n",
        count, SLOWDOWN_FACTOR, commits.getLatencyMillis(1));
  }

  private void crashLeaderZone() {
    String zone = leader.getZone();
    List<Member> victims = selectMembers(member -> member.getZone().equals(zone));
    victims.forEach(member -> member.getMachine().crash());
    crashedMembers = victims;
    members.removeAll(victims);
    clientMembers.removeAll(victims);
    CommitTraffic.Result commits = traffic.runCommits(1000, Duration.ofSeconds(3));
    Gateway gateway = members.getFirst().getSession().getNode().getGateway();
    leader =
        traffic.getContext().cluster().findMember(gateway.getLeaderTracker().getLeader().nodeId());
    List<Member> relays = selectMembers(CommitPathBenchmark::isRelay);
    System.out.printf(
        "%s has crashed; the longest commit took %.0f ms; %d voters remain, and %d of %d relays are"
            + " dedicated%n",
        zone,
        commits.getLatencyMillis(1),
        selectMembers(CommitPathBenchmark::isVoter).size(),
        relays.stream()
            .filter(relay -> gateway.getClusterState().isDedicatedNode(relay.getNodeId()))
            .count(),
        relays.size());
  }

  private void restartZone() {
    crashedMembers.forEach(traffic.getContext().cluster()::startMember);
    SimulatedNetwork network = traffic.getContext().simulation().getNetwork();
    for (int step = 0; step < 6; step++) {
      Map<String, Long> bytesBefore = network.getByteCounts();
      CommitTraffic.Result commits = traffic.runCommits(2000, Duration.ofMillis(500));
      System.out.printf(
          "restart, step %d: mean %.1f p99 %.1f ms, %d refusals; MB: %s%n",
          step,
          commits.getMeanMillis(),
          commits.getLatencyMillis(0.99),
          commits.refusalCount(),
          Maps.filterValues(
              Maps.transformValues(
                  CommitTraffic.subtractCounts(network.getByteCounts(), bytesBefore),
                  bytes -> bytes >> 20),
              megabytes -> megabytes > 0));
    }
    members.addAll(crashedMembers);
  }

  private void slowStorageNodesDown() {
    ClusterState state = leader.getSession().getNode().getGateway().getClusterState();
    selectMembers(member -> !state.isDedicatedNode(member.getNodeId()))
        .forEach(member -> member.getMachine().setSlowdownFactor(2));
    traffic.runCommits(1000, Duration.ofSeconds(1));
  }

  private void startStalls(double storageFraction) {
    ClusterState state = leader.getSession().getNode().getGateway().getClusterState();
    Simulation simulation = traffic.getContext().simulation();
    List<Member> contendedMembers =
        Choices.pickSeveral(
            new Random(1), selectMembers(member -> !member.equals(leader)), members.size() / 10);
    for (Member member : members) {
      double fraction =
          storageFraction
              / (state.isDedicatedNode(member.getNodeId()) ? 3 : 1)
              * (contendedMembers.contains(member) ? 2 : 1);
      long meanNanos = MEAN_STALL_DURATION.toNanos();
      Choices.repeatRandomly(
          simulation,
          Duration.ofNanos((long) (meanNanos / -Math.log1p(-fraction))),
          () -> true,
          () -> {
            double stallNanos = meanNanos * simulation.getRandom().nextExponential();
            member.getMachine().pause(Duration.ofNanos((long) stallNanos));
          });
    }
    traffic.runCommits(1000, Duration.ofSeconds(1));
  }

  private void measureRates(int commitRate, int snapshotRate) {
    Duration warmUpDuration = Duration.ofMillis(500);
    SnapshotTraffic warmUp = new SnapshotTraffic(traffic, snapshotRate, warmUpDuration);
    traffic.runCommits(commitRate, warmUpDuration);

    Map<CommitTimer.Phase, LongSummaryStatistics> nanosByPhase =
        new EnumMap<>(CommitTimer.Phase.class);
    traffic
        .getContext()
        .simulation()
        .setCommitTimer((phase, nanos) ->
            nanosByPhase.computeIfAbsent(phase, _ -> new LongSummaryStatistics()).accept(nanos));
    SimulatedNetwork network = traffic.getContext().simulation().getNetwork();
    Map<String, Long> countsBefore = network.getPacketCountsByHost();
    SnapshotTraffic snapshots = new SnapshotTraffic(traffic, snapshotRate, RUN_DURATION);
    CommitTraffic.Result commits = traffic.runCommits(commitRate, RUN_DURATION);
    warmUp.finishRequests();
    snapshots.finishRequests();
    Map<String, Long> packetCounts =
        CommitTraffic.subtractCounts(network.getPacketCountsByHost(), countsBefore);
    System.out.printf(
        "%5d commits/s: p50 %5.1f p99 %5.1f ms | %6d snapshots/s: p50 %5.1f p99 %5.1f ms, %.2f probes"
            + " | packets/s: leader %5d follower %5d relay %5d | %d group reports/s, %d failures%n",
        commitRate,
        commits.getLatencyMillis(0.5),
        commits.getLatencyMillis(0.99),
        snapshotRate,
        snapshots.getLatencyMillis(0.5),
        snapshots.getLatencyMillis(0.99),
        commits.messageCounts().getOrDefault(TermProbe.METHOD.name(), 0L)
            / 2.0
            / snapshotRate
            / RUN_SECONDS,
        findHighestCount(packetCounts, leader::equals),
        findHighestCount(packetCounts, this::isFollower),
        findHighestCount(packetCounts, CommitPathBenchmark::isRelay),
        commits.messageCounts().getOrDefault(LeaderMethods.REPORT_GROUP_PROGRESS.name(), 0L)
            / RUN_SECONDS,
        commits.failureCount());
    System.out.printf(
        "  mean %.1f ms, %.1f packets with the snapshots' and %.1f calls for terms per commit;",
        commits.getMeanMillis(),
        packetCounts.values().stream().mapToLong(Long::longValue).sum()
            / 2.0
            / commits.latencyNanos().length,
        commits.messageCounts().entrySet().stream()
                .filter(entry -> entry.getKey().startsWith("lexicon."))
                .mapToLong(Map.Entry::getValue)
                .sum()
            / 2.0
            / commits.latencyNanos().length);
    nanosByPhase.forEach(
        (phase, nanos) -> System.out.printf("  %s %.1f", phase, nanos.getAverage() / 1e6));
    System.out.printf(
        " ms; %d refusals, %d relayed commits/s%n",
        commits.refusalCount(),
        commits.messageCounts().getOrDefault(RelayMethods.FORWARD_SUBMISSION.name(), 0L)
            / 2
            / RUN_SECONDS);
  }

  private long findHighestCount(Map<String, Long> countsByHost, Predicate<Member> hasRole) {
    return selectMembers(hasRole).stream()
        .mapToLong(member -> countsByHost.get(member.getMachine().getHost()) / RUN_SECONDS)
        .max()
        .orElse(0);
  }

  private List<Member> selectMembers(Predicate<Member> condition) {
    return members.stream().filter(condition).toList();
  }

  private boolean isFollower(Member member) {
    return isVoter(member) && !member.equals(leader);
  }

  private static boolean hasNoRole(Member member) {
    return !isVoter(member) && !isRelay(member);
  }

  private static boolean isVoter(Member member) {
    return member
        .getSession()
        .getNode()
        .getGateway()
        .getClusterState()
        .getLogVoters()
        .contains(member.getNodeId());
  }

  private static boolean isRelay(Member member) {
    LeaderTracker tracker = member.getSession().getNode().getGateway().getLeaderTracker();
    Peer relay = tracker.getRelay();
    return relay != null && relay.nodeId() == member.getNodeId();
  }
}
