package org.nunatak.sparql.browse;

import com.google.common.collect.RangeSet;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.nunatak.query.access.Keys;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.term.TermIds;

/** The column of the POS order that follows a key prefix, such as the objects of rdf:type. */
final class VocabularyColumn {
  private final long[] prefix;

  VocabularyColumn(long... prefix) {
    this.prefix = prefix;
  }

  /** Returns the number of leading key columns that the statements of one value share. */
  int getRunColumnCount() {
    return prefix.length + 1;
  }

  /** Returns the POS key of a GSPO key. */
  static Key convertGraphKey(Key key) {
    return new Key(key.third(), key.fourth(), key.second(), key.first());
  }

  boolean containsKey(Key key) {
    return Arrays.equals(prefix, 0, prefix.length, key.toArray(), 0, prefix.length);
  }

  /** Returns one of {@code keys} for each IRI that they have in this column, in key order. */
  List<Key> selectIriKeys(List<Key> keys) {
    NavigableMap<Long, Key> keysByValue = new TreeMap<>();
    for (Key key : keys) {
      if (containsKey(key) && TermIds.isIri(getValue(key))) {
        keysByValue.putIfAbsent(getValue(key), key);
      }
    }
    return List.copyOf(keysByValue.values());
  }

  long[] listValues(List<Key> keys) {
    return keys.stream().mapToLong(this::getValue).toArray();
  }

  Stream<KeyInterval> streamIntervals(RangeSet<Long> ids) {
    return ids.asRanges().stream()
        .map(range -> createInterval(range.lowerEndpoint(), range.upperEndpoint()));
  }

  long getValue(Key key) {
    return Keys.getValue(key, prefix.length);
  }

  /** Returns the keys whose value is at least {@code startId} and less than {@code endId}. */
  KeyInterval createInterval(long startId, long endId) {
    return new KeyInterval(createKey(startId), createKey(endId));
  }

  private Key createKey(long id) {
    long[] values = Arrays.copyOf(prefix, IndexOrder.COLUMN_COUNT);
    values[prefix.length] = id;
    return Key.of(values, 0);
  }
}
