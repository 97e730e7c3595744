package org.nunatak.query.access;

import java.util.Arrays;
import org.nunatak.query.table.Buffers;
import org.nunatak.runtime.ByteReader;
import org.nunatak.runtime.ByteWriter;

/**
 * A column of IDs in transit, as offsets from the smallest: none if all are equal, and 32 bits each
 * if they fit.
 */
record PackedIds(long base, int[] narrowOffsets, long[] wideIds) {
  static PackedIds packIds(long[] ids, int count) {
    long min = Long.MAX_VALUE;
    long max = 0;
    for (int i = 0; i < count; i++) {
      min = Math.min(min, ids[i]);
      max = Math.max(max, ids[i]);
    }
    if (count == 0 || min == max) {
      return new PackedIds(max, Buffers.NO_INTS, Buffers.NO_LONGS);
    }
    if (max - min > Integer.MAX_VALUE) {
      return new PackedIds(0, Buffers.NO_INTS, Arrays.copyOf(ids, count));
    }
    int[] offsets = new int[count];
    for (int i = 0; i < count; i++) {
      offsets[i] = (int) (ids[i] - min);
    }
    return new PackedIds(min, offsets, Buffers.NO_LONGS);
  }

  /** Copies {@code length} IDs from {@code start} on to {@code target[offset...]}. */
  void copyIds(int start, long[] target, int offset, int length) {
    if (wideIds.length > 0) {
      System.arraycopy(wideIds, start, target, offset, length);
    } else if (narrowOffsets.length == 0) {
      Arrays.fill(target, offset, offset + length, base);
    } else {
      for (int i = 0; i < length; i++) {
        target[offset + i] = base + narrowOffsets[start + i];
      }
    }
  }

  void writeIds(ByteWriter output) {
    if (wideIds.length > 0) {
      output.writeByte(Long.BYTES);
      output.writeLongs(wideIds);
    } else if (narrowOffsets.length > 0) {
      output.writeByte(Integer.BYTES);
      output.writeVarLong(base);
      output.writeInts(narrowOffsets);
    } else {
      output.writeByte(0);
      output.writeVarLong(base);
    }
  }

  static PackedIds readIds(ByteReader input) {
    return switch (input.readByte()) {
      case Long.BYTES -> new PackedIds(0, Buffers.NO_INTS, input.readLongs());
      case Integer.BYTES -> new PackedIds(input.readVarLong(), input.readInts(), Buffers.NO_LONGS);
      default -> new PackedIds(input.readVarLong(), Buffers.NO_INTS, Buffers.NO_LONGS);
    };
  }
}
