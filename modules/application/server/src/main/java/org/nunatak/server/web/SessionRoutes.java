package org.nunatak.server.web;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.nunatak.gateway.Gateway;
import org.nunatak.server.http.AccessPolicy;
import org.nunatak.server.http.HttpException;
import org.nunatak.server.http.HttpExchange;
import org.nunatak.server.http.Principal;
import org.nunatak.server.http.Role;
import org.nunatak.server.http.Routes;
import org.nunatak.server.security.RoleDefinition;
import org.nunatak.server.settings.SharedSettings;

/**
 * Tells the page who its user is, and sends the challenges with which a browser signs in and out.
 *
 * @param hasUsers whether the node has credentials
 */
public record SessionRoutes(
    SharedSettings settings,
    Map<String, String> defaultPrefixes,
    boolean hasUsers,
    Gateway gateway) {

  /**
   * The user, and the settings that the page needs.
   *
   * @param canSignOut false for a bearer token, which a proxy adds and the browser does not hold
   */
  record Session(
      String clusterId,
      String user,
      String role,
      boolean anonymous,
      boolean canSignIn,
      boolean canSignOut,
      boolean unionGraph,
      long retentionMillis,
      long keyLifetimeMillis,
      long oldestSnapshot,
      Map<String, String> prefixes,
      List<String> read,
      List<String> write) {}

  public void addTo(Routes routes) {
    routes.add("GET", "/session", Role.READ, this::sendSession, "sign-in");
    routes.add("POST", "/sign-out", Role.NONE, this::acceptAnonymousCredentials);
  }

  private void sendSession(HttpExchange exchange) throws IOException {
    Principal principal = exchange.getPrincipal();
    boolean canSignIn = hasUsers && principal.isAnonymous();
    if (exchange.getParameters().getFlag("sign-in") && canSignIn) {
      throw new HttpException(401, "enter a user name and its token to sign in");
    }
    exchange.setHeader("Cache-Control", "no-store");
    exchange.sendJson(
        new Session(
            Long.toHexString(gateway.getClusterId()),
            principal.name(),
            principal.role().toString(),
            principal.isAnonymous(),
            canSignIn,
            !principal.isAnonymous() && exchange.getAuthorization().startsWith("Basic "),
            settings.unionGraph,
            settings.retention.toMillis(),
            settings.getKeyLifetime().toMillis(),
            gateway.getClusterState().getMetadata().getOldestTimestamp(),
            defaultPrefixes,
            RoleDefinition.formatScope(exchange.getAccess().readable()),
            RoleDefinition.formatScope(exchange.getAccess().writable())));
  }

  /** A page cannot delete the browser's credentials, but accepted ones replace them. */
  private void acceptAnonymousCredentials(HttpExchange exchange) {
    if (hasUsers && !exchange.getAuthorization().equals(AccessPolicy.ANONYMOUS_AUTHORIZATION)) {
      throw new HttpException(401, "expected the user (anonymous) with the password none");
    }
    exchange.setStatus(204);
  }
}
