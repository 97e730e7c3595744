package org.nunatak.log;

/**
 * A log entry, which is committed unless its source says otherwise.
 *
 * @param position the position, consecutive from 1
 * @param hash a hash of this payload and of all earlier ones
 * @param startsTerm whether this is the empty entry that a leader appends at its election
 */
public record LogEntry(long position, long hash, byte[] payload, boolean startsTerm) {
  /** Creates an entry for a reader that does not distinguish terms. */
  public LogEntry(long position, long hash, byte[] payload) {
    this(position, hash, payload, false);
  }
}
