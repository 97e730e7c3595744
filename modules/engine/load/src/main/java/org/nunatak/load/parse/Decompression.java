package org.nunatak.load.parse;

import com.google.common.base.Throwables;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.apache.commons.compress.compressors.CompressorException;
import org.apache.commons.compress.compressors.CompressorInputStream;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.apache.commons.io.input.ProxyInputStream;
import org.apache.commons.io.input.TaggedInputStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.StoreException;

/**
 * Decompresses gzip, bzip2, Zstandard and xz. It reads all concatenated streams, and a truncated or
 * damaged stream, or anything else after the last one, is an {@code INVALID_INPUT} error.
 */
public final class Decompression {
  static final Pattern EXTENSION = Pattern.compile("(?i)\\.(gz|gzip|bz2|bzip2|zst|zstd|xz)$");

  /** The length of the longest signature, that of xz. */
  private static final int SIGNATURE_BYTES = 6;

  private static final int NO_MEMORY_LIMIT = -1;
  private static final int NODE_MEMORY_LIMIT_KIBIBYTES = 66 << 10;
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int PEEK_BYTES = 8 << 10;
  private static final Set<String> COMPRESSIONS =
      Set.of(
          CompressorStreamFactory.GZIP,
          CompressorStreamFactory.BZIP2,
          CompressorStreamFactory.ZSTANDARD,
          CompressorStreamFactory.XZ);

  private Decompression() {}

  /** Recognizes the compression, if any, by the first bytes. Errors start with {@code name}. */
  public static BufferedInputStream decompress(InputStream rawInput, String name)
      throws IOException {
    return decompress(rawInput, name, COMPRESSIONS, NO_MEMORY_LIMIT);
  }

  /** Like {@link #decompress}, but refuses xz data that needs more heap than the highest preset. */
  public static BufferedInputStream decompressOnNode(InputStream rawInput, String name)
      throws IOException {
    return decompress(rawInput, name, COMPRESSIONS, NODE_MEMORY_LIMIT_KIBIBYTES);
  }

  /** Like {@link #decompress}, but refuses the other formats, whose input chooses their memory. */
  public static InputStream decompressIfGzip(InputStream input, String name) throws IOException {
    return decompress(input, name, Set.of(CompressorStreamFactory.GZIP), NO_MEMORY_LIMIT);
  }

  private static BufferedInputStream decompress(
      InputStream rawInput, String name, Set<String> allowedCompressions, int memoryLimitKibibytes)
      throws IOException {
    BufferedInputStream input = new BufferedInputStream(rawInput, BUFFER_BYTES);
    byte[] start = peekBytes(input);
    if (start.length < SIGNATURE_BYTES && EXTENSION.matcher(name).find()) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "%s is not a valid compressed file: it is truncated to %d bytes"
              .formatted(name, start.length));
    }
    String compression = detectCompression(start);
    if (compression != null && !allowedCompressions.contains(compression)) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "%s is compressed with %s, expected gzip or no compression".formatted(name, compression));
    }
    return compression == null
        ? input
        : new BufferedInputStream(
            new DecodedStream(input, compression, name, memoryLimitKibibytes), BUFFER_BYTES);
  }

  /** Like {@link #decompress}, for input that must be gzip. */
  public static InputStream decompressGzip(InputStream input, String name) throws IOException {
    return new DecodedStream(input, CompressorStreamFactory.GZIP, name, NO_MEMORY_LIMIT);
  }

  /** Returns the next few kilobytes without consuming them. */
  public static byte[] peekBytes(BufferedInputStream input) throws IOException {
    input.mark(PEEK_BYTES);
    byte[] bytes = input.readNBytes(PEEK_BYTES);
    input.reset();
    return bytes;
  }

  static @Nullable String detectCompression(byte[] start) {
    try {
      String compression = CompressorStreamFactory.detect(new ByteArrayInputStream(start));
      return COMPRESSIONS.contains(compression) ? compression : null;
    } catch (CompressorException _) {
      return null;
    }
  }

  /** Distinguishes invalid data from a failure of the underlying stream, which it passes on. */
  private static final class DecodedStream extends ProxyInputStream {
    private final TaggedInputStream compressed;
    private final String description;

    DecodedStream(InputStream input, String compression, String name, int memoryLimitKibibytes)
        throws IOException {
      super(InputStream.nullInputStream());
      compressed = new TaggedInputStream(input);
      description =
          "%s is not valid %s"
              .formatted(
                  name, compression.equals(CompressorStreamFactory.GZIP) ? "gzip" : compression);
      try {
        in =
            new CompressorStreamFactory(/* decompressUntilEof= */ true, memoryLimitKibibytes)
                .createCompressorInputStream(
                    compression,
                    switch (compression) {
                      case CompressorStreamFactory.ZSTANDARD ->
                          new SeparateLastByteStream(compressed);
                      case CompressorStreamFactory.GZIP ->
                          new ProgressCheckingStream(compressed, this::getDecodedByteCount);
                      default -> compressed;
                    });
      } catch (CompressorException failure) {
        handleIOException(failure);
      }
    }

    /** Returns 0 while the constructor reads the first header. */
    private long getDecodedByteCount() {
      return in instanceof CompressorInputStream decoder ? decoder.getBytesRead() : 0;
    }

    @Override
    protected void handleIOException(IOException failure) throws IOException {
      for (Throwable cause : Throwables.getCausalChain(failure)) {
        compressed.throwIfCauseOf(cause);
      }
      Throwable cause = Throwables.getRootCause(failure);
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          description
              + ": "
              + (cause instanceof EOFException ? "it is truncated" : cause.getMessage()));
    }
  }

  /**
   * Limits the input that a decoder consumes without output. The gzip decoder holds the file name
   * and the comment of a header in memory, whatever their length.
   */
  private static final class ProgressCheckingStream extends ProxyInputStream {
    /** Exceeds the longest extra field of a header, 64 KiB, and the decoder's read-ahead. */
    private static final int BYTE_LIMIT = 256 << 10;

    private final LongSupplier decodedByteCount;
    private long lastDecodedByteCount;
    private long bytesSinceOutput;

    ProgressCheckingStream(InputStream input, LongSupplier decodedByteCount) {
      super(input);
      this.decodedByteCount = decodedByteCount;
    }

    /** A reset would count bytes twice. */
    @Override
    public boolean markSupported() {
      return false;
    }

    @Override
    protected void afterRead(int count) throws IOException {
      if (decodedByteCount.getAsLong() != lastDecodedByteCount) {
        lastDecodedByteCount = decodedByteCount.getAsLong();
        bytesSinceOutput = 0;
      }
      bytesSinceOutput += Math.max(count, 0);
      if (bytesSinceOutput > BYTE_LIMIT) {
        throw new IOException("over %d consecutive bytes have no content".formatted(BYTE_LIMIT));
      }
    }
  }

  /**
   * Returns the last byte in a read of its own. zstd-jni takes the input for complete if any frame
   * ended within its last read, even if a truncated frame follows.
   */
  private static final class SeparateLastByteStream extends PushbackInputStream {
    SeparateLastByteStream(InputStream input) {
      super(input);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      int count = super.read(bytes, offset, length);
      if (count > 1) {
        unread(bytes[offset + --count]);
      }
      return count;
    }
  }
}
