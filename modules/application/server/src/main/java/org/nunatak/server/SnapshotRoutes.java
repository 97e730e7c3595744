package org.nunatak.server;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.NamedSnapshot;
import org.nunatak.protocol.NamedSnapshotMethods;
import org.nunatak.runtime.AuditLog;
import org.nunatak.runtime.Deadline;
import org.nunatak.server.http.HttpExchange;
import org.nunatak.server.http.Role;
import org.nunatak.server.http.Routes;
import org.nunatak.server.monitoring.RunningRequests;
import org.nunatak.server.monitoring.SnapshotReport;
import org.nunatak.server.protocol.SnapshotTimeResolver;

/** Creates, lists and drops named snapshots. */
record SnapshotRoutes(
    Gateway gateway, SnapshotTimeResolver resolver, RunningRequests runningRequests) {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  void addTo(Routes routes) {
    routes.add(
        "GET", "/snapshots", Role.READ, runningRequests.addDeadline(TIMEOUT, this::listSnapshots));
    routes.add(
        "POST",
        "/snapshots",
        Role.WRITE,
        runningRequests.addDeadline(TIMEOUT, this::createSnapshot),
        "name",
        "snapshot");
    routes.add(
        "DELETE",
        "/snapshots",
        Role.ADMIN,
        runningRequests.addDeadline(TIMEOUT, this::dropSnapshot),
        "name");
  }

  private void listSnapshots(HttpExchange exchange) throws IOException {
    NamedSnapshotMethods.Listing listing =
        Futures.await(gateway.getNamedSnapshots().fetchListing(TIMEOUT), exchange.getDeadline());
    if (gateway.getTimelines().getSite().mayBeStandby()) {
      // Without a snapshot of the primary, the restored names have no timestamps either.
      Futures.await(
          gateway.getTimelines().getSite().findCurrentTimestamp(TIMEOUT), exchange.getDeadline());
    }
    exchange.setHeader("Cache-Control", "no-store");
    exchange.sendJson(
        new SnapshotReport.Listing(
            listing.snapshots().stream()
                .map(named ->
                    createReport(
                        named,
                        exchange.getAccess().readable().includesAll()
                            ? listing.bytesByPosition().getOrDefault(named.position(), 0L)
                            : null))
                .toList()));
  }

  private void createSnapshot(HttpExchange exchange) throws IOException {
    exchange.requireEmptyBody();
    String name = exchange.getParameters().getRequired("name");
    resolver.resolveParameter(exchange.getParameters(), "snapshot", exchange.getDeadline());
    try (Snapshot snapshot =
        openSnapshot(exchange.getParameters().getLong("snapshot"), exchange.getDeadline())) {
      NamedSnapshot named =
          new NamedSnapshot(name, snapshot.getTimestamp(), System.currentTimeMillis());
      SnapshotReport report = createReport(named, 0L);
      runChange(
          exchange,
          "create-snapshot",
          report,
          timeout -> gateway.getNamedSnapshots().createSnapshot(named, timeout));
      exchange.setSnapshot(report.snapshot());
      exchange.setStatus(201);
      exchange.sendJson(report);
    }
  }

  private void dropSnapshot(HttpExchange exchange) {
    NamedSnapshot named =
        resolver.findNamedSnapshot(
            exchange.getParameters().getRequired("name"), exchange.getDeadline());
    runChange(
        exchange,
        "drop-snapshot",
        createReport(named, null),
        timeout -> gateway.getNamedSnapshots().dropSnapshot(named, timeout));
    exchange.setStatus(204);
  }

  private Snapshot openSnapshot(OptionalLong timestamp, Deadline deadline) {
    return Futures.await(
        timestamp.isEmpty()
            ? gateway.openSnapshot(deadline.getRemaining())
            : gateway
                .getTimelines()
                .findPosition(timestamp.getAsLong(), deadline.getRemaining())
                .thenCompose(
                    position -> gateway.openSnapshotAt(position, deadline.getRemaining())));
  }

  private SnapshotReport createReport(NamedSnapshot named, @Nullable Long retainedBytes) {
    return new SnapshotReport(
        named.name(),
        gateway.getTimelines().toTimestamp(named.position()),
        Instant.ofEpochMilli(named.createdEpochMillis()).toString(),
        retainedBytes);
  }

  /** Awaits {@code change} also if the request is shed, whose 503 would deny its effect. */
  private static void runChange(
      HttpExchange exchange,
      String action,
      SnapshotReport report,
      Function<Duration, CompletableFuture<?>> change) {
    Deadline deadline = exchange.getDeadline();
    exchange.confirmAuthorization();
    deadline.checkActive();
    AuditLog.runAction(
        () -> Futures.await(change.apply(deadline.getRemaining())),
        AuditLog.startEvent(action, exchange.getPrincipal().name())
            .addKeyValue("snapshot", report.snapshot())
            .addKeyValue("name", report.name()));
  }
}
