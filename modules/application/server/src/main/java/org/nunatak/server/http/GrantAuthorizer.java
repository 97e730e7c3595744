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
import org.nunatak.runtime.Authorization;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.AccountedCache;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.sparql.GrantPrediction;

/** Resolves the grants of restricted users, from rules that are confirmed for each request. */
public final class GrantAuthorizer {
  /**
   * The routes whose handlers keep to {@link HttpExchange#getAccess}. Any other needs its role on
   * all graphs. An addition needs a case in {@code GraphPermissionsTest}.
   */
  private static final ImmutableSetMultimap<String, String> SCOPED_PATHS_BY_METHOD =
      ImmutableSetMultimap.<String, String>builder()
          .putAll("GET", "/sparql", "/data", "/data/*", "/export", "/changes", "/commits", "/diff")
          .putAll("GET", "/status", "/session", "/running", "/snapshots")
          .putAll("GET", "/completions", "/resource")
          .putAll("GET", "/held", "/held/changes")
          .putAll("POST", "/held/check", "/held/publish")
          .putAll("DELETE", "/held")
          .putAll("PUT", "/data", "/data/*")
          .putAll("DELETE", "/data", "/data/*")
          .putAll("POST", "/sparql", "/update", "/data", "/data/*", "/patch")
          .putAll("POST", "/revert", "/undo", "/cancel")
          .putAll("POST", "/load/nodes", "/load/open", "/load/poll", "/load/part", "/load/intern")
          .putAll("POST", "/load/quads", "/load/reserve", "/load/timeline")
          .putAll("POST", "/load/compression", "/load/compressed-part")
          .putAll("POST", "/load/retract", "/load/snapshot", "/load/changes", "/load/sort")
          .putAll("POST", "/load/share", "/load/stage", "/load/close", "/load/synchronize")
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
      GraphPermissions permissions = resolvePermissions(exchange.getPrincipal(), localRules);
      GraphScope readableGraphs = permissions.readable();
      if (!readableGraphs.isEmpty()) {
        exchange
            .getRequestAuthorization()
            .setGrants(new Grants(exchange.getPrincipal(), localRules.revision(), permissions));
        exchange.deferAuthorization(
            () -> applyRules(exchange, route, rules),
            new GrantPrediction(
                GraphAccess.createReadOnly(readableGraphs),
                rules.handle((current, failure) ->
                    failure == null && current.revision() == localRules.revision()),
                exchange::getAccess));
        return;
      }
    }
    applyRules(exchange, route, rules);
  }

  private void applyRules(
      HttpExchange exchange, Routes.Route route, CompletableFuture<AccessRules> rules) {
    Principal principal = exchange.getPrincipal();
    AccessRules confirmedRules = Futures.await(reportUnavailable(rules));
    GraphPermissions permissions = resolvePermissions(principal, confirmedRules);
    exchange
        .getRequestAuthorization()
        .setGrants(new Grants(principal, confirmedRules.revision(), permissions));
    exchange.setGrants(
        new Principal(principal.name(), getRoleOnAllGraphs(permissions)),
        new GraphAccess(permissions.readable(), permissions.writable()));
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

  /** A timeout would tell a writer that the outcome is unknown. */
  private static CompletableFuture<AccessRules> reportUnavailable(
      CompletableFuture<AccessRules> rules) {
    return rules.exceptionally(failure -> {
      throw new StoreException(
          StoreException.Code.UNAVAILABLE,
          "cannot confirm the grants: " + StoreException.from(failure).getMessage());
    });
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

  /** The permissions that one request got from the rules with {@code revision}. */
  private final class Grants implements Authorization {
    private final Principal principal;
    private final long revision;
    private final GraphPermissions permissions;

    /** A running read may open its snapshot again, and must then finish. */
    private volatile long confirmedPosition = -1;

    Grants(Principal principal, long revision, GraphPermissions permissions) {
      this.principal = principal;
      this.revision = revision;
      this.permissions = permissions;
    }

    @Override
    public CompletableFuture<Void> confirmCurrent() {
      return confirmRules(ruleSource.requestRules(SnapshotService.NO_TICKET, TIMEOUT));
    }

    @Override
    public CompletableFuture<Void> confirmAt(long position) {
      return position <= confirmedPosition
          ? CompletableFuture.completedFuture(null)
          : confirmRules(ruleSource.requestRulesAt(position, TIMEOUT))
              .thenRun(() -> confirmedPosition = position);
    }

    @Override
    public boolean allowsStorageOrder() {
      return permissions.readable().allowsStorageOrder();
    }

    private CompletableFuture<Void> confirmRules(CompletableFuture<AccessRules> laterRules) {
      return reportUnavailable(laterRules)
          .thenAccept(rules -> {
            if (rules.revision() > revision
                && !rules
                    .resolvePermissions(principal.name(), principal.groups())
                    .includesPermissions(permissions)) {
              throw new StoreException(
                  StoreException.Code.FORBIDDEN,
                  "a grant of user %s was revoked during this request".formatted(principal.name()));
            }
          });
    }
  }
}
