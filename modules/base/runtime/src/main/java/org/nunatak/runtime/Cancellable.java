package org.nunatak.runtime;

/** A handle to scheduled work. */
public interface Cancellable {
  /** Prevents the work from starting. Has no effect once it has started. */
  void cancel();
}
