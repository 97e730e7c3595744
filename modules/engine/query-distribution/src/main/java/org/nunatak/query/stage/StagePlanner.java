package org.nunatak.query.stage;

import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import com.google.common.primitives.Doubles;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.algebra.Costs;
import org.nunatak.query.algebra.LogicalQuery;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.Step;
import org.nunatak.query.operator.HashJoinStep;
import org.nunatak.query.planner.Plan;

/**
 * Divides a plan into stages, and again when finished stages correct its estimates. Other nodes
 * derive the same stages from a {@link FragmentSpec}. See journal/adaptive-stages.md. Thread-safe.
 */
public final class StagePlanner {
  /** The estimated rows of all steps from which stages beat reading from the coordinator. */
  private static final double MIN_REMOTE_WORK = 200_000;

  /** The same for a coordinator that stores all statements. */
  private static final double MIN_LOCAL_WORK = 3_000_000;

  /** The rows that one node processes in the time that one more call per sender adds to a stage. */
  private static final double ROWS_PER_CALL = 40_000;

  /** Gathering a row costs about as much as this many rows of local work, or one of remote work. */
  private static final double GATHER_COST = 2;

  /** Larger results are not gathered first, but stream from the coordinator to the client. */
  private static final double MAX_GATHERED_ROW_COUNT = 20_000_000;

  private static final double MAX_STREAMED_WORK_PER_ROW = 4;

  /**
   * An estimate is wrong if it differs from the rows by this factor, and by {@link
   * #MIN_ERROR_ROW_COUNT}.
   */
  private static final double MIN_ERROR_FACTOR = 3;

  private static final double MIN_ERROR_ROW_COUNT = 50;

  /** A pipeline whose rows the coordinator needs, of which it reads at most {@code rowLimit}. */
  private record Root(Pipeline pipeline, StepSequence stepSequence, long rowLimit, double work) {
    static Root fromPipeline(Pipeline pipeline, long rowLimit) {
      StepSequence stepSequence = StepSequence.fromPipeline(pipeline);
      return new Root(pipeline, stepSequence, rowLimit, stepSequence.estimateWork());
    }
  }

  private final QueryTraits traits;
  private final ClusterShape shape;
  private final long heapByteLimit;
  private final SlotStatistics statistics;
  private final List<Root> roots = new ArrayList<>();
  private final Map<Step, Double> measuredRowCounts = new ConcurrentHashMap<>();
  private final Map<Integer, FragmentPass.Result> resultsByRoot = new ConcurrentHashMap<>();
  private volatile @Nullable Fragment lastDerivedFragment;

  public StagePlanner(
      LogicalQuery query, Plan plan, ClusterShape shape, SlotStatistics statistics) {
    this.statistics = statistics;
    this.traits = new QueryTraits(query, plan.inputs());
    this.shape = shape;
    this.heapByteLimit = plan.inputs().heapByteLimit();
    roots.add(
        Root.fromPipeline(plan.pipeline(), LongMath.saturatedAdd(plan.offset(), plan.limit())));
    for (int index = 0; index < roots.size(); index++) {
      listTables(index, 0).forEach(table -> roots.add(Root.fromPipeline(table, Long.MAX_VALUE)));
    }
  }

  /**
   * Returns false if {@code plan} is too cheap to have a fragment, without inspecting its steps.
   */
  public static boolean isCandidate(Plan plan) {
    return plan.cost()
        >= Costs.SCAN_ROW * (plan.inputs().isLocal() ? MIN_LOCAL_WORK : MIN_REMOTE_WORK);
  }

  /**
   * Returns the best number of receivers for {@code rowCount} rows of work. With n receivers, each
   * has 1/n of the work and each sender makes n calls; the sum is least where the two are equal.
   */
  static int countHashNodes(double rowCount) {
    return (int) Math.max(1, Math.ceil(Math.sqrt(rowCount / ROWS_PER_CALL)));
  }

  /** Returns the indexes of the pipelines whose first part should run on the cluster. */
  public List<Integer> selectPipelines() {
    List<Integer> indexes = new ArrayList<>();
    if (traits.isPortable()) {
      collectPipelines(0, indexes);
    }
    return indexes;
  }

  /** The tables of the hash joins that remain on the coordinator are fragments of their own. */
  private void collectPipelines(int index, List<Integer> indexes) {
    int positionCount = 0;
    if (isDistributionBeneficial(index)) {
      indexes.add(index);
      positionCount = getBestResult(index).positionCount();
    }
    for (Pipeline table : listTables(index, positionCount)) {
      collectPipelines(Lists.transform(roots, Root::pipeline).indexOf(table), indexes);
    }
  }

  private List<Pipeline> listTables(int index, int firstPosition) {
    return roots.get(index).stepSequence().positions().stream()
        .skip(firstPosition)
        .map(StepSequence.Position::getStep)
        .filter(HashJoinStep.class::isInstance)
        .map(join -> join.getChildren().getFirst())
        .toList();
  }

  /** Returns the best fragment for a selected pipeline, by the measurements so far. */
  public Fragment getFragment(int pipelineIndex) {
    return getBestResult(pipelineIndex).fragment();
  }

  /** Returns the fragment that a coordinator has chosen. */
  public Fragment deriveFragment(FragmentSpec spec) {
    Fragment fragment = lastDerivedFragment;
    if (fragment == null || !fragment.spec().equals(spec)) {
      fragment = runPass(spec.pipelineIndex(), spec.options()).fragment();
      lastDerivedFragment = fragment;
    }
    return fragment;
  }

  /**
   * Records the output rows of a finished stage, and returns whether its estimate was wrong. That
   * of a broadcast table also is if the table would now spill.
   */
  public boolean recordRowCount(Stage stage, long rowCount) {
    Step step = stage.estimate().outputStep();
    double estimate = stage.output().getEstimatedRowCount();
    double measured = (double) Math.max(1, rowCount);
    double maxTableRowCount =
        heapByteLimit / JoinCosts.estimateTableBytes(1, stage.output().getFormat().slots().length);
    boolean isWrong =
        Math.max(estimate, measured)
                >= MIN_ERROR_FACTOR * Math.min(estimate, measured) + MIN_ERROR_ROW_COUNT
            || (stage.output().isBroadcast()
                && estimate <= maxTableRowCount
                && measured > maxTableRowCount);
    if (step == null || !isWrong) {
      return false;
    }
    measuredRowCounts.put(step, measured);
    resultsByRoot.clear();
    return true;
  }

  /**
   * Returns the fragment with which an attempt at {@code running} should continue.
   *
   * @param measuredStage the stage whose estimate was wrong, and which cannot tell its own cost
   * @param measuredNanos what it would cost to compute that stage again
   */
  public Fragment replanFragment(
      Fragment running, Predicate<StageKey> isStarted, Stage measuredStage, double measuredNanos) {
    int index = running.spec().pipelineIndex();
    if (shape.isForced()) {
      return getFragment(index);
    }
    return new FragmentSearch(
            options -> runPass(index, options),
            isStarted,
            fragment ->
                Lists.transform(fragment.stages(), Stage::key).contains(measuredStage.key())
                    ? 0
                    : measuredNanos)
        .improveFragment(runPass(index, running.spec().options()))
        .fragment();
  }

  private FragmentPass.Result getBestResult(int index) {
    return resultsByRoot.computeIfAbsent(
        index,
        _ -> {
          FragmentPass.Result greedy = runPass(index, List.of());
          return shape.isForced()
              ? greedy
              : new FragmentSearch(options -> runPass(index, options), _ -> false, _ -> 0)
                  .improveFragment(greedy);
        });
  }

  private FragmentPass.Result runPass(int index, List<Integer> options) {
    Root root = roots.get(index);
    int hashNodeCount =
        shape.basis() == ClusterShape.Basis.ESTIMATES
            ? Math.min(countHashNodes(root.work), shape.nodeCount())
            : shape.nodeCount();
    return new FragmentPass(
            traits,
            new JoinCosts(shape, hashNodeCount, heapByteLimit, statistics),
            measuredRowCounts,
            new FragmentSpec(index, options))
        .planFragment(root.stepSequence, root.rowLimit);
  }

  private boolean isDistributionBeneficial(int index) {
    Root root = roots.get(index);
    if (root.stepSequence.listDivisiblePositions().isEmpty()) {
      return false;
    }
    if (shape.isForced()) {
      return true;
    }
    if (root.stepSequence.stopsEarly(
        root.rowLimit, shape.basis() == ClusterShape.Basis.ESTIMATES)) {
      return false;
    }
    List<Stage> stages = getFragment(index).stages();
    if (stages.size() == 1 && stages.getFirst().isUndivided()) {
      return false;
    }
    double gatheredRowCount = stages.getLast().output().getEstimatedRowCount();
    return gatheredRowCount <= getGatheredRowLimit(root)
        && (shape.basis() == ClusterShape.Basis.OVERRUN
            || (shape.isFullyReplicated()
                ? root.work - GATHER_COST * gatheredRowCount >= MIN_LOCAL_WORK
                : root.work - gatheredRowCount >= MIN_REMOTE_WORK));
  }

  /**
   * Streaming gains nothing if the coordinator must first read a larger input alone, processes many
   * rows for each that it returns, or has already processed many rows without a result. Even then,
   * a product larger than the store streams.
   */
  private double getGatheredRowLimit(Root root) {
    return Doubles.max(
        MAX_GATHERED_ROW_COUNT,
        root.stepSequence.estimateBlockingWork(),
        Math.min(root.work / MAX_STREAMED_WORK_PER_ROW, (double) shape.statementCount()),
        shape.basis() == ClusterShape.Basis.OVERRUN ? (double) shape.statementCount() : 0);
  }
}
