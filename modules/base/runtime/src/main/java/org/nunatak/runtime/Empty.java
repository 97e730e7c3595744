package org.nunatak.runtime;

/** The payload of a message that carries no data. */
public record Empty() {
  public static final Empty INSTANCE = new Empty();
}
