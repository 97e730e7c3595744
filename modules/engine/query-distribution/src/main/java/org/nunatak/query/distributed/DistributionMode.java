package org.nunatak.query.distributed;

/** When the stages of a query run on other nodes. */
public enum DistributionMode {
  /** When the estimated work justifies the messages. */
  AUTO,
  /** However small the query is. This makes short queries slower, and serves to test the stages. */
  ALWAYS,
  /** Never; the node that received a query reads all rows from their replicas. */
  NEVER
}
