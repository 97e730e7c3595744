package org.nunatak.admin.backup;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;
import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.lexicon.ShardDigest;
import org.nunatak.protocol.Span;

/**
 * Names the {@link FrameIndex} of a span.
 *
 * @param objectName empty if there is no frame
 * @param termDigests those of the index's shards, through its last term
 */
record IndexReference(Span span, String objectName, long rowCount, List<ShardDigest> termDigests) {
  boolean isEmpty() {
    return objectName.isEmpty();
  }

  List<FrameReference> readFrames(ObjectStore store) {
    return isEmpty() ? List.of() : FrameIndex.FORMAT.readValue(store, objectName).frames();
  }

  static List<List<IndexReference>> groupBySpan(List<IndexReference> indexes) {
    return List.copyOf(
        indexes.stream()
            .distinct()
            .collect(
                Collectors.groupingBy(
                    IndexReference::span, LinkedHashMap::new, Collectors.toList()))
            .values());
  }

  static List<IndexReference> selectOverlapping(List<IndexReference> indexes, Span span) {
    return indexes.stream().filter(index -> index.span().overlaps(span)).toList();
  }
}
