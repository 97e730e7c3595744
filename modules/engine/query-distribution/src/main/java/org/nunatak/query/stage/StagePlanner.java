package org.nunatak.query.stage;

import com.google.common.math.LongMath;
import com.google.common.primitives.Doubles;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.algebra.Costs;
import org.nunatak.query.algebra.LogicalQuery;
import org.nunatak.query.exchange.Exchange;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.Step;
import org.nunatak.query.operator.HashJoinStep;
import org.nunatak.query.planner.Plan;

/**
 * Divides a plan into stages. The result depends only on the arguments, so all nodes agree on it.
 * See journal/distributed-joins.md.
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

  private final QueryTraits traits;
  private final ClusterShape shape;

  private final double work;
  private final int hashNodeCount;
  private final JoinPlacer joins;
  private final List<Stage> stages = new ArrayList<>();

  private StagePlanner(QueryTraits traits, ClusterShape shape, double work) {
    this.traits = traits;
    this.shape = shape;

    this.work = work;
    this.hashNodeCount =
        shape.basis() == ClusterShape.Basis.ESTIMATES
            ? Math.min(countHashNodes(work), shape.nodeCount())
            : shape.nodeCount();
    this.joins = new JoinPlacer(traits, shape, hashNodeCount, this::planTable);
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
  public static int countHashNodes(double rowCount) {
    return (int) Math.max(1, Math.ceil(Math.sqrt(rowCount / ROWS_PER_CALL)));
  }

  /** Returns the independent parts of {@code plan} that should run on the cluster. */
  public static List<Fragment> planFragments(LogicalQuery query, Plan plan, ClusterShape shape) {
    QueryTraits traits = new QueryTraits(query, plan.inputs());
    List<Fragment> fragments = new ArrayList<>();
    if (traits.isPortable()) {
      collectFragments(
          plan.pipeline(),
          LongMath.saturatedAdd(plan.offset(), plan.limit()),
          work -> new StagePlanner(traits, shape, work),
          fragments);
    }
    return fragments;
  }

  /** The tables of the hash joins that remain on the coordinator are fragments of their own. */
  private static void collectFragments(
      Pipeline pipeline,
      long rowLimit,
      Function<Double, StagePlanner> factory,
      List<Fragment> fragments) {
    StepSequence stepSequence = StepSequence.fromPipeline(pipeline);
    List<StepSequence.Position> positions = stepSequence.positions();
    int length =
        positions.isEmpty()
            ? 0
            : factory
                .apply(stepSequence.estimateWork())
                .planFragment(stepSequence, rowLimit, fragments);
    for (StepSequence.Position position : positions.subList(length, positions.size())) {
      if (position.getStep() instanceof HashJoinStep join) {
        collectFragments(join.getChildren().getFirst(), Long.MAX_VALUE, factory, fragments);
      }
    }
  }

  /**
   * Adds a fragment if one is expected to save time, and returns the number of positions of {@code
   * stepSequence} that it runs.
   */
  private int planFragment(StepSequence stepSequence, long rowLimit, List<Fragment> fragments) {
    List<StepSequence.Position> positions = stepSequence.positions();
    StageBuilder builder = createBuilder(stepSequence, null);
    ModifierPlacer modifiers = new ModifierPlacer(shape, builder);
    List<StepSequence.Position> divisible =
        positions.stream()
            .takeWhile(
                position -> position.isModifier() || !Steps.needsSingleNode(position.getStep()))
            .toList();
    if (divisible.isEmpty()) {
      return 0;
    }
    int length = addPositions(divisible, 0, builder, modifiers);
    if (!shape.isForced()
        && (stepSequence.stopsEarly(rowLimit, shape.basis() == ClusterShape.Basis.ESTIMATES)
            || !isDistributionBeneficial(builder, stepSequence))) {
      return 0;
    }
    builder.addExchange(
        new Exchange.Gather(), length == positions.size() ? rowLimit : Long.MAX_VALUE);
    if (length < divisible.size() && modifiers.hasPartialGroups()) {
      modifiers.finishModifier(positions.get(length++).getStep());
    }
    StepSequence.Position last = positions.get(length - 1);
    List<Step> steps = last.pipeline().steps();
    fragments.add(
        new Fragment(
            List.copyOf(stages),
            hashNodeCount,
            steps.getFirst(),
            builder.buildPipeline(steps.subList(last.index() + 1, steps.size()))));
    return length;
  }

  private boolean isDistributionBeneficial(StageBuilder builder, StepSequence stepSequence) {
    double gatheredRowCount = builder.getRowCount();
    if (stages.isEmpty() && builder.isUndivided()) {
      return false;
    }
    return gatheredRowCount <= getGatheredRowLimit(stepSequence)
        && (shape.basis() == ClusterShape.Basis.OVERRUN
            || (shape.isFullyReplicated()
                ? work - GATHER_COST * gatheredRowCount >= MIN_LOCAL_WORK
                : work - gatheredRowCount >= MIN_REMOTE_WORK));
  }

  /**
   * Streaming gains nothing if the coordinator must first read a larger input alone, or has already
   * processed many rows without a result. Even then, a product larger than the store streams.
   */
  private double getGatheredRowLimit(StepSequence stepSequence) {
    return Doubles.max(
        MAX_GATHERED_ROW_COUNT,
        stepSequence.estimateBlockingWork(),
        shape.basis() == ClusterShape.Basis.OVERRUN ? (double) shape.statementCount() : 0);
  }

  /**
   * Plans all of {@code pipeline}; a modifier that needs all rows on one node gets a stage there.
   */
  private StageBuilder planTable(Pipeline pipeline, @Nullable Exchange requestedScan) {
    StepSequence stepSequence = StepSequence.fromPipeline(pipeline);
    List<StepSequence.Position> positions = stepSequence.positions();
    StageBuilder builder = createBuilder(stepSequence, requestedScan);
    ModifierPlacer modifiers = new ModifierPlacer(shape, builder);
    for (int index = addPositions(positions, 0, builder, modifiers);
        index < positions.size();
        index = addPositions(positions, index + 1, builder, modifiers)) {
      if (!builder.isUndivided()) {
        builder.addExchange(new Exchange.Gather(), Long.MAX_VALUE);
      }
      modifiers.finishModifier(positions.get(index).getStep());
    }
    return builder;
  }

  /**
   * Returns the index of the first modifier from {@code start} on that needs gathered rows, or the
   * end.
   */
  private int addPositions(
      List<StepSequence.Position> positions,
      int start,
      StageBuilder builder,
      ModifierPlacer modifiers) {
    int index = start;
    while (index < positions.size()) {
      StepSequence.Position position = positions.get(index);
      if (position.isModifier() && !modifiers.startModifier(position.getStep())) {
        return index;
      }
      boolean hasAddedFilter =
          !position.isModifier()
              && joins.addStep(builder, position.getStep(), position.findNextFilter());
      index += hasAddedFilter ? 2 : 1;
    }
    return positions.size();
  }

  private StageBuilder createBuilder(StepSequence stepSequence, @Nullable Exchange requestedScan) {
    return new StageBuilder(
        traits,
        stages,
        stepSequence.positions().isEmpty()
            ? List.of()
            : Steps.findScans(stepSequence.positions().getFirst().getStep()),
        requestedScan);
  }
}
