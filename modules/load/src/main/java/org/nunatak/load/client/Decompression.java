package org.nunatak.load.client;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.Set;
import org.apache.commons.compress.compressors.CompressorException;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.jspecify.annotations.Nullable;

/** Recognizes gzip, bzip2, Zstandard and xz by their first bytes. */
final class Decompression {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int PEEK_BYTES = 8 << 10;
  private static final Set<String> COMPRESSIONS =
      Set.of(
          CompressorStreamFactory.GZIP,
          CompressorStreamFactory.BZIP2,
          CompressorStreamFactory.ZSTANDARD,
          CompressorStreamFactory.XZ);

  private Decompression() {}

  /** Returns the contents of all concatenated streams in {@code input}; a truncated one throws. */
  static BufferedInputStream decompress(InputStream rawInput) throws IOException {
    BufferedInputStream input = new BufferedInputStream(rawInput, BUFFER_BYTES);
    String compression = detectCompression(input);
    if (compression == null) {
      return input;
    }
    InputStream compressed =
        compression.equals(CompressorStreamFactory.ZSTANDARD)
            ? new SeparateLastByteStream(input)
            : input;
    return new BufferedInputStream(
        new CompressorStreamFactory(/* decompressUntilEof= */ true)
            .createCompressorInputStream(compression, compressed),
        BUFFER_BYTES);
  }

  /** Returns the next few kilobytes without consuming them. */
  static byte[] peekBytes(BufferedInputStream input) throws IOException {
    input.mark(PEEK_BYTES);
    byte[] bytes = input.readNBytes(PEEK_BYTES);
    input.reset();
    return bytes;
  }

  private static @Nullable String detectCompression(BufferedInputStream input) throws IOException {
    try {
      String compression =
          CompressorStreamFactory.detect(new ByteArrayInputStream(peekBytes(input)));
      return COMPRESSIONS.contains(compression) ? compression : null;
    } catch (CompressorException _) {
      return null;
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
