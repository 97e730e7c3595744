package org.nunatak.clustersimulation;

import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Assumptions;

/** Expected failures for the entries of docs/known-issues.md that need the simulation. */
final class KnownIssue {
  private KnownIssue() {}

  /** Reports the test as skipped while {@code assertion} fails, and fails it otherwise. */
  static void expectFailure(Runnable assertion) {
    AssertionError failure =
        Assertions.assertThrows(
            AssertionError.class, assertion::run, "XPASS: the known issue did not show");
    System.out.println("XFAIL " + failure.getMessage());
    Assumptions.abort("XFAIL " + failure.getMessage());
  }
}
