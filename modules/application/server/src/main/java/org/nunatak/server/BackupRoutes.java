package org.nunatak.server;

import com.google.common.base.Strings;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.admin.AdminService;
import org.nunatak.admin.GraphSelection;
import org.nunatak.admin.backup.BackupService;
import org.nunatak.admin.backup.RestoreReport;
import org.nunatak.admin.backup.RoleDigests;
import org.nunatak.admin.job.JobReport;
import org.nunatak.admin.job.JobRequest;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.load.parse.RdfFormat;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.ClusterJob;
import org.nunatak.protocol.LoadPolicy;
import org.nunatak.protocol.RetractionLimit;
import org.nunatak.runtime.AuditLog;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.UnsupportedFormatException;
import org.nunatak.server.http.HttpException;
import org.nunatak.server.http.HttpExchange;
import org.nunatak.server.http.Role;
import org.nunatak.server.http.Routes;
import org.nunatak.server.protocol.ChangeResponses;
import org.nunatak.server.protocol.SnapshotTimeResolver;
import org.slf4j.spi.LoggingEventBuilder;

/**
 * Backups and restores through one request, and the jobs on shared storage. All need the admin
 * role.
 */
record BackupRoutes(AdminRoutes admin, BackupService service) {
  private static final Duration DEFAULT_OUTAGE_TIMEOUT = Duration.ofHours(1);
  private static final Duration DEFAULT_ARCHIVE_OUTAGE_TIMEOUT = Duration.ofHours(6);

  /** The indexes of the base and of the new backup, and a few of them decoded. */
  private static final int HELD_BYTES_PER_BASE_BYTE = 6;

  void addTo(Routes routes) {
    addRoute(
        routes, "POST", "/backup", AdminRoutes.BULK_OPERATION_BYTES, this::sendBackup, "snapshot");
    addRoute(
        routes,
        "GET",
        "/restore",
        AdminRoutes.SCAN_BYTES,
        (exchange, _) -> checkRestorable(exchange),
        "graph",
        "default");
    addRoute(
        routes,
        "POST",
        "/restore",
        AdminRoutes.BULK_OPERATION_BYTES,
        this::restoreBackup,
        "backup-timestamp",
        "graph",
        "default");
    addRoute(
        routes,
        "GET",
        "/backups",
        AdminRoutes.SCAN_BYTES,
        (exchange, _) ->
            exchange.sendJson(
                service.listBackups(exchange.getParameters().getRequired("location"))),
        "location");
    routes.add(
        "GET", "/jobs", Role.ADMIN, exchange -> exchange.sendJson(service.getJobs().fetchJobs()));
    routes.add("DELETE", "/jobs", Role.ADMIN, this::cancelJob, "id");
    addJobRoute(
        routes,
        "backup",
        (exchange, location) ->
            startSnapshotJob(exchange, position -> new JobRequest.Backup(location, position)),
        "snapshot");
    addJobRoute(
        routes,
        "export",
        (exchange, location) ->
            startSnapshotJob(
                exchange,
                position ->
                    new JobRequest.Export(
                        location, position, AdminRoutes.findGraphSelection(exchange))),
        "snapshot",
        "graph",
        "default");
    addJobRoute(
        routes,
        "verify",
        (exchange, location) ->
            startJob(exchange, new JobRequest.Verify(location), ClusterJob.NO_HOLD));
    addJobRoute(routes, "archive", this::startArchive);
    addJobRoute(
        routes,
        "load",
        this::startLoad,
        "graph",
        "format",
        "base",
        "replace",
        "replace-named-graphs",
        "max-retracted",
        "hold",
        ChangeResponses.DRY_RUN);
    addJobRoute(routes, "restore", this::startRestore, "backup", "until", "graph", "default");
  }

  private void addRoute(
      Routes routes,
      String method,
      String path,
      long heldBytes,
      AdminRoutes.Operation operation,
      String... parameterNames) {
    routes.add(
        method,
        path,
        Role.ADMIN,
        admin.createHandler(
            path.substring(path.lastIndexOf('/') + 1),
            heldBytes,
            (exchange, deadline) -> {
              try {
                operation.run(exchange, deadline);
              } catch (CorruptDataException | UnsupportedFormatException failure) {
                throw AdminService.createInputError(failure);
              }
            }),
        parameterNames);
  }

  private void addJobRoute(
      Routes routes,
      String kind,
      BiFunction<HttpExchange, String, JobReport> starter,
      String... parameterNames) {
    addRoute(
        routes,
        "POST",
        "/jobs/" + kind,
        AdminRoutes.SCAN_BYTES,
        (exchange, _) -> {
          AdminRoutes.refuseIdempotencyKey(exchange);
          // The body of a load has assertions, and its location may be a file, which its start
          // checks.
          boolean isLoad = kind.equals("load");
          if (!isLoad) {
            exchange.requireEmptyBody();
          }
          String location = exchange.getParameters().getRequired("location");
          if (!isLoad) {
            service.checkLocation(location);
          }
          LoggingEventBuilder event =
              AuditLog.startEvent("start-job", exchange.getPrincipal().name())
                  .addKeyValue("kind", kind)
                  .addKeyValue("location", location);
          JobReport job;
          try {
            job = starter.apply(exchange, location);
          } catch (RuntimeException failure) {
            AuditLog.logUnknownOutcome(failure, event);
            throw failure;
          }
          event.addKeyValue("job", job.id()).log();
          exchange.setStatus(202);
          exchange.sendJson(job);
        },
        Stream.concat(Stream.of("location", "outage-timeout"), Stream.of(parameterNames))
            .toArray(String[]::new));
  }

  private JobReport startJob(HttpExchange exchange, JobRequest request, long heldPosition) {
    Duration outageTimeout =
        exchange
            .getParameters()
            .getSeconds("outage-timeout")
            .orElse(
                request instanceof JobRequest.Archive
                    ? DEFAULT_ARCHIVE_OUTAGE_TIMEOUT
                    : DEFAULT_OUTAGE_TIMEOUT);
    exchange.confirmAuthorization();
    return service
        .getJobs()
        .startJob(request, heldPosition, exchange.getPrincipal().name(), outageTimeout);
  }

  private JobReport startSnapshotJob(
      HttpExchange exchange, LongFunction<JobRequest> requestFactory) {
    try (Snapshot snapshot = admin.openSnapshot(exchange)) {
      return startJob(
          exchange, requestFactory.apply(snapshot.getTimestamp()), snapshot.getTimestamp());
    }
  }

  private JobReport startArchive(HttpExchange exchange, String location) {
    JobRequest.Archive request = service.planArchive(location);
    try (Snapshot _ = admin.service().openSnapshot(OptionalLong.of(request.position()))) {
      return startJob(exchange, request, request.position());
    }
  }

  private JobReport startLoad(HttpExchange exchange, String location) {
    String formatName = exchange.getParameters().get("format");
    RdfFormat format = formatName == null ? null : RdfFormat.findByName(formatName);
    if (formatName != null && format == null) {
      throw new HttpException(
          400,
          "format is '%s', expected one of %s"
              .formatted(
                  formatName, Arrays.stream(RdfFormat.values()).map(RdfFormat::getName).toList()));
    }
    return startJob(
        exchange,
        new JobRequest.Load(
            location,
            format,
            exchange.getParameters().get("graph"),
            exchange.getParameters().get("base"),
            exchange.getParameters().getFlag("replace"),
            exchange.getParameters().getFlag("replace-named-graphs"),
            exchange.getCommitMessage(),
            readPolicy(exchange)),
        ClusterJob.NO_HOLD);
  }

  private static LoadPolicy readPolicy(HttpExchange exchange) {
    String limit = exchange.getParameters().get("max-retracted");
    return new LoadPolicy(
        limit == null ? null : RetractionLimit.parseLimit(limit),
        exchange
            .getParameters()
            .getSeconds("hold")
            .map(duration -> Math.max(1, duration.toMillis()))
            .orElse(0L),
        ChangeResponses.isDryRun(exchange),
        HeldLoadRoutes.readAssertions(exchange));
  }

  private JobReport startRestore(HttpExchange exchange, String location) {
    GraphSelection graphs = AdminRoutes.findGraphSelection(exchange);
    OptionalLong backupNumber = exchange.getParameters().getLong("backup");
    String target = exchange.getParameters().get("until");
    if (target != null && (graphs != null || backupNumber.isPresent())) {
      throw new HttpException(
          400, "a restore to a point in time takes no backup number and no graphs");
    }
    if (graphs == null) {
      service.checkRestorable();
    }
    JobRequest request;
    if (target == null) {
      request = service.planRestore(location, backupNumber, graphs);
    } else if (target.equals("latest")) {
      request = service.planRestoreToTimestamp(location, OptionalLong.empty());
    } else if (Longs.tryParse(target) != null) {
      request = service.planRestoreToTimestamp(location, exchange.getParameters().getLong("until"));
    } else {
      request =
          service.planRestoreToTime(location, SnapshotTimeResolver.parseTime("until", target));
    }
    if (request instanceof JobRequest.Restore restore) {
      service.checkRoles(exchange.getPrincipal().name(), exchange.getPrincipal().groups(), restore);
    } else if (request instanceof JobRequest.RestoreGraphs restore) {
      request = restore.withMessage(exchange.getCommitMessage());
    }
    return startJob(exchange, request, ClusterJob.NO_HOLD);
  }

  private void cancelJob(HttpExchange exchange) throws IOException {
    long jobId = exchange.getParameters().getRequiredLong("id");
    JobReport job = service.getJobs().cancelJob(jobId);
    if (job == null) {
      throw new HttpException(404, "there is no job " + jobId);
    }
    AuditLog.startEvent("cancel", exchange.getPrincipal().name()).addKeyValue("job", jobId).log();
    exchange.sendJson(job);
  }

  private void sendBackup(HttpExchange exchange, Deadline deadline) throws IOException {
    InputStream base = exchange.openRequestBody(HELD_BYTES_PER_BASE_BYTE, Long.MAX_VALUE);
    try (Snapshot snapshot = admin.openSnapshot(exchange)) {
      Attribution attribution =
          new Attribution(System.currentTimeMillis(), exchange.getPrincipal().name());
      long byteCount =
          service.streamBackup(
              snapshot,
              attribution,
              base,
              () -> exchange.openResponseBody("application/octet-stream"),
              deadline);
      AdminRoutes.startAuditEvent(
              exchange, "backup", admin.timelines().toTimestamp(snapshot.getTimestamp()))
          .addKeyValue("bytes", byteCount)
          .log();
    }
  }

  private void checkRestorable(HttpExchange exchange) {
    checkRestorable(exchange, AdminRoutes.findGraphSelection(exchange));
    exchange.setStatus(204);
  }

  private void checkRestorable(HttpExchange exchange, @Nullable GraphSelection graphs) {
    if (graphs == null) {
      service.checkRestorable();
      service.checkStreamRoles(
          exchange.getPrincipal().name(),
          exchange.getPrincipal().groups(),
          Strings.nullToEmpty(exchange.getRequestHeader(RoleDigests.HEADER)));
    }
  }

  private void restoreBackup(HttpExchange exchange, Deadline deadline) throws IOException {
    GraphSelection graphs = AdminRoutes.findGraphSelection(exchange);
    AdminRoutes.refuseIdempotencyKey(exchange);
    checkRestorable(exchange, graphs);
    RestoreReport report =
        service.restoreStream(
            exchange.openRequestBody(),
            exchange.getParameters().getRequiredLong("backup-timestamp"),
            graphs,
            exchange.getPrincipal().name(),
            deadline);
    AdminRoutes.startAuditEvent(exchange, "restore", report.timestamp())
        .addKeyValue("statements", report.statementCount())
        .addKeyValue("graphs", AdminRoutes.formatGraphs(graphs))
        .log();
    exchange.setSnapshot(report.timestamp());
    exchange.sendJson(report);
  }
}
