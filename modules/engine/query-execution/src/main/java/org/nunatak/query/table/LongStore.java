package org.nunatak.query.table;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A growable, zero-filled array of longs. It lives on the heap while the query's memory limit
 * allows, and in a memory-mapped spill file after that, so that every structure on it can spill.
 */
public final class LongStore implements AutoCloseable {
  /**
   * Shorter arrays are not accounted, so that small queries touch no shared counter. See {@link
   * QueryMemory#getResidentAccount}.
   */
  static final int MAX_UNACCOUNTED_LENGTH = 1024;

  /** The most heap that a store holds without a reservation, also once it has spilled. */
  public static final long RESIDENT_BYTES = (long) MAX_UNACCOUNTED_LENGTH * Long.BYTES;

  static final int MAX_HEAP_LENGTH = 1 << 30;
  private static final int WRITES_PER_DEADLINE_CHECK = 16;
  private static final long COPIED_WORDS_PER_DEADLINE_CHECK = 1 << 18;

  private final QueryMemory memory;
  private final boolean isZeroFilled;
  private long[] array = Buffers.NO_LONGS;
  private @Nullable SpillFile file;
  private long capacity;

  public LongStore(QueryMemory memory, long capacity) {
    this(memory, capacity, true);
  }

  private LongStore(QueryMemory memory, long capacity, boolean isZeroFilled) {
    this.memory = memory;
    this.isZeroFilled = isZeroFilled;
    ensureCapacity(capacity);
  }

  /** Returns a store in which a value that has not been set is arbitrary. */
  public static LongStore createUninitialized(QueryMemory memory, long capacity) {
    return new LongStore(memory, capacity, false);
  }

  /** Sets the values from {@code start} to {@code end} to 0. */
  public void clearValues(long start, long end) {
    if (file == null) {
      Arrays.fill(array, (int) start, (int) end, 0);
    } else {
      for (long index = start; index < end; index++) {
        setValue(index, 0);
      }
    }
  }

  public long getValue(long index) {
    return file == null ? array[(int) index] : file.getWord(index);
  }

  public void setValue(long index, long value) {
    if (file == null) {
      array[(int) index] = value;
    } else {
      if (index % WRITES_PER_DEADLINE_CHECK == 0) {
        memory.checkDeadline();
      }
      file.setWord(index, value);
    }
  }

  /**
   * Copies {@code count} values from {@code start} on to {@code target}, from {@code offset} on.
   */
  public void getValues(long start, long[] target, int offset, int count) {
    if (file == null) {
      System.arraycopy(array, (int) start, target, offset, count);
      return;
    }
    for (int i = 0; i < count; i++) {
      target[offset + i] = file.getWord(start + i);
    }
  }

  /** Copies {@code source[0..count)} to the indexes from {@code start} on. */
  public void setValues(long start, long[] source, int count) {
    if (file == null) {
      System.arraycopy(source, 0, array, (int) start, count);
    } else {
      memory.checkDeadline();
      file.setWords(start, source, count);
    }
  }

  /**
   * Copies {@code count} values from {@code start} on, each {@code stride} after the last, to
   * {@code target}.
   */
  void readValues(long start, int stride, long[] target, int count) {
    if (file == null && stride == 1) {
      System.arraycopy(array, (int) start, target, 0, count);
      return;
    }
    for (int i = 0; i < count; i++) {
      target[i] = getValue(start + (long) i * stride);
    }
  }

  /** Copies {@code source[rows[0..count)]} to the indexes that {@link #readValues} reads. */
  void writeValues(long start, int stride, long[] source, int[] rows, int count) {
    if (file == null && stride == 1) {
      Buffers.gatherValues(source, rows, count, array, (int) start);
      return;
    }
    for (int i = 0; i < count; i++) {
      setValue(start + (long) i * stride, source[rows[i]]);
    }
  }

  /** Adds {@code increments[i]} to the value at {@code indexes[i]}, for i below {@code count}. */
  public void addValues(int[] indexes, long[] increments, int count) {
    long[] values = array;
    for (int i = 0; i < count; i++) {
      if (file == null) {
        values[indexes[i]] += increments[i];
      } else {
        setValue(indexes[i], getValue(indexes[i]) + increments[i]);
      }
    }
  }

  public long getCapacity() {
    return capacity;
  }

  public void ensureCapacity(long requiredCapacity) {
    if (requiredCapacity > capacity) {
      growCapacity(ArrayPool.roundLength(Math.max(requiredCapacity, 2 * capacity)));
    }
  }

  private void growCapacity(long newCapacity) {
    long[] newArray = null;
    if (newCapacity <= MAX_UNACCOUNTED_LENGTH) {
      newArray = Arrays.copyOf(array, (int) newCapacity);
    } else if (file == null && newCapacity <= MAX_HEAP_LENGTH) {
      newArray = memory.tryCopyArray(array, (int) newCapacity, isZeroFilled);
    }
    if (newArray != null) {
      close();
      array = newArray;
    } else {
      SpillFile newFile = memory.createSpillFile(newCapacity);
      for (long index = 0; index < capacity; index++) {
        if (index % COPIED_WORDS_PER_DEADLINE_CHECK == 0) {
          memory.checkDeadline();
        }
        newFile.setWord(index, getValue(index));
      }
      close();
      file = newFile;
    }
    capacity = newCapacity;
  }

  /** Releases the contents before the query ends. */
  @Override
  public void close() {
    if (file != null) {
      memory.deleteSpillFile(file);
    } else if (array.length > MAX_UNACCOUNTED_LENGTH) {
      memory.releaseArray(array);
    }
    file = null;
    array = Buffers.NO_LONGS;
    capacity = 0;
  }
}
