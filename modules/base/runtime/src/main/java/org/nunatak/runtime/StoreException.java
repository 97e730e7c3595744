package org.nunatak.runtime;

/** An expected failure with a code that survives the network and selects the HTTP status. */
public final class StoreException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  /** The condition that caused the failure. */
  public enum Code {
    /** The request is malformed. Nothing was applied. */
    INVALID_INPUT,
    /** A concurrent commit changed what the request retracts or read. Nothing was applied. */
    CONFLICT,
    /** The snapshot is below the garbage collection watermark. */
    SNAPSHOT_COLLECTED,
    /** The request exceeds a stated limit. Nothing was applied. */
    LIMIT_EXCEEDED,
    /**
     * No majority is reachable, or the node is overloaded or being repaired. Nothing was applied.
     */
    UNAVAILABLE,
    /** The deadline passed or a connection was lost. The outcome is unknown. */
    TIMEOUT,
    /** The receiver is not the leader, or does not serve the keys. Another node may. */
    WRONG_NODE,
    /** The request was cancelled. */
    CANCELLED,
    /** A defect. */
    INTERNAL,
    /** The idempotency key belongs to a different request. Nothing was applied. */
    KEY_REUSED,
    /** The user lacks a grant. Nothing was applied. */
    FORBIDDEN,
    /** The changes violate bound shapes. The message is a report in Turtle. Nothing was applied. */
    SHAPE_VIOLATION
  }

  private final Code code;

  public StoreException(Code code, String message) {
    super(message);
    this.code = code;
  }

  private StoreException(Code code, String message, Throwable cause) {
    super(message, cause);
    this.code = code;
  }

  /** Returns the store exception in the cause chain of {@code failure}, or an internal one. */
  public static StoreException from(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof StoreException storeException) {
        return storeException;
      }
      if (cause instanceof DamagedReplicaException || cause instanceof VersionMismatchException) {
        return new StoreException(Code.UNAVAILABLE, String.valueOf(cause.getMessage()), cause);
      }
    }
    return new StoreException(Code.INTERNAL, failure.toString(), failure);
  }

  public Code getCode() {
    return code;
  }

  /** Returns whether another attempt, on this node or another, may succeed. */
  public boolean isTransient() {
    return code == Code.WRONG_NODE || code == Code.UNAVAILABLE || code == Code.TIMEOUT;
  }
}
