package org.nunatak.protocol;

/** A client's key for one request, under which that request commits at most once. */
public record IdempotencyKey(String value, RequestBinding binding) {
  /** Creates the key of a request that is not a Graph Store write. */
  public IdempotencyKey(String value, long requestDigest) {
    this(value, new RequestBinding(requestDigest, false));
  }
}
