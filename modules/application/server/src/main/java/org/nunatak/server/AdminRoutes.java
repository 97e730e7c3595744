package org.nunatak.server;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nunatak.admin.AdminService;
import org.nunatak.admin.ChangeFilter;
import org.nunatak.admin.CheckReport;
import org.nunatak.admin.GraphExporter;
import org.nunatak.admin.GraphSelection;
import org.nunatak.admin.UndoReport;
import org.nunatak.admin.UndoService;
import org.nunatak.gateway.change.ChangeCounts;
import org.nunatak.gateway.change.DryRun;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.gateway.snapshot.TimelineService;
import org.nunatak.load.parse.PatchParser;
import org.nunatak.protocol.Futures;
import org.nunatak.runtime.AuditLog;
import org.nunatak.runtime.Deadline;
import org.nunatak.server.http.HttpException;
import org.nunatak.server.http.HttpExchange;
import org.nunatak.server.http.Parameters;
import org.nunatak.server.http.Role;
import org.nunatak.server.http.Routes;
import org.nunatak.server.monitoring.RunningRequests;
import org.nunatak.server.protocol.ChangeResponses;
import org.nunatak.server.protocol.SnapshotTimeResolver;
import org.slf4j.spi.LoggingEventBuilder;

/** The consistency check, export, undo and the difference of two snapshots. */
record AdminRoutes(
    AdminService service,
    UndoService undoService,
    ChangeResponses changes,
    GraphExporter graphExporter,
    SnapshotTimeResolver timeResolver,
    TimelineService timelines,
    RunningRequests runningRequests) {
  private static final List<String> SNAPSHOT_PARAMETERS = List.of("from", "to", "snapshot");
  private static final Duration DEFAULT_REPLICA_TIMEOUT = Duration.ofSeconds(30);

  /** The segments of one read, one of them decoded, and the terms of a batch. */
  static final int SCAN_BYTES = 6 << 20;

  /** Several scans at once, or the frames and sorted runs of a backup. */
  static final int BULK_OPERATION_BYTES = 24 << 20;

  @FunctionalInterface
  interface Operation {
    void run(HttpExchange exchange, Deadline deadline) throws IOException;
  }

  void addTo(Routes routes) {
    routes.add(
        "POST",
        "/check",
        Role.ADMIN,
        createHandler("check", BULK_OPERATION_BYTES, this::checkSnapshot),
        "snapshot",
        "replica-timeout");
    routes.add("GET", "/check", Role.ADMIN, exchange -> exchange.sendJson(service.listChecks()));
    routes.add(
        "GET",
        "/export",
        Role.READ,
        createExportHandler(/* emptyGraphStatus= */ 400),
        "snapshot",
        "graph",
        "default");
    routes.add(
        "POST",
        "/revert",
        Role.WRITE,
        createHandler("revert", BULK_OPERATION_BYTES, this::revertToSnapshot),
        "to",
        "graph",
        "default",
        "all",
        ChangeResponses.DRY_RUN);
    routes.add(
        "POST",
        "/undo",
        Role.WRITE,
        createHandler("undo", BULK_OPERATION_BYTES, this::undoCommit),
        "commit",
        ChangeResponses.DRY_RUN);
    routes.add(
        "GET",
        "/diff",
        Role.READ,
        createHandler("diff", SCAN_BYTES, this::sendDifference),
        "from",
        "to",
        "graph",
        "default",
        "subject",
        "predicate");
  }

  Routes.Handler createExportHandler(int emptyGraphStatus) {
    return createHandler(
        "export",
        SCAN_BYTES,
        (exchange, deadline) -> exportStatements(exchange, deadline, emptyGraphStatus));
  }

  /** Returns a handler that runs {@code operation} with its memory and a deadline. */
  Routes.Handler createHandler(String name, long heldBytes, Operation operation) {
    return createUnresolvedHandler(
        name,
        heldBytes,
        (exchange, deadline) -> {
          for (String parameterName : SNAPSHOT_PARAMETERS) {
            timeResolver.resolveParameter(exchange.getParameters(), parameterName, deadline);
          }
          operation.run(exchange, deadline);
        });
  }

  /** Like {@link #createHandler}, but leaves times and names in the parameters. */
  Routes.Handler createUnresolvedHandler(String name, long heldBytes, Operation operation) {
    return exchange -> {
      exchange.describe(name, exchange.getMethod() + " " + exchange.getPath());
      try (var registration =
          runningRequests.registerRequest(exchange, RunningRequests.TRANSFER_TIMEOUT)) {
        exchange.reserveMemory(heldBytes);
        // These operations are costly to repeat, and some take effect in several steps.
        registration.getDeadline().preventShedding();

        operation.run(exchange, registration.getDeadline());
      }
    };
  }

  private void checkSnapshot(HttpExchange exchange, Deadline deadline) throws IOException {
    exchange.requireEmptyBody();
    Duration replicaTimeout =
        exchange.getParameters().getSeconds("replica-timeout").orElse(DEFAULT_REPLICA_TIMEOUT);
    try (Snapshot snapshot = openSnapshot(exchange)) {
      CheckReport report = service.checkSnapshot(snapshot, replicaTimeout, deadline);
      startAuditEvent(exchange, "check", report.snapshot())
          .addKeyValue("statements", report.statementCount())
          .addKeyValue("problems", report.problems().size())
          .log();
      exchange.sendJson(report);
    }
  }

  /** Returns null if the request has no parameter that selects graphs. */
  static @Nullable GraphSelection findGraphSelection(HttpExchange exchange) {
    List<String> graphIris = exchange.getParameters().getAll("graph");
    return exchange.getParameters().get("default") == null && graphIris.isEmpty()
        ? null
        : new GraphSelection(exchange.getParameters().getFlag("default"), graphIris);
  }

  private void exportStatements(HttpExchange exchange, Deadline deadline, int emptyGraphStatus) {
    GraphSelection graphs = findGraphSelection(exchange);
    try (Snapshot snapshot = openSnapshot(exchange)) {
      OutputStream body = exchange.openResponseBody("application/n-quads");
      if (graphs == null) {
        service.exportStatements(snapshot, exchange.getAccess().readable(), deadline, body);
      } else {
        graphExporter.exportGraphs(
            snapshot,
            graphs,
            exchange.getAccess().readable(),
            deadline,
            body,
            message -> new HttpException(emptyGraphStatus, message));
      }
    }
  }

  private void revertToSnapshot(HttpExchange exchange, Deadline deadline) throws IOException {
    exchange.requireEmptyBody();
    GraphSelection graphs = findGraphSelection(exchange);
    if (exchange.getParameters().getFlag("all") != (graphs == null)) {
      throw new HttpException(400, "expected either ?all, or ?graph=IRI or ?default");
    }
    refuseIdempotencyKey(exchange);
    long targetSnapshot = exchange.getParameters().getRequiredLong("to");
    long position = findPosition(targetSnapshot, deadline);
    answerUndo(
        exchange,
        deadline,
        dryRun ->
            undoService.revertToSnapshot(
                position,
                graphs,
                exchange.getPrincipal().name(),
                exchange.getAccess(),
                dryRun,
                deadline),
        report ->
            startAuditEvent(exchange, "revert", report.timestamp())
                .addKeyValue("to", targetSnapshot)
                .addKeyValue("added", report.addedCount())
                .addKeyValue("retracted", report.retractedCount())
                .addKeyValue("graphs", formatGraphs(graphs))
                .log());
  }

  private void undoCommit(HttpExchange exchange, Deadline deadline) throws IOException {
    exchange.requireEmptyBody();
    refuseIdempotencyKey(exchange);
    long commitTimestamp = exchange.getParameters().getRequiredLong("commit");
    if (commitTimestamp == 0) {
      throw Parameters.createInvalidValueException("commit", "0", "a positive integer");
    }
    long position = findPosition(commitTimestamp, deadline);
    answerUndo(
        exchange,
        deadline,
        dryRun ->
            undoService.undoCommit(
                position, exchange.getPrincipal().name(), exchange.getAccess(), dryRun, deadline),
        report ->
            startAuditEvent(exchange, "undo", report.timestamp())
                .addKeyValue("commit", commitTimestamp)
                .addKeyValue("added", report.addedCount())
                .addKeyValue("retracted", report.retractedCount())
                .log());
  }

  /** {@code write} commits if it gets no dry run. */
  private void answerUndo(
      HttpExchange exchange,
      Deadline deadline,
      Function<@Nullable DryRun, ChangeCounts> write,
      Consumer<UndoReport> auditLogger)
      throws IOException {
    boolean isDryRun = ChangeResponses.isDryRun(exchange);
    if (isDryRun && ChangeResponses.prefersPatch(exchange)) {
      changes.sendDryRunPatch(
          exchange,
          deadline,
          dryRun -> {
            ChangeCounts _ = write.apply(dryRun);
          });
      return;
    }
    ChangeCounts counts = write.apply(isDryRun ? new DryRun() : null);
    UndoReport report =
        new UndoReport(
            timelines.toTimestamp(counts.timestamp()),
            isDryRun
                ? changes.describeCounts(counts, deadline)
                : changes.describeCommit(counts, deadline));
    if (!isDryRun) {
      auditLogger.accept(report);
    }
    exchange.setSnapshot(report.timestamp());
    exchange.sendJson(report);
  }

  static void refuseIdempotencyKey(HttpExchange exchange) {
    if (exchange.getIdempotencyKey() != null) {
      throw new HttpException(400, exchange.getPath() + " takes no Idempotency-Key");
    }
  }

  private void sendDifference(HttpExchange exchange, Deadline deadline) {
    Parameters parameters = exchange.getParameters();
    ChangeFilter filter =
        new ChangeFilter(
            findGraphSelection(exchange),
            parameters.get("subject"),
            parameters.get("predicate"),
            null,
            true);
    try (Snapshot from =
            openSnapshotAt(OptionalLong.of(parameters.getRequiredLong("from")), deadline);
        Snapshot to = openSnapshot(exchange, "to")) {
      service.writeDifference(
          from,
          to,
          filter,
          exchange.getAccess().readable(),
          deadline,
          exchange.openResponseBody(PatchParser.MEDIA_TYPE));
    }
  }

  static LoggingEventBuilder startAuditEvent(HttpExchange exchange, String action, long snapshot) {
    return AuditLog.startEvent(action, exchange.getPrincipal().name())
        .addKeyValue("snapshot", snapshot);
  }

  static String formatGraphs(@Nullable GraphSelection graphs) {
    return graphs == null
        ? "all"
        : ((graphs.includesDefaultGraph() ? "default " : "") + String.join(" ", graphs.graphIris()))
            .strip();
  }

  long findPosition(long timestamp, Deadline deadline) {
    return Futures.await(timelines.findPosition(timestamp, deadline.getRemaining()), deadline);
  }

  private Snapshot openSnapshotAt(OptionalLong timestamp, Deadline deadline) {
    return service
        .getReads()
        .openSnapshot(
            timestamp.stream().map(value -> findPosition(value, deadline)).findAny(), deadline);
  }

  Snapshot openSnapshot(HttpExchange exchange) {
    return openSnapshot(exchange, "snapshot");
  }

  private Snapshot openSnapshot(HttpExchange exchange, String parameterName) {
    OptionalLong timestamp = exchange.getParameters().getLong(parameterName);
    Snapshot snapshot = openSnapshotAt(timestamp, exchange.getDeadline());
    exchange.setSnapshot(timelines.toTimestamp(snapshot.getTimestamp()));
    exchange.setHeader("Cache-Control", "no-store");
    return snapshot;
  }
}
