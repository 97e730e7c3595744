package org.nunatak.runtime.memory;

/** How much of a node's memory may be in use once a reservation is granted. */
public enum Priority {
  /** The holder can do without the memory: it spills, or uses smaller batches. */
  OPTIONAL,
  /** The holder is much slower without the memory. */
  PREFERRED,
  /** Input that a client has yet to complete. */
  CLIENT_INPUT,
  /** A new connection, without which not even a small request can arrive. */
  CONNECTION,
  /** The request fails without the memory. */
  REQUIRED,
  /** Always granted. Caches and requests get that much less. */
  FORCED
}
