package org.nunatak.verification.scenario;

import com.google.errorprone.annotations.FormatMethod;
import java.util.Locale;

/** Prints the progress of a scenario and whether it meets each of its targets. */
final class Targets {
  private final long startNanos = System.nanoTime();
  private volatile boolean areAllMet = true;

  @FormatMethod
  void printProgress(String format, Object... arguments) {
    System.out.printf(
        Locale.ROOT,
        "%5.0f s  %s%n",
        (System.nanoTime() - startNanos) / 1e9,
        String.format(Locale.ROOT, format, arguments));
  }

  void checkAtMost(String quantity, double actual, double limit) {
    boolean isMet = actual <= limit;
    if (!isMet) {
      areAllMet = false;
    }
    printProgress("%s %s: %.2f (limit %.2f)", isMet ? "MET   " : "MISSED", quantity, actual, limit);
  }

  boolean areAllMet() {
    return areAllMet;
  }
}
