package org.nunatak.log;

import java.nio.ByteBuffer;
import org.nunatak.runtime.FileFormat;

/**
 * How much of a log had been synced at some time. The files never hold less unless they are
 * damaged.
 *
 * @param stampHash identifies the inodes that the log was written to
 * @param voteRank the {@link DurableState#getVoteRank} of the state file
 * @param segmentNumber the last segment, or the next one if {@code segmentSize} is 0
 * @param commitPosition the position through which the stored entries are known to be committed
 */
record SyncMark(
    long stampHash, long voteRank, long segmentNumber, long segmentSize, long commitPosition) {
  static final String FILE_NAME = "synced";
  static final FileFormat FORMAT = new FileFormat("log sync mark", 1);
  static final SyncMark NONE = new SyncMark(0, 0, 0, 0, 0);

  /** Returns bytes of a fixed length, so that one mark can overwrite another. */
  byte[] encode() {
    return ByteBuffer.allocate(5 * Long.BYTES)
        .putLong(stampHash)
        .putLong(voteRank)
        .putLong(segmentNumber)
        .putLong(segmentSize)
        .putLong(commitPosition)
        .array();
  }

  static SyncMark decode(byte[] bytes) {
    ByteBuffer source = ByteBuffer.wrap(bytes);
    return new SyncMark(
        source.getLong(), source.getLong(), source.getLong(), source.getLong(), source.getLong());
  }
}
