package org.nunatak.query.stage;

import java.util.List;
import java.util.function.DoubleBinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/**
 * Looks for the division of a pipeline with the least remaining time. The method that is cheapest
 * for one join can leave its rows on few nodes, which then run all later steps. So each decision is
 * tried with each of its options, and completed greedily. See journal/adaptive-stages.md.
 */
final class FragmentSearch {
  /** A pass takes up to a millisecond, so the search costs at most a tenth of the fragment. */
  private static final double NANOS_PER_PASS = 10e6;

  private static final int MAX_PASS_COUNT = 100;

  /** The estimates do not justify leaving the preferred option for a smaller gain. */
  private static final double MAX_TIME_RATIO = 0.97;

  private final Function<List<Integer>, FragmentPass.Result> planner;
  private final Predicate<StageKey> isStarted;
  private final ToDoubleFunction<Fragment> penaltyNanos;

  /**
   * Creates a search.
   *
   * @param planner completes the given options
   * @param isStarted accepts the stages that need not run again
   * @param penaltyNanos gives a time that the estimates of a fragment's stages omit
   */
  FragmentSearch(
      Function<List<Integer>, FragmentPass.Result> planner,
      Predicate<StageKey> isStarted,
      ToDoubleFunction<Fragment> penaltyNanos) {
    this.planner = planner;
    this.isStarted = isStarted;
    this.penaltyNanos = penaltyNanos;
  }

  FragmentPass.Result improveFragment(FragmentPass.Result first) {
    FragmentPass.Result best = first;
    double bestNanos = estimateTime(first);
    int passCount = 0;
    for (int index = 0; index < best.fragment().spec().options().size(); index++) {
      for (List<Integer> options : best.choices().listAlternatives(index)) {
        if (++passCount > Math.min(MAX_PASS_COUNT, bestNanos / NANOS_PER_PASS)) {
          return best;
        }
        FragmentPass.Result candidate = planner.apply(options);
        double nanos = estimateTime(candidate);
        if (nanos < MAX_TIME_RATIO * bestNanos) {
          best = candidate;
          bestNanos = nanos;
        }
      }
    }
    return best;
  }

  /** Independent stages run at once, but partly on the same nodes, so their times half add up. */
  private double estimateTime(FragmentPass.Result result) {
    Fragment fragment = result.fragment();
    Stage last = fragment.stages().getLast();
    return (estimateTime(fragment, last, Math::max) + estimateTime(fragment, last, Double::sum)) / 2
        + result.remainderNanos()
        + penaltyNanos.applyAsDouble(fragment);
  }

  private double estimateTime(Fragment fragment, Stage stage, DoubleBinaryOperator combiner) {
    if (isStarted.test(stage.key())) {
      return 0;
    }
    return stage.estimate().timeNanos()
        + stage.listInputs().stream()
            .mapToDouble(input ->
                estimateTime(
                    fragment, fragment.stages().get(fragment.findProducer(input)), combiner))
            .reduce(0, combiner);
  }
}
