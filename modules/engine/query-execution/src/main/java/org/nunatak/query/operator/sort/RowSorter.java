package org.nunatak.query.operator.sort;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.nunatak.expression.QueryTerms;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.execution.RowWindow;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.runtime.Deadline;

/**
 * Sorts rows outside a query by all their terms, like ORDER BY. They can spill. Not thread-safe.
 */
public final class RowSorter implements AutoCloseable {
  private final int width;
  private final QueryMemory memory;
  private final SampleSorter sorter;

  /** Closing this sorter closes {@code memory}. */
  public RowSorter(QueryTerms terms, QueryMemory memory, int width) {
    this.width = width;
    this.memory = memory;
    int[] columns = IntStream.range(0, width).toArray();
    sorter =
        new SampleSorter(
            terms,
            memory,
            Arrays.stream(columns).mapToObj(column -> new Pattern.SortKey(column, false)).toList(),
            columns);
  }

  /** Adds the term IDs {@code cells}, which are stored row by row. */
  public void addRows(long[] cells) {
    int rowCount = cells.length / width;
    for (int start = 0; start < rowCount; start += Batch.MAX_ROW_COUNT) {
      int count = Math.min(Batch.MAX_ROW_COUNT, rowCount - start);
      long[][] columns = new long[width][count];
      for (int cell = 0; cell < count * width; cell++) {
        columns[cell % width][cell / width] = cells[start * width + cell];
      }
      sorter.addRows(columns, count);
    }
  }

  /** Passes all rows to {@code consumer} in order, in batches that are stored row by row. */
  public void emitRows(Consumer<long[]> consumer, Deadline deadline) {
    sorter.emitRows(
        new SortThread.OfRequest(deadline),
        new RowWindow(
            0,
            Long.MAX_VALUE,
            (columns, rowCount) -> {
              long[] cells = new long[rowCount * width];
              Arrays.setAll(cells, cell -> columns[cell % width][cell / width]);
              consumer.accept(cells);
              return true;
            }));
  }

  @Override
  public void close() {
    try (memory) {
      sorter.close();
    }
  }
}
