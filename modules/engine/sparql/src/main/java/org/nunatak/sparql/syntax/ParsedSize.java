package org.nunatak.sparql.syntax;

import java.util.function.LongConsumer;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.SizeLimit;

/**
 * Accounts for a part of a parsed request that the length of its text does not bound, since a short
 * name can stand for a long IRI. Not thread-safe.
 */
final class ParsedSize {
  private static final long RESERVATION_STEP_BYTES = 64 << 10;
  private static final long MIN_FAR_BYTES = 8 << 10;

  /** A buffer that doubles, or a string, its term and its copy in the query. */
  private static final long COPY_COUNT = 3;

  private final String description;
  private final long limitBytes;
  private final LongConsumer memoryReserver;

  private long reservedBytes;
  private long byteCount;

  /** The request's reservation for its text covers a size of twice {@code textLength}. */
  private ParsedSize(
      String description, SizeLimit limit, int textLength, LongConsumer memoryReserver) {
    this.description = description;
    this.memoryReserver = memoryReserver;
    limitBytes = limit.getValue();
    reservedBytes = 2L * textLength + RESERVATION_STEP_BYTES;
  }

  static ParsedSize createForIris(int textLength, LongConsumer memoryReserver) {
    return new ParsedSize("expanded IRIs", SizeLimit.EXPANDED_IRIS, textLength, memoryReserver);
  }

  static ParsedSize createForStatements(int textLength, LongConsumer memoryReserver) {
    return new ParsedSize(
        "parsed statements", SizeLimit.PARSED_STATEMENTS, textLength, memoryReserver);
  }

  /** Returns whether the size so far is out of proportion to a text of {@code textLength}. */
  boolean isFarAbove(int textLength) {
    return byteCount > 32L * textLength + MIN_FAR_BYTES;
  }

  void addBytes(long addedBytes) {
    setBytes(byteCount + addedBytes);
  }

  /** Reserves a size of {@code newByteCount}, or throws. */
  void setBytes(long newByteCount) {
    byteCount = newByteCount;
    if (byteCount > limitBytes) {
      throw new StoreException(
          StoreException.Code.LIMIT_EXCEEDED,
          "the %s of the request exceed the limit of %d bytes".formatted(description, limitBytes));
    }
    if (byteCount > reservedBytes) {
      memoryReserver.accept(COPY_COUNT * (byteCount + RESERVATION_STEP_BYTES - reservedBytes));
      reservedBytes = byteCount + RESERVATION_STEP_BYTES;
    }
  }
}
