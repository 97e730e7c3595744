package org.nunatak.query.distributed;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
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
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.PeerHealth;
import org.nunatak.query.distributed.StageMessages.SessionContext;
import org.nunatak.query.exchange.BlockBuffer;
import org.nunatak.query.execution.Execution;
import org.nunatak.query.stage.ClusterShape;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.Deadline;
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
  private static final long MIN_LOGGED_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** In a larger cluster the log leader neither runs nor coordinates tasks. */
  static final int MAX_NODE_COUNT_WITH_LEADER = 8;

  /** Delegated fragments go to few nodes, because each learns sizes for itself. */
  private static final int DELEGATE_COUNT = 4;

  /** The gathered rows of a fragment. */
  record Result(FragmentReport report, BlockBuffer rows) {}

  private final Gateway gateway;

  private final ScanSamples samples;

  private final NodeDirectory directory;

  private final LongAdder failedAttemptCount = new LongAdder();
  private final Multiset<StageAdaptation> adaptationCounts = ConcurrentHashMultiset.create();

  FragmentRunner(Gateway gateway, ScanSamples samples) {
    this.gateway = gateway;

    this.samples = samples;

    this.directory = new NodeDirectory(gateway.getTransport(), System::nanoTime);
  }

  long getFailedAttemptCount() {
    return failedAttemptCount.sum();
  }

  int getAdaptationCount(StageAdaptation adaptation) {
    return adaptationCounts.count(adaptation);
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
   * @param timeoutListener gets what the oldest open attempt has finished when the deadline passes
   */
  Result runFragment(
      StagedPlan plan,
      SessionContext context,
      Execution execution,
      QueryMemory memory,
      Consumer<FragmentReport> timeoutListener) {
    if (context.isDelegated()) {
      waitForWorkers(plan, execution.getTerms().getDeadline());
    }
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
        },
        run -> timeoutListener.accept(run.reportStages()));
  }

  /**
   * The delegating node has chosen {@code plan} by its own directory. This node polls only while it
   * coordinates, so its directory may be empty or old.
   */
  private void waitForWorkers(StagedPlan plan, Deadline deadline) {
    if (needsCopyHolders(plan)) {
      List<Peer> nodes = listUsableNodes(Set.of());
      refreshDirectory();
      Futures.await(
          directory.pollNodesUntil(
              nodes,
              () ->
                  nodes.stream()
                          .filter(node -> directory.isHolder(node) && !isReserved(node))
                          .count()
                      >= computeMinHolderCount(plan)),
          deadline);
    }
  }

  private boolean needsCopyHolders(StagedPlan plan) {
    return plan.shape().isFullyReplicated() && !isFullyReplicated();
  }

  /** The owners are faster than the few holders that have not refused. */
  private static int computeMinHolderCount(StagedPlan plan) {
    return Math.ceilDiv(plan.shape().nodeCount(), 4);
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
    int pipelineIndex = context.pipelineIndex();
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
        delegates
            ? new DelegatedPlan(
                plan.getPlanner(), pipelineIndex, nodes.indexOf(selectDelegate(plan, workers)))
            : new AdaptivePlan(
                plan.getPlanner(),
                pipelineIndex,
                createPlacer(plan.shape(), nodes, workers, execution),
                () -> adaptationCounts.add(StageAdaptation.REPLANNING)),
        session,
        execution,
        memory,
        PageFetcher.choosePageWordCount(gateway),
        runs -> {
          acceptStages(runs, context);
          logSlowStages(runs, nodes, System.nanoTime() - startNanos);
        });
  }

  private static void logSlowStages(List<StageRun> runs, List<Peer> nodes, long elapsedNanos) {
    if (elapsedNanos < MIN_LOGGED_NANOS) {
      return;
    }
    for (StageRun run : runs) {
      if (run.isStarted()) {
        StageReport report = run.createReport(nodes::get);
        LOGGER.info(
            "stage {} of a distributed query that took {} ms: {}; last node {}",
            run.stageIndex,
            TimeUnit.NANOSECONDS.toMillis(elapsedNanos),
            report.formatReport(),
            report.formatLastNode());
      }
    }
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
    return directory.isReserved(node) || isExcluded(node);
  }

  private boolean isExcluded(Peer node) {
    Peer leader = gateway.getLeaderTracker().getLeader();
    return gateway.getClusterState().isDedicatedNode(node.nodeId())
        || (leader != null
            && leader.nodeId() == node.nodeId()
            && gateway.getClusterState().getNodes().size() > MAX_NODE_COUNT_WITH_LEADER);
  }

  /** Returns those of {@code nodes} that should get tasks, or throws if there are none. */
  private List<Peer> selectWorkers(StagedPlan plan, List<Peer> nodes, Set<Peer> excludedNodes) {
    List<Peer> workers = new ArrayList<>(nodes);
    workers.removeIf(node -> excludedNodes.contains(node) || isReserved(node));
    int minWorkerCount = 1;
    if (needsCopyHolders(plan)) {
      minWorkerCount = computeMinHolderCount(plan);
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
  private Peer selectDelegate(StagedPlan plan, List<Peer> workers) {
    List<Peer> fastWorkers = workers.stream().filter(node -> !isSlow(node)).toList();
    List<Peer> candidates = (fastWorkers.isEmpty() ? workers : fastWorkers).reversed();
    return candidates.get(
        Math.floorMod(
            Arrays.hashCode(plan.description()), Math.min(DELEGATE_COUNT, candidates.size())));
  }

  private boolean isSlow(Peer node) {
    return gateway.getPeerMonitor().getHealth().isSlow(node.nodeId());
  }

  private StagePlacer createPlacer(
      ClusterShape shape, List<Peer> nodes, List<Peer> workers, Execution execution) {
    Map<Long, Integer> indexesByNodeId = new HashMap<>();
    nodes.forEach(node -> indexesByNodeId.put(node.nodeId(), indexesByNodeId.size()));
    // All stages start at one node, so that a small query opens few sessions.
    List<Integer> rotated =
        new ArrayList<>(
            Lists.transform(workers, node -> requireNonNull(indexesByNodeId.get(node.nodeId()))));
    Collections.rotate(rotated, ThreadLocalRandom.current().nextInt());
    BitSet selected = new BitSet();
    rotated.stream()
        .limit(shape.isFullyReplicated() ? MAX_SLICE_NODE_COUNT : workers.size())
        .forEach(selected::set);
    double[] nodeWeights = new double[nodes.size()];
    Arrays.setAll(
        nodeWeights,
        index ->
            selected.get(index)
                ? gateway.getPeerMonitor().getHealth().getSpeed(nodes.get(index).nodeId())
                : isExcluded(nodes.get(index)) || !isReserved(nodes.get(index))
                    ? 0
                    : NodeSelector.RESERVED_WEIGHT);
    return new StagePlacer(
        shape,
        new KeyHolders(
            gateway.getClusterState().getRangeMap(),
            indexesByNodeId,
            shape.isFullyReplicated() ? selected : null),
        new NodeSelector(nodeWeights, selected, rotated.getFirst()),
        execution,
        samples);
  }

  /**
   * The rows hold term IDs of commits that this node may not have applied. If the cluster loses
   * those commits, it mints the IDs again for other terms. See journal/lineage.md.
   */
  private void acceptStages(List<StageRun> runs, SessionContext context) {
    LeaderTracker tracker = gateway.getLeaderTracker();
    tracker.checkSharedHistory(context.senderPoint());
    for (StageRun run : runs) {
      run.streamResults()
          .forEach(result -> result.sourcePoints().forEach(tracker::observeSourcePoint));

      adaptationCounts.addAll(run.listAdaptations());
    }
  }
}
