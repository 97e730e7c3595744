package org.nunatak.term;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.nunatak.runtime.memory.HeapReservation;
import org.nunatak.runtime.memory.SizeLimit;

/**
 * Decodes IDs in parts of bounded bytes, and reserves each part before it is read. A part stays
 * reserved until the next one is read or the reservation is closed. Not thread-safe.
 */
public final class TermPartReader {
  /** The size of a part, unless the terms that it must have are longer. */
  public static final int PART_BYTES = SizeLimit.TERM_PART.getValue();

  /** A source holds this multiple of its byte limit at most: buffers, replies and their merge. */
  private static final long READ_COPY_COUNT = 3;

  private static final int MIN_BYTE_LIMIT = 32 << 10;
  private static final long INITIAL_BYTES_PER_TERM = 1 << 10;

  private final TermSource source;
  private final HeapReservation reservation;
  private long reservedBytes;

  /** The most IDs of the next read. It follows the number that fit, so that few are read twice. */
  private int idLimit = Integer.MAX_VALUE;

  public TermPartReader(TermSource source, HeapReservation reservation) {
    this.source = source;
    this.reservation = reservation;
  }

  /** Returns the terms of a prefix of {@code ids[start, end)} with at least {@code minCount}. */
  public TermBatch readPart(long[] ids, int start, int end, int minCount) {
    resizeReservation(0);
    if (start == end) {
      return TermBatch.EMPTY;
    }
    TermBatch prefix = readPrefix(ids, start, end);
    if (prefix.getCount() >= minCount) {
      return prefix;
    }
    List<TermBatch> pieces = new ArrayList<>(List.of(prefix));
    for (int count = prefix.getCount(); count < minCount; count += pieces.getLast().getCount()) {
      pieces.add(readPrefix(ids, start + count, start + minCount));
    }
    long byteCount = pieces.stream().mapToLong(TermBatch::getByteCount).sum();
    TermBatch part =
        reservation.copyBytes(
            byteCount,
            () -> {
              TermBatchBuilder builder = new TermBatchBuilder(minCount, Math.toIntExact(byteCount));
              pieces.forEach(builder::addTerms);
              return builder.buildView();
            });
    resizeReservation(byteCount);
    return part;
  }

  /** Reads at least one term, and adds its bytes to the reservation. */
  private TermBatch readPrefix(long[] ids, int start, int end) {
    long heldBytes = reservedBytes;
    long availableBytes = reservation.getRemainingBytes();
    int count = Math.min(end - start, idLimit);
    long[] prefixIds = start == 0 ? ids : Arrays.copyOfRange(ids, start, start + count);
    int byteLimit =
        idLimit < Integer.MAX_VALUE
            ? PART_BYTES
            : Math.clamp(count * INITIAL_BYTES_PER_TERM, MIN_BYTE_LIMIT, PART_BYTES);
    while (true) {
      long readBytes = READ_COPY_COUNT * byteLimit;
      if (byteLimit > PART_BYTES) {
        // Earlier releases stored terms of up to a fifth of the heap. The temporary copy of such a
        // term exceeds the reservation, of which a node has room for only one.
        readBytes = Math.clamp(availableBytes, byteLimit, readBytes);
      }
      resizeReservation(heldBytes + readBytes);
      TermBatch terms = source.getTerms(prefixIds, count, byteLimit);
      if (terms.getCount() > 0) {
        idLimit =
            terms.getCount() < count || byteLimit > PART_BYTES
                ? terms.getCount()
                : (int) Math.min(Integer.MAX_VALUE, 2L * idLimit);
        resizeReservation(heldBytes + terms.data().length);
        return terms;
      }
      if (byteLimit < PART_BYTES) {
        byteLimit = PART_BYTES;
      } else {
        // A longer term is read alone. The step beyond the last possible limit fails the request.
        byteLimit = Math.toIntExact(Math.clamp(availableBytes, byteLimit + 1L, 2L * byteLimit));
        count = 1;
      }
    }
  }

  private void resizeReservation(long byteCount) {
    if (byteCount > reservedBytes) {
      reservation.reserveBytes(byteCount - reservedBytes);
    } else {
      reservation.releaseBytes(reservedBytes - byteCount);
    }
    reservedBytes = byteCount;
  }
}
