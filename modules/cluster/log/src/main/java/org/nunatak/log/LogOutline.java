package org.nunatak.log;

import static java.util.Objects.requireNonNull;

import java.util.NavigableMap;
import java.util.TreeMap;

/** The extent of a log and the terms and voters at its positions, without the payloads. */
final class LogOutline {
  private final NavigableMap<Long, Long> termsByFirstPosition = new TreeMap<>();
  private final NavigableMap<Long, Voters> votersByPosition = new TreeMap<>();
  private long basePosition;
  private EntryId lastId = EntryId.NONE;
  private long lastHash;
  private volatile long voterChangeBound;
  private volatile Voters latestVoters = Voters.NONE;

  /** Forgets all entries, so that the log ends at {@code base}. */
  void reset(LogBase base) {
    termsByFirstPosition.clear();
    votersByPosition.clear();
    lastId = base.lastId();
    lastHash = base.lastHash();
    raiseVoterChangeBound(lastId.position());
    advanceBase(base);
  }

  /** Forgets the entries through {@code base}. */
  void advanceBase(LogBase base) {
    basePosition = base.lastId().position();
    termsByFirstPosition.headMap(basePosition).clear();
    termsByFirstPosition.put(basePosition, base.lastId().term());
    votersByPosition.headMap(basePosition).clear();
    votersByPosition.put(basePosition, base.voters());
    latestVoters = votersByPosition.lastEntry().getValue();
  }

  /** Adds {@code entry} in place of any entries at or after its position. */
  void addEntry(Entry entry) {
    long position = entry.position();
    if (position <= lastId.position()) {
      termsByFirstPosition.tailMap(position).clear();
      votersByPosition.tailMap(position).clear();
    }
    if (termsByFirstPosition.lastEntry().getValue() != entry.term()) {
      termsByFirstPosition.put(position, entry.term());
    }
    if (entry.voters() != null) {
      votersByPosition.put(position, entry.voters());
      raiseVoterChangeBound(position);
    }
    latestVoters = votersByPosition.lastEntry().getValue();
    lastId = new EntryId(entry.term(), position);
    lastHash = entry.hash();
  }

  long getBasePosition() {
    return basePosition;
  }

  EntryId getLastId() {
    return lastId;
  }

  long getLastPosition() {
    return lastId.position();
  }

  long getLastHash() {
    return lastHash;
  }

  /** Returns the ID at {@code position}, which lies between the base and the last entry. */
  EntryId getId(long position) {
    return new EntryId(
        requireNonNull(termsByFirstPosition.floorEntry(position)).getValue(), position);
  }

  /** Returns whether {@code id} is the base or a retained entry. */
  boolean containsId(EntryId id) {
    return id.position() >= basePosition
        && id.position() <= lastId.position()
        && getId(id.position()).equals(id);
  }

  /** Returns whether the entries through {@code commitPosition} rule out {@code id}. */
  boolean contradictsId(EntryId id, long commitPosition) {
    return id.position() > commitPosition
        ? id.term() < getId(commitPosition).term()
        : id.position() >= basePosition && !containsId(id);
  }

  /** Returns the first known position with the same term as {@code position}. */
  long findTermStart(long position) {
    return requireNonNull(termsByFirstPosition.floorKey(position));
  }

  /**
   * Returns the latest voters. They are in effect whether or not their entry is committed.
   * Thread-safe.
   */
  Voters getVoters() {
    return latestVoters;
  }

  /** See {@link ReplicatedLog#getVoterChangeBound}. */
  long getVoterChangeBound() {
    return voterChangeBound;
  }

  long getVotersPosition() {
    return votersByPosition.lastKey();
  }

  Voters getVotersAt(long position) {
    return requireNonNull(votersByPosition.floorEntry(position)).getValue();
  }

  /**
   * The bound never decreases, because a probe on another thread may read it after the entries are
   * released, and would then confirm a revoked snapshot delegate.
   */
  private void raiseVoterChangeBound(long position) {
    if (position > voterChangeBound) {
      voterChangeBound = position;
    }
  }
}
