package org.nunatak.load.parse;

/** The heap that a request reserves before it parses a document, besides {@link #FIXED_BYTES}. */
public record ParserMemory(int bytesPerInputByte, int maxHeldBytes) {
  /** The buffers of a splitter, a parser and an encoder. */
  public static final int FIXED_BYTES = 512 << 10;

  /** A parser holds a few pieces of a document, and the terms and quads of each. */
  private static final ParserMemory STREAMED = new ParserMemory(4, 8 << 20);

  /** JSON-LD is processed whole. Beyond this much, it takes a {@link BufferReservation}. */
  private static final ParserMemory JSON_LD = new ParserMemory(80, 20 << 20);

  public static ParserMemory forFormat(RdfFormat format) {
    return format == RdfFormat.JSON_LD ? JSON_LD : STREAMED;
  }

  /** Returns the whole reservation for a document of {@code documentBytes}. */
  public long computeTotalBytes(long documentBytes) {
    return FIXED_BYTES + computeHeldBytes(documentBytes);
  }

  /**
   * Returns the reservation for a document of {@code documentBytes} without {@link #FIXED_BYTES}.
   */
  public long computeHeldBytes(long documentBytes) {
    return Math.min(documentBytes * bytesPerInputByte, maxHeldBytes);
  }
}
