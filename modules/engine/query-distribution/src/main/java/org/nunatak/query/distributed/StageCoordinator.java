package org.nunatak.query.distributed;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.MapMaker;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.QueryTerms;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.query.access.GraphSet;
import org.nunatak.query.access.OverlaySource;
import org.nunatak.query.algebra.LogicalQuery;
import org.nunatak.query.distributed.StageMessages.SessionContext;
import org.nunatak.query.exchange.BlockBuffer;
import org.nunatak.query.exchange.KeyShare;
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
import org.nunatak.query.stage.StagePlanner;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.AccountedCache;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.term.TermBatch;

/** Runs the fragments of this node's queries on the cluster. Thread-safe. */
public final class StageCoordinator {

  private static final int HEAP_BYTES_PER_PLAN_BYTE = 128;

  /** About 40 ms on four cores, which is what the rounds of stages on partitioned data take. */
  private static final double MIN_PARTITIONED_PLAN_NANOS = 160e6;

  /** The same for stages on read copies, which usually take one round. */
  private static final double MIN_SLICED_PLAN_NANOS = 40e6;

  /** A run whose stages processed fewer rows did not need them. */
  private static final long MIN_STAGED_ROW_COUNT = 200_000;

  /** How the last run of a plan differed from its estimates. */
  private enum ObservedSize {
    SMALL,
    OVERRUN
  }

  private final Gateway gateway;
  private final FragmentRunner runner;
  private final ScanSamples samples;
  private final AccountedCache<Plan, StagedPlan> ownerPlans;
  private final AccountedCache<Plan, StagedPlan> slicedPlans;
  private final Map<Plan, ObservedSize> sizesByPlan = new MapMaker().weakKeys().makeMap();
  private final LongAdder finishedFragmentCount = new LongAdder();
  private final LongAdder slicedFragmentCount = new LongAdder();
  private final LongAdder failedFragmentCount = new LongAdder();

  private volatile DistributionMode mode = DistributionMode.AUTO;

  public StageCoordinator(Gateway gateway) {
    this.gateway = gateway;
    this.samples = new ScanSamples(gateway.getMemory());
    this.ownerPlans = createPlanCache(gateway.getMemory());
    this.slicedPlans = createPlanCache(gateway.getMemory());
    this.runner = new FragmentRunner(gateway, samples);
  }

  private static AccountedCache<Plan, StagedPlan> createPlanCache(NodeMemory memory) {
    return new AccountedCache<>(
        memory,
        "stage plans",
        memory.getHeapBytes() / HEAP_BYTES_PER_PLAN_BYTE,
        (_, staged) -> staged.estimateRetainedBytes(),
        Caffeine.newBuilder().weakKeys());
  }

  FragmentRunner getRunner() {
    return runner;
  }

  /** Returns whether so many nodes were last known to have all statements that stages use those. */
  public boolean hasCopyHolders() {
    return runner.getDirectory().hasRequiredHolders();
  }

  public void setMode(DistributionMode mode) {
    this.mode = mode;
    ownerPlans.removeAllValues();
    slicedPlans.removeAllValues();
  }

  /** Returns the number of fragments that have run on the cluster. */
  public long getFinishedFragmentCount() {
    return finishedFragmentCount.sum();
  }

  /** Returns how many of the finished fragments ran on nodes that have all statements. */
  public long getSlicedFragmentCount() {
    return slicedFragmentCount.sum();
  }

  /** Returns the number of fragments that ran without stages after these had failed. */
  public long getFailedFragmentCount() {
    return failedFragmentCount.sum();
  }

  /**
   * Returns the number of finished stages that this node has coordinated with {@code adaptation}.
   */
  public long getAdaptationCount(StageAdaptation adaptation) {
    return runner.getAdaptationCount(adaptation);
  }

  /** Returns the number of attempts that had to be repeated, on the cluster or on this node. */
  public long getFailedAttemptCount() {
    return runner.getFailedAttemptCount();
  }

  /**
   * Records that a run of the plan of {@code planned} far exceeded its estimates, and returns
   * whether the plan now has stages. It keeps them until a run proves small.
   */
  public boolean recordOverrun(PlannedQuery planned) {
    if (runner.isFullyReplicated()) {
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
   * should be planned again in a join order that suits stages.
   */
  public boolean needsPartitionedPlan(Plan plan) {
    return plan.inputs().isLocal()
        && plan.cost() >= MIN_SLICED_PLAN_NANOS
        && mode != DistributionMode.NEVER
        && !runner.isFullyReplicated()
        && (plan.cost() >= MIN_PARTITIONED_PLAN_NANOS
            || runner.refreshDirectory().hasRequiredHolders());
  }

  private boolean isCandidate(Plan plan) {
    return StagePlanner.isCandidate(plan)
        && (!plan.inputs().isLocal() || runner.isFullyReplicated());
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
    List<NodeInfo> nodes = gateway.getClusterState().getNodes();
    if (!isForced && planned.bindings().source().isLocal() && isOnOneMachine(nodes)) {
      return StagedPlan.NONE;
    }
    ClusterShape.Basis basis =
        isForced
            ? ClusterShape.Basis.FORCED
            : isOverrun ? ClusterShape.Basis.OVERRUN : ClusterShape.Basis.ESTIMATES;
    if (runner.isFullyReplicated()) {
      return getStagedPlan(planned, basis, true);
    }
    if ((isForced || isOverrun || plan.cost() >= MIN_SLICED_PLAN_NANOS)
        && runner.refreshDirectory().hasRequiredHolders()) {
      StagedPlan sliced = getStagedPlan(planned, basis, true);
      if (!sliced.fragments().isEmpty() || planned.bindings().source().isLocal()) {
        return sliced;
      }
    }
    return getStagedPlan(planned, basis, false);
  }

  /** Planning measures ranges that the query may not read. If one is down, it has no stages. */
  private StagedPlan getStagedPlan(
      PlannedQuery planned, ClusterShape.Basis basis, boolean isFullyReplicated) {
    // A read of such a range fails only after seconds, or waits for a paused node.
    if (!planned.bindings().source().isLocal() && hasSuspectedSubjectRange()) {
      return StagedPlan.NONE;
    }
    try {
      return findOrCreateStagedPlan(planned, basis, isFullyReplicated);
    } catch (StoreException failure) {
      if (failure.getCode() != StoreException.Code.UNAVAILABLE) {
        throw failure;
      }
      return StagedPlan.NONE;
    }
  }

  /** Returns whether the leader misses all replicas of a range of SPO. */
  private boolean hasSuspectedSubjectRange() {
    return gateway.getClusterState().getRangeMap().getRanges(Keyspace.SPO).stream()
        .anyMatch(range ->
            range.getFilledReplicas().stream().allMatch(gateway.getLeaderTracker()::isSuspected));
  }

  private StagedPlan findOrCreateStagedPlan(
      PlannedQuery planned, ClusterShape.Basis basis, boolean isFullyReplicated) {
    Plan plan = planned.plan();
    LogicalQuery query = planned.query();
    int nodeCount = gateway.getClusterState().getNodes().size();
    ClusterShape shape =
        new ClusterShape(
            isFullyReplicated
                ? Math.min(nodeCount, FragmentRunner.MAX_SLICE_NODE_COUNT)
                : nodeCount,
            samples.getStatementCount(planned.bindings().source()),
            isFullyReplicated,
            basis);
    AccountedCache<Plan, StagedPlan> stagedPlans = isFullyReplicated ? slicedPlans : ownerPlans;
    StagedPlan staged = stagedPlans.findValue(plan);
    if (staged == null || !staged.shape().equals(shape)) {
      StagePlanner planner =
          new StagePlanner(
              query,
              plan,
              shape,
              SlotSampler.sampleSlots(
                  planned, shape, gateway.getClusterState().getRangeMap(), samples));
      List<Integer> pipelineIndexes = planner.selectPipelines();
      PlanDescription description =
          pipelineIndexes.isEmpty()
              ? null
              : PlanDescription.describePlan(planned.algebra(), query, plan, shape);
      staged =
          new StagedPlan(
              description == null ? null : planner,
              description == null ? List.of() : pipelineIndexes,
              query.symbols().getSlotCount(),
              plan.batchRowLimit(),
              shape,
              description == null ? new byte[0] : PlanDescription.CODEC.encode(description),
              plan.size().planBytes());
      stagedPlans.putValue(plan, staged);
    }
    return staged;
  }

  /**
   * Runs the fragments {@code plan} of {@code planned} and makes {@code execution} continue from
   * their rows. If one fails on read copies, all run on the owners. A fragment that fails there too
   * runs as it would without stages.
   *
   * @param reports receives the finished fragments, and after a timeout also the running one
   */
  public void runFragments(
      PlannedQuery planned,
      StagedPlan plan,
      long snapshot,
      Execution execution,
      List<FragmentReport> reports) {
    reports.clear();
    List<Fragment> finished = new ArrayList<>();
    List<BlockBuffer> finishedRows = new ArrayList<>();

    for (int index : plan.pipelineIndexes()) {
      // After a wrong estimate, a fragment can include a join that was left to the coordinator.
      Step firstStep = plan.getPlanner().getFragment(index).replacedStep();
      if (finished.stream()
          .flatMap(earlier -> earlier.stages().stream())
          .anyMatch(stage -> stage.listSteps().contains(firstStep))) {
        continue;
      }
      SessionContext context = createContext(plan, index, snapshot, execution);
      FragmentRunner.Result result;
      try {
        result = runner.runFragment(plan, context, execution, execution.getMemory(), reports::add);
      } catch (StoreException _) {
        execution.getTerms().getDeadline().checkActive();
        if (plan.shape().isFullyReplicated() && !runner.isFullyReplicated()) {
          finishedRows.forEach(BlockBuffer::close);
          StagedPlan onOwners = getStagedPlan(planned, plan.shape().basis(), false);
          runFragments(planned, onOwners, snapshot, execution, reports);
          return;
        }
        failedFragmentCount.increment();
        continue;
      }
      Fragment fragment = result.report().fragment();
      BlockBuffer rows = result.rows();
      StageInput input =
          new StageInput(
              rows.openPages(), rows.getRowCount(), Routing.fromPartitions(0), KeyShare.ALL);
      fragment.stages().getLast().output().setInput(execution, () -> input);
      finishedFragmentCount.increment();
      if (plan.shape().isFullyReplicated()) {
        slicedFragmentCount.increment();
      }
      finished.add(fragment);
      finishedRows.add(rows);
      reports.add(result.report());
    }
    if (!reports.isEmpty()
        && reports.stream().mapToLong(FragmentReport::countProcessedRows).sum()
            < MIN_STAGED_ROW_COUNT
        && !runner.isFullyReplicated()) {
      sizesByPlan.put(planned.plan(), ObservedSize.SMALL);
    }
    Map<Step, Pipeline> substitutes =
        finished.stream().collect(Collectors.toMap(Fragment::replacedStep, Fragment::remainder));
    execution.setPlanPart(new PlanPart(substitutes, Map.of(), Map.of(), Set.of(), false));
  }

  /** Each attempt sets its own session ID. */
  private SessionContext createContext(
      StagedPlan plan, int pipelineIndex, long snapshot, Execution execution) {
    Bindings bindings = execution.getBindings();
    return new SessionContext(
        0,
        bindings.terms().getDeadline().getMemory().getUser().getName(),
        plan.description(),
        pipelineIndex,
        gateway.getLeaderTracker().getKnownPoint(snapshot),
        snapshot,
        bindings.terms().getTerms(bindings.constants(), bindings.constants().length),
        decodeGraphs(bindings.terms(), bindings.defaultGraphs()),
        decodeGraphs(bindings.terms(), bindings.namedGraphs()),
        bindings.readableGraphs(),
        bindings.textCandidates(),
        execution.getProfile() != null,
        false);
  }

  private static @Nullable TermBatch decodeGraphs(QueryTerms terms, GraphSet graphs) {
    long[] ids = graphs.graphIds();
    return ids == null ? null : terms.getTerms(ids, ids.length);
  }
}
