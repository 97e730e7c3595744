package org.nunatak.query.distributed;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nunatak.query.distributed.StageMessages.TaskResult;
import org.nunatak.query.stage.Transfer;

/** Divides the output of a finished stage among relay tasks, as {@link Transfer} describes. */
final class RelayGrid {
  private static final int FORCED_WIDTH = 2;

  private RelayGrid() {}

  /**
   * Returns the pieces of the relay, or none if the receivers should call the senders. A piece runs
   * on an owner of the partitions that it supplies.
   *
   * @param receivers the sorted indexes of those {@code partitions} that read the output
   */
  static List<Piece> divideOutput(StageRun producer, List<Partition> partitions, int[] receivers) {
    BitSet receivingNodes = new BitSet();
    Arrays.stream(receivers).forEach(index -> receivingNodes.or(partitions.get(index).owners()));
    int width =
        chooseWidth(producer, receivers, Math.min(receivers.length, receivingNodes.cardinality()));
    BitSet replicas = producer.getTasks().findHolders();
    replicas.or(receivingNodes);
    List<Piece> pieces = new ArrayList<>();
    for (int column = 0; column < width; column++) {
      int start = receivers.length * column / width;
      int end = receivers.length * (column + 1) / width;
      List<RowSelection> selections =
          producer.isBroadcast()
              ? List.of(RowSelection.SINGLE_DESTINATION)
              : Lists.transform(
                  groupSenders(producer.getTasks(), width),
                  senders -> new RowSelection(receivers[start], receivers[end - 1] + 1, senders));
      for (RowSelection rows : selections) {
        int receiver = receivers[start + (pieces.size() + producer.id * width) % (end - start)];
        pieces.add(
            new Piece(
                new Partition(ScanSlice.NO_SCANS, partitions.get(receiver).owners(), replicas),
                rows,
                1));
      }
    }
    return pieces;
  }

  /**
   * Returns a piece for each bucket of a face of a grid, or none if its senders are about as many
   * as the owners of {@code cell}. Several cells read each bucket, which would overload a few
   * senders.
   */
  static List<Piece> spreadBuckets(StageRun producer, int bucketCount, Partition cell) {
    int senderCount = producer.getTasks().findHolders().cardinality();
    boolean isRelayed =
        producer.placement.forcedAdaptations().contains(StageAdaptation.RELAYED_INPUT)
            || (senderCount > 0
                && 2 * senderCount <= Math.min(bucketCount, cell.owners().cardinality()));
    return IntStream.range(0, isRelayed ? bucketCount : 0)
        .mapToObj(bucket -> new Piece(cell, RowSelection.of(bucket), 1))
        .toList();
  }

  /** Returns {@code width} sets of pieces. Those of one node are in the same set. */
  private static List<BitSet> groupSenders(StageTasks tasks, int width) {
    List<BitSet> groups = Stream.generate(BitSet::new).limit(width).toList();
    Map<Integer, BitSet> groupsByNode = new HashMap<>();
    tasks
        .streamOutputs()
        .forEach(output ->
            groupsByNode
                .computeIfAbsent(output.task().node(), _ -> groups.get(groupsByNode.size() % width))
                .set(output.task().pieceIndex()));
    return groups;
  }

  private static int chooseWidth(StageRun producer, int[] receivers, int receiverCount) {
    if (producer.placement.forcedAdaptations().contains(StageAdaptation.RELAYED_INPUT)) {
      return Math.min(FORCED_WIDTH, receivers.length);
    }
    Map<Integer, BitSet> receiversByNode = new HashMap<>();
    long byteCount = 0;
    for (StageTasks.Output output : producer.getTasks().streamOutputs().toList()) {
      TaskResult result = output.result();
      if (!result.isInline()) {
        byteCount += result.countBytes();
        BitSet supplied = receiversByNode.computeIfAbsent(output.task().node(), _ -> new BitSet());
        Arrays.stream(receivers)
            .filter(receiver -> result.getRowCount(producer.isBroadcast() ? 0 : receiver) > 0)
            .forEach(supplied::set);
      }
    }
    int pairCount = receiversByNode.values().stream().mapToInt(BitSet::cardinality).sum();
    return pairCount == 0
        ? Transfer.DIRECT
        : new Transfer(
                receiversByNode.size(),
                receiverCount,
                (double) pairCount * receiverCount / receivers.length,
                (double) byteCount,
                producer.isBroadcast(),
                Math.max(receiversByNode.size(), receiverCount))
            .chooseRelayWidth();
  }
}
