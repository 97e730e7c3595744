package org.nunatak.runtime.lifecycle;

/**
 * What the files of a log show after the recovery of its segments.
 *
 * @param hasSyncMark whether the sync mark is present and intact
 * @param hasRecordedInodes whether the mark and a run file are in the inodes that the mark records
 * @param isRunFileAhead whether the name of a run file states a vote or entries that the log lacks
 * @param hasChangedAttributes whether the last change of the mark was not a write
 * @param hasBirthTimes whether a birth time or a generation tells the run file's inode from a
 *     deleted one of that number
 */
public record LogEvidence(
    boolean hasSyncMark,
    boolean hasRecordedInodes,
    boolean isRunFileAhead,
    boolean hasChangedAttributes,
    boolean hasBirthTimes) {}
