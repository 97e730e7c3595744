package org.nunatak.verification.client;

/** The time that a client of {@code node} needed for one operation, retries included. */
public record Stall(int node, long startNanos, long endNanos) {
  public double getMillis() {
    return (endNanos - startNanos) / 1e6;
  }
}
