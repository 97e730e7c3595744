package org.nunatak.verification.fault;

import java.util.Collection;
import java.util.Set;
import org.nunatak.verification.client.Stall;

/**
 * A fault that hit {@code nodes} from {@code startNanos} until its repair began at {@code
 * endNanos}.
 */
public record InjectedFault(
    Fault fault, Set<Integer> nodes, long startNanos, long endNanos, String details) {
  /**
   * Returns the longest operation of a client of another node that overlaps the fault, in
   * milliseconds. Time before the fault does not count, since the previous fault caused it.
   */
  public double findLongestStall(Collection<Stall> stalls) {
    return stalls.stream()
        .filter(stall ->
            !nodes.contains(stall.node())
                && stall.endNanos() > startNanos
                && stall.startNanos() < endNanos)
        .mapToDouble(stall -> (stall.endNanos() - Math.max(stall.startNanos(), startNanos)) / 1e6)
        .max()
        .orElse(0);
  }
}
