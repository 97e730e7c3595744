package org.nunatak.admin.backup;

import java.io.IOException;
import java.io.InputStream;
import java.util.function.Consumer;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.memory.SizeLimit;

/** Reads the stream of {@link BackupDirectory#writeRestoreStream}. */
final class RestoreStream {
  private static final String STREAM_NAME = "the backup";

  private RestoreStream() {}

  /**
   * Earlier releases stored computed terms until the heap ran out, just below this size. A term
   * that is sent between nodes takes one more copy.
   */
  static int getFrameByteLimit(int nodeCount) {
    return Math.min(
        (nodeCount == 1 ? SizeLimit.RESTORED_FRAME : SizeLimit.REPLICATED_FRAME).getValue(),
        BackupStream.FRAME_BYTE_LIMIT);
  }

  /** Passes all frames to {@code consumer}, and returns the last. */
  static BackupFrame.EndRestore readFrames(
      InputStream input, int nodeCount, Consumer<BackupFrame> consumer) throws IOException {
    return BackupStream.readFrames(
        input,
        STREAM_NAME,
        getFrameByteLimit(nodeCount),
        BackupFrame.EndRestore.class,
        frame -> {
          if (frame instanceof BackupFrame.End) {
            throw new CorruptDataException(
                "the restore command and the node must be of the same release");
          }
          consumer.accept(frame);
        });
  }
}
