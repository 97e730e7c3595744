package org.nunatak.log;

/** Identifies an entry. Of two logs, the one with the greater last ID is more up to date. */
record EntryId(long term, long position) implements Comparable<EntryId> {
  static final EntryId NONE = new EntryId(0, 0);

  @Override
  public int compareTo(EntryId other) {
    return term != other.term
        ? Long.compare(term, other.term)
        : Long.compare(position, other.position);
  }

  boolean isBefore(EntryId other) {
    return compareTo(other) < 0;
  }
}
