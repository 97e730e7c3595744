package org.nunatak.query.execution;

/**
 * Observes the searches that enumerate the ends of property paths in one execution. Thread-safe.
 */
@FunctionalInterface
public interface SearchMonitor {
  SearchMonitor NONE = (_, _) -> false;

  /**
   * A search that the planner expects to follow {@code edgeCount} edges in all.
   *
   * @param sourceSlot the variable of the edge pattern that the search binds, which identifies the
   *     path and the direction
   */
  record PlannedSearch(int sourceSlot, double edgeCount) {}

  /**
   * Records that an unfinished {@code search} has followed {@code edgeCount} more edges. It may end
   * the run by throwing. Returns whether the search should withhold its rows, because a run can
   * change its plan only until it returns one.
   */
  boolean recordEdges(PlannedSearch search, long edgeCount);
}
