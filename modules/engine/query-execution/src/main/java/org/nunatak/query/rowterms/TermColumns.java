package org.nunatak.query.rowterms;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.BitSet;
import org.nunatak.storage.key.Key;

/**
 * A set of columns, each the subjects or the objects of one predicate. Columns are identified by a
 * hash, so a collision only stores terms that are not needed. {@code indexes} is never modified.
 */
record TermColumns(BitSet indexes) {
  static final int INDEX_COUNT = 1 << 13;

  static int computeIndex(Key key, boolean isSubject) {
    return (2 * (int) HashCommon.murmurHash3(key.second()) + (isSubject ? 1 : 0))
        & (INDEX_COUNT - 1);
  }

  boolean containsSubject(Key key) {
    return indexes.get(computeIndex(key, true));
  }

  boolean containsObject(Key key) {
    return indexes.get(computeIndex(key, false));
  }

  /** Returns whether this set has a column of the row {@code key} that {@code other} lacks. */
  boolean addsColumn(TermColumns other, Key key) {
    return (containsSubject(key) && !other.containsSubject(key))
        || (containsObject(key) && !other.containsObject(key));
  }
}
