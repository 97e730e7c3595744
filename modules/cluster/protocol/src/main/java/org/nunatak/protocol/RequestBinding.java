package org.nunatak.protocol;

/**
 * What the log remembers of the request that first used an idempotency key.
 *
 * @param requestDigest a hash of the request, which a retry must repeat
 * @param graphExisted whether the graph of a Graph Store write had statements, which determines the
 *     status of the response
 */
public record RequestBinding(long requestDigest, boolean graphExisted) {
  /** The digest in the refusal of a request whose body was not read. It matches every request. */
  public static final long UNKNOWN_DIGEST = Long.MIN_VALUE;
}
