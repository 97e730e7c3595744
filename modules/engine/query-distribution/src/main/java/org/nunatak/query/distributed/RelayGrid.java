package org.nunatak.query.distributed;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.nunatak.query.distributed.StageMessages.TaskResult;
import org.nunatak.query.stage.Transfer;

/** Divides the output of a finished stage among relay tasks, as {@link Transfer} describes. */
final class RelayGrid {
  private static final int FORCED_WIDTH = 2;

  private RelayGrid() {}

  /**
   * Returns the part of each relay task, or none if {@code receivers} should call the senders. A
   * task runs on one of the receivers that it supplies.
   */
  static List<TaskPart> divideOutput(StageRun producer, int[] receivers) {
    int width = chooseWidth(producer, receivers);
    int partitionCount = producer.getTasks().getPartitionCount();
    List<TaskPart> parts = new ArrayList<>();
    for (int column = 0; column < width; column++) {
      int start = receivers.length * column / width;
      int end = receivers.length * (column + 1) / width;
      if (producer.isBroadcast()) {
        parts.add(new TaskPart(receivers[start], 0, null));
        continue;
      }
      for (int row = 0; row < width; row++) {
        BitSet senders = new BitSet();
        for (int partition = row; partition < partitionCount; partition += width) {
          senders.set(partition);
        }
        int node = receivers[start + (row + producer.id * width) % (end - start)];
        parts.add(new TaskPart(node, receivers[start], receivers[end - 1] + 1, senders));
      }
    }
    return parts;
  }

  private static int chooseWidth(StageRun producer, int[] receivers) {
    if (producer.placement.forcesRelay()) {
      return Math.min(FORCED_WIDTH, receivers.length);
    }
    List<TaskResult> pulled =
        producer.streamResults().filter(result -> !result.isInline()).toList();
    int pairCount = 0;
    for (TaskResult result : pulled) {
      for (int receiver : receivers) {
        pairCount += result.getRowCount(producer.isBroadcast() ? 0 : receiver) > 0 ? 1 : 0;
      }
    }
    return pairCount == 0
        ? Transfer.DIRECT
        : new Transfer(
                pulled.size(),
                receivers.length,
                pairCount,
                (double) pulled.stream().mapToLong(TaskResult::countBytes).sum(),
                producer.isBroadcast(),
                producer.placement.slicesByNode().size())
            .chooseRelayWidth();
  }
}
