package org.nunatak.query.rowterms;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The compressed terms of consecutive rows.
 *
 * <pre>
 * CRC-32C of the rest XOR the page ID (4) | count (2) | sorted IDs (8 each) | end offsets (2 each) | terms
 * </pre>
 */
final class TermPage {
  static final int PAGE_BYTES = 4096;
  static final int HEADER_BYTES = Integer.BYTES + Character.BYTES;
  static final int ENTRY_BYTES = Long.BYTES + Character.BYTES;

  /** The subject and the object of any row fit one page. */
  static final int MAX_ENCODED_BYTES = (PAGE_BYTES - HEADER_BYTES) / 2 - ENTRY_BYTES;

  private final ByteBuffer buffer = ByteBuffer.allocate(PAGE_BYTES);

  static ByteBuffer encodeTerms(Long2ObjectMap<byte[]> termsById) {
    long[] ids = termsById.keySet().toLongArray();
    Arrays.sort(ids);
    ByteBuffer page = ByteBuffer.allocate(PAGE_BYTES).putInt(0).putChar((char) ids.length);
    Arrays.stream(ids).forEach(page::putLong);
    int offset = HEADER_BYTES + ENTRY_BYTES * ids.length;
    for (long id : ids) {
      byte[] term = termsById.get(id);
      page.put(offset, term);
      offset += term.length;
      page.putChar((char) offset);
    }
    return page.clear();
  }

  /** Adds the checksum to a result of {@link #encodeTerms}. It is valid only for {@code pageId}. */
  static void writeChecksum(ByteBuffer page, int pageId) {
    page.putInt(0, computeChecksum(page) ^ pageId);
  }

  /** Copies the page at {@code offset}. One that is damaged or has another ID reads as empty. */
  void copyFrom(MemorySegment memory, long offset, int pageId) {
    MemorySegment.copy(memory, ValueLayout.JAVA_BYTE, offset, buffer.array(), 0, PAGE_BYTES);
    if (buffer.getInt(0) != (computeChecksum(buffer) ^ pageId)) {
      removeTerms();
    }
  }

  void removeTerms() {
    buffer.putChar(Integer.BYTES, (char) 0);
  }

  int getCount() {
    return buffer.getChar(Integer.BYTES);
  }

  long getId(int index) {
    return buffer.getLong(HEADER_BYTES + Long.BYTES * index);
  }

  byte[] copyTerm(int index) {
    int start = index == 0 ? HEADER_BYTES + ENTRY_BYTES * getCount() : getEnd(index - 1);
    return Arrays.copyOfRange(buffer.array(), start, getEnd(index));
  }

  byte @Nullable [] findTerm(long id) {
    int low = 0;
    int high = getCount();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getId(middle) < id) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < getCount() && getId(low) == id ? copyTerm(low) : null;
  }

  private int getEnd(int index) {
    return buffer.getChar(HEADER_BYTES + Long.BYTES * getCount() + Character.BYTES * index);
  }

  private static int computeChecksum(ByteBuffer page) {
    CRC32C checksum = new CRC32C();
    checksum.update(page.slice(Integer.BYTES, PAGE_BYTES - Integer.BYTES));
    return (int) checksum.getValue();
  }
}
