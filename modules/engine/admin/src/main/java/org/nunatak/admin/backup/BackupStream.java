package org.nunatak.admin.backup;

import com.google.common.io.ByteStreams;
import com.google.common.io.CountingInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import java.util.zip.ZipException;
import org.apache.commons.io.input.TeeInputStream;
import org.nunatak.runtime.Checksums;
import org.nunatak.runtime.Codec;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.FileFormat;
import org.nunatak.runtime.StoreException;

/**
 * The format of backups, in files and over HTTP: a {@link FileFormat} header and then frames, each
 * as its length, its CRC-32C and its zlib-compressed encoding.
 */
final class BackupStream {
  static final FileFormat FORMAT = new FileFormat("backup-stream", 1);
  private static final Codec<BackupFrame> CODEC = Codecs.of(BackupFrame.class);
  private static final int FRAME_HEADER_BYTES = 2 * Integer.BYTES;
  static final int FRAME_BYTE_LIMIT = 256 << 20;

  /** Receives the frames of a stream in order. */
  @FunctionalInterface
  interface FrameConsumer {
    void acceptFrame(BackupFrame frame) throws IOException;
  }

  private BackupStream() {}

  static void writeHeader(OutputStream output) throws IOException {
    output.write(FORMAT.createHeader());
  }

  /**
   * Reads the header and all frames through the first of {@code endType}, which it returns. Refuses
   * a frame above {@code byteLimit} before it holds all of it.
   */
  static <T extends BackupFrame> T readFrames(
      InputStream input, String name, int byteLimit, Class<T> endType, FrameConsumer consumer)
      throws IOException {
    return readFrames(input, name, byteLimit, endType, OutputStream.nullOutputStream(), consumer);
  }

  /**
   * Also writes the stored form of each frame to {@code storedFrames}, before it passes the frame
   * on.
   */
  static <T extends BackupFrame> T readFrames(
      InputStream input,
      String name,
      int byteLimit,
      Class<T> endType,
      OutputStream storedFrames,
      FrameConsumer consumer)
      throws IOException {
    FORMAT.checkHeader(input.readNBytes(FileFormat.HEADER_BYTES), name);
    while (true) {
      BackupFrame frame = readFrame(new TeeInputStream(input, storedFrames), name, byteLimit);
      consumer.acceptFrame(frame);
      if (endType.isInstance(frame)) {
        return endType.cast(frame);
      }
    }
  }

  static BackupFrame decodeFrame(ByteBuffer encoded, int byteLimit) {
    try {
      return readFrame(
          new ByteArrayInputStream(
              encoded.array(), encoded.arrayOffset() + encoded.position(), encoded.remaining()),
          "the backup",
          byteLimit);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  static byte[] encodeFrame(BackupFrame frame) {
    ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    buffer.writeBytes(new byte[FRAME_HEADER_BYTES]);
    // Segments are bit-packed already.
    int level = frame instanceof BackupFrame.Terms ? Deflater.BEST_SPEED : Deflater.NO_COMPRESSION;
    try (Deflater deflater = new Deflater(level);
        OutputStream output = new DeflaterOutputStream(buffer, deflater, 1 << 16)) {
      for (byte[] chunk : CODEC.encodeChunks(frame).chunks()) {
        output.write(chunk);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    byte[] bytes = buffer.toByteArray();
    int length = bytes.length - FRAME_HEADER_BYTES;
    ByteBuffer.wrap(bytes)
        .putInt(length)
        .putInt(Checksums.computeChecksum(bytes, FRAME_HEADER_BYTES, length));
    return bytes;
  }

  /** Reads the next frame, or throws {@link CorruptDataException} if it is damaged or absent. */
  private static BackupFrame readFrame(InputStream input, String name, int byteLimit)
      throws IOException {
    ByteBuffer header = ByteBuffer.wrap(readBytes(input, FRAME_HEADER_BYTES, name));
    int length = header.getInt(0);
    if (length < 0 || length > FRAME_BYTE_LIMIT) {
      throw new CorruptDataException("%s has a frame of %d bytes".formatted(name, length));
    }
    checkFrameSize(length, byteLimit, name);
    return CODEC.decode(
        inflatePayload(input, length, header.getInt(Integer.BYTES), name, byteLimit));
  }

  /** Inflates while it reads, because the heap fits only two copies of the longest frame. */
  private static byte[] inflatePayload(
      InputStream input, int length, int expectedChecksum, String name, int byteLimit)
      throws IOException {
    CountingInputStream counted = new CountingInputStream(ByteStreams.limit(input, length));
    CheckedInputStream payload = new CheckedInputStream(counted, new CRC32C());
    byte[] encoding = {};
    IOException inflationFailure = null;
    try (Inflater inflater = new Inflater()) {
      encoding = new InflaterInputStream(payload, inflater, 1 << 16).readNBytes(byteLimit + 1);
    } catch (ZipException | EOFException failure) {
      inflationFailure = failure;
    }
    ByteStreams.exhaust(payload);
    if (counted.getCount() < length) {
      throw new CorruptDataException(name + " is truncated");
    }
    if ((int) payload.getChecksum().getValue() != expectedChecksum) {
      throw new CorruptDataException("a frame of %s fails its checksum".formatted(name));
    }
    if (inflationFailure != null) {
      throw new CorruptDataException(
          "a frame of %s is not zlib data".formatted(name), inflationFailure);
    }
    checkFrameSize(encoding.length, byteLimit, name);
    return encoding;
  }

  static void checkFrameSize(int byteCount, int byteLimit, String name) {
    if (byteCount > byteLimit) {
      throw new StoreException(
          StoreException.Code.LIMIT_EXCEEDED,
          "%s has a frame above the limit of %d bytes; restore it on nodes with more memory"
              .formatted(name, byteLimit));
    }
  }

  private static byte[] readBytes(InputStream input, int length, String name) throws IOException {
    byte[] bytes = input.readNBytes(length);
    if (bytes.length < length) {
      throw new CorruptDataException(name + " is truncated");
    }
    return bytes;
  }
}
