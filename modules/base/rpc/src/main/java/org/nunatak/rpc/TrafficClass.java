package org.nunatak.rpc;

/**
 * A class of traffic with its own connections and threads, so that other classes cannot delay it.
 */
public enum TrafficClass {
  /** Consensus and coordination, whose connections the control loop's thread serves. */
  CONTROL,
  /** Latency-sensitive reads. */
  INTERACTIVE,
  /** Large messages of loads, copies and long queries. No short request may wait for one. */
  BULK,

  /**
   * Calls with long terms. The receiver reads one only when it has memory for it, so a handler must
   * not wait for another call of this class. Small requests travel as {@link #BULK} instead.
   */
  LONG_TERMS,

  /**
   * Small messages whose delay must show the state of a machine, and not a queue of other messages.
   */
  LIVENESS,

  /**
   * Reads that a client waits for, and that may take long. They use the connections of {@link
   * #INTERACTIVE}, so their messages should be under a megabyte.
   */
  LONG_READ;

  /** Returns the class whose connections and threads carry this one. */
  TrafficClass getCarrierClass() {
    return this == LONG_READ ? INTERACTIVE : this;
  }

  boolean isBulk() {
    return this == BULK || this == LONG_TERMS;
  }
}
