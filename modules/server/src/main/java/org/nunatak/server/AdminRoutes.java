package org.nunatak.server;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.nunatak.admin.AdminService;
import org.nunatak.admin.BackupManifest;
import org.nunatak.admin.GraphExporter;
import org.nunatak.admin.RestoreReport;
import org.nunatak.gateway.Snapshot;
import org.nunatak.server.http.Exchange;
import org.nunatak.server.http.HttpException;
import org.nunatak.server.http.Role;
import org.nunatak.server.http.Routes;

/** The consistency check, export, backup, restore and the change feed. */
record AdminRoutes(AdminService service, GraphExporter graphExporter) {
  private static final Duration DEFAULT_REPLICA_TIMEOUT = Duration.ofSeconds(30);

  void addTo(Routes routes) {
    routes.add("POST", "/check", Role.ADMIN, this::checkSnapshot, "snapshot", "replica-timeout");
    routes.add("GET", "/export", Role.READ, this::exportStatements, "snapshot", "graph", "default");
    routes.add("POST", "/backup", Role.ADMIN, this::sendBackup, "snapshot");
    routes.add("GET", "/restore", Role.ADMIN, this::checkRestorable);
    routes.add("POST", "/restore", Role.ADMIN, this::restoreBackup);
    routes.add("GET", "/changes", Role.READ, this::sendChanges, "after", "snapshot");
  }

  private void checkSnapshot(Exchange exchange) throws IOException {
    exchange.requireEmptyBody();
    Duration replicaTimeout =
        exchange.getParameters().getSeconds("replica-timeout").orElse(DEFAULT_REPLICA_TIMEOUT);
    try (Snapshot snapshot = openSnapshot(exchange)) {
      exchange.sendJson(service.checkSnapshot(snapshot, replicaTimeout, exchange::isDisconnected));
    }
  }

  private void exportStatements(Exchange exchange) {
    List<String> graphIris = exchange.getParameters().getAll("graph");
    boolean includesDefaultGraph = exchange.getParameters().getFlag("default");
    try (Snapshot snapshot = openSnapshot(exchange)) {
      OutputStream body = exchange.openResponseBody("application/n-quads");
      if (exchange.getParameters().get("default") == null && graphIris.isEmpty()) {
        service.exportStatements(snapshot, body);
      } else {
        graphExporter.exportGraphs(snapshot, includesDefaultGraph, graphIris, body);
      }
    }
  }

  private void sendBackup(Exchange exchange) throws IOException {
    BackupManifest base = service.readBase(exchange.openRequestBody());
    try (Snapshot snapshot = openSnapshot(exchange)) {
      service.writeBackup(snapshot, base, exchange.openResponseBody("application/octet-stream"));
    }
  }

  private void checkRestorable(Exchange exchange) {
    service.checkRestorable();
    exchange.setStatus(204);
  }

  private void restoreBackup(Exchange exchange) throws IOException {
    RestoreReport report = service.restoreBackup(exchange.openRequestBody());
    exchange.setSnapshot(report.timestamp());
    exchange.sendJson(report);
  }

  private void sendChanges(Exchange exchange) {
    long afterTimestamp = exchange.getParameters().getRequiredLong("after");
    try (Snapshot after = service.openSnapshot(OptionalLong.of(afterTimestamp));
        Snapshot through = openSnapshot(exchange)) {
      if (through.getTimestamp() < afterTimestamp) {
        throw new HttpException(
            400,
            "snapshot=%d is before after=%d".formatted(through.getTimestamp(), afterTimestamp));
      }
      service.writeChanges(after, through, exchange.openResponseBody("application/rdf-patch"));
    }
  }

  private Snapshot openSnapshot(Exchange exchange) {
    Snapshot snapshot = service.openSnapshot(exchange.getParameters().getLong("snapshot"));
    exchange.setSnapshot(snapshot.getTimestamp());
    exchange.setHeader("Cache-Control", "no-store");
    return snapshot;
  }
}
