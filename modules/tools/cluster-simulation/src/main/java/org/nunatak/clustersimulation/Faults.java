package org.nunatak.clustersimulation;

/** The schedule of the faults of one run. */
interface Faults {
  void start();

  /** Injects no further fault. The running ones end by themselves. */
  void stop();

  /** Delivers the messages that stalled connections still hold. */
  default void deliverHeldMessages() {}
}
