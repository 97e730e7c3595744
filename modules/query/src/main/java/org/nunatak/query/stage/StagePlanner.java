package org.nunatak.query.stage;

import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.algebra.LogicalQuery;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.exchange.Exchange;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.Step;
import org.nunatak.query.operator.DistinctStep;
import org.nunatak.query.operator.HashJoinStep;
import org.nunatak.query.operator.LookupStep;
import org.nunatak.query.operator.group.GroupPhase;
import org.nunatak.query.operator.group.GroupStep;
import org.nunatak.query.operator.sort.SliceStep;
import org.nunatak.query.planner.Plan;
import org.nunatak.query.table.SlotSet;

/**
 * Divides a plan into stages. It follows the spine of the plan: the steps through which the rows of
 * the first scan flow. Before each join it either sends the rows to the replicas of their keys, or
 * leaves them where they are, so that each node fetches the pattern. The result depends only on the
 * arguments, so all nodes agree on it. See journal/distributed-joins.md.
 */
public final class StagePlanner {
  /** The estimated rows of all steps from which stages beat reading from the coordinator. */
  private static final double MIN_REMOTE_WORK = 200_000;

  /** The same for a coordinator that stores all statements. */
  private static final double MIN_LOCAL_WORK = 4_000_000;

  /** Gathering a row costs about as much as this many rows of local work. */
  private static final double GATHER_COST = 4;

  /** Larger results are not gathered first, but stream from the coordinator to the client. */
  private static final double MAX_GATHERED_ROW_COUNT = 20_000_000;

  /** Fewer rows are not worth the two round trips of an exchange. */
  private static final double MIN_EXCHANGED_ROW_COUNT = 20_000;

  /** The rows that the replicas of a pattern can send in the time of those round trips. */
  private static final double FREE_BROADCAST_ROW_COUNT = 2_000_000;

  /** An exchanged row costs as much as this many broadcast ones, but all nodes share that cost. */
  private static final double EXCHANGE_COST = 25;

  private static final double MAX_BROADCAST_SHARE = 0.25;

  /** The rows that one node of a hash exchange gets at least. */
  private static final double MIN_HASHED_ROW_COUNT = 30_000;

  /** The step {@code index} of {@code pipeline}. */
  private record Position(Pipeline pipeline, int index) {
    Step getStep() {
      return pipeline.steps().get(index);
    }
  }

  private final QueryTraits traits;
  private final ClusterShape shape;
  private final boolean isLocal;
  private final List<Fragment> fragments = new ArrayList<>();

  private StagePlanner(QueryTraits traits, ClusterShape shape, boolean isLocal) {
    this.traits = traits;
    this.shape = shape;
    this.isLocal = isLocal && !shape.isForced();
  }

  /**
   * Returns false if {@code plan} is too cheap to have a fragment, without inspecting its steps.
   */
  public static boolean isCandidate(Plan plan) {
    return plan.cost() >= (plan.inputs().isLocal() ? MIN_LOCAL_WORK : MIN_REMOTE_WORK);
  }

  /** Returns the independent parts of {@code plan} that should run on the cluster. */
  public static List<Fragment> planFragments(LogicalQuery query, Plan plan, ClusterShape shape) {
    StagePlanner planner =
        new StagePlanner(new QueryTraits(query, plan.inputs()), shape, plan.inputs().isLocal());
    if (planner.traits.isPortable()) {
      planner.planPipeline(plan.pipeline(), LongMath.saturatedAdd(plan.offset(), plan.limit()));
    }
    return planner.fragments;
  }

  private void planPipeline(Pipeline pipeline, long rowLimit) {
    List<Position> spine = new ArrayList<>();
    collectSpine(pipeline, spine);
    int remainderStart = spine.isEmpty() ? 0 : planSpine(spine, rowLimit);
    for (Position position : spine.subList(remainderStart, spine.size())) {
      if (position.getStep() instanceof HashJoinStep join) {
        planPipeline(join.getChildren().getFirst(), Long.MAX_VALUE);
      }
    }
  }

  private static void collectSpine(Pipeline pipeline, List<Position> spine) {
    List<Step> steps = pipeline.steps();
    if (!steps.isEmpty() && Steps.isModifier(steps.getFirst())) {
      collectSpine(steps.getFirst().getChildren().getFirst(), spine);
    }
    IntStream.range(0, steps.size()).forEach(index -> spine.add(new Position(pipeline, index)));
  }

  /** Adds a fragment if one pays, and returns the number of steps of {@code spine} that it runs. */
  private int planSpine(List<Position> spine, long rowLimit) {
    StageBuilder builder = new StageBuilder(traits, spine.getFirst().getStep());
    double work = 0;
    int length = 0;
    Step lastStep = null;
    for (Position position : spine) {
      Step step = position.getStep();
      boolean isModifier = position.index() == 0 && Steps.isModifier(step);
      if (!(isModifier ? addModifier(builder, step) : addStep(builder, step))) {
        lastStep = isModifier ? step : null;
        break;
      }
      work += isModifier || isLocal ? step.getEstimatedRowCount() : Steps.estimateWork(step);
      length++;
    }
    boolean isMerged = lastStep instanceof GroupStep group && addPartialGroup(builder, group);
    if (length == 0
        || !(shape.isForced() || (paysOff(builder, work) && !stopsEarly(spine, rowLimit)))) {
      return 0;
    }
    builder.addExchange(new Exchange.Gather(), length == spine.size() ? rowLimit : Long.MAX_VALUE);
    if (isMerged) {
      addGroupPhase(builder, (GroupStep) spine.get(length++).getStep(), GroupPhase.MERGE);
    }
    Position last = spine.get(length - 1);
    List<Step> steps = last.pipeline().steps();
    fragments.add(
        new Fragment(
            builder.getStages(),
            steps.getFirst(),
            builder.buildPipeline(steps.subList(last.index() + 1, steps.size()))));
    return length;
  }

  private boolean paysOff(StageBuilder builder, double work) {
    double gatheredRowCount = builder.getRowCount();
    return !builder.isUndivided()
        && gatheredRowCount <= MAX_GATHERED_ROW_COUNT
        && (isLocal
            ? work - GATHER_COST * gatheredRowCount >= MIN_LOCAL_WORK
            : work - gatheredRowCount >= MIN_REMOTE_WORK);
  }

  /** Stages run to their end, whereas one pipeline stops as soon as a LIMIT has its rows. */
  private static boolean stopsEarly(List<Position> spine, long rowLimit) {
    double rowCount = 1;
    for (Position position : spine) {
      Step step = position.getStep();
      if (step instanceof GroupStep) {
        return false;
      }
      if (step instanceof SliceStep slice) {
        return slice.getSlice().keys().isEmpty() && getEndIndex(slice.getSlice()) < rowCount;
      }
      rowCount = step.getEstimatedRowCount();
    }
    return rowLimit < rowCount;
  }

  /**
   * Adds a step that handles each row by itself, or returns false if the coordinator must run it.
   */
  private boolean addStep(StageBuilder builder, Step step) {
    if (!Steps.isRepeatable(step)) {
      return false;
    }
    // Every node of the stage builds the whole table.
    if (step instanceof HashJoinStep
        && !isLocal
        && Steps.estimateWork(step) - step.getEstimatedRowCount()
            > Math.max(MIN_REMOTE_WORK, builder.getRowCount())) {
      return false;
    }
    Exchange exchange = chooseExchange(builder, step);
    if (exchange != null && !exchange.equals(builder.findInputExchange())) {
      builder.addExchange(exchange, Long.MAX_VALUE);
    }
    builder.addStep(step);
    return true;
  }

  private @Nullable Exchange chooseExchange(StageBuilder builder, Step step) {
    LookupStep lookup = Steps.findFirstLookup(step);
    Exchange.ByOwner exchange = lookup == null ? null : Steps.findOwnerExchange(lookup);
    if (lookup == null || exchange == null || !builder.canRouteBy(exchange.slot())) {
      return null;
    }
    double inputRowCount = builder.getRowCount();
    double patternRowCount = traits.getRowCount(lookup.getQuad());
    if (shape.isForced()) {
      return patternRowCount > inputRowCount * MAX_BROADCAST_SHARE ? exchange : null;
    }
    if (Math.max(inputRowCount, step.getEstimatedRowCount()) < MIN_EXCHANGED_ROW_COUNT) {
      return null;
    }
    int nodeCount = shape.nodeCount();
    double broadcastLimit =
        FREE_BROADCAST_ROW_COUNT / nodeCount
            + inputRowCount * Math.min(MAX_BROADCAST_SHARE, EXCHANGE_COST / nodeCount / nodeCount);
    if (!isLocal && patternRowCount > broadcastLimit) {
      return exchange;
    }
    return builder.isUndivided()
        ? createHashExchange(exchange.slot(), Math.max(inputRowCount, step.getEstimatedRowCount()))
        : null;
  }

  /** Adds what the nodes can do of a modifier, and returns whether that is all of it. */
  private boolean addModifier(StageBuilder builder, Step step) {
    return switch (step) {
      case GroupStep group -> addGroup(builder, group);
      case DistinctStep distinct -> addDistinct(builder, distinct);
      default -> {
        addPartialSlice(builder, ((SliceStep) step).getSlice());
        yield false;
      }
    };
  }

  private boolean addGroup(StageBuilder builder, GroupStep group) {
    if (!builder.isPartitionedBy(group.getKeySlots())) {
      double partialRowCount = estimatePartialRowCount(builder, group);
      boolean hasManyGroups = hasManyKeys(group, partialRowCount);
      int keySlot = findRoutingSlot(builder, group.getKeySlots());
      if (!hasManyGroups || keySlot < 0) {
        routeDistinctArguments(builder, group);
        return false;
      }
      boolean isPartial = addPartialGroup(builder, group);
      builder.addExchange(createHashExchange(keySlot, builder.getRowCount()), Long.MAX_VALUE);
      addGroupPhase(builder, group, isPartial ? GroupPhase.MERGE : GroupPhase.COMPLETE);
    } else {
      addGroupPhase(builder, group, GroupPhase.COMPLETE);
    }
    return true;
  }

  /** Brings equal arguments of DISTINCT counts together, so that partial counts can be added. */
  private void routeDistinctArguments(StageBuilder builder, GroupStep group) {
    if (allowsPartialGroups(builder, group)
        || !(shape.isForced() || builder.getRowCount() >= 2 * MIN_HASHED_ROW_COUNT)) {
      return;
    }
    int slot =
        findRoutingSlot(
            builder,
            group.getCalls().stream()
                .filter(Pattern.AggregateCall::isDistinct)
                .map(call ->
                    call.function() == null ? SlotSet.of(call.argumentSlots()) : SlotSet.EMPTY)
                .reduce(SlotSet::intersect)
                .orElseThrow()
                .toArray());
    if (slot >= 0) {
      builder.addExchange(createHashExchange(slot, builder.getRowCount()), Long.MAX_VALUE);
    }
  }

  private static boolean allowsPartialGroups(StageBuilder builder, GroupStep group) {
    return group.getCalls().stream()
        .allMatch(call ->
            !call.isDistinct()
                || (call.function() == null && builder.isPartitionedBy(call.argumentSlots())));
  }

  private boolean addPartialGroup(StageBuilder builder, GroupStep group) {
    if (!allowsPartialGroups(builder, group)) {
      return false;
    }
    builder.addModifier(
        input -> group.copyStep(input, GroupPhase.PARTIAL),
        group.getPartialSlots(),
        estimatePartialRowCount(builder, group));
    builder.retainSlots(group.getKeySlots());
    return true;
  }

  private static void addGroupPhase(StageBuilder builder, GroupStep group, GroupPhase phase) {
    builder.addModifier(
        input -> group.copyStep(input, phase), group.getLiveSlots(), group.getEstimatedRowCount());
    builder.retainSlots(group.getKeySlots());
  }

  private boolean addDistinct(StageBuilder builder, DistinctStep distinct) {
    Function<Pipeline, Step> factory = input -> new DistinctStep(input, distinct.getKeySlots());
    if (!builder.isPartitionedBy(distinct.getKeySlots())) {
      builder.addModifier(
          factory, builder.getOutputSlots(), estimatePartialRowCount(builder, distinct));
      int keySlot = findRoutingSlot(builder, distinct.getKeySlots());
      if (keySlot < 0 || !hasManyKeys(distinct, builder.getRowCount())) {
        return false;
      }
      builder.addExchange(createHashExchange(keySlot, builder.getRowCount()), Long.MAX_VALUE);
    }
    builder.addModifier(factory, distinct.getLiveSlots(), distinct.getEstimatedRowCount());
    return true;
  }

  private void addPartialSlice(StageBuilder builder, Pattern.Slice slice) {
    long endIndex = getEndIndex(slice);
    if (endIndex < Long.MAX_VALUE) {
      Pattern.Slice partial =
          new Pattern.Slice(slice.input(), slice.keys(), 0, endIndex, slice.scope());
      builder.addModifier(
          input -> new SliceStep(input, partial),
          builder.getOutputSlots(),
          Math.min(builder.getRowCount(), (double) endIndex * shape.nodeCount()));
    }
  }

  private static long getEndIndex(Pattern.Slice slice) {
    return LongMath.saturatedAdd(slice.offset(), slice.limit());
  }

  private double estimatePartialRowCount(StageBuilder builder, Step modifier) {
    return Math.min(builder.getRowCount(), modifier.getEstimatedRowCount() * shape.nodeCount());
  }

  /** Returns whether the keys of {@code modifier} should be merged on several nodes. */
  private boolean hasManyKeys(Step modifier, double partialRowCount) {
    return shape.isForced()
        ? modifier.getEstimatedRowCount() > shape.nodeCount()
        : partialRowCount >= 10 * MIN_HASHED_ROW_COUNT
            && modifier.getEstimatedRowCount() >= MIN_HASHED_ROW_COUNT;
  }

  private static int findRoutingSlot(StageBuilder builder, int[] slots) {
    return Arrays.stream(slots).filter(builder::canRouteBy).findFirst().orElse(-1);
  }

  private Exchange createHashExchange(int slot, double rowCount) {
    return new Exchange.ByHash(
        slot,
        shape.isForced()
            ? shape.nodeCount()
            : Math.clamp((long) (rowCount / MIN_HASHED_ROW_COUNT), 1, shape.nodeCount()));
  }
}
