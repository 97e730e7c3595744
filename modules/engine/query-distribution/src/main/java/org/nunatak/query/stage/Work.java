package org.nunatak.query.stage;

/**
 * Estimated nanoseconds of one core.
 *
 * @param dividedNanos the part that the nodes of a stage share
 * @param nodeNanos the part that each of them has, however many they are
 */
record Work(double dividedNanos, double nodeNanos) {
  static final Work NONE = new Work(0, 0);

  Work addWork(Work other) {
    return new Work(dividedNanos + other.dividedNanos, nodeNanos + other.nodeNanos);
  }

  Work multiplyBy(double factor) {
    return new Work(dividedNanos * factor, nodeNanos * factor);
  }

  double estimateTime(double nodeCount) {
    return dividedNanos / nodeCount + nodeNanos;
  }
}
