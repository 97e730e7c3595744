package org.nunatak.query.table;

import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.StoreException;

/** Arithmetic on the values of {@link Batch#WEIGHT_SLOT}. */
public final class Weights {
  /** The weights of a batch can be added without overflow. */
  private static final int MAX_WEIGHT_BITS = Long.SIZE - 2 - Batch.ROW_INDEX_BITS;

  private Weights() {}

  /** Returns the number of solutions that a row with {@code weight} stands for. */
  public static long getSolutionCount(long weight) {
    return weight + ((weight - 1) >>> 63);
  }

  /** Returns the number of solutions that the first {@code rowCount} rows stand for. */
  public static long countSolutions(long @Nullable [] weights, int rowCount) {
    if (weights == null) {
      return rowCount;
    }
    long solutionCount = 0;
    for (int row = 0; row < rowCount; row++) {
      solutionCount += getSolutionCount(weights[row]);
    }
    return solutionCount;
  }

  /** Returns the weight of the join of two rows. */
  public static long multiplyWeights(long leftWeight, long rightWeight) {
    long left = getSolutionCount(leftWeight);
    long right = getSolutionCount(rightWeight);
    if ((Math.multiplyHigh(left, right) | (left * right) >>> MAX_WEIGHT_BITS) != 0) {
      throw createOverflowException();
    }
    return left * right;
  }

  /** Returns the sum of a checked {@code total} and the solutions of one batch. */
  public static long addWeights(long total, long solutionCount) {
    if ((total + solutionCount) >>> MAX_WEIGHT_BITS != 0) {
      throw createOverflowException();
    }
    return total + solutionCount;
  }

  public static StoreException createOverflowException() {
    return new StoreException(
        StoreException.Code.LIMIT_EXCEEDED,
        "the input of an aggregate has %d or more solutions".formatted(1L << MAX_WEIGHT_BITS));
  }
}
