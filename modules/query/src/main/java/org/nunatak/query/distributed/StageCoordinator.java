package org.nunatak.query.distributed;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.MapMaker;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.cluster.ClusterState;
import org.nunatak.cluster.Keyspace;
import org.nunatak.cluster.NodeInfo;
import org.nunatak.expression.QueryTerms;
import org.nunatak.gateway.Gateway;
import org.nunatak.query.access.GraphSet;
import org.nunatak.query.access.OverlaySource;
import org.nunatak.query.algebra.LogicalQuery;
import org.nunatak.query.distributed.StageMessages.SessionContext;
import org.nunatak.query.exchange.BlockBuffer;
import org.nunatak.query.exchange.Routing;
import org.nunatak.query.exchange.StageInput;
import org.nunatak.query.execution.Bindings;
import org.nunatak.query.execution.Execution;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.PlanPart;
import org.nunatak.query.execution.Step;
import org.nunatak.query.planner.Plan;
import org.nunatak.query.stage.ClusterShape;
import org.nunatak.query.stage.Fragment;
import org.nunatak.query.stage.Stage;
import org.nunatak.query.stage.StagePlanner;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.StoreException;
import org.nunatak.term.TermBatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the fragments of this node's queries on the cluster. Thread-safe. */
public final class StageCoordinator {
  private static final Logger LOGGER = LoggerFactory.getLogger(StageCoordinator.class);
  private static final int MAX_ATTEMPT_COUNT = 3;
  private static final int MAX_PLAN_COUNT = 1024;

  /** About 40 ms on four cores, which is what the rounds of stages on partitioned data take. */
  private static final double MIN_PARTITIONED_PLAN_COST = 40e6;

  /** A run whose stages processed fewer rows did not need them. */
  private static final long MIN_STAGED_ROW_COUNT = 200_000;

  /** How the last run of a plan differed from its estimates. */
  private enum ObservedSize {
    SMALL,
    OVERRUN
  }

  private final Gateway gateway;
  private final NodeHealth health;
  private final ExchangePacer pacer;
  private final StageHistory history = new StageHistory();
  private final ScanSamples samples = new ScanSamples();
  private final Cache<Plan, StagedPlan> stagedPlans =
      Caffeine.newBuilder().executor(Runnable::run).weakKeys().maximumSize(MAX_PLAN_COUNT).build();
  private final Map<Plan, ObservedSize> sizesByPlan = new MapMaker().weakKeys().makeMap();
  private final LongAdder finishedFragmentCount = new LongAdder();
  private final LongAdder failedAttemptCount = new LongAdder();
  private volatile DistributionMode mode = DistributionMode.AUTO;

  public StageCoordinator(Gateway gateway, ExchangePacer pacer) {
    this.pacer = pacer;
    this.gateway = gateway;
    this.health = new NodeHealth(gateway.getTransport());
  }

  public void setMode(DistributionMode mode) {
    this.mode = mode;
    stagedPlans.invalidateAll();
  }

  /** Returns the number of fragments that have run on the cluster. */
  public long getFinishedFragmentCount() {
    return finishedFragmentCount.sum();
  }

  /** Returns the number of attempts that had to be repeated, on the cluster or on this node. */
  public long getFailedAttemptCount() {
    return failedAttemptCount.sum();
  }

  /**
   * Records that a run of the plan of {@code planned} far exceeded its estimates, and returns
   * whether the plan now has stages. It keeps them until a run proves small.
   */
  public boolean recordOverrun(PlannedQuery planned) {
    if (isFullyReplicated()) {
      return false;
    }
    if (!sizesByPlan.remove(planned.plan(), ObservedSize.SMALL)
        || planStages(planned).fragments().isEmpty()) {
      sizesByPlan.put(planned.plan(), ObservedSize.OVERRUN);
    }
    return !planStages(planned).fragments().isEmpty();
  }

  /** Lets the estimates decide again for a plan that has returned rows from a large run. */
  public void recordLargeRun(Plan plan) {
    sizesByPlan.remove(plan, ObservedSize.SMALL);
  }

  /**
   * Returns whether {@code plan}, which is for a node that has all statements, is so costly that it
   * should be planned again for stages on the owners, which each have only a part.
   */
  public boolean needsPartitionedPlan(Plan plan) {
    return plan.inputs().isLocal()
        && plan.cost() >= MIN_PARTITIONED_PLAN_COST
        && !isFullyReplicated();
  }

  /** Returns whether the range map gives all statements to every node. Read copies do not count. */
  private boolean isFullyReplicated() {
    ClusterState state = gateway.getClusterState();
    return Stream.of(Keyspace.SPO, Keyspace.POS)
        .flatMap(keyspace -> state.getRangeMap().getRanges(keyspace).stream())
        .allMatch(range -> range.getFilledReplicas().size() >= state.getNodes().size());
  }

  private boolean isCandidate(Plan plan) {
    return StagePlanner.isCandidate(plan) && (!plan.inputs().isLocal() || isFullyReplicated());
  }

  /** Further processes on one machine add no cores. */
  private static boolean isOnOneMachine(List<NodeInfo> nodes) {
    return nodes.stream().map(node -> node.peer().host()).distinct().count() == 1;
  }

  /** Returns the fragments of the plan that should run on the cluster, which may be none. */
  public StagedPlan planStages(PlannedQuery planned) {
    Plan plan = planned.plan();
    boolean isForced = mode == DistributionMode.ALWAYS;
    ObservedSize size = sizesByPlan.get(plan);
    boolean isOverrun = size == ObservedSize.OVERRUN;
    if (mode == DistributionMode.NEVER
        || plan.size().isOversized()
        || !(isForced || isOverrun || (size == null && isCandidate(plan)))
        || planned.bindings().source() instanceof OverlaySource) {
      return StagedPlan.NONE;
    }
    LogicalQuery query = planned.query();
    List<NodeInfo> nodes = gateway.getClusterState().getNodes();
    if (!isForced && planned.bindings().source().isLocal() && isOnOneMachine(nodes)) {
      return StagedPlan.NONE;
    }
    ClusterShape shape =
        new ClusterShape(
            nodes.size(),
            samples.getStatementCount(planned.bindings().source()),
            isFullyReplicated(),
            isForced
                ? ClusterShape.Basis.FORCED
                : isOverrun ? ClusterShape.Basis.OVERRUN : ClusterShape.Basis.ESTIMATES);
    StagedPlan staged = stagedPlans.getIfPresent(plan);
    if (staged == null || !staged.shape().equals(shape)) {
      List<Fragment> fragments = StagePlanner.planFragments(query, plan, shape);
      PlanDescription description =
          fragments.isEmpty()
              ? null
              : PlanDescription.describePlan(planned.algebra(), query, plan, shape, fragments);
      staged =
          new StagedPlan(
              description == null ? List.of() : fragments,
              query.symbols().getSlotCount(),
              plan.batchRowLimit(),
              shape,
              description == null ? new byte[0] : PlanDescription.CODEC.encode(description));
      stagedPlans.put(plan, staged);
    }
    return staged;
  }

  /**
   * Runs the fragments {@code plan} of {@code original} and makes {@code execution} continue from
   * their rows. It runs a fragment that keeps failing as it would without stages.
   *
   * @return a report for each exchange
   */
  public Map<Step, StageReport> runFragments(
      Plan original, StagedPlan plan, long snapshot, Execution execution) {
    Map<Step, StageReport> reports = new HashMap<>();
    Map<Step, Pipeline> substitutes = new HashMap<>();
    for (int index = 0; index < plan.fragments().size(); index++) {
      Fragment fragment = plan.fragments().get(index);
      if (runFragment(plan, index, snapshot, execution, reports)) {
        substitutes.put(fragment.replacedStep(), fragment.remainder());
      }
    }
    if (!reports.isEmpty()
        && !plan.shape().isFullyReplicated()
        && reports.values().stream().mapToLong(StageReport::processedRowCount).sum()
            < MIN_STAGED_ROW_COUNT) {
      sizesByPlan.put(original, ObservedSize.SMALL);
    }
    execution.setPlanPart(new PlanPart(substitutes, Map.of(), Map.of(), Set.of(), false));
    return reports;
  }

  private boolean runFragment(
      StagedPlan plan,
      int index,
      long snapshot,
      Execution execution,
      Map<Step, StageReport> reports) {
    Fragment fragment = plan.fragments().get(index);
    Set<Peer> excludedNodes = new HashSet<>();
    long startNanos = System.nanoTime();
    for (int attemptCount = 0; attemptCount < MAX_ATTEMPT_COUNT; attemptCount++) {
      ClusterState state = gateway.getClusterState();
      List<Peer> nodes = listUsableNodes(state, excludedNodes);
      if (nodes.isEmpty() || nodes.getFirst().nodeId() != gateway.getNodeId()) {
        return false;
      }
      Function<Stage, TaskPlacer> placerFactory =
          stage ->
              new TaskPlacer(
                  state.getRangeMap(),
                  nodes,
                  history.createSelector(stage, nodes, plan.shape().isForced()),
                  fragment.hashNodeCount(),
                  execution.getBindings(),
                  samples,
                  plan.shape().isForced());
      SessionContext context = createContext(plan, index, snapshot, execution);
      BlockBuffer rows = new BlockBuffer(execution.getMemory());
      try (Participants participants =
          new Participants(
              gateway.getTransport(),
              health,
              nodes,
              context.sessionId(),
              execution.getTerms().getDeadline(),
              startNanos)) {
        try {
          reports.putAll(
              new FragmentAttempt(
                      fragment, participants, placerFactory, history, pacer, context, execution)
                  .runFragment(rows));
          fragment
              .stages()
              .getLast()
              .output()
              .setInput(
                  execution,
                  new StageInput(rows.openPages(), rows.getRowCount(), Routing.fromNodes(0)));
          finishedFragmentCount.increment();
          return true;
        } catch (StoreException failure) {
          rows.close();
          execution.getTerms().getDeadline().checkActive();
          failedAttemptCount.increment();

          LOGGER.info(
              "repeating a distributed query after {}: {}",
              failure.getCode(),
              failure.getMessage());
          if (!isCausedByNode(failure)) {
            return false;
          }
          excludedNodes.addAll(participants.findFailedNodes());
        }
      }
    }
    return false;
  }

  /** A task is cancelled when its lease expires. */
  private static boolean isCausedByNode(StoreException failure) {
    return switch (failure.getCode()) {
      case WRONG_NODE, UNAVAILABLE, TIMEOUT, CANCELLED -> true;
      default -> false;
    };
  }

  /** Returns this node, unless it is excluded, and then the others. */
  private List<Peer> listUsableNodes(ClusterState state, Set<Peer> excludedNodes) {
    return state.getNodes().stream()
        .filter(node -> node.state() != NodeInfo.State.LOST)
        .map(NodeInfo::peer)
        .filter(peer -> !excludedNodes.contains(peer) && !health.isSilent(peer))
        .sorted(Comparator.comparing(peer -> peer.nodeId() != gateway.getNodeId()))
        .toList();
  }

  private static SessionContext createContext(
      StagedPlan plan, int fragmentIndex, long snapshot, Execution execution) {
    Bindings bindings = execution.getBindings();
    return new SessionContext(
        ThreadLocalRandom.current().nextLong() | 1,
        plan.description(),
        fragmentIndex,
        snapshot,
        bindings.terms().getTerms(bindings.constants(), bindings.constants().length),
        decodeGraphs(bindings.terms(), bindings.defaultGraphs()),
        decodeGraphs(bindings.terms(), bindings.namedGraphs()),
        bindings.textCandidates(),
        execution.getProfile() != null);
  }

  private static @Nullable TermBatch decodeGraphs(QueryTerms terms, GraphSet graphs) {
    long[] ids = graphs.graphIds();
    return ids == null ? null : terms.getTerms(ids, ids.length);
  }
}
