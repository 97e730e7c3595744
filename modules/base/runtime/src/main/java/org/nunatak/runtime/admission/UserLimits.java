package org.nunatak.runtime.admission;

/**
 * What an administrator allows one user on one node, within the user's fair share.
 *
 * @param coreCount the cores that the user's long queries may keep busy
 */
public record UserLimits(int requestCount, int longQueryCount, long memoryBytes, double coreCount) {
  public static final UserLimits NONE =
      new UserLimits(Integer.MAX_VALUE, Integer.MAX_VALUE, Long.MAX_VALUE, Double.MAX_VALUE);
}
