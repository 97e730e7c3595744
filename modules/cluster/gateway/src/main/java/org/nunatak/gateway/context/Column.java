package org.nunatak.gateway.context;

import java.util.Comparator;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.storage.key.Key;

/**
 * The unit of partial read copies: one predicate's statements in one order, or some of its terms.
 *
 * @param object 0 unless the kind is {@link Kind#ONE_OBJECT}
 */
public record Column(long predicate, Kind kind, long object) implements Comparable<Column> {
  private static final Comparator<Column> ORDER =
      Comparator.comparingLong(Column::predicate)
          .thenComparing(Column::kind)
          .thenComparingLong(Column::object);

  /** The part of the predicate, over all graphs. */
  public enum Kind {
    BY_SUBJECT,
    BY_OBJECT,
    SUBJECT_TERMS,
    OBJECT_TERMS,

    /** The statements with one object, such as the members of a class. */
    ONE_OBJECT
  }

  public Column(long predicate, Kind kind) {
    this(predicate, kind, 0);
  }

  /** Returns the POS keys of the statements that this column consists of, or derives from. */
  public Span getObjectSpan() {
    return kind == Kind.ONE_OBJECT
        ? Span.of(
            Keyspace.POS, new Key(predicate, object, 0, 0), new Key(predicate, object + 1, 0, 0))
        : createSpan(Keyspace.POS, predicate);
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
