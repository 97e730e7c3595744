package org.nunatak.admin.backup;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import java.util.zip.ZipException;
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

  /** A frame and its stored form. */
  record EncodedFrame(BackupFrame frame, byte[] header, byte[] payload) {
    void writeBytes(OutputStream output) throws IOException {
      output.write(header);
      output.write(payload);
    }
  }

  /** Receives the frames of a stream in order. */
  @FunctionalInterface
  interface FrameConsumer {
    void acceptFrame(EncodedFrame encoded) throws IOException;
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
    FORMAT.checkHeader(input.readNBytes(FileFormat.HEADER_BYTES), name);
    while (true) {
      EncodedFrame encoded = readFrame(input, name, byteLimit);
      consumer.acceptFrame(encoded);
      if (endType.isInstance(encoded.frame())) {
        return endType.cast(encoded.frame());
      }
    }
  }

  static BackupFrame decodeFrame(ByteBuffer encoded, int byteLimit) {
    try {
      return readFrame(
              new ByteArrayInputStream(
                  encoded.array(), encoded.arrayOffset() + encoded.position(), encoded.remaining()),
              "the backup",
              byteLimit)
          .frame();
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
  private static EncodedFrame readFrame(InputStream input, String name, int byteLimit)
      throws IOException {
    ByteBuffer header = ByteBuffer.wrap(readBytes(input, FRAME_HEADER_BYTES, name));
    int length = header.getInt(0);
    if (length < 0 || length > FRAME_BYTE_LIMIT) {
      throw new CorruptDataException("%s has a frame of %d bytes".formatted(name, length));
    }
    checkFrameSize(length, byteLimit, name);
    byte[] payload = readBytes(input, length, name);
    if (header.getInt(Integer.BYTES) != Checksums.computeChecksum(payload, 0, length)) {
      throw new CorruptDataException("a frame of %s fails its checksum".formatted(name));
    }
    try (InputStream inflated = new InflaterInputStream(new ByteArrayInputStream(payload))) {
      byte[] encoding = inflated.readNBytes(byteLimit + 1);
      checkFrameSize(encoding.length, byteLimit, name);
      return new EncodedFrame(CODEC.decode(encoding), header.array(), payload);
    } catch (ZipException failure) {
      throw new CorruptDataException("a frame of %s is not zlib data".formatted(name), failure);
    }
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
