package org.nunatak.server.http;

import java.time.Duration;
import java.util.Set;
import org.nunatak.gateway.snapshot.SiteService;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.SiteState;
import org.nunatak.runtime.StoreException;

/**
 * Refuses the requests that a cluster cannot serve as a standby, or after its standby has taken
 * over. The leader refuses their commits too, but a standby must not even mint a term, whose ID the
 * primary will give to another.
 */
public record SiteGuard(SiteService site) {
  /** The routes beyond reads that a standby serves, since they change neither data nor rules. */
  private static final Set<String> STANDBY_PATHS =
      Set.of(
          "/init",
          "/check",
          "/decommission",
          "/upgrade/finalize",
          "/jobs",
          "/jobs/verify",
          "/standby/follow",
          "/standby/promote");

  /** The log of a standby has combined commits. */
  private static final Set<String> HISTORY_PATHS = Set.of("/changes", "/commits");

  void checkRoute(Routes.Route route) {
    if (route.path().equals("/load/nodes") || route.path().equals("/load/open")) {
      checkLoad();
    } else if (site.mayBeStandby()) {
      if (route.role() == Role.WRITE
          || (route.role() == Role.ADMIN
              && !route.method().equals("GET")
              && !STANDBY_PATHS.contains(route.path()))) {
        checkNoStandby();
      } else if (HISTORY_PATHS.contains(route.path()) && fetchState().isStandby()) {
        throw new HttpException(403, "this cluster is a standby; read the history on its primary");
      }
    }
  }

  /** Throws {@code FORBIDDEN} on a standby. Blocks only there. */
  public void checkNoStandby() {
    if (site.mayBeStandby() && fetchState().isStandby()) {
      site.getLocalState().checkWritable();
    }
  }

  /** A loader would repeat a 503 for minutes. */
  private void checkLoad() {
    if (site.mayBeStandby() || site.getLocalState().mode() != SiteState.Mode.PRIMARY) {
      SiteState state = fetchState();
      try {
        state.checkWritable();
      } catch (StoreException refusal) {
        throw new HttpException(403, String.valueOf(refusal.getMessage()));
      }
    }
  }

  private SiteState fetchState() {
    Futures.await(site.catchUp(Duration.ofSeconds(10)));
    return site.getLocalState();
  }
}
