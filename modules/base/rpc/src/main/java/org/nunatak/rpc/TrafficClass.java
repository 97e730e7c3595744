package org.nunatak.rpc;

/**
 * A class of traffic with its own connections and threads, so that other classes cannot delay it.
 */
public enum TrafficClass {
  /** Consensus and coordination, whose connections the control loop's thread serves. */
  CONTROL,
  /** Latency-sensitive reads. */
  INTERACTIVE,
  /** Large messages. */
  BULK
}
