package org.nunatak.lexicon;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.DiskFile;
import org.nunatak.runtime.UnsupportedFormatException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A segment file that is written from the chunks of another lexicon's extract. Confined to the
 * writer thread.
 */
public final class SegmentImport {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentImport.class);

  private final Disk directory;
  private final SegmentSet segments;
  private final Executor sequentialExecutor;
  private final long number;
  private volatile @Nullable LexiconSegment verifiedSegment;

  SegmentImport(Disk directory, SegmentSet segments, Executor sequentialExecutor) {
    this.directory = directory;
    this.segments = segments;
    this.sequentialExecutor = sequentialExecutor;
    number = segments.allocateNumber();
  }

  /** Writes {@code chunk} after the earlier ones, and verifies the file after the last one. */
  public CompletableFuture<Void> writeChunk(ExtractChunk chunk) {
    return CompletableFuture.runAsync(
        () -> {
          try (DiskFile file = directory.openFile(LexiconSegment.getFileName(number))) {
            file.write(chunk.position().offset(), ByteBuffer.wrap(chunk.bytes()));
            // Bounds how long a commit's fsync queues behind these writes.
            file.sync();
          }
          if (chunk.isLast()) {
            directory.syncDirectory();
            verifySegment();
          }
        },
        sequentialExecutor);
  }

  /**
   * Deletes the file, which {@link Lexicon#addImport} has not accepted, after the pending writes.
   */
  public void discardFile() {
    sequentialExecutor.execute(() -> {
      LexiconSegment segment = verifiedSegment;
      if (segment != null) {
        segment.close();
      }
      directory.delete(LexiconSegment.getFileName(number));
    });
  }

  /** Returns null if the file is incomplete or damaged. */
  @Nullable LexiconSegment getVerifiedSegment() {
    return verifiedSegment;
  }

  private void verifySegment() {
    LexiconSegment segment = null;
    try {
      segment = LexiconSegment.open(directory, number);
      segment.getRuns().forEach(SegmentRun::verifyChecksums);
      segments.cacheFilters(segment, List.of());
      verifiedSegment = segment;
    } catch (CorruptDataException | UnsupportedFormatException failure) {
      LOGGER.warn("a copied lexicon segment is damaged: {}", failure.getMessage());
      if (segment != null) {
        segment.close();
      }
    }
  }
}
