package org.nunatak.query.algebra;

/** What encloses a triple pattern or path step, and so which work its inference can omit. */
enum StepContext {
  /** Each statement must match once. */
  DISTINCT,
  /** Duplicates are discarded. */
  IGNORES_DUPLICATES,
  /** Duplicates are discarded, and chains of the step are followed. */
  ONE_OR_MORE,
  /** Likewise, and every node matches itself. */
  ZERO_OR_MORE;

  boolean followsChains() {
    return this == ONE_OR_MORE || this == ZERO_OR_MORE;
  }
}
