package org.nunatak.runtime;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The header of one record in a {@link RecordFile}: the three components as big-endian ints, then
 * the CRC-32C of the frame's file offset and those three.
 *
 * @param unsyncedBytes how many bytes directly before this frame were not yet durable when it was
 *     written; all earlier ones were
 */
record RecordFrame(int payloadBytes, int payloadChecksum, int unsyncedBytes) {
  static final int HEADER_BYTES = 16;

  void writeHeader(ByteBuffer target, long offset) {
    target.putInt(payloadBytes).putInt(payloadChecksum).putInt(unsyncedBytes);
    target.putInt(computeHeaderChecksum(offset));
  }

  /** Returns the frame at {@code index} of {@code source}, or null if its header is invalid. */
  static @Nullable RecordFrame parseHeader(ByteBuffer source, int index, long offset) {
    RecordFrame frame =
        new RecordFrame(source.getInt(index), source.getInt(index + 4), source.getInt(index + 8));
    int checksum = source.getInt(index + 12);
    boolean isPlausible = checksum != 0 && frame.payloadBytes >= 0 && frame.unsyncedBytes >= 0;
    return isPlausible && checksum == frame.computeHeaderChecksum(offset) ? frame : null;
  }

  /** Never returns 0, so that zero-filled space is never a valid header. */
  private int computeHeaderChecksum(long offset) {
    byte[] bytes = new byte[20];
    ByteBuffer.wrap(bytes)
        .putLong(offset)
        .putInt(payloadBytes)
        .putInt(payloadChecksum)
        .putInt(unsyncedBytes);
    int checksum = Checksums.computeChecksum(bytes, 0, bytes.length);
    return checksum == 0 ? 1 : checksum;
  }
}
