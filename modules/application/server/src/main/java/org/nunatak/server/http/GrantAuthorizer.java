package org.nunatak.server.http;

import com.google.common.collect.ImmutableSetMultimap;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.nunatak.gateway.access.GraphAccess;
import org.nunatak.gateway.access.RuleSource;
import org.nunatak.gateway.snapshot.SnapshotService;
import org.nunatak.protocol.AccessRules;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.GraphPermissions;
import org.nunatak.protocol.GraphScope;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.AccountedCache;
import org.nunatak.runtime.memory.NodeMemory;

/** Resolves the grants of restricted users, from rules that are confirmed for each request. */
public final class GrantAuthorizer {
  /**
   * The routes whose handlers keep to {@link HttpExchange#getAccess}. Any other needs its role on
   * all graphs. An addition needs a case in {@code GraphPermissionsTest}.
   */
  private static final ImmutableSetMultimap<String, String> SCOPED_PATHS_BY_METHOD =
      ImmutableSetMultimap.<String, String>builder()
          .putAll("GET", "/sparql", "/data", "/data/*", "/export", "/changes", "/diff")
          .putAll("GET", "/status", "/session", "/running", "/snapshots")
          .putAll("GET", "/completions", "/resource")
          .putAll("PUT", "/data", "/data/*")
          .putAll("DELETE", "/data", "/data/*")
          .putAll("POST", "/sparql", "/update", "/data", "/data/*", "/patch")
          .putAll("POST", "/revert", "/undo", "/cancel")
          .putAll("POST", "/load/nodes", "/load/open", "/load/poll", "/load/part", "/load/intern")
          .putAll("POST", "/load/quads", "/load/reserve")
          .putAll("POST", "/load/retract", "/load/snapshot", "/load/count", "/load/sort")
          .putAll("POST", "/load/stage", "/load/close", "/load/synchronize")
          .build();

  private static final String QUERY_PATH = "/sparql";
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final int CACHE_HEAP_DIVISOR = 64;
  private static final long BYTES_PER_STRING = 48;

  private record Resolution(long revision, GraphPermissions permissions) {}

  private final RuleSource ruleSource;
  private final AccountedCache<Principal, Resolution> resolutions;

  public GrantAuthorizer(RuleSource ruleSource, NodeMemory memory) {
    this.ruleSource = ruleSource;
    resolutions =
        new AccountedCache<>(
            memory,
            "grants",
            memory.getHeapBytes() / CACHE_HEAP_DIVISOR,
            GrantAuthorizer::estimateBytes);
  }

  private static long estimateBytes(Principal principal, Resolution resolution) {
    GraphScope readable = resolution.permissions.readable();
    GraphScope writable = resolution.permissions.writable();
    return Stream.of(
            List.of(principal.name()),
            principal.groups(),
            readable.iris(),
            readable.prefixes(),
            writable.iris(),
            writable.prefixes())
        .flatMap(Collection::stream)
        .mapToLong(text -> BYTES_PER_STRING + text.length())
        .sum();
  }

  /**
   * Gives {@code exchange} the grants of its user, or refuses it. Blocks, except on the query
   * route, where the first use of the grants does.
   */
  void authorizeExchange(HttpExchange exchange, Routes.Route route) {
    CompletableFuture<AccessRules> rules =
        ruleSource.requestRules(exchange.getSnapshotTicket(), TIMEOUT);
    if (!rules.isDone() && route.path().equals(QUERY_PATH)) {
      AccessRules localRules = ruleSource.getLocalRules();
      GraphScope readableGraphs =
          resolvePermissions(exchange.getPrincipal(), localRules).readable();
      if (!readableGraphs.isEmpty()) {
        exchange.deferAuthorization(
            () -> applyRules(exchange, route, rules),
            new GrantPrediction(
                GraphAccess.createReadOnly(readableGraphs),
                rules.handle((current, failure) ->
                    failure == null && current.revision() == localRules.revision())));
        return;
      }
    }
    applyRules(exchange, route, rules);
  }

  private void applyRules(
      HttpExchange exchange, Routes.Route route, CompletableFuture<AccessRules> rules) {
    Principal principal = exchange.getPrincipal();
    GraphPermissions permissions = resolvePermissions(principal, awaitRules(rules));
    exchange.setGrants(
        new Principal(principal.name(), getRoleOnAllGraphs(permissions)),
        new GraphAccess(
            permissions.readable(),
            permissions.writable(),
            () -> checkNotRevoked(principal, permissions)));
    if (SCOPED_PATHS_BY_METHOD.containsEntry(route.method(), route.path())) {
      exchange.requireRoleOnSomeGraph(route.role());
    } else {
      exchange.requireRole(route.role());
    }
  }

  private static Role getRoleOnAllGraphs(GraphPermissions permissions) {
    if (permissions.writable().includesAll()) {
      return permissions.isAdministrator() ? Role.ADMIN : Role.WRITE;
    }
    return permissions.readable().includesAll() ? Role.READ : Role.RESTRICTED;
  }

  private void checkNotRevoked(Principal principal, GraphPermissions initialPermissions) {
    AccessRules rules = awaitRules(ruleSource.requestRules(SnapshotService.NO_TICKET, TIMEOUT));
    if (!resolvePermissions(principal, rules).includesPermissions(initialPermissions)) {
      throw new StoreException(
          StoreException.Code.FORBIDDEN,
          "a grant of user %s was revoked during this request".formatted(principal.name()));
    }
  }

  private static AccessRules awaitRules(CompletableFuture<AccessRules> rules) {
    try {
      return Futures.await(rules);
    } catch (StoreException failure) {
      // A timeout would tell a writer that the outcome is unknown.
      throw new StoreException(
          StoreException.Code.UNAVAILABLE, "cannot confirm the grants: " + failure.getMessage());
    }
  }

  private GraphPermissions resolvePermissions(Principal principal, AccessRules rules) {
    Resolution resolution = resolutions.findValue(principal);
    if (resolution == null || resolution.revision != rules.revision()) {
      resolution =
          new Resolution(
              rules.revision(), rules.resolvePermissions(principal.name(), principal.groups()));
      resolutions.putValue(principal, resolution);
    }
    return resolution.permissions;
  }
}
