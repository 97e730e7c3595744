package org.nunatak.server.http;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.snapshot.SnapshotService;
import org.nunatak.runtime.Cancellable;

/** The table from method and path to a handler and the role that it requires. */
public final class Routes {
  /**
   * Serves one request on its own virtual thread, and may block. Returning completes the response.
   * Throwing sends the status of the exception, or aborts a response that has already begun.
   */
  @FunctionalInterface
  public interface Handler {
    void handle(HttpExchange exchange) throws IOException, InterruptedException;
  }

  /** One entry of the table. */
  public record Route(
      String method, String path, Role role, Handler handler, Set<String> parameterNames) {}

  /** The parameter name of a route whose response no parameter could be meant to change. */
  public static final String ANY_PARAMETER = "*";

  /** The expired key position of a node that has not yet heard from a leader. */
  public static final long NO_POSITION = -1;

  private final Map<String, Map<String, Route>> routesByPath = new LinkedHashMap<>();
  private Function<String, HttpException> missingPathErrorFactory =
      path ->
          new HttpException(
              404,
              "no resource at %s; queries go to /sparql\nresources: %s"
                  .formatted(path, String.join(" ", routesByPath.keySet())));
  private @Nullable GrantAuthorizer grantAuthorizer;
  private Predicate<String> requestLookup = _ -> false;
  private @Nullable SiteGuard siteGuard;
  private IntSupplier clusterVersionSource = () -> 0;
  private LongSupplier ticketSource = () -> SnapshotService.NO_TICKET;
  private LongSupplier expiredKeySource = () -> NO_POSITION;
  private BiFunction<String, Long, Cancellable> keyWatcher = (_, _) -> () -> {};
  private @Nullable KeyRefusals keyRefusals;
  private LongPredicate requestDigestLookup = _ -> false;

  /**
   * Adds a route.
   *
   * @param path an exact path, or one segment followed by {@code /*} for every path below it
   * @param parameterNames the parameters that {@code handler} reads; any other is refused
   */
  public void add(
      String method, String path, Role role, Handler handler, String... parameterNames) {
    Route previous =
        routesByPath
            .computeIfAbsent(path, _ -> new TreeMap<>())
            .put(method, new Route(method, path, role, handler, Set.of(parameterNames)));
    checkArgument(previous == null, "duplicate route %s %s", method, path);
  }

  public void setGrantAuthorizer(GrantAuthorizer authorizer) {
    grantAuthorizer = authorizer;
  }

  /** Without an authorizer, as before the node has a cluster, a restricted user has no grants. */
  void authorizeRestrictedUser(HttpExchange exchange, Route route) {
    if (grantAuthorizer == null) {
      exchange.requireRole(route.role());
    } else {
      grantAuthorizer.authorizeExchange(exchange, route);
    }
  }

  /** Sets the function that applies {@link HttpDispatcher#hasRequest} on all nodes. */
  public void setRequestLookup(Predicate<String> lookup) {
    requestLookup = lookup;
  }

  boolean hasRequest(String requestId) {
    return requestLookup.test(requestId);
  }

  /** Sets the function that searches {@link HttpDispatcher#listRequestDigests} of all nodes. */
  public void setRequestDigestLookup(LongPredicate lookup) {
    requestDigestLookup = lookup;
  }

  boolean hasRequestDigest(long digest) {
    return requestDigestLookup.test(digest);
  }

  public void setSiteGuard(SiteGuard guard) {
    siteGuard = guard;
  }

  void checkSite(Route route) {
    if (siteGuard != null) {
      siteGuard.checkRoute(route);
    }
  }

  public void setClusterVersionSource(IntSupplier source) {
    clusterVersionSource = source;
  }

  int getClusterVersion() {
    return clusterVersionSource.getAsInt();
  }

  /** Sets the source of {@link HttpExchange#getSnapshotTicket}, which must not block. */
  public void setTicketSource(LongSupplier newTicketSource) {
    ticketSource = newTicketSource;
  }

  long getSnapshotTicket() {
    return ticketSource.getAsLong();
  }

  /**
   * Sets what keeps an idempotency key from expiring during its request. Neither part may block.
   *
   * @param newExpiredKeySource supplies the position through which keys have expired
   * @param newKeyWatcher takes a key, and a position that was supplied before its request arrived
   */
  public void setKeyWatcher(
      LongSupplier newExpiredKeySource, BiFunction<String, Long, Cancellable> newKeyWatcher) {
    expiredKeySource = newExpiredKeySource;
    keyWatcher = newKeyWatcher;
  }

  long getExpiredKeyPosition() {
    return expiredKeySource.getAsLong();
  }

  Cancellable watchKey(String keyValue, long expiredKeyPosition) {
    return keyWatcher.apply(keyValue, expiredKeyPosition);
  }

  public void setKeyRefusals(KeyRefusals refusals) {
    keyRefusals = refusals;
  }

  /** See {@link KeyRefusals#tryRefuseKey}. Routes without a gateway take no writes. */
  boolean tryRefuseKey(String keyValue, HttpExchange exchange, String message) {
    return keyRefusals == null || keyRefusals.tryRefuseKey(keyValue, exchange, message);
  }

  /** Replaces the 404 for a path without a route. */
  public void setMissingPathError(Function<String, HttpException> errorFactory) {
    missingPathErrorFactory = errorFactory;
  }

  HttpException createMissingPathError(String path) {
    return missingPathErrorFactory.apply(path);
  }

  /** Returns the routes of {@code path} by method; a trailing slash is ignored. */
  Map<String, Route> findRoutes(String path) {
    Map<String, Route> routes = routesByPath.get(path);
    if (routes == null && path.endsWith("/")) {
      routes = routesByPath.get(path.substring(0, path.length() - 1));
    }
    if (routes == null) {
      routes = routesByPath.get(path.substring(0, path.indexOf('/', 1) + 1) + "*");
    }
    return routes == null ? Map.of() : routes;
  }
}
