package org.nunatak.runtime;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The kind and version of a file, which its header states.
 *
 * <p>Header layout: the CRC-32C of the name, the version, and the CRC-32C of those two, as
 * big-endian ints. A small file consists of the header, its payload and the payload's CRC-32C.
 *
 * @param oldestVersion the first of the versions whose contents are all valid in {@code version}
 */
public record FileFormat(String name, int version, int oldestVersion) {
  public static final int HEADER_BYTES = 12;

  public FileFormat(String name, int version) {
    this(name, version, version);
  }

  public byte[] createHeader() {
    byte[] bytes = new byte[HEADER_BYTES];
    ByteBuffer header = ByteBuffer.wrap(bytes).putInt(computeMagic()).putInt(version);
    header.putInt(Checksums.computeChecksum(bytes, 0, 8));
    return bytes;
  }

  /**
   * Checks that {@code bytes}, read from {@code fileName}, start with a readable header, and
   * returns its version.
   */
  public int checkHeader(byte[] bytes, String fileName) {
    checkLength(bytes, HEADER_BYTES, fileName);
    ByteBuffer header = ByteBuffer.wrap(bytes);
    Checksums.verifyChecksum(header.getInt(8), Checksums.computeChecksum(bytes, 0, 8), fileName, 0);
    if (header.getInt(0) != computeMagic()) {
      throw new CorruptDataException("%s is not a file of format %s".formatted(fileName, name));
    }
    int fileVersion = header.getInt(4);
    if (fileVersion < oldestVersion || fileVersion > version) {
      throw new UnsupportedFormatException(
          "%s has version %d of format %s; this program reads version %d"
              .formatted(fileName, fileVersion, name, version));
    }
    return fileVersion;
  }

  /** Returns whether {@code bytes} start with an intact header of any version of this format. */
  public boolean hasHeader(byte[] bytes) {
    ByteBuffer header = ByteBuffer.wrap(bytes);
    return bytes.length >= HEADER_BYTES
        && header.getInt(0) == computeMagic()
        && header.getInt(8) == Checksums.computeChecksum(bytes, 0, 8);
  }

  /** Replaces a small file atomically and durably, through {@code fileName + ".tmp"}. */
  public void writeFile(Disk disk, String fileName, byte[] payload) {
    replaceFile(disk, fileName, encodeFile(payload));
  }

  /** Returns the contents of a small file that holds {@code payload}. */
  public ByteBuffer encodeFile(byte[] payload) {
    ByteBuffer contents = ByteBuffer.allocate(HEADER_BYTES + payload.length + Integer.BYTES);
    contents
        .put(createHeader())
        .put(payload)
        .putInt(Checksums.computeChecksum(payload, 0, payload.length));
    return contents.flip();
  }

  /** Returns the verified payload of a small file, or null if the file is absent. */
  public byte @Nullable [] readFile(Disk disk, String fileName) {
    if (!disk.exists(fileName)) {
      return null;
    }
    byte[] contents;
    try (DiskFile file = disk.openFileForReading(fileName)) {
      contents = new byte[Math.toIntExact(file.getSize())];
      try {
        file.read(0, ByteBuffer.wrap(contents));
      } catch (UncheckedIOException failure) {
        throw new CorruptDataException("cannot read " + fileName, failure);
      }
    }
    return decodeFile(contents, fileName);
  }

  /** Returns the verified payload of the {@code contents} of a small file. */
  public byte[] decodeFile(byte[] contents, String fileName) {
    checkHeader(contents, fileName);
    checkLength(contents, HEADER_BYTES + Integer.BYTES, fileName);
    int payloadEnd = contents.length - Integer.BYTES;
    Checksums.verifyChecksum(
        ByteBuffer.wrap(contents).getInt(payloadEnd),
        Checksums.computeChecksum(contents, HEADER_BYTES, payloadEnd - HEADER_BYTES),
        fileName,
        HEADER_BYTES);
    return Arrays.copyOfRange(contents, HEADER_BYTES, payloadEnd);
  }

  static void replaceFile(Disk disk, String fileName, ByteBuffer contents) {
    String temporaryName = fileName + ".tmp";
    DeletedFiles.retryWrite(() -> {
      disk.delete(temporaryName);
      try (DiskFile file = disk.openFile(temporaryName)) {
        file.write(0, contents.duplicate());
        file.sync();
      }
      disk.rename(temporaryName, fileName);
      return Empty.INSTANCE;
    });
    disk.syncDirectory();
  }

  private static void checkLength(byte[] bytes, int minimumLength, String fileName) {
    if (bytes.length < minimumLength) {
      throw new CorruptDataException(
          "%s has %d bytes, expected at least %d".formatted(fileName, bytes.length, minimumLength));
    }
  }

  private int computeMagic() {
    byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
    return Checksums.computeChecksum(bytes, 0, bytes.length);
  }
}
