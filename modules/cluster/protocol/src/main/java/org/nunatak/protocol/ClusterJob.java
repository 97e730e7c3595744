package org.nunatak.protocol;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Since;

/**
 * A long operation, such as a backup, whose state is in the log so that any node can continue it.
 *
 * @param version counts the job's records from 1. The leader accepts only the next one, so a node
 *     that has lost the job can no longer change it
 * @param ownerNodeId the node that runs the job, or {@link #NO_OWNER}
 * @param heldPosition the watermark does not pass this position, or {@link #NO_HOLD}
 * @param state encoded by the owner
 * @param loadId the load whose outcome the job keeps, or 0. It must be set before that load may be
 *     published
 * @param publicationPosition the position at which that load was published, or 0. The log sets it
 */
public record ClusterJob(
    long id,
    long version,
    long ownerNodeId,
    long heldPosition,
    byte[] state,
    @Since(5) long loadId,
    @Since(5) long publicationPosition) {
  public static final long NO_HOLD = Long.MAX_VALUE;

  /** The owner after a recovery. The positions and load IDs in the state may then be abandoned. */
  public static final long NO_OWNER = 0;

  /**
   * Makes a change of the metadata fail with {@code CANCELLED} unless the job has this version, so
   * that none follows a cancellation or a takeover.
   */
  public record Fence(long jobId, long version) {}

  /** Creates a job without a load. */
  public ClusterJob(long id, long version, long ownerNodeId, long heldPosition, byte[] state) {
    this(id, version, ownerNodeId, heldPosition, state, 0, 0);
  }

  /**
   * Returns false if this version only records progress. Any other must be in every later snapshot,
   * up to which a node applies the log before it lists jobs. The rounds of an archive need not be.
   */
  public boolean mayStartOrEnd() {
    return version == 1 || heldPosition == NO_HOLD;
  }

  public ClusterJob withoutOwner() {
    return new ClusterJob(id, version, NO_OWNER, heldPosition, state);
  }

  /** Returns this job after the publication of {@code publishedLoadId} at {@code position}. */
  ClusterJob recordPublication(long publishedLoadId, long position) {
    return publishedLoadId == loadId
        ? new ClusterJob(id, version, ownerNodeId, heldPosition, state, loadId, position)
        : this;
  }

  /** Returns this job as the successor of {@code previous}, whose load's outcome it keeps. */
  public ClusterJob inheritPublication(@Nullable ClusterJob previous) {
    return previous == null
        ? this
        : recordPublication(previous.loadId, previous.publicationPosition);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ClusterJob job
        && id == job.id
        && version == job.version
        && ownerNodeId == job.ownerNodeId
        && heldPosition == job.heldPosition
        && loadId == job.loadId
        && publicationPosition == job.publicationPosition
        && Arrays.equals(state, job.state);
  }

  @Override
  public int hashCode() {
    return Objects.hash(id, version);
  }
}
