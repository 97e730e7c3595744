package org.nunatak.bench.driver;

import static com.google.common.base.Preconditions.checkArgument;

import java.net.URI;
import java.util.List;
import org.nunatak.bench.workload.Shape;

/**
 * The load of one class of requests.
 *
 * @param ratePerSecond the open-loop rate of all clients together, or 0 for a closed loop
 * @param shapes the query shapes; empty for commits
 */
public record StreamSettings(
    List<URI> urls, int clientCount, double ratePerSecond, List<Shape> shapes) {
  public StreamSettings {
    checkArgument(!urls.isEmpty(), "a selected stream has no URL");
    checkArgument(clientCount > 0, "the client count %s must be positive", clientCount);
    checkArgument(ratePerSecond >= 0, "the rate %s must not be negative", ratePerSecond);
  }
}
