package org.nunatak.verification.history;

/** One way in which a query finds the statements of a group. */
public enum View {
  BY_SUBJECT,
  BY_PREDICATE,
  BY_OBJECT,
  /** By graph for a group in a named graph, and otherwise by subject and predicate. */
  BY_GRAPH,
  /** The first markers that join with a second marker on the object. */
  JOIN
}
