package org.nunatak.clustersimulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.node.NodeFactory;
import org.nunatak.node.NodeSettings;
import org.nunatak.node.StartingNode;
import org.nunatak.placement.Balancer;
import org.nunatak.placement.Placement;
import org.nunatak.protocol.ClusterStatus;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.ProgramVersion;
import org.nunatak.simulatedruntime.SimulatedNode;
import org.nunatak.simulatedruntime.Simulation;

/**
 * The machines of one run. Each runs the production node on a simulated clock, disk and network.
 */
final class SimulatedCluster {
  private static final int SEED_NODE_COUNT = 5;
  private static final long TERM_MEMORY_BYTES = 1 << 20;
  private static final Duration SUPERVISION_INTERVAL = Duration.ofMillis(100);

  private final Scenario scenario;
  private final Simulation simulation;
  private final Recorder recorder;
  private final List<Member> members = new ArrayList<>();
  private final Map<Member, StartingNode> startingNodesByMember = new HashMap<>();
  private final List<TappedTransport.ResponseListener> submissionListeners = new ArrayList<>();
  private BiConsumer<Member, Throwable> haltListener = (_, _) -> {};
  private BiConsumer<Member, Long> startListener = (_, _) -> {};
  private long termCacheBytes = TERM_MEMORY_BYTES;
  private ProgramVersion program = ProgramVersion.CURRENT;
  private boolean isReshaping;
  private boolean isStandalone;
  private boolean isInitializationPending;
  private int absentSeedCount;
  private int seedCount = SEED_NODE_COUNT;

  SimulatedCluster(Scenario scenario, Simulation simulation, Recorder recorder) {
    this.scenario = scenario;
    this.simulation = simulation;
    this.recorder = recorder;
  }

  /** Adds a listener for the answers to submissions, reservations and discards of staged terms. */
  void addSubmissionListener(TappedTransport.ResponseListener listener) {
    submissionListeners.add(listener);
  }

  /** Sets the listener for nodes that halt or fail to start. */
  void setHaltListener(BiConsumer<Member, Throwable> listener) {
    haltListener = listener;
  }

  /** Sets the listener for the node ID of each start, while the member still has its last one. */
  void setStartListener(BiConsumer<Member, Long> listener) {
    startListener = listener;
  }

  /** Applies to the nodes that start later. */
  void setTermCacheBytes(long byteCount) {
    termCacheBytes = byteCount;
  }

  /** Applies to the machines that are added later. */
  void setProgram(ProgramVersion newProgram) {
    program = newProgram;
  }

  void setReshaping(boolean isEnabled) {
    isReshaping = isEnabled;
  }

  /** Sets the length of the join list of nodes that start from now on. */
  void setSeedCount(int count) {
    seedCount = count;
  }

  /** Puts addresses without a machine first in the join list of nodes that start from now on. */
  void setAbsentSeedCount(int count) {
    absentSeedCount = count;
  }

  /** Sets {@link NodeSettings#isStandalone} for nodes that start from now on. */
  void setStandalone(boolean isEnabled) {
    isStandalone = isEnabled;
  }

  /** Starts the nodes, and initializes the cluster on the first one. */
  void start() {
    isInitializationPending = true;
    startUninitialized();
  }

  void startUninitialized() {
    for (int index = 0; index < scenario.nodeCount(); index++) {
      createMember();
    }
    members.forEach(this::startMember);
    endStoppedSessions();
  }

  Member addMember() {
    Member member = createMember();
    startMember(member);
    return member;
  }

  private Member createMember() {
    int index = members.size();
    SimulatedNode machine = simulation.addNode("node" + index);
    Member member = new Member(machine, "zone" + index % scenario.zoneCount());
    machine.setProgram(program);
    machine.setHaltHandler(cause -> haltListener.accept(member, cause));
    members.add(member);
    return member;
  }

  /** Starts the node of {@code member}, after killing it if it runs. */
  void startMember(Member member) {
    SimulatedNode machine = member.getMachine();
    machine.kill();
    member.endSession();
    machine.restart();
    // A container volume changes the owner and mode of all files before each start.
    machine.getDisk().changeAttributes();
    member.recordIncompleteStores();
    TappedTransport transport =
        new TappedTransport(
            machine.getTransport(),
            (source, request, response) ->
                submissionListeners.forEach(
                    listener -> listener.onResponse(source, request, response)));
    Environment environment = machine.getEnvironment();
    Supplier<Placement> placements =
        () ->
            new RandomPlacement(
                new Balancer(scenario.settings()), environment.getRandom(), () -> isReshaping);
    StartingNode startingNode =
        NodeFactory.start(environment, transport, createSettings(member), placements);
    startingNodesByMember.put(member, startingNode);
    if (isInitializationPending && member.equals(members.getFirst())) {
      startingNode.initializeClusterWithRetries();
    }
    startingNode
        .getNodeFuture()
        .thenAccept(node -> {
          isInitializationPending = false;
          startListener.accept(member, node.getGateway().getNodeId());
          member.beginSession(new Session(member, node, transport));
          node.getDecommissionFuture()
              .thenRun(() -> simulation.schedule(Duration.ZERO, () -> retireMember(member)));
        })
        .exceptionally(failure -> {
          environment.halt(failure);
          return null;
        });
  }

  /** Crashes {@code member}, and starts it with an empty disk. */
  void startWipedMember(Member member) {
    member.getMachine().crash();
    member.getMachine().getDisk().wipe();
    member.setDiskLossNanos(simulation.getNanoTime());
    startMember(member);
  }

  /** Returns the node of the last start of {@code member}. */
  StartingNode getStartingNode(Member member) {
    return Objects.requireNonNull(startingNodesByMember.get(member));
  }

  void retireMember(Member member) {
    recorder.traceEvent("node retired", member);
    member.retire();
  }

  /** Returns the members that are not retired. */
  List<Member> listMembers() {
    return members.stream().filter(member -> !member.isRetired()).toList();
  }

  /** Returns the machines through which nodes join: the first ones that still exist. */
  List<Member> listSeedMembers() {
    return listMembers().stream().limit(seedCount).toList();
  }

  List<Session> listSessions() {
    return members.stream().map(Member::getSession).filter(Objects::nonNull).toList();
  }

  /** Returns a random running node, or null if there is none. */
  @Nullable Session pickSession() {
    List<Session> sessions = listSessions();
    return sessions.isEmpty() ? null : Choices.pick(simulation.getRandom(), sessions);
  }

  @Nullable Member findMember(long nodeId) {
    return listMembers().stream()
        .filter(member -> member.getNodeId() == nodeId)
        .findFirst()
        .orElse(null);
  }

  /** Returns whether {@code status} shows exactly the running nodes, with all data replicated. */
  boolean isSettled(ClusterStatus status) {
    List<Member> active = listMembers();
    Set<Long> nodeIds =
        status.nodes().stream().map(node -> node.node().getNodeId()).collect(Collectors.toSet());
    return status.isSettled()
        && nodeIds.size() == active.size()
        && active.stream().allMatch(member -> nodeIds.contains(member.getNodeId()))
        && listSessions().stream().filter(session -> session.getNode().isReady()).count()
            == active.size();
  }

  /** Asks a random node for the status. The result is empty if there is no answer. */
  CompletableFuture<Optional<ClusterStatus>> requestStatus() {
    Session session = pickSession();
    return session == null
        ? CompletableFuture.completedFuture(Optional.empty())
        : session
            .call("status", _ -> session.getNode().getClusterStatus())
            .handle((status, _) -> Optional.ofNullable(status));
  }

  private NodeSettings createSettings(Member member) {
    SimulatedNode machine = member.getMachine();
    List<Peer> seeds =
        Stream.concat(
                IntStream.range(0, absentSeedCount)
                    .mapToObj(
                        index -> new Peer(Peer.ANY_NODE, "absent" + index, machine.getPort())),
                listSeedMembers().stream().map(seed -> seed.getMachine().createPeer(Peer.ANY_NODE)))
            .toList();
    return new NodeSettings(
        machine.getHost(),
        machine.getPort(),
        "",
        member.getZone(),
        seeds,
        isStandalone,
        scenario.memtableBytes(),
        TERM_MEMORY_BYTES,
        termCacheBytes,
        scenario.settings());
  }

  private void endStoppedSessions() {
    members.stream()
        .filter(member -> !member.getMachine().isRunning())
        .toList()
        .forEach(Member::endSession);
    simulation.schedule(SUPERVISION_INTERVAL, this::endStoppedSessions);
  }
}
