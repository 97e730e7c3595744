package org.nunatak.query.operator;

import java.util.stream.IntStream;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.Buffers;

/** Splits a batch by which of some variables are bound, which only OPTIONAL and UNION can vary. */
final class BoundMasks {
  /** Processes rows in which variable {@code i} is bound exactly if bit {@code i} is set. */
  @FunctionalInterface
  interface MaskConsumer {
    boolean acceptRows(int boundMask, Batch batch);
  }

  private BoundMasks() {}

  /** Passes on each group of rows. Constant operands have no bit; at most 31 are allowed. */
  static boolean splitBatch(Batch batch, int[] operands, MaskConsumer consumer) {
    int rowCount = batch.getRowCount();
    int boundMask = 0;
    for (int i = 0; i < operands.length; i++) {
      long[] column = Operands.isVariable(operands[i]) ? batch.findColumn(operands[i]) : null;
      if (column == null) {
        continue;
      }
      int boundCount = Buffers.countBoundValues(column, rowCount);
      if (boundCount == rowCount) {
        boundMask |= 1 << i;
      } else if (boundCount > 0) {
        int[] boundRows = IntStream.range(0, rowCount).filter(row -> column[row] != 0).toArray();
        int[] otherRows = IntStream.range(0, rowCount).filter(row -> column[row] == 0).toArray();
        return splitBatch(batch.selectRows(boundRows, boundRows.length), operands, consumer)
            && splitBatch(batch.selectRows(otherRows, otherRows.length), operands, consumer);
      }
    }
    return consumer.acceptRows(boundMask, batch);
  }
}
