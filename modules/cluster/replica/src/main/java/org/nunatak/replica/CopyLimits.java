package org.nunatak.replica;

import org.nunatak.protocol.ClusterSettings;

/**
 * The sizes and the rate of copies between replicas.
 *
 * @param bytesPerSecond the rate at which a node receives, and sends, throttled copies; 0 is no
 *     limit
 */
record CopyLimits(int fileChunkBytes, int termChunkBytes, long bytesPerSecond) {
  /** A chunk of versions becomes a segment file, so a smaller one would need a compaction. */
  private static final int MAX_FILE_CHUNK_BYTES = 4 << 20;

  private static final int MAX_TERM_CHUNK_BYTES = 1 << 20;
  private static final int MIN_CHUNKS_PER_FULL_RANGE = 8;

  static CopyLimits fromSettings(ClusterSettings settings) {
    long bytesPerSecond = settings.copyBytesPerSecond();
    long chunkBytes = settings.rangeByteLimit() / MIN_CHUNKS_PER_FULL_RANGE;
    if (bytesPerSecond > 0) {
      chunkBytes = Math.min(chunkBytes, bytesPerSecond);
    }
    return new CopyLimits(
        Math.clamp(chunkBytes, 1, MAX_FILE_CHUNK_BYTES),
        Math.clamp(chunkBytes, 1, MAX_TERM_CHUNK_BYTES),
        bytesPerSecond);
  }
}
