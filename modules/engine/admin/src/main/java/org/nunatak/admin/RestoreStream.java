package org.nunatak.admin;

import java.io.IOException;
import java.io.InputStream;
import java.util.function.Consumer;
import org.nunatak.runtime.CorruptDataException;

/** Reads the stream of {@link BackupDirectory#writeRestoreStream}. */
final class RestoreStream {
  private static final String STREAM_NAME = "the backup";

  /** Twice what a node with this heap puts in a frame. A restore holds several copies of one. */
  private static final int FRAME_BYTE_LIMIT =
      (int) Math.min(BackupStream.FRAME_BYTE_LIMIT, Runtime.getRuntime().maxMemory() / 8);

  private RestoreStream() {}

  /** Throws {@link CorruptDataException} if the contents differ from the manifest. */
  static BackupContents readContents(
      InputStream input, Consumer<BackupFrame.Terms> termConsumer, Consumer<long[]> quadConsumer)
      throws IOException {
    BackupVerifier verifier = new BackupVerifier();
    BackupManifest manifest =
        BackupStream.readFrames(
            input,
            STREAM_NAME,
            FRAME_BYTE_LIMIT,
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
