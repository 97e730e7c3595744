package org.nunatak.query.distributed;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Moves rows of oversized partitions, such as that of a frequent join key, to other nodes. A part
 * is all that some of the senders have for the partition, so the rows need not be routed again.
 * Each part's task gets the whole tables of the partition.
 */
final class PartitionSplitter {
  /** A partition is oversized above this multiple of a node's fair share. */
  private static final double MAX_SHARE_FACTOR = 1.3;

  private final List<BitSet> replicasByNode;
  private final long minRowCount;
  private final long[][] rowCounts;
  private final long[] loads;

  /**
   * Creates a splitter.
   *
   * @param minRowCount the fewest rows that justify a task
   * @param rowCounts the rows for each destination from each sender
   */
  PartitionSplitter(List<BitSet> replicasByNode, long minRowCount, long[][] rowCounts) {
    this.replicasByNode = replicasByNode;
    this.minRowCount = minRowCount;
    this.rowCounts = rowCounts;
    this.loads =
        Arrays.stream(rowCounts).mapToLong(counts -> Arrays.stream(counts).sum()).toArray();
  }

  /** Returns parts that hold each row once. {@code tableRowCounts} is called with a destination. */
  List<TaskPart> splitPartitions(IntToLongFunction tableRowCounts) {

    int[] destinations = IntStream.range(0, loads.length).filter(node -> loads[node] > 0).toArray();
    IntArrays.stableSort(destinations, (a, b) -> Long.compare(loads[b], loads[a]));
    // Too few partitions are all split: with n tasks, each has 1/n of the rows and each sender n
    // calls.
    double rowCount = (double) Arrays.stream(loads).sum();
    double rowsPerTask =
        Math.min(rowCount / destinations.length, Math.sqrt(rowCount * minRowCount));
    List<TaskPart> parts = new ArrayList<>();
    for (int destination : destinations) {
      if (loads[destination] > MAX_SHARE_FACTOR * rowsPerTask) {
        splitPartition(destination, rowsPerTask, tableRowCounts.applyAsLong(destination), parts);
      } else {
        parts.add(new TaskPart(destination, destination, null));
      }
    }
    return parts;
  }

  private void splitPartition(
      int destination, double rowsPerTask, long tableRowCount, List<TaskPart> parts) {
    int[] helpers =
        replicasByNode.get(destination).stream().filter(node -> node != destination).toArray();
    IntArrays.stableSort(helpers, (a, b) -> Long.compare(loads[a], loads[b]));
    double meanLoad =
        (loads[destination] + Arrays.stream(helpers).mapToLong(node -> loads[node]).sum())
            / (helpers.length + 1.0);
    double loadLimit = MAX_SHARE_FACTOR * Math.max(rowsPerTask, meanLoad);
    long[] counts = rowCounts[destination];
    BitSet remainingSenders = new BitSet();
    remainingSenders.set(0, counts.length);
    for (int helper : helpers) {
      if (loads[destination] <= loadLimit) {
        break;
      }
      double capacity =
          Math.min(loadLimit - loads[helper], (loads[destination] - loads[helper]) / 2.0);
      BitSet senders = new BitSet();
      long rowCount = 0;
      for (int sender : remainingSenders.stream().toArray()) {
        if (rowCount + counts[sender] <= capacity) {
          senders.set(sender);
          rowCount += counts[sender];
        }
      }
      // The later helpers have even less capacity.
      if (rowCount < Math.max(minRowCount, tableRowCount)) {
        break;
      }
      parts.add(new TaskPart(helper, destination, senders));
      remainingSenders.andNot(senders);
      loads[helper] += rowCount;
      loads[destination] -= rowCount;
    }
    parts.add(new TaskPart(destination, destination, remainingSenders));
  }
}
