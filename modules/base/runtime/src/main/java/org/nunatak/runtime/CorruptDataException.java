package org.nunatak.runtime;

/** Stored or received bytes fail a checksum or do not follow their format. */
public sealed class CorruptDataException extends RuntimeException permits DamagedReplicaException {
  private static final long serialVersionUID = 1L;

  public CorruptDataException(String message) {
    super(message);
  }

  public CorruptDataException(String message, Throwable cause) {
    super(message, cause);
  }

  /** Describes a file of an unexpected {@code size}, which is -1 if the file is missing. */
  public static CorruptDataException forFileSize(String fileName, long size, long expectedSize) {
    return new CorruptDataException(
        size < 0
            ? fileName + " is missing"
            : "%s has %d bytes, expected %d".formatted(fileName, size, expectedSize));
  }
}
