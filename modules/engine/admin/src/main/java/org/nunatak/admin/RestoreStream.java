package org.nunatak.admin;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.term.TermIds;

/** Reads the stream of {@link BackupDirectory#writeRestoreStream}. */
final class RestoreStream {
  private static final String STREAM_NAME = "the backup";

  private RestoreStream() {}

  /**
   * Returns the manifest, or throws {@link CorruptDataException} if the contents differ from it.
   */
  static BackupManifest readContents(
      InputStream input, Consumer<BackupFrame.Terms> termConsumer, Consumer<long[]> quadConsumer)
      throws IOException {
    long[] termCounts = new long[TermIds.SHARD_COUNT];
    Set<String> segmentHashes = new HashSet<>();
    BackupStream.readHeader(input, STREAM_NAME);
    while (true) {
      switch (BackupStream.readFrame(input, STREAM_NAME).frame()) {
        case BackupFrame.Terms frame -> {
          int shard = frame.shard();
          if (shard < 0 || shard >= termCounts.length || frame.firstIndex() != termCounts[shard]) {
            throw new CorruptDataException(
                "the backup lacks the terms of shard %d before index %d"
                    .formatted(shard, frame.firstIndex()));
          }
          termCounts[shard] += frame.terms().getCount();
          termConsumer.accept(frame);
        }
        case BackupFrame.Statements frame -> {
          segmentHashes.add(frame.computeHash());
          quadConsumer.accept(StatementReader.decodeQuads(frame.segment()));
        }
        case BackupFrame.End(BackupManifest manifest) -> {
          if (!Arrays.equals(termCounts, manifest.termCounts())
              || !segmentHashes.equals(Set.copyOf(manifest.segmentHashes()))) {
            throw new CorruptDataException("the backup does not match its manifest");
          }
          return manifest;
        }
      }
    }
  }
}
