package org.nunatak.query.table;

/** A map of longs that can spill, and that ends with its memory. Not thread-safe. */
public final class LongMap {
  private final RowTable keys;
  private final LongStore values;
  private final long[][] keyColumns = new long[1][1];

  public LongMap(QueryMemory memory) {
    keys = new RowTable(memory, 1);
    values = LongStore.createUninitialized(memory, 0);
  }

  /** Returns the value of {@code key}, or 0. */
  public long getValue(long key) {
    keyColumns[0][0] = key;
    int index = keys.findRow(keyColumns, 0, RowTable.mixHash(0, key));
    return index == RowTable.ABSENT ? 0 : values.getValue(index);
  }

  /** Returns the value that {@code key} has afterwards. */
  public long putIfAbsent(long key, long value) {
    keyColumns[0][0] = key;
    int formerCount = keys.getRowCount();
    keys.reserveRows(1);
    int index = keys.insertRow(keyColumns, 0, RowTable.mixHash(0, key));
    if (index == formerCount) {
      values.ensureCapacity(index + 1L);
      values.setValue(index, value);
    }
    return values.getValue(index);
  }
}
