package org.nunatak.load.protocol;

import org.nunatak.runtime.StoreException;

/**
 * The refusal of a node that has no space for a load's scratch files. HTTP gives all limits the
 * same status, so a loader recognizes this one by its message.
 */
public final class DiskSpaceFailures {
  private static final String MESSAGE_PREFIX = "the node has too little free disk space: ";

  private DiskSpaceFailures() {}

  public static StoreException createFailure(long usableBytes, long requiredBytes) {
    return new StoreException(
        StoreException.Code.LIMIT_EXCEEDED,
        MESSAGE_PREFIX
            + "%d bytes, and a load needs more than %d".formatted(usableBytes, requiredBytes));
  }

  public static boolean isDiskSpaceFailure(StoreException failure) {
    return String.valueOf(failure.getMessage()).startsWith(MESSAGE_PREFIX);
  }
}
