package org.nunatak.server;

import java.io.IOException;
import org.nunatak.node.StartingNode;
import org.nunatak.protocol.Futures;
import org.nunatak.runtime.AuditLog;
import org.nunatak.server.http.HttpException;
import org.nunatak.server.http.HttpExchange;
import org.nunatak.server.http.Role;
import org.nunatak.server.http.Routes;

/** {@code POST /init}, the only request that a node serves before it has a cluster. */
record InitializationRoute(StartingNode startingNode) {
  void addTo(Routes routes) {
    routes.add("POST", "/init", Role.ADMIN, this::initializeCluster);
  }

  /** Returns a table with only this route, whose other paths say what the node waits for. */
  Routes createStartupRoutes() {
    Routes routes = new Routes();
    addTo(routes);
    routes.setMissingPathError(_ -> new HttpException(503, startingNode.describeWait()));
    return routes;
  }

  private void initializeCluster(HttpExchange exchange) throws IOException {
    String clusterId =
        Long.toHexString(
            Futures.await(startingNode.initializeCluster()).getGateway().getClusterId());
    AuditLog.startEvent("init", exchange.getPrincipal().name())
        .addKeyValue("cluster", clusterId)
        .log();
    exchange.sendText("text/plain", "Created cluster " + clusterId + "\n");
  }
}
