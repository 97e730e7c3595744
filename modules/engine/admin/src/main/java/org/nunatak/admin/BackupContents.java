package org.nunatak.admin;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.nunatak.lexicon.ShardDigest;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.term.TermIds;

/**
 * Describes a verified backup. A request to extend it consists of the manifest's {@link
 * BackupFrame.End} frame, followed by the big-endian hash sum of each shard.
 *
 * @param termDigests for each shard, computed from the terms that the backup holds
 */
record BackupContents(BackupManifest manifest, List<ShardDigest> termDigests) {
  private static final int HASH_SUMS_BYTES = TermIds.SHARD_COUNT * Long.BYTES;

  byte[] encodeRequest() {
    ByteBuffer hashSums = ByteBuffer.allocate(HASH_SUMS_BYTES);
    termDigests.forEach(digest -> hashSums.putLong(digest.hashSum()));
    return Bytes.concat(BackupStream.encodeFrame(new BackupFrame.End(manifest)), hashSums.array());
  }

  /** Throws {@link CorruptDataException} if {@code input} is malformed. */
  static BackupContents readRequest(InputStream input) throws IOException {
    if (!(BackupStream.readFrame(input, "the base").frame()
            instanceof BackupFrame.End(BackupManifest manifest))
        || manifest.termCounts().length != TermIds.SHARD_COUNT
        || Arrays.stream(manifest.termCounts()).anyMatch(termCount -> termCount < 0)) {
      throw new CorruptDataException("the base is not a manifest");
    }
    ByteBuffer hashSums = ByteBuffer.allocate(HASH_SUMS_BYTES);
    // The hash sum of an empty shard is 0, so a request for a full backup needs none.
    if (input.readNBytes(hashSums.array(), 0, HASH_SUMS_BYTES) < HASH_SUMS_BYTES
        && manifest.getTermCount() > 0) {
      throw new CorruptDataException(
          "the request has no digests of the earlier backup's terms; run the backup command of"
              + " release 0.3.0 or later");
    }
    return new BackupContents(
        manifest,
        Arrays.stream(manifest.termCounts())
            .mapToObj(termCount -> new ShardDigest(termCount, hashSums.getLong()))
            .toList());
  }
}
