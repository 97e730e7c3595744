package org.nunatak.runtime;

import java.util.zip.CRC32C;

/** CRC-32C checksums. */
public final class Checksums {
  private Checksums() {}

  public static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }

  static int computeChecksum(ByteChunks bytes) {
    CRC32C checksum = new CRC32C();
    bytes.chunks().forEach(checksum::update);
    return (int) checksum.getValue();
  }

  /** Throws a {@link CorruptDataException} unless the two checksums are equal. */
  public static void verifyChecksum(int expected, int actual, String fileName, long offset) {
    if (expected != actual) {
      throw new CorruptDataException(
          "checksum mismatch in %s at offset %d: expected %08x, actual %08x"
              .formatted(fileName, offset, expected, actual));
    }
  }
}
