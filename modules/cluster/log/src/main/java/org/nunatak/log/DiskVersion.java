package org.nunatak.log;

/**
 * How far one member's disk has advanced. A member announces only versions that are durable, so a
 * disk that is behind an announced version of its node ID is a copy or was rolled back.
 *
 * @param generation grows with each run of the member
 * @param token a random number of that run, in which two copies of one disk differ
 * @param sequenceNumber grows periodically during the run
 */
record DiskVersion(long generation, long token, long sequenceNumber) {
  /** The version of a new disk, and the announced one until a run has claimed a generation. */
  static final DiskVersion NONE = new DiskVersion(0, 0, 0);

  /** Returns whether this is of another run than {@code other}, and not of an earlier one. */
  boolean supersedes(DiskVersion other) {
    return generation > other.generation
        || (generation == other.generation && token != other.token);
  }

  /** Returns whether this is of a later generation than {@code other}, or later in the same run. */
  boolean isAfter(DiskVersion other) {
    return generation > other.generation
        || (generation == other.generation
            && token == other.token
            && sequenceNumber > other.sequenceNumber);
  }

  DiskVersion advance() {
    return new DiskVersion(generation, token, sequenceNumber + 1);
  }
}
