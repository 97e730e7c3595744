package org.nunatak.simulatedruntime;

/** Unwinds code that uses a {@link SimulatedDisk} at or after a scheduled power loss. */
public final class PowerLossError extends Error {
  private static final long serialVersionUID = 1L;

  PowerLossError() {
    super("the simulated disk lost power");
  }
}
