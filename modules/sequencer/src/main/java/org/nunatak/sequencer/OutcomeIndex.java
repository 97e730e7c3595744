package org.nunatak.sequencer;

import org.nunatak.cluster.TransactionId;

/**
 * The positions of recent outcomes by transaction ID. Every voter derives it from the log, so it
 * survives a change of leader. Only 64 bits of an ID are stored; callers verify the record.
 */
final class OutcomeIndex {
  private static final int GENERATION_SIZE = 1 << 16;

  /** About two million client keys and a quarter of a million internal IDs. */
  private final PositionWindow clientKeys = new PositionWindow(GENERATION_SIZE, 32);

  private final PositionWindow internalIds = new PositionWindow(GENERATION_SIZE, 4);

  void add(TransactionId id, long position) {
    getWindow(id).put(id.low(), position);
  }

  /** Returns the position of the last outcome that may have {@code id}, or 0. */
  long findPosition(TransactionId id) {
    return getWindow(id).get(id.low());
  }

  /** Returns the position after which the outcomes of IDs like {@code id} are all known. */
  long getHorizon(TransactionId id) {
    return getWindow(id).getHorizon();
  }

  void forgetThrough(long position) {
    clientKeys.forgetThrough(position);
    internalIds.forgetThrough(position);
  }

  private PositionWindow getWindow(TransactionId id) {
    return id.isClientKey() ? clientKeys : internalIds;
  }
}
