package org.nunatak.query.distributed;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.nunatak.query.stage.StageEstimate;

/**
 * Forms the pieces of a stage from the measured sizes of its partitions. Small neighbours are
 * merged, which saves calls. An oversized one, such as that of a frequent join key, is split by its
 * senders, so that no row needs to be routed again; each part gets the partition's whole tables.
 */
final class PieceCutter {
  /** A partition is split if it has more than this multiple of a part's rows. */
  static final double MAX_SIZE = 1.5;

  /** Each part of a table repeats the partition's scan, so a smaller one gains nothing. */
  private static final long MIN_TABLE_PART_ROW_COUNT = 500_000;

  private static final int MAX_TABLE_PART_COUNT = 16;

  /** The rows that the piece {@code index} of the sending stage has for each partition. */
  record Sender(int index, long[] rowCounts) {
    long getRowCount(int destination) {
      return destination < rowCounts.length ? rowCounts[destination] : 0;
    }
  }

  private final List<Partition> partitions;
  private final long[] rowCounts;
  private final long minSplitRowCount;
  private final double targetRowCount;

  /**
   * Creates a cutter.
   *
   * @param rowCounts the rows of the source for each partition
   * @param plannedRowCount the rows of the source that justify a piece of their own
   * @param minSplitRowCount the fewest rows in a part of a partition
   */
  PieceCutter(
      List<Partition> partitions, long[] rowCounts, double plannedRowCount, long minSplitRowCount) {
    this.partitions = partitions;
    this.rowCounts = rowCounts;
    this.minSplitRowCount = minSplitRowCount;
    BitSet owners = new BitSet();
    streamDestinations().forEach(destination -> owners.or(partitions.get(destination).owners()));
    double rowsPerNode =
        Math.max(1, (double) Arrays.stream(rowCounts).sum() / Math.max(1, owners.cardinality()));
    this.targetRowCount =
        Math.clamp(plannedRowCount, rowsPerNode / StageEstimate.MAX_PIECES_PER_NODE, rowsPerNode);
  }

  private IntStream streamDestinations() {
    return IntStream.range(0, rowCounts.length).filter(destination -> rowCounts[destination] > 0);
  }

  /**
   * Returns pieces that hold each row of the source once.
   *
   * @param senders those of one node should be adjacent, since a piece calls each of its nodes
   * @param tableRowCounts the rows of the divided tables for each partition
   */
  List<Piece> cutPieces(List<Sender> senders, long[] tableRowCounts) {
    List<Piece> pieces = new ArrayList<>();
    int start = 0;
    // The next piece makes up for the deviation of the last, so that their number fits the owners.
    double excessRowCount = 0;
    while (start < rowCounts.length) {
      int end = start + 1;
      double partRowCount =
          Math.max(targetRowCount, (double) Math.max(minSplitRowCount, tableRowCounts[start]));
      if (rowCounts[start] > MAX_SIZE * partRowCount) {
        splitPartition(start, senders, partRowCount, pieces);
      } else if (rowCounts[start] > 0) {
        long rowCount = rowCounts[start];
        while (canMerge(start, end, rowCount + excessRowCount)) {
          rowCount += rowCounts[end++];
        }
        excessRowCount =
            Math.clamp(
                excessRowCount + rowCount - targetRowCount,
                -targetRowCount / 2,
                targetRowCount / 2);
        pieces.add(createPiece(new RowSelection(start, end, null), rowCount));
      }
      start = end;
    }
    return pieces;
  }

  /**
   * Returns pieces for the partitions that have keys to scan and rows of a table. One with far more
   * rows than the mean, or than {@code maxPartRowCount}, is split.
   */
  List<Piece> cutTable(List<Sender> senders, long maxPartRowCount) {
    int[] destinations =
        streamDestinations()
            .filter(destination -> partitions.get(destination).keys().hasKeys())
            .toArray();
    double meanRowCount =
        Arrays.stream(destinations)
            .mapToLong(destination -> rowCounts[destination])
            .average()
            .orElse(0);
    double partRowCount =
        Math.min((double) maxPartRowCount, Math.max(MIN_TABLE_PART_ROW_COUNT, meanRowCount));
    List<Piece> pieces = new ArrayList<>();
    for (int destination : destinations) {
      if (rowCounts[destination] > MAX_SIZE * partRowCount) {
        splitPartition(
            destination,
            senders,
            Math.max(partRowCount, (double) rowCounts[destination] / MAX_TABLE_PART_COUNT),
            pieces);
      } else {
        pieces.add(createPiece(RowSelection.of(destination), rowCounts[destination]));
      }
    }
    return pieces;
  }

  private boolean canMerge(int start, int end, double rowCount) {
    return end < rowCounts.length
        && rowCounts[end] > 0
        && rowCount + rowCounts[end] / 2.0 <= targetRowCount
        && rowCounts[end] <= targetRowCount
        && partitions.get(start).hasSameNodes(partitions.get(end));
  }

  private void splitPartition(
      int destination, List<Sender> senders, double partRowCount, List<Piece> pieces) {
    long remainingRowCount = rowCounts[destination];
    double evenRowCount = remainingRowCount / Math.rint(remainingRowCount / partRowCount);
    BitSet partSenders = new BitSet();
    long rowCount = 0;
    for (Sender sender : senders) {
      partSenders.set(sender.index);
      rowCount += sender.getRowCount(destination);
      remainingRowCount -= sender.getRowCount(destination);
      if (rowCount > 0
          && (remainingRowCount == 0
              || (rowCount >= evenRowCount && 2.0 * remainingRowCount >= evenRowCount))) {
        pieces.add(
            createPiece(new RowSelection(destination, destination + 1, partSenders), rowCount));
        partSenders = new BitSet();
        rowCount = 0;
      }
    }
  }

  private Piece createPiece(RowSelection rows, long rowCount) {
    List<Partition> merged = partitions.subList(rows.destination(), rows.destinationLimit());
    return new Piece(
        merged
            .getFirst()
            .replaceKeys(ScanSlice.mergeSlices(Lists.transform(merged, Partition::keys))),
        rows,
        Math.max(1, rowCount / targetRowCount));
  }
}
