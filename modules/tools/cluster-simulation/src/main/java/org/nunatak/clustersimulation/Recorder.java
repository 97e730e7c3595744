package org.nunatak.clustersimulation;

import com.google.errorprone.annotations.FormatMethod;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.simulatedruntime.Simulation;

/** Collects the counters and notable events of one run, and ends the run at a violation. */
final class Recorder {
  private final Simulation simulation;
  private final Map<String, Long> counts = new TreeMap<>();
  private final Consumer<String> eventConsumer;

  Recorder(Simulation simulation, Consumer<String> eventConsumer) {
    this.simulation = simulation;
    this.eventConsumer = eventConsumer;
  }

  void countEvent(String name) {
    counts.merge(name, 1L, Long::sum);
  }

  /** Counts an event and adds it to the trace. */
  void traceEvent(String name, Object detail) {
    countEvent(name);
    eventConsumer.accept(
        String.format(Locale.ROOT, "%9.4f %s: %s", simulation.getNanoTime() / 1e9, name, detail));
  }

  Map<String, Long> getCounts() {
    return counts;
  }

  /** Reports a violation for {@code checker} unless {@code condition} holds. */
  @FormatMethod
  void check(Object checker, boolean condition, String format, @Nullable Object... arguments) {
    if (!condition) {
      reportViolation(checker, String.format(Locale.ROOT, format, arguments), null);
    }
  }

  /** Throws from a task of its own, because a future would swallow an exception thrown here. */
  void reportViolation(Object checker, String message, @Nullable Throwable cause) {
    Violation violation =
        new Violation(checker.getClass().getSimpleName(), message + " " + simulation, cause);
    simulation.schedule(
        Duration.ZERO,
        () -> {
          throw violation;
        });
  }
}
