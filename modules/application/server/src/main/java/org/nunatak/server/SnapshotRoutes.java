package org.nunatak.server;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.NamedSnapshot;
import org.nunatak.protocol.NamedSnapshotMethods;
import org.nunatak.runtime.AuditLog;
import org.nunatak.server.http.HttpExchange;
import org.nunatak.server.http.Role;
import org.nunatak.server.http.Routes;
import org.nunatak.server.monitoring.SnapshotReport;
import org.nunatak.server.protocol.SnapshotTimeResolver;

/** Creates, lists and drops named snapshots. */
record SnapshotRoutes(Gateway gateway, SnapshotTimeResolver resolver) {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  void addTo(Routes routes) {
    routes.add("GET", "/snapshots", Role.READ, this::listSnapshots);
    routes.add("POST", "/snapshots", Role.WRITE, this::createSnapshot, "name", "snapshot");
    routes.add("DELETE", "/snapshots", Role.ADMIN, this::dropSnapshot, "name");
  }

  private void listSnapshots(HttpExchange exchange) throws IOException {
    NamedSnapshotMethods.Listing listing =
        Futures.await(gateway.getNamedSnapshots().fetchListing(TIMEOUT));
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
    try (Snapshot snapshot = openSnapshot(exchange.getParameters().getLong("snapshot"))) {
      NamedSnapshot named =
          new NamedSnapshot(name, snapshot.getTimestamp(), System.currentTimeMillis());
      Futures.await(gateway.getNamedSnapshots().createSnapshot(named, TIMEOUT));
      SnapshotReport report = createReport(named, 0L);
      logAction(exchange, "create-snapshot", report);
      exchange.setSnapshot(report.snapshot());
      exchange.setStatus(201);
      exchange.sendJson(report);
    }
  }

  private void dropSnapshot(HttpExchange exchange) {
    NamedSnapshot named =
        resolver.findNamedSnapshot(
            exchange.getParameters().getRequired("name"), exchange.getDeadline());
    Futures.await(gateway.getNamedSnapshots().dropSnapshot(named, TIMEOUT));
    logAction(exchange, "drop-snapshot", createReport(named, null));
    exchange.setStatus(204);
  }

  private Snapshot openSnapshot(OptionalLong timestamp) {
    return Futures.await(
        timestamp.isEmpty()
            ? gateway.openSnapshot(TIMEOUT)
            : gateway
                .getTimelines()
                .findPosition(timestamp.getAsLong(), TIMEOUT)
                .thenCompose(position -> gateway.openSnapshotAt(position, TIMEOUT)));
  }

  private SnapshotReport createReport(NamedSnapshot named, @Nullable Long retainedBytes) {
    return new SnapshotReport(
        named.name(),
        gateway.getTimelines().toTimestamp(named.position()),
        Instant.ofEpochMilli(named.createdEpochMillis()).toString(),
        retainedBytes);
  }

  private static void logAction(HttpExchange exchange, String action, SnapshotReport report) {
    AuditLog.startEvent(action, exchange.getPrincipal().name())
        .addKeyValue("snapshot", report.snapshot())
        .addKeyValue("name", report.name())
        .log();
  }
}
