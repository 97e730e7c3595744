package org.nunatak.sparql;

/** The form of a query, which determines the formats of its result. */
public enum QueryForm {
  SELECT,
  ASK,
  CONSTRUCT,
  DESCRIBE;

  public boolean returnsGraph() {
    return this == CONSTRUCT || this == DESCRIBE;
  }
}
