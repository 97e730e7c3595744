package org.nunatak.expression;

/**
 * The state of one aggregate for any number of groups, which are numbered from 0. Not thread-safe.
 * An unbound or erroneous value makes its group's result unbound, except in SAMPLE.
 */
public interface Accumulator {
  /** Adds {@code values[i]}, which is 0 if unbound, to group {@code groups[i]}. */
  void add(int[] groups, long[] values, int count);

  /** Adds each value {@code weights[i]} times, where 0 means 1. Only SUM and AVG support it. */
  default void addWeighted(int[] groups, long[] values, long[] weights, int count) {
    throw new UnsupportedOperationException(getClass().getSimpleName() + " accepts no weights");
  }

  /** Adds each group {@code g} of {@code other}, of the same aggregate, to {@code groupMap[g]}. */
  void merge(Accumulator other, int[] groupMap);

  /**
   * Returns the result of each group. A group with no values has the result for empty input.
   *
   * @param needsStoreIds false if the results are only decoded, sorted or passed to expressions
   */
  long[] getResults(int groupCount, boolean needsStoreIds);

  /**
   * Returns values that {@link #add} of another accumulator combines with further partial results.
   */
  default long[] getPartialResults(int groupCount) {
    return getResults(groupCount, false);
  }

  /**
   * Sets the number of rows that the partial results which were added to {@code group} stand for.
   */
  default void setRowCount(int group, long rowCount) {}

  /** Declares that all added values come from {@link #getPartialResults}. */
  default void expectPartialResults() {}

  long getSizeInBytes();
}
