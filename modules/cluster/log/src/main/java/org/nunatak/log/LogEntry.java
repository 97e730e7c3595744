package org.nunatak.log;

/**
 * A committed log entry.
 *
 * @param position the position, consecutive from 1
 * @param hash a hash of this payload and of all earlier ones
 */
public record LogEntry(long position, long hash, byte[] payload) {}
