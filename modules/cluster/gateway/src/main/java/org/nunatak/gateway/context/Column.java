package org.nunatak.gateway.context;

import java.util.Comparator;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.storage.key.Key;

/**
 * The unit of partial read copies: one predicate's statements in one order, or some of its terms.
 */
public record Column(long predicate, Kind kind) implements Comparable<Column> {
  private static final Comparator<Column> ORDER =
      Comparator.comparingLong(Column::predicate).thenComparing(Column::kind);

  /** The part of the predicate, over all graphs. */
  public enum Kind {
    BY_SUBJECT,
    BY_OBJECT,
    SUBJECT_TERMS,
    OBJECT_TERMS
  }

  /** Returns the keys of {@code keyspace} whose first column is {@code predicate}. */
  public static Span createSpan(Keyspace keyspace, long predicate) {
    return Span.of(keyspace, new Key(predicate, 0, 0, 0), new Key(predicate + 1, 0, 0, 0));
  }

  public boolean hasTerms() {
    return kind == Kind.SUBJECT_TERMS || kind == Kind.OBJECT_TERMS;
  }

  @Override
  public int compareTo(Column other) {
    return ORDER.compare(this, other);
  }
}
