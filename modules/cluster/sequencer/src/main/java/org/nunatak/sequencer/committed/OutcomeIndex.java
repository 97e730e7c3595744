package org.nunatak.sequencer.committed;

import org.nunatak.protocol.TransactionId;

/**
 * The positions of recent outcomes by transaction ID. Every voter derives it from the log, so it
 * survives a change of leader. Only 64 bits of an ID are stored; callers verify the record.
 */
public final class OutcomeIndex {
  private static final int GENERATION_SIZE = 1 << 16;

  /** About two million client keys and a quarter of a million internal IDs. */
  private final PositionWindow clientKeys = new PositionWindow(GENERATION_SIZE, 32);

  private final PositionWindow internalIds = new PositionWindow(GENERATION_SIZE, 4);

  /** The last position that the log has released, and whose record cannot be verified. */
  private long releasedPosition;

  void add(TransactionId id, long position) {
    getWindow(id).put(id.low(), position);
  }

  /** Returns the position of the last retained outcome that may have {@code id}, or 0. */
  public long findPosition(TransactionId id) {
    return getWindow(id).getAfter(id.low(), releasedPosition);
  }

  /**
   * Returns whether an attempt after {@code firstAttemptPosition} may have an outcome that {@link
   * #findPosition} no longer finds.
   */
  public boolean mayHaveLostOutcome(TransactionId id, long firstAttemptPosition) {
    PositionWindow window = getWindow(id);
    long position = window.getAfter(id.low(), firstAttemptPosition);
    return firstAttemptPosition < window.getHorizon()
        || (position != 0 && position <= releasedPosition);
  }

  /**
   * Records that the log has released its entries through {@code position}. Their IDs stay, since
   * they still prove that a resubmission is not a duplicate, however short the log has become.
   */
  void releaseThrough(long position) {
    releasedPosition = Math.max(releasedPosition, position);
  }

  /** Records that outcomes through {@code position} may never have been added. */
  void forgetThrough(long position) {
    releaseThrough(position);
    clientKeys.forgetThrough(position);
    internalIds.forgetThrough(position);
  }

  private PositionWindow getWindow(TransactionId id) {
    return id.isClientKey() ? clientKeys : internalIds;
  }
}
