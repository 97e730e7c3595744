package org.nunatak.load.client;

/** What has become of a load that its loader tried to abort. */
public sealed interface AbortOutcome {
  /** No node can commit the load any more. */
  record Aborted() implements AbortOutcome {}

  /** The abort came too late. */
  record Committed(long timestamp) implements AbortOutcome {}

  /** The commit had been requested, and no node has said in time whether it succeeded. */
  record Unknown() implements AbortOutcome {}

  /** The load is held, and only its owner can abort it. */
  record Held(long loadId) implements AbortOutcome {}
}
