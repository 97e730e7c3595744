package org.nunatak.server.protocol;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.bulk.HeldLoad;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.OpenLoad;
import org.nunatak.runtime.Deadline;
import org.nunatak.server.http.HttpException;
import org.nunatak.server.http.HttpExchange;
import org.nunatak.server.http.Principal;
import org.nunatak.server.http.Role;

/** Finds the held loads that the user of a request may know of. Blocking. */
public record HeldLoadFinder(Gateway gateway) {
  /**
   * Returns the user's own loads, and with {@code includesManaged} all of them for an
   * administrator.
   */
  public List<OpenLoad> listLoads(
      HttpExchange exchange, boolean includesManaged, Deadline deadline) {
    long snapshot =
        Futures.await(
            gateway.requestTimestamp(exchange.getSnapshotTicket(), deadline.getRemaining()),
            deadline);
    Principal principal = exchange.getPrincipal();
    return Futures.await(gateway.getBulkCommits().listHeldLoads(snapshot), deadline).stream()
        .filter(load ->
            requireNonNull(load.hold()).user().equals(principal.name())
                || (includesManaged && principal.role() == Role.ADMIN))
        .toList();
  }

  public Optional<HeldLoad> findLoad(
      HttpExchange exchange, long loadId, boolean includesManaged, Deadline deadline) {
    return listLoads(exchange, includesManaged, deadline).stream()
        .filter(load -> load.loadId() == loadId)
        .findAny()
        .map(gateway.getBulkCommits()::getHeldLoad);
  }

  public HeldLoad requireOwnLoad(HttpExchange exchange, long loadId, Deadline deadline) {
    return findLoad(exchange, loadId, /* includesManaged= */ false, deadline)
        .orElseThrow(() -> createMissingLoadException(loadId));
  }

  public static HttpException createMissingLoadException(long loadId) {
    return new HttpException(
        404,
        "this user holds no load %d; it may have been published or aborted, or have expired"
            .formatted(loadId));
  }
}
