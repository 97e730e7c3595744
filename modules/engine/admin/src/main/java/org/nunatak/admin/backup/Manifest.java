package org.nunatak.admin.backup;

import com.google.common.collect.Streams;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.nunatak.admin.storage.ObjectFormat;
import org.nunatak.lexicon.ShardDigest;
import org.nunatak.protocol.AccessRules;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.ShapeRules;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.FileFormat;
import org.nunatak.runtime.Since;

/**
 * The root of one backup, which is written last.
 *
 * @param jobId identifies the writer
 * @param snapshot the timestamp as clients see it
 * @param byteCount the size of the data that this backup added
 * @param termIndexes cover all lexicon shards in order
 * @param namedSnapshots oldest first
 * @param hasLaterCatalog whether the roles or the names, which are those of the backup's start, may
 *     differ from those at {@code snapshot}
 * @param mayHaveTemplateCutoff makes earlier releases refuse the backup, since they would not find
 *     the IRIs that were minted after that cutoff
 */
record Manifest(
    long clusterId,
    long jobId,
    long snapshot,
    Attribution attribution,
    long byteCount,
    List<IndexReference> termIndexes,
    List<IndexReference> statementIndexes,
    List<NamedContents> namedSnapshots,
    AccessRules accessRules,
    List<ShapeRules.Binding> shapeBindings,
    @Since(5) boolean hasLaterCatalog,
    @Since(6) boolean mayHaveTemplateCutoff) {
  static final ObjectFormat<Manifest> FORMAT =
      new ObjectFormat<>(new FileFormat("backup-manifest", 2), Codecs.of(Manifest.class));

  /** The statements of a named snapshot. */
  record NamedContents(SnapshotName name, List<IndexReference> statementIndexes) {}

  Catalog getCatalog() {
    return new Catalog(
        accessRules, shapeBindings, namedSnapshots.stream().map(NamedContents::name).toList());
  }

  /** Returns the statements of this backup's snapshot and of its named ones. */
  Map<Long, List<IndexReference>> getContentsByTimestamp() {
    Map<Long, List<IndexReference>> contents = new HashMap<>();
    namedSnapshots.forEach(
        named -> contents.put(named.name().timestamp(), named.statementIndexes()));
    contents.put(snapshot, statementIndexes);
    return contents;
  }

  List<ShardDigest> getTermDigests() {
    return termIndexes.stream().flatMap(index -> index.termDigests().stream()).toList();
  }

  long getStatementCount() {
    return statementIndexes.stream().mapToLong(IndexReference::rowCount).sum();
  }

  /** Returns the names of all stored indexes. */
  List<String> listIndexNames() {
    return streamStoredIndexes().map(IndexReference::objectName).distinct().toList();
  }

  /** Returns all stored indexes, grouped by their span, within which they share most frames. */
  List<List<IndexReference>> groupIndexesBySpan() {
    return IndexReference.groupBySpan(streamStoredIndexes().toList());
  }

  private Stream<IndexReference> streamStoredIndexes() {
    return Streams.concat(
            termIndexes.stream(),
            statementIndexes.stream(),
            namedSnapshots.stream().flatMap(named -> named.statementIndexes().stream()))
        .filter(index -> !index.isEmpty());
  }
}
