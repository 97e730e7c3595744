package org.nunatak.query.execution;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.AbstractList;
import java.util.List;
import java.util.stream.IntStream;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.query.table.RowTable;

/** Distinct inputs of a SERVICE, in insertion order. They can spill. Thread-safe. */
public final class ServiceInputSet implements AutoCloseable {
  private final RowTable table;
  private final int variableCount;

  public ServiceInputSet(QueryMemory memory, int variableCount) {
    this.table = new RowTable(memory, variableCount);
    this.variableCount = variableCount;
  }

  public synchronized void addInput(LongList input) {
    table.reserveRows(1);
    table.addRow(createColumns(input), 0, hashInput(input));
  }

  /** Returns the index of {@code input}, or {@link RowTable#ABSENT}. */
  public synchronized int findIndex(LongList input) {
    return table.findRow(createColumns(input), 0, hashInput(input));
  }

  /** Returns a view of the inputs that have been added so far. */
  public synchronized List<LongList> listInputs() {
    int inputCount = table.getRowCount();
    return new AbstractList<>() {
      @Override
      public LongList get(int index) {
        return readInput(index);
      }

      @Override
      public int size() {
        return inputCount;
      }
    };
  }

  private synchronized LongList readInput(int index) {
    return LongArrayList.toList(
        IntStream.range(0, variableCount)
            .mapToLong(column -> table.getRows().getValue(index, column)));
  }

  private static long[][] createColumns(LongList input) {
    return input.longStream().mapToObj(id -> new long[] {id}).toArray(long[][]::new);
  }

  private static long hashInput(LongList input) {
    return input.longStream().reduce(0, RowTable::mixHash);
  }

  @Override
  public synchronized void close() {
    table.close();
  }
}
