package org.nunatak.rpc;

import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.StoreException.Code;

/**
 * A temporary refusal is final only if the receiver recognizes the copies of the call. Otherwise it
 * may accept a later copy, and the outcome is unknown.
 */
public final class UncertainRefusals {
  private UncertainRefusals() {}

  /** Returns a {@code TIMEOUT} in place of a temporary refusal, and any other failure unchanged. */
  public static StoreException convertRefusal(StoreException failure) {
    if (failure.getCode() != Code.UNAVAILABLE && failure.getCode() != Code.WRONG_NODE) {
      return failure;
    }
    StoreException timeout =
        new StoreException(
            Code.TIMEOUT,
            failure.getMessage()
                + " (a refusal between release 0.4.0 and a later one is not final)");
    timeout.initCause(failure);
    return timeout;
  }

  /** Returns whether this process has converted {@code failure} from {@code UNAVAILABLE}. */
  public static boolean isConvertedUnavailability(StoreException failure) {
    return failure.getCode() == Code.TIMEOUT
        && failure.getCause() instanceof StoreException cause
        && cause.getCode() == Code.UNAVAILABLE;
  }
}
