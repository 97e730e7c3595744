package org.nunatak.query.distributed;

import java.util.Locale;

/**
 * The resources and waits of one or more tasks. Each time is a sum over the tasks.
 *
 * @param elapsedNanos the time on the node, from the request to the result
 * @param setupNanos the part of that before the first row: admission, plan and snapshot
 * @param inputWaitNanos the time in which a thread waited for pages, including their pacing
 * @param sleepNanos the time in which threads slept because of their user's core share
 * @param spillBytes the peak size of the spill files
 */
public record TaskUsage(
    long processedRowCount,
    long cpuNanos,
    long elapsedNanos,
    long setupNanos,
    long inputWaitNanos,
    long sleepNanos,
    long spillBytes) {
  static final TaskUsage NONE = new TaskUsage(0, 0, 0, 0, 0, 0, 0);

  TaskUsage addUsage(TaskUsage other) {
    return new TaskUsage(
        processedRowCount + other.processedRowCount,
        cpuNanos + other.cpuNanos,
        elapsedNanos + other.elapsedNanos,
        setupNanos + other.setupNanos,
        inputWaitNanos + other.inputWaitNanos,
        sleepNanos + other.sleepNanos,
        spillBytes + other.spillBytes);
  }

  String formatWaits() {
    return String.format(
        Locale.ROOT,
        "task time %.0f ms (setup %.0f, input wait %.0f, throttled %.0f), spilled bytes %d",
        elapsedNanos / 1e6,
        setupNanos / 1e6,
        inputWaitNanos / 1e6,
        sleepNanos / 1e6,
        spillBytes);
  }
}
