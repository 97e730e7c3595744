package org.nunatak.server;

import java.io.IOException;
import java.io.PushbackInputStream;
import org.nunatak.load.protocol.RequestFrames;
import org.nunatak.load.service.LoadService;
import org.nunatak.load.service.LoadUser;
import org.nunatak.server.http.HttpExchange;
import org.nunatak.server.http.Role;
import org.nunatak.server.http.Routes;

/** The routes of the load command, with one path for each request of {@link LoadService}. */
public final class LoadRoutes {
  public static final String PATH_PREFIX = "/load/";
  public static final String MEDIA_TYPE = "application/octet-stream";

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
    byte[] response;
    try (PushbackInputStream body =
        new PushbackInputStream(exchange.openRequestBody(), Integer.BYTES)) {
      // A document follows its request, and is parsed in the memory of loads.
      exchange.reserveMemory(HELD_BYTES_PER_REQUEST_BYTE * RequestFrames.peekRequestLength(body));
      response =
          service.handleRequest(
              methodName, body, new LoadUser(exchange.getPrincipal().name(), exchange.getAccess()));
    }
    exchange.openResponseBody(MEDIA_TYPE).write(response);
  }
}
