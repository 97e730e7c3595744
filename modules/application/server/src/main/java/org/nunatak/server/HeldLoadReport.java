package org.nunatak.server;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import org.nunatak.protocol.LoadHold;
import org.nunatak.protocol.OpenLoad;

/**
 * A held load as clients see it.
 *
 * @param expires the time at which it is aborted
 * @param maxRetracted its limit, or empty for the default
 */
public record HeldLoadReport(
    long id,
    String user,
    String message,
    String expires,
    int replacedGraphCount,
    String maxRetracted,
    boolean hasAssertions,
    boolean dryRun) {
  /** The JSON of {@code GET /held}. */
  public record Listing(List<HeldLoadReport> loads) {}

  static HeldLoadReport describeLoad(OpenLoad load) {
    LoadHold hold = requireNonNull(load.hold());
    return new HeldLoadReport(
        load.loadId(),
        hold.user(),
        hold.message(),
        Instant.ofEpochMilli(load.expiryEpochMillis()).truncatedTo(ChronoUnit.SECONDS).toString(),
        hold.replacedGraphIds().size(),
        Objects.toString(hold.policy().retractionLimit(), ""),
        !hold.policy().assertions().isEmpty(),
        hold.policy().isDryRun());
  }
}
