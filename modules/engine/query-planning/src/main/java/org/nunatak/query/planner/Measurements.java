package org.nunatak.query.planner;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToDoubleBiFunction;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.access.StatementSource;
import org.nunatak.query.table.SlotSet;

/** Records the statistics that one planning run requests, or replays those of an earlier run. */
final class Measurements {
  private final Statistics statistics;
  private final @Nullable StatementSource source;
  private final List<Double> values;

  /** The measurements that a guess has replaced, or null if the run waits for each. */
  private final @Nullable List<Consumer<StatementSource>> deferred;

  private final boolean assumesUniformKeys;
  private final SlotSet largeSearchSlots;
  private int nextIndex;

  private Measurements(
      Statistics statistics,
      @Nullable StatementSource source,
      List<Double> values,
      @Nullable List<Consumer<StatementSource>> deferred,
      boolean assumesUniformKeys,
      SlotSet largeSearchSlots) {
    this.assumesUniformKeys = assumesUniformKeys;
    this.largeSearchSlots = largeSearchSlots;
    this.statistics = statistics;
    this.source = source;
    this.values = values;
    this.deferred = deferred;
  }

  /**
   * Measures on {@code source} and appends each result to {@code inputs}. Unless {@code deferred}
   * is null, it receives the selectivities that the run guesses: all if it assumes uniform keys,
   * and otherwise those that are not cached.
   */
  static Measurements recordValues(
      Statistics statistics,
      StatementSource source,
      PlanInputs inputs,
      @Nullable List<Consumer<StatementSource>> deferred,
      SlotSet largeSearchSlots) {
    return new Measurements(
        statistics,
        source,
        inputs.measurements(),
        deferred,
        inputs.assumesUniformKeys(),
        largeSearchSlots);
  }

  static Measurements replayValues(Statistics statistics, List<Double> values) {
    return new Measurements(statistics, null, values, null, false, SlotSet.EMPTY);
  }

  double getValue(ToDoubleBiFunction<Statistics, StatementSource> measurement) {
    if (source != null) {
      values.add(measurement.applyAsDouble(statistics, source));
    }
    return values.get(nextIndex++);
  }

  /** Returns whether the path search from {@code sourceSlot} has exceeded its estimate in a run. */
  boolean isLargeSearch(int sourceSlot) {
    return getValue((_, _) -> largeSearchSlots.contains(sourceSlot) ? 1 : 0) != 0;
  }

  /** Returns the number of named graphs. A guess is high, so that no plan visits each of many. */
  double getGraphCount() {
    return getValue((_, measured) -> {
      if (deferred == null || statistics.hasGraphCount(measured)) {
        return statistics.getGraphCount(measured);
      }
      deferred.add(statistics::getGraphCount);
      return Statistics.ASSUMED_GRAPH_COUNT;
    });
  }

  /**
   * Returns the share of the rows of {@code target} that match a value of {@code origin}, or any.
   */
  double getSelectivity(
      @Nullable TriplePattern origin, int originPosition, TriplePattern target, int position) {
    ToDoubleFunction<StatementSource> measurement =
        measured ->
            origin == null
                ? 1 / statistics.getDistinctCount(measured, target, position)
                : statistics.getJoinSelectivity(measured, origin, originPosition, target, position);
    return getValue((_, measured) -> {
      if (deferred == null
          || (origin == null
              ? statistics.hasDistinctCount(measured, target, position)
              : !assumesUniformKeys
                  && statistics.hasJoinSelectivity(
                      measured, origin, originPosition, target, position))) {
        return measurement.applyAsDouble(measured);
      }
      deferred.add(later -> {
        var _ = measurement.applyAsDouble(later);
      });
      return 1 / statistics.guessDistinctCount(measured, target, position);
    });
  }
}
