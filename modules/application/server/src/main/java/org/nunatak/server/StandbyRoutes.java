package org.nunatak.server;

import java.util.function.Function;
import org.nunatak.admin.AdminService;
import org.nunatak.admin.backup.StandbyService;
import org.nunatak.admin.job.JobReport;
import org.nunatak.runtime.AuditLog;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.UnsupportedFormatException;
import org.nunatak.server.http.HttpExchange;
import org.nunatak.server.http.Parameters;
import org.nunatak.server.http.Role;
import org.nunatak.server.http.Routes;
import org.slf4j.spi.LoggingEventBuilder;

/**
 * The steps of the standby commands, which follow their progress in {@code /status}. All need the
 * admin role.
 */
public record StandbyRoutes(AdminRoutes admin, StandbyService service) {
  /** The response of {@code /standby/stop}: the timestamp at which the archive has all commits. */
  public record Stop(long archivedTimestamp) {}

  void addTo(Routes routes) {
    addRoute(routes, "follow", this::startFollowing, "location");
    addRoute(routes, "promote", this::promoteCluster, "force");
    addRoute(routes, "stop", this::stopWrites, "cluster", "archive");
  }

  private void addRoute(
      Routes routes, String name, Function<HttpExchange, Object> step, String... parameterNames) {
    routes.add(
        "POST",
        "/standby/" + name,
        Role.ADMIN,
        admin.createUnresolvedHandler(
            "standby",
            AdminRoutes.SCAN_BYTES,
            (exchange, _) -> {
              exchange.requireEmptyBody();
              AdminRoutes.refuseIdempotencyKey(exchange);
              exchange.confirmAuthorization();
              LoggingEventBuilder event =
                  AuditLog.startEvent("standby-" + name, exchange.getPrincipal().name());
              Object response;
              try {
                response = step.apply(exchange);
              } catch (CorruptDataException | UnsupportedFormatException failure) {
                throw AdminService.createInputError(failure);
              } catch (RuntimeException failure) {
                AuditLog.logUnknownOutcome(failure, event);
                throw failure;
              }
              event.log();
              exchange.sendJson(response);
            }),
        parameterNames);
  }

  private JobReport startFollowing(HttpExchange exchange) {
    return service.startFollowing(
        exchange.getParameters().getRequired("location"), exchange.getPrincipal().name());
  }

  private StandbyService.Promotion promoteCluster(HttpExchange exchange) {
    return service.promoteCluster(
        exchange.getParameters().getFlag("force"), exchange.getPrincipal().name());
  }

  private Stop stopWrites(HttpExchange exchange) {
    String clusterId = exchange.getParameters().getRequired("cluster");
    if (!clusterId.matches("\\p{XDigit}{1,16}")) {
      throw Parameters.createInvalidValueException(
          "cluster", clusterId, "a hexadecimal cluster ID");
    }
    return new Stop(
        service.stopWrites(
            Long.parseUnsignedLong(clusterId, 16),
            exchange.getParameters().getRequiredLong("archive"),
            exchange.getDeadline()));
  }
}
