package org.nunatak.query.algebra;

/**
 * Which part of a result is independent of term IDs and of the plan. Both depend on the graphs that
 * a restricted user may not read. See journal/term-order.md.
 */
public enum Determinism {
  /** Only what SPARQL defines. */
  NONE,
  /** The multiset of the solutions. */
  SOLUTIONS,
  /** The solutions and their order. */
  SEQUENCE
}
