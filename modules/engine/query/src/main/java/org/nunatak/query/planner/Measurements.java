package org.nunatak.query.planner;

import java.util.List;
import java.util.function.ToDoubleBiFunction;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.access.StatementSource;

/** Records the statistics that one planning run requests, or replays those of an earlier run. */
final class Measurements {
  private final Statistics statistics;
  private final @Nullable StatementSource source;
  private final List<Double> values;
  private int nextIndex;

  private Measurements(
      Statistics statistics, @Nullable StatementSource source, List<Double> values) {
    this.statistics = statistics;
    this.source = source;
    this.values = values;
  }

  /** Measures on {@code source} and appends each result to {@code values}. */
  static Measurements recordValues(
      Statistics statistics, StatementSource source, List<Double> values) {
    return new Measurements(statistics, source, values);
  }

  static Measurements replayValues(Statistics statistics, List<Double> values) {
    return new Measurements(statistics, null, values);
  }

  double getValue(ToDoubleBiFunction<Statistics, StatementSource> measurement) {
    if (source != null) {
      values.add(measurement.applyAsDouble(statistics, source));
    }
    return values.get(nextIndex++);
  }
}
