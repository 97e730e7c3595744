package org.nunatak.clustersimulation;

import org.jspecify.annotations.Nullable;

/** A checker has found a broken promise or invariant. */
final class Violation extends AssertionError {
  private static final long serialVersionUID = 1L;

  Violation(String checkerName, String message, @Nullable Throwable cause) {
    super(checkerName + ": " + message, cause);
  }
}
