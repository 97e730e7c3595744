package org.nunatak.query.distributed;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.PeerHealth;
import org.nunatak.protocol.RangeMap;
import org.nunatak.query.distributed.StageMessages.SessionContext;
import org.nunatak.query.exchange.BlockBuffer;
import org.nunatak.query.execution.Execution;
import org.nunatak.query.execution.Profile;
import org.nunatak.query.execution.Step;
import org.nunatak.query.stage.ClusterShape;
import org.nunatak.query.stage.Fragment;
import org.nunatak.query.stage.Stage;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.ProgramVersion;
import org.nunatak.runtime.StoreException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Chooses the nodes of a fragment and drives its attempts on the calling thread. Thread-safe. */
final class FragmentRunner {
  /** The nodes of a query on read copies, where each further one only adds calls. */
  static final int MAX_SLICE_NODE_COUNT = 64;

  private static final Logger LOGGER = LoggerFactory.getLogger(FragmentRunner.class);
  private static final int MAX_FAILURE_COUNT = 3;
  private static final long FIRST_POLL_TIMEOUT_MILLIS = 100;

  /** In a larger cluster the log leader neither runs nor coordinates tasks. */
  static final int MAX_NODE_COUNT_WITH_LEADER = 8;

  /** Delegated fragments go to few nodes, because each learns sizes and speeds for itself. */
  private static final int DELEGATE_COUNT = 4;

  /** A fragment for fewer nodes gets random ones, so that concurrent runs of it spread out. */
  private static final int MIN_FIXED_NODE_COUNT = 12;

  /** The rows of a fragment, and a report for each exchange that this node coordinated. */
  record Result(BlockBuffer rows, Map<Step, StageReport> reports) {}

  private final Gateway gateway;
  private final ExchangePacer pacer;
  private final ScanSamples samples;

  private final NodeDirectory directory;
  private final StageHistory history = new StageHistory();
  private final LongAdder failedAttemptCount = new LongAdder();

  FragmentRunner(Gateway gateway, ExchangePacer pacer, ScanSamples samples) {
    this.gateway = gateway;
    this.pacer = pacer;
    this.samples = samples;

    this.directory = new NodeDirectory(gateway.getTransport(), System::nanoTime);
  }

  long getFailedAttemptCount() {
    return failedAttemptCount.sum();
  }

  NodeDirectory getDirectory() {
    return directory;
  }

  /** Returns the directory after a poll, if one is due. It waits briefly for the first. */
  NodeDirectory refreshDirectory() {
    directory
        .pollNodes(listUsableNodes(Set.of()))
        .completeOnTimeout(null, FIRST_POLL_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .join();
    return directory;
  }

  /** Returns whether the range map gives all statements to every node. Read copies do not count. */
  boolean isFullyReplicated() {
    ClusterState state = gateway.getClusterState();
    return Stream.of(Keyspace.SPO, Keyspace.POS)
        .flatMap(keyspace -> state.getRangeMap().getRanges(keyspace).stream())
        .allMatch(range -> range.getFilledReplicas().size() >= state.getNodes().size());
  }

  /**
   * Runs the fragment of {@code context}, or throws the failure of the last attempt.
   *
   * @param memory the account of the returned rows
   */
  Result runFragment(
      StagedPlan plan, SessionContext context, Execution execution, QueryMemory memory) {
    Set<Peer> excludedNodes = new HashSet<>();
    AtomicInteger failureCount = new AtomicInteger();
    long startNanos = System.nanoTime();
    return HedgedAttempts.runAttempts(
        execution.getTerms().getDeadline(),
        () -> createRun(plan, context, execution, memory, excludedNodes, startNanos),
        (run, failure) -> {
          recordFailure(failure);
          if (!isCausedByNode(failure) || failureCount.incrementAndGet() >= MAX_FAILURE_COUNT) {
            return false;
          }
          excludedNodes.addAll(run.findFailedNodes());
          return true;
        });
  }

  private AttemptRun createRun(
      StagedPlan plan,
      SessionContext context,
      Execution execution,
      QueryMemory memory,
      Set<Peer> excludedNodes,
      long startNanos) {
    List<Peer> nodes = listUsableNodes(excludedNodes);
    List<Peer> workers = selectWorkers(plan, nodes, excludedNodes);
    // A profile stays with the node that formats it.
    boolean delegates =
        isReserved(nodes.getFirst()) && !context.isDelegated() && !context.isProfiled();
    SessionContext session =
        context.startAttempt(ThreadLocalRandom.current().nextLong() | 1, delegates);
    Fragment fragment = plan.fragments().get(context.fragmentIndex());
    return new AttemptRun(
        gateway.getTransport(),
        new Participants(
            gateway.getTransport(),
            gateway.getPeerMonitor(),
            System::nanoTime,
            nodes,
            session.sessionId(),
            execution.getTerms().getDeadline().getRemaining(),
            startNanos),
        () ->
            delegates
                ? List.of(StagePlacement.placeOnNode(nodes.indexOf(selectDelegate(plan, workers))))
                : placeStages(plan.shape(), fragment, nodes, workers, execution),
        session,
        execution,
        memory,
        pacer.getPageWordCount(),
        attempt ->
            delegates
                ? Map.of(fragment.stages().getLast().output(), attempt.reportStage(0))
                : recordStages(fragment, attempt, nodes, execution.getProfile()));
  }

  /** Read copies keep few snapshots, so their refusal of an old one is no fault. */
  private void recordFailure(StoreException failure) {
    if (failure.getCode() != StoreException.Code.SNAPSHOT_COLLECTED) {
      failedAttemptCount.increment();
      LOGGER.info(
          "repeating a distributed query after {}: {}", failure.getCode(), failure.getMessage());
    }
  }

  /** A task is cancelled when its lease expires. */
  private static boolean isCausedByNode(StoreException failure) {
    return switch (failure.getCode()) {
      case WRONG_NODE, UNAVAILABLE, TIMEOUT, CANCELLED -> true;
      default -> false;
    };
  }

  /** Returns this node, if it is a member, and then the others with its planner that answer. */
  private List<Peer> listUsableNodes(Set<Peer> excludedNodes) {
    PeerHealth health = gateway.getPeerMonitor().getHealth();
    return gateway.getClusterState().getNodes().stream()
        .filter(node -> node.state() != NodeInfo.State.LOST)
        .filter(node -> isSelf(node.peer()) || ProgramVersion.CURRENT.equals(node.program()))
        .map(NodeInfo::peer)
        .filter(peer ->
            isSelf(peer)
                || (!excludedNodes.contains(peer) && !health.isUnresponsive(peer.nodeId())))
        .sorted(Comparator.comparing(peer -> !isSelf(peer)))
        .toList();
  }

  private boolean isSelf(Peer node) {
    return node.nodeId() == gateway.getNodeId();
  }

  /** Every commit and snapshot waits for the leader, and many wait for a voter or a relay. */
  private boolean isReserved(Peer node) {
    Peer leader = gateway.getLeaderTracker().getLeader();
    return directory.isReserved(node)
        || gateway.getClusterState().isDedicatedVoter(node.nodeId())
        || (leader != null
            && leader.nodeId() == node.nodeId()
            && gateway.getClusterState().getNodes().size() > MAX_NODE_COUNT_WITH_LEADER);
  }

  /** Returns those of {@code nodes} that should get tasks, or throws if there are none. */
  private List<Peer> selectWorkers(StagedPlan plan, List<Peer> nodes, Set<Peer> excludedNodes) {
    List<Peer> workers = new ArrayList<>(nodes);
    workers.removeIf(node -> excludedNodes.contains(node) || isReserved(node));
    int minWorkerCount = 1;
    if (plan.shape().isFullyReplicated() && !isFullyReplicated()) {
      // The owners are faster than the few holders that have not refused.
      minWorkerCount = Math.ceilDiv(plan.shape().nodeCount(), 4);
      workers.removeIf(Predicate.not(refreshDirectory()::isHolder));
    }
    if (workers.size() < minWorkerCount || !isSelf(nodes.getFirst())) {
      throw new StoreException(
          StoreException.Code.UNAVAILABLE,
          "%d of %d reachable nodes can run the stages, expected %d"
              .formatted(workers.size(), nodes.size(), minWorkerCount));
    }
    return workers;
  }

  /** The last nodes to join are the least likely to be log voters. */
  private static Peer selectDelegate(StagedPlan plan, List<Peer> workers) {
    int candidateCount = Math.min(DELEGATE_COUNT, workers.size());
    return workers
        .reversed()
        .get(Math.floorMod(Arrays.hashCode(plan.description()), candidateCount));
  }

  private List<StagePlacement> placeStages(
      ClusterShape shape,
      Fragment fragment,
      List<Peer> nodes,
      List<Peer> workers,
      Execution execution) {
    // All stages start at one node, so that a small query opens few sessions.
    List<Peer> rotated = new ArrayList<>(workers);
    Collections.rotate(rotated, chooseRotation(shape, fragment));
    int firstNode = nodes.indexOf(rotated.getFirst());
    Set<Peer> selected =
        rotated.stream()
            .limit(shape.isFullyReplicated() ? MAX_SLICE_NODE_COUNT : workers.size())
            .collect(Collectors.toSet());
    RangeMap rangeMap = gateway.getClusterState().getRangeMap();
    List<TaskPlacer> placers = new ArrayList<>();
    for (Stage stage : fragment.stages()) {
      NodeSelector selector =
          history.createSelector(stage, nodes, selected::contains, shape.isForced());
      int[] buckets = selector.selectHashBuckets(fragment.hashNodeCount(), firstNode);
      placers.add(
          shape.isFullyReplicated()
              ? new SlicePlacer(
                  stage, nodes.size(), SlicePlacer.roundShares(buckets), execution, samples)
              : new OwnerPlacer(
                  stage, rangeMap, nodes, selector, buckets, execution, samples, shape.isForced()));
    }
    return StagePlacement.placeStages(fragment, placers, nodes.indexOf(workers.getFirst()));
  }

  /** A large fragment gets the same nodes in each run, whose page caches then hold its slices. */
  private static int chooseRotation(ClusterShape shape, Fragment fragment) {
    if (!shape.isFullyReplicated() || fragment.hashNodeCount() < MIN_FIXED_NODE_COUNT) {
      return ThreadLocalRandom.current().nextInt();
    }
    List<Step> steps = fragment.stages().getLast().listSteps();
    return Lists.transform(steps, step -> step.describeStep(Integer::toString)).hashCode();
  }

  private Map<Step, StageReport> recordStages(
      Fragment fragment, FragmentAttempt attempt, List<Peer> nodes, @Nullable Profile profile) {
    Map<Step, StageReport> reports = new HashMap<>();
    for (int index = 0; index < fragment.stages().size(); index++) {
      Stage stage = fragment.stages().get(index);
      history.recordStage(stage, attempt.getTasks(index), nodes);
      reports.put(stage.output(), attempt.reportStage(index));
      if (profile != null) {
        addStepTotals(stage.listSteps(), attempt.getTasks(index), profile);
      }
    }
    return reports;
  }

  private static void addStepTotals(List<Step> steps, StageTasks tasks, Profile profile) {
    for (StageTasks.Output output : tasks.getOutputs()) {
      long[] totals = output.result().stepTotals();
      for (int i = 0; i < steps.size(); i++) {
        profile.getCounters(steps.get(i)).addTotals(totals[2 * i], totals[2 * i + 1]);
      }
    }
  }
}
