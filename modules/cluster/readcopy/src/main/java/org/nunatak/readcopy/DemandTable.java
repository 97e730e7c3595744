package org.nunatak.readcopy;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.storage.key.Key;

/**
 * The chunks of the index orders, with their sizes and this node's recent lookups in them. Chunks
 * are cut but never joined, so a copied chunk keeps its bounds when ranges change.
 */
final class DemandTable {
  static final long UNMEASURED = -1;

  /** A span of {@code byteCount} bytes, or {@link #UNMEASURED}, and its decayed lookups. */
  record Chunk(Span span, long byteCount, double lookupCount) {}

  private final Map<Keyspace, NavigableMap<Key, Chunk>> chunksByKeyspace =
      new EnumMap<>(Keyspace.class);

  void addLookups(Keyspace keyspace, Key key, double count) {
    NavigableMap<Key, Chunk> chunks =
        chunksByKeyspace.computeIfAbsent(
            keyspace,
            _ -> new TreeMap<>(Map.of(Key.MIN, new Chunk(Span.ofAll(keyspace), UNMEASURED, 0))));
    Chunk chunk = requireNonNull(chunks.floorEntry(key)).getValue();
    chunks.put(
        chunk.span().getStart(),
        new Chunk(chunk.span(), chunk.byteCount(), chunk.lookupCount() + count));
  }

  void decayLookups(double factor) {
    for (NavigableMap<Key, Chunk> chunks : chunksByKeyspace.values()) {
      chunks.replaceAll(
          (_, chunk) -> new Chunk(chunk.span(), chunk.byteCount(), chunk.lookupCount() * factor));
    }
  }

  /**
   * Replaces chunks by {@code pieces}, which cover them exactly and share their lookups. Those of
   * an unmeasured chunk are dropped, because they would make a whole index order look demanded.
   */
  void setSizes(List<CopySources.SpanSize> pieces) {
    Map<Chunk, List<CopySources.SpanSize>> piecesByChunk = new LinkedHashMap<>();
    for (CopySources.SpanSize piece : pieces) {
      Chunk chunk =
          requireNonNull(getChunks(piece.span()).floorEntry(piece.span().getStart())).getValue();
      piecesByChunk.computeIfAbsent(chunk, _ -> new ArrayList<>()).add(piece);
    }
    piecesByChunk.forEach((chunk, parts) ->
        parts.forEach(part ->
            getChunks(part.span())
                .put(
                    part.span().getStart(),
                    new Chunk(
                        part.span(),
                        part.byteCount(),
                        chunk.byteCount() == UNMEASURED
                            ? 0
                            : chunk.lookupCount() / parts.size()))));
  }

  /** Returns all chunks in key order. */
  List<Chunk> listChunks() {
    return chunksByKeyspace.values().stream().flatMap(chunks -> chunks.values().stream()).toList();
  }

  private NavigableMap<Key, Chunk> getChunks(Span span) {
    return requireNonNull(chunksByKeyspace.get(span.keyspace()));
  }
}
