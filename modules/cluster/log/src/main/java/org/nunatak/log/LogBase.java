package org.nunatak.log;

/** What remains of the released prefix of a log: its last ID and hash, and the voters after it. */
record LogBase(EntryId lastId, long lastHash, Voters voters) {
  static final LogBase EMPTY = new LogBase(EntryId.NONE, 0, Voters.NONE);
}
