package org.nunatak.admin.backup;

import java.util.List;
import org.nunatak.admin.storage.ObjectFormat;
import org.nunatak.lexicon.ShardDigest;
import org.nunatak.protocol.Span;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.FileFormat;

/**
 * The frames of one task, which may be in the data objects of earlier backups.
 *
 * @param addedByteCount the size of the frames that the task wrote
 */
record FrameIndex(List<FrameReference> frames, List<ShardDigest> termDigests, long addedByteCount) {
  static final ObjectFormat<FrameIndex> FORMAT =
      new ObjectFormat<>(new FileFormat("backup-index", 1), Codecs.of(FrameIndex.class));

  IndexReference createReference(Span span, String objectName) {
    return new IndexReference(
        span,
        frames.isEmpty() ? "" : objectName,
        frames.stream()
            .filter(frame -> !frame.hasTerms())
            .mapToLong(FrameReference::contentSize)
            .sum(),
        termDigests);
  }
}
