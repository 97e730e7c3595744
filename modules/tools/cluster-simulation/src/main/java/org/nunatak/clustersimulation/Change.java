package org.nunatak.clustersimulation;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.commit.ConflictRetry;
import org.nunatak.gateway.commit.ReadSet;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.IdempotencyKey;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.PatternSet;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermBatch;

/**
 * A commit or a load, as its client submitted it.
 *
 * @param adds the added quads, of which the first is unique to this change
 * @param isBaseExact false if the cluster chooses the base, which is then at least {@code
 *     baseSnapshot}
 * @param terms the objects of further added quads, whose IDs only the log reveals
 * @param isReplacement whether it is a load whose retractions are all present at its base
 * @param reads the patterns that it read at its base
 */
record Change(
    long baseSnapshot,
    List<Key> adds,
    List<Key> retractions,
    boolean isBaseExact,
    TermBatch terms,
    boolean isReplacement,
    List<Key> reads) {
  Change(
      long baseSnapshot,
      List<Key> adds,
      List<Key> retractions,
      boolean isBaseExact,
      TermBatch terms,
      boolean isReplacement) {
    this(baseSnapshot, adds, retractions, isBaseExact, terms, isReplacement, List.of());
  }

  Change(long baseSnapshot, List<Key> adds, List<Key> retractions) {
    this(baseSnapshot, adds, retractions, true, TermBatch.EMPTY, false);
  }

  Change withReads(List<Key> newReads) {
    return new Change(baseSnapshot, adds, retractions, isBaseExact, terms, isReplacement, newReads);
  }

  @Nullable ReadSet createReadSet(@Nullable ConflictRetry retry) {
    return reads.isEmpty()
        ? null
        : new ReadSet(baseSnapshot, Quads.flatten(reads), retry, GraphScope.ALL);
  }

  /** Returns whether {@code quad} matches one of {@link #reads}. */
  boolean readsQuad(Key quad) {
    long[] ids = quad.toArray();
    return reads.stream()
        .map(Key::toArray)
        .anyMatch(pattern ->
            IntStream.range(0, ids.length)
                .allMatch(column ->
                    pattern[column] == PatternSet.WILDCARD || pattern[column] == ids[column]));
  }

  /** Returns whether a replacement leaves {@code quad} without a new version. */
  boolean keepsQuad(Key quad) {
    return isReplacement && retractions.contains(quad) && adds.contains(quad);
  }

  /**
   * Returns {@link #adds} and the further quads, given the IDs or placeholders of {@link #terms}.
   */
  List<Key> listAllAdds(long[] termIds) {
    Key marker = getMarker();
    return Stream.concat(
            adds.stream(),
            Arrays.stream(termIds)
                .mapToObj(
                    id -> new Key(marker.first(), marker.third(), id, IndexOrder.DEFAULT_GRAPH)))
        .toList();
  }

  /** Returns the IDs that {@code record}, which commits this change, has for {@link #terms}. */
  long[] findTermIds(LogRecord record) {
    return record instanceof LogRecord.Commit commit
        ? Quads.toKeys(commit.adds()).stream().skip(adds.size()).mapToLong(Key::third).toArray()
        : new long[0];
  }

  IdempotencyKey createKey() {
    return new IdempotencyKey(getMarker().toString(), getMarker().third());
  }

  Key getMarker() {
    return adds.getFirst();
  }

  @Override
  public String toString() {
    return "change %s (base %d, %d adds, %d retractions)"
        .formatted(getMarker(), baseSnapshot, adds.size(), retractions.size());
  }
}
