package org.nunatak.admin;

import java.util.Arrays;
import java.util.List;
import org.nunatak.term.TermIds;

/**
 * The contents of one snapshot, which a backup holds together with the earlier ones that it
 * extends.
 *
 * @param snapshot the timestamp as clients see it
 * @param termCounts the length of each lexicon shard
 * @param segmentHashes the content hashes of the statement segments
 */
public record BackupManifest(
    long clusterId, long snapshot, long[] termCounts, List<String> segmentHashes) {
  /** The base of a full backup. */
  public static final BackupManifest EMPTY =
      new BackupManifest(0, 0, new long[TermIds.SHARD_COUNT], List.of());

  public long getTermCount() {
    return Arrays.stream(termCounts).sum();
  }
}
