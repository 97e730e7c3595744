package org.nunatak.storage.segment;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Buffer reads are profiled per call site, whereas all users of memory segments share a profile.
 */
final class ByteBuffers {
  private ByteBuffers() {}

  /** Returns a little-endian view, or a copy if {@code memory} is an array of another type. */
  static ByteBuffer wrapMemory(MemorySegment memory) {
    boolean isCompatible =
        memory.heapBase().map(base -> base instanceof byte[]).orElse(memory.isNative());
    return (isCompatible
            ? memory.asByteBuffer()
            : ByteBuffer.wrap(memory.toArray(ValueLayout.JAVA_BYTE)))
        .order(ByteOrder.LITTLE_ENDIAN);
  }
}
