package org.nunatak.server;

import java.io.IOException;
import java.io.PushbackInputStream;
import org.nunatak.load.protocol.RequestFrames;
import org.nunatak.load.service.LoadService;
import org.nunatak.load.service.LoadUser;
import org.nunatak.protocol.Futures;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.server.http.HttpException;
import org.nunatak.server.http.HttpExchange;
import org.nunatak.server.http.Role;
import org.nunatak.server.http.Routes;

/** The routes of the load command, with one path for each request of {@link LoadService}. */
public final class LoadRoutes {
  public static final String PATH_PREFIX = "/load/";
  public static final String MEDIA_TYPE = "application/octet-stream";

  /** Names the cluster of the node in a response, and that of the loader in a request. */
  public static final String CLUSTER_HEADER = "Nunatak-Cluster";

  public static final int WRONG_CLUSTER_STATUS = 421;

  private static final long HELD_BYTES_PER_REQUEST_BYTE = 4;

  private final LoadService service;

  public LoadRoutes(LoadService service) {
    this.service = service;
  }

  public void addTo(Routes routes) {
    for (String methodName : service.getMethodNames()) {
      routes.add(
          "POST",
          PATH_PREFIX + methodName,
          Role.WRITE,
          exchange -> handleRequest(exchange, methodName));
    }
  }

  private void handleRequest(HttpExchange exchange, String methodName) throws IOException {
    checkCluster(exchange);
    byte[] response;
    try (PushbackInputStream body =
        new PushbackInputStream(exchange.openRequestBody(), Integer.BYTES)) {
      // A document follows its request, and is parsed in the memory of loads.
      reserveMemory(exchange, HELD_BYTES_PER_REQUEST_BYTE * RequestFrames.peekRequestLength(body));
      Deadline bodyDeadline = Deadline.createUnlimited();
      exchange.setDeadline(bodyDeadline);
      LoadUser user = new LoadUser(exchange.getPrincipal().name(), exchange.getAccess());
      checkClusterIsNamed(exchange, methodName, user, bodyDeadline);
      response = service.handleRequest(methodName, body, bodyDeadline, user);
    }
    exchange.openResponseBody(MEDIA_TYPE).write(response);
  }

  private void checkCluster(HttpExchange exchange) {
    String clusterId = Long.toHexString(service.getClusterId());
    exchange.setHeader(CLUSTER_HEADER, clusterId);
    String expected = exchange.getRequestHeader(CLUSTER_HEADER);
    if (expected != null && !expected.equals(clusterId)) {
      throw new HttpException(
          WRONG_CLUSTER_STATUS,
          "the node belongs to cluster %s, and the load to another".formatted(clusterId));
    }
  }

  private void checkClusterIsNamed(
      HttpExchange exchange, String methodName, LoadUser user, Deadline deadline) {
    if (exchange.getRequestHeader(CLUSTER_HEADER) == null
        && service.requiresClusterId(methodName, user)) {
      // As for every other error, a revocation takes precedence.
      Futures.await(deadline.getAuthorization().confirmCurrent());
      throw new HttpException(
          400,
          "a replacement needs the header %s; use the load command of the node's version"
              .formatted(CLUSTER_HEADER));
    }
  }

  /** Marks a refusal as one that has not changed the session, so that the loader repeats it. */
  private static void reserveMemory(HttpExchange exchange, long byteCount) {
    try {
      exchange.reserveMemory(byteCount);
    } catch (StoreException refusal) {
      if (refusal.getCode() == StoreException.Code.UNAVAILABLE) {
        exchange.setHeader(HttpExchange.OVERLOADED_HEADER, "true");
      }
      throw refusal;
    }
  }
}
