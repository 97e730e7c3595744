package org.nunatak.cluster;

import org.jspecify.annotations.Nullable;

/**
 * A request to order a record at most once.
 *
 * @param firstAttemptPosition a position that precedes every earlier attempt with the same ID
 * @param validatedPosition the position up to which the sender has verified the record's condition:
 *     that its retractions collide with nothing, or that its terms are staged on all replicas
 * @param fence present for a load with retractions
 */
public record Submission(
    LogRecord.Outcome record,
    long firstAttemptPosition,
    long validatedPosition,
    @Nullable Fence fence) {

  /**
   * The statements that a load retracts.
   *
   * @param pauseMillis how long commits in the scope wait if the sender has to validate again
   */
  public record Fence(ChangeScope scope, long pauseMillis) {}

  /** The sequencer's answer. */
  public sealed interface Result {}

  /** The first outcome for the ID is the record at {@code timestamp}, which is now durable. */
  public record Committed(long timestamp) implements Result {}

  /** The first outcome for the ID is an abort. */
  public record Aborted(String message) implements Result {}

  /** There is no outcome for the ID. Only a lookup gets this answer. */
  public record Absent() implements Result {}

  /** Nothing was ordered. The sender must validate up to the committed {@code position} first. */
  public record ValidationRequired(long position) implements Result {}
}
