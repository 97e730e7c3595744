package org.nunatak.admin;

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
  private static int getFrameByteLimit(int nodeCount) {
    return Math.min(
        (nodeCount == 1 ? SizeLimit.RESTORED_FRAME : SizeLimit.REPLICATED_FRAME).getValue(),
        BackupStream.FRAME_BYTE_LIMIT);
  }

  /** Throws {@link CorruptDataException} if the contents differ from the manifest. */
  static BackupContents readContents(
      InputStream input,
      int nodeCount,
      Consumer<BackupFrame.Terms> termConsumer,
      Consumer<long[]> quadConsumer)
      throws IOException {
    BackupVerifier verifier = new BackupVerifier();
    BackupManifest manifest =
        BackupStream.readFrames(
            input,
            STREAM_NAME,
            getFrameByteLimit(nodeCount),
            encoded -> {
              verifier.verifyFrame(encoded.frame(), STREAM_NAME);
              switch (encoded.frame()) {
                case BackupFrame.Terms frame -> termConsumer.accept(frame);
                case BackupFrame.Statements(byte[] segment) ->
                    quadConsumer.accept(StatementReader.decodeQuads(segment));
                case BackupFrame.End _ -> {}
              }
            });
    return new BackupContents(manifest, verifier.getTermDigests());
  }
}
