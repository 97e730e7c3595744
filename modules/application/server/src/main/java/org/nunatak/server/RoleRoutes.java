package org.nunatak.server;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.access.AccessService;
import org.nunatak.protocol.AccessRules.GraphRole;
import org.nunatak.runtime.AuditLog;
import org.nunatak.server.http.HttpException;
import org.nunatak.server.http.HttpExchange;
import org.nunatak.server.http.Json;
import org.nunatak.server.http.Parameters;
import org.nunatak.server.http.Role;
import org.nunatak.server.http.Routes;
import org.nunatak.server.monitoring.RunningRequests;
import org.nunatak.server.security.RoleDefinition;
import org.nunatak.server.security.UserDirectory;

/**
 * Lists and changes the roles that grant permissions on graphs. {@code users} is null on a node
 * without credentials.
 */
record RoleRoutes(
    AccessService service, @Nullable UserDirectory users, RunningRequests runningRequests) {
  private static final String PATH = "/roles";
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final int BODY_BYTE_LIMIT = 1 << 20;

  void addTo(Routes routes) {
    routes.add("GET", PATH, Role.ADMIN, runningRequests.addDeadline(TIMEOUT, this::listRoles));
    routes.add(
        "PUT", PATH, Role.ADMIN, runningRequests.addDeadline(TIMEOUT, this::putRole), "name");
    routes.add(
        "DELETE", PATH, Role.ADMIN, runningRequests.addDeadline(TIMEOUT, this::removeRole), "name");
  }

  private void listRoles(HttpExchange exchange) throws IOException {
    exchange.setHeader("Cache-Control", "no-store");
    exchange.sendJson(new RoleDefinition.Listing(fetchDefinitions(exchange)));
  }

  private Map<String, RoleDefinition> fetchDefinitions(HttpExchange exchange) {
    Map<String, RoleDefinition> definitions = new TreeMap<>();
    for (GraphRole role : service.fetchRules(exchange.getDeadline().getRemaining()).roles()) {
      definitions.put(role.name(), RoleDefinition.describeRole(role));
    }
    return definitions;
  }

  private void putRole(HttpExchange exchange) throws IOException {
    String name = readRoleName(exchange);
    RoleDefinition definition = RoleDefinition.parseJson(exchange.readText(BODY_BYTE_LIMIT));
    if (users == null) {
      throw new HttpException(
          409,
          "this node has no credentials, so every client has full access and a role would limit nobody");
    }
    for (String userName : definition.users()) {
      checkRestricted(userName, users.findRole(userName));
    }
    AuditLog.runAction(
        () -> service.putRole(definition.createRole(name), exchange.getDeadline()),
        AuditLog.startEvent("set-role", exchange.getPrincipal().name())
            .addKeyValue("role", name)
            .addKeyValue("definition", Json.MAPPER.writeValueAsString(definition)));
    exchange.setStatus(204);
  }

  /** The administrator would otherwise believe that the role confines the user. */
  private static void checkRestricted(String userName, Role role) {
    if (role.includes(Role.READ)) {
      throw new HttpException(
          400,
          "user %s has %s access to all graphs, which no grant limits; first give that user the role restricted"
              .formatted(userName, role));
    }
  }

  private void removeRole(HttpExchange exchange) {
    String name = readRoleName(exchange);
    if (!fetchDefinitions(exchange).containsKey(name)) {
      throw new HttpException(404, "no role is named " + name);
    }
    AuditLog.runAction(
        () -> service.removeRole(name, exchange.getDeadline()),
        AuditLog.startEvent("remove-role", exchange.getPrincipal().name())
            .addKeyValue("role", name));
    exchange.setStatus(204);
  }

  private static String readRoleName(HttpExchange exchange) {
    String name = exchange.getParameters().getRequired("name");
    if (!name.matches("\\w[\\w.-]{0,63}")) {
      throw Parameters.createInvalidValueException(
          "name", name, "1 to 64 letters, digits or characters of _.-");
    }
    return name;
  }
}
