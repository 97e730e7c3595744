package org.nunatak.server;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.function.IntSupplier;
import org.nunatak.node.Node;
import org.nunatak.runtime.AuditLog;
import org.nunatak.server.http.AccessPolicy;
import org.nunatak.server.http.HttpException;
import org.nunatak.server.http.HttpExchange;
import org.nunatak.server.http.Principal;
import org.nunatak.server.http.Role;
import org.nunatak.server.http.Routes;
import org.nunatak.server.monitoring.StatementCounter;
import org.nunatak.server.monitoring.StatusService;
import org.nunatak.server.monitoring.UpgradeReport;
import org.nunatak.server.monitoring.UserReports;
import org.slf4j.spi.LoggingEventBuilder;

/** Health, status, metrics and the operator's actions. */
record OperationRoutes(
    Node node,
    StatusService statusService,
    StatementCounter statementCounter,
    PrometheusMeterRegistry registry,
    IntSupplier weightPercent) {
  private static final String METRICS_MEDIA_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  /** The leader's reports of a range's replicas, and the entry that is made of them. */
  private static final long REPORT_BYTES_PER_RANGE = 1 << 10;

  void addTo(Routes routes) {
    Gauge.builder("nunatak.weight.percent", weightPercent::getAsInt)
        .description("The weight that the node asks of a load balancer")
        .register(registry);
    routes.setRequestLookup(statusService::hasRequest);
    routes.add("GET", "/health", Role.NONE, this::checkHealth, "settled", "stop-zone");
    routes.add("GET", "/status", Role.READ, this::sendStatus, "count");
    routes.add("GET", "/metrics", Role.READ, this::sendMetrics);
    routes.add("GET", AccessPolicy.RUNNING_PATH, Role.READ, this::checkRunning, "id");
    routes.add("POST", "/cancel", Role.READ, this::cancelRequest, "id");
    routes.add("POST", "/decommission", Role.ADMIN, this::decommissionNode, "id");
    routes.add("GET", "/upgrade", Role.READ, this::sendUpgradeStatus);
    routes.add("POST", "/upgrade/finalize", Role.ADMIN, this::finalizeUpgrade);
  }

  private void checkHealth(HttpExchange exchange) throws IOException {
    if (node.isDiskFull()) {
      throw new HttpException(503, "the node's disk is full");
    }
    if (!node.isReady()) {
      throw new HttpException(
          503,
          node.getGateway()
              .getLeaderClient()
              .findOutageCause()
              .orElse("the node has no leader or is catching up"));
    }
    String zone = exchange.getParameters().get("stop-zone");
    if ((exchange.getParameters().getFlag("settled") || zone != null)
        && !exchange.callWithTimeout(statusService::isSettled)) {
      throw new HttpException(503, "a node is unreachable or replicas are being filled");
    }
    if (zone != null) {
      ZoneStopCheck.checkZone(exchange.callWithTimeout(statusService::getRecentStatus), zone);
    }
    exchange.setHeader("Nunatak-Weight", Integer.toString(weightPercent.getAsInt()));
    exchange.sendText("text/plain", "ready\n");
  }

  private void sendStatus(HttpExchange exchange) throws IOException {
    exchange.setHeader("Cache-Control", "no-store");
    exchange.reserveMemory(
        REPORT_BYTES_PER_RANGE * node.getGateway().getClusterState().getMetadata().ranges().size());
    Principal principal = exchange.getPrincipal();
    StatementCounter counter = exchange.getParameters().getFlag("count") ? statementCounter : null;
    exchange.sendJson(
        exchange.callWithTimeout(() -> statusService.createReport(principal, counter)));
  }

  private void sendMetrics(HttpExchange exchange) throws IOException {
    OutputStream body = exchange.openResponseBody(METRICS_MEDIA_TYPE);
    registry.scrape(body);
    UserReports.writeMetrics(
        node.getGateway().getMemory().getUsers(), exchange.getPrincipal(), body);
  }

  private void checkRunning(HttpExchange exchange) {
    exchange.setHeader("Cache-Control", "no-store");
    if (!statusService.hasRequest(exchange.getParameters().getRequired("id"))) {
      throw new HttpException(404, "no running request has this " + HttpExchange.REQUEST_ID_HEADER);
    }
    exchange.setStatus(204);
  }

  private void cancelRequest(HttpExchange exchange) {
    long requestId = exchange.getParameters().getRequiredLong("id");
    if (!statusService.cancelRequest(requestId, exchange.getPrincipal())) {
      throw new HttpException(
          404,
          "no running request with ID "
              + requestId
              + " that you may cancel, or it is already committing");
    }
    AuditLog.startEvent("cancel", exchange.getPrincipal().name())
        .addKeyValue("request", Long.toString(requestId))
        .log();
    exchange.setStatus(204);
  }

  private void sendUpgradeStatus(HttpExchange exchange) throws IOException {
    exchange.setHeader("Cache-Control", "no-store");
    exchange.sendJson(
        UpgradeReport.of(exchange.callWithTimeout(node.getUpgrades().fetchStatus()::join)));
  }

  private void finalizeUpgrade(HttpExchange exchange) throws IOException {
    int version = exchange.callWithTimeout(node.getUpgrades().finalizeUpgrade()::join);
    AuditLog.startEvent("finalize-upgrade", exchange.getPrincipal().name())
        .addKeyValue("version", Integer.toString(version))
        .log();
    exchange.sendJson(new UpgradeReport.Finalization(version));
  }

  private void decommissionNode(HttpExchange exchange) {
    List<String> nodeIds = exchange.getParameters().getAll("id");
    if (nodeIds.isEmpty()) {
      throw new HttpException(400, "expected ?id=ID, once for each node");
    }
    List<String> memberIds =
        exchange.callWithTimeout(node.getClusterStatus()::join).metadata().nodes().stream()
            .map(member -> Long.toString(member.getNodeId()))
            .toList();
    for (String nodeId : nodeIds) {
      if (!memberIds.contains(nodeId)) {
        throw new HttpException(404, "no node has ID " + nodeId);
      }
    }
    AuditLog.runAction(
        () ->
            exchange.callWithTimeout(
                node.decommission(nodeIds.stream().mapToLong(Long::parseLong).toArray())::join),
        nodeIds.stream()
            .map(nodeId ->
                AuditLog.startEvent("decommission", exchange.getPrincipal().name())
                    .addKeyValue("node", nodeId))
            .toArray(LoggingEventBuilder[]::new));
    exchange.setStatus(202);
  }
}
