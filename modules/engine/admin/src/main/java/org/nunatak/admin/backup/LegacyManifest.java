package org.nunatak.admin.backup;

import com.google.common.hash.Hashing;
import java.util.List;
import org.nunatak.term.TermIds;

/**
 * The contents of one snapshot, which a backup of a {@link LegacyChain} holds together with the
 * earlier ones that it extends.
 *
 * @param snapshot the timestamp as clients see it
 * @param termCounts the length of each lexicon shard
 * @param segmentHashes the content hashes of the statement segments
 */
record LegacyManifest(
    long clusterId, long snapshot, long[] termCounts, List<String> segmentHashes) {
  /** The base of a full backup. */
  static final LegacyManifest EMPTY =
      new LegacyManifest(0, 0, new long[TermIds.SHARD_COUNT], List.of());

  /** Returns the first 128 bits of the SHA-256 hash, in hexadecimal. */
  static String hashSegment(byte[] segment) {
    return Hashing.sha256().hashBytes(segment).toString().substring(0, 32);
  }
}
