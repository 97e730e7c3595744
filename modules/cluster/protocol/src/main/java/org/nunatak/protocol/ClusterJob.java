package org.nunatak.protocol;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A long operation, such as a backup, whose state is in the log so that any node can continue it.
 *
 * @param version counts the job's records from 1. The leader accepts only the next one, so a node
 *     that has lost the job can no longer change it
 * @param ownerNodeId the node that runs the job, or {@link #NO_OWNER}
 * @param heldPosition the watermark does not pass this position, or {@link #NO_HOLD}
 * @param state encoded by the owner
 */
public record ClusterJob(long id, long version, long ownerNodeId, long heldPosition, byte[] state) {
  public static final long NO_HOLD = Long.MAX_VALUE;

  /** The owner after a recovery. The positions and load IDs in the state may then be abandoned. */
  public static final long NO_OWNER = 0;

  /**
   * Makes a change of the metadata fail with {@code CANCELLED} unless the job has this version, so
   * that none follows a cancellation or a takeover. Ignored before cluster version 5.
   */
  public record Fence(long jobId, long version) {}

  public ClusterJob withoutOwner() {
    return new ClusterJob(id, version, NO_OWNER, heldPosition, state);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ClusterJob job
        && id == job.id
        && version == job.version
        && ownerNodeId == job.ownerNodeId
        && heldPosition == job.heldPosition
        && Arrays.equals(state, job.state);
  }

  @Override
  public int hashCode() {
    return Objects.hash(id, version);
  }
}
