package org.nunatak.query.distributed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PieceCutterTest {
  private static final int PARTITION_COUNT = 12;
  private static final BitSet NODES = KeyDividerTest.createNodes(0b111);

  @Test
  void piecesHoldEachRowOnce() {
    for (int seed = 0; seed < 500; seed++) {
      Random random = new Random(seed);
      long[][] rowCounts = new long[random.nextInt(1, 20)][];
      long[] limits = random.longs(PARTITION_COUNT, 0, 12).map(bits -> 1L << bits).toArray();
      Arrays.setAll(
          rowCounts,
          _ -> Arrays.stream(limits).limit(random.nextInt(1, 20)).map(random::nextLong).toArray());

      List<Piece> pieces = cutPieces(rowCounts, random.nextInt(5000), random.nextInt(2) * 1000L);

      for (int sender = 0; sender < rowCounts.length; sender++) {
        for (int destination = 0; destination < rowCounts[sender].length; destination++) {
          if (rowCounts[sender][destination] > 0) {
            assertThat(countSelections(pieces, sender, destination)).as("seed=%d", seed).isOne();
          }
        }
      }
    }
  }

  @Test
  void smallPartitionsAreMergedIntoOnePiecePerOwner() {
    assertThat(cutPieces(createEvenCounts(), 1e9, 0))
        .extracting(piece -> piece.rows().destination())
        .containsExactly(0, 4, 8);
  }

  @ParameterizedTest
  @CsvSource({"0, 10", "5000, 2", "10000, 1"})
  void aFrequentKeyIsSplitIntoPartsThatAreAsLargeAsItsTable(long tableRowCount, int partCount) {
    long[][] rowCounts = createEvenCounts();
    Arrays.stream(rowCounts).forEach(counts -> counts[5] = 1000);

    assertThat(cutPieces(rowCounts, 100, tableRowCount))
        .filteredOn(piece -> piece.rows().destination() == 5)
        .hasSize(partCount);
  }

  private static long[][] createEvenCounts() {
    long[][] rowCounts = new long[10][PARTITION_COUNT];
    Arrays.stream(rowCounts).forEach(counts -> Arrays.fill(counts, 10));
    return rowCounts;
  }

  private static long countSelections(List<Piece> pieces, int sender, int destination) {
    return pieces.stream()
        .map(Piece::rows)
        .filter(rows -> rows.destination() <= destination && destination < rows.destinationLimit())
        .filter(rows -> rows.senders() == null || rows.senders().get(sender))
        .count();
  }

  private static List<Piece> cutPieces(
      long[][] rowCounts, double plannedRowCount, long tableRowCount) {
    List<PieceCutter.Sender> senders =
        IntStream.range(0, rowCounts.length)
            .mapToObj(index -> new PieceCutter.Sender(index, rowCounts[index]))
            .toList();
    long[] totals = new long[PARTITION_COUNT];
    Arrays.setAll(
        totals, index -> senders.stream().mapToLong(sender -> sender.getRowCount(index)).sum());
    long[] tableRowCounts = new long[PARTITION_COUNT];
    Arrays.fill(tableRowCounts, tableRowCount);
    return new PieceCutter(
            Collections.nCopies(PARTITION_COUNT, new Partition(ScanSlice.NO_SCANS, NODES, NODES)),
            totals,
            plannedRowCount,
            1)
        .cutPieces(senders, tableRowCounts);
  }
}
