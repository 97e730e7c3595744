package org.nunatak.clustersimulation;

/** The schedule of the faults of one run. */
interface Faults {
  void start();

  /** Injects no further fault. The running ones end by themselves. */
  void stop();
}
