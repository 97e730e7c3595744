package org.nunatak.server.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.server.TestClient;
import org.nunatak.server.http.AccessPolicy;
import org.nunatak.server.http.ConnectionTimeouts;
import org.nunatak.server.http.HttpDispatcher;
import org.nunatak.server.http.HttpListener;
import org.nunatak.server.http.Role;
import org.nunatak.server.http.Routes;
import org.nunatak.server.settings.Ports;

@Timeout(120)
class UploadReservationTest {
  private static final long MEBIBYTE = 1 << 20;
  private static final int BODY_BYTE_LIMIT = 1 << 20;
  private static final String MULTIPART_TYPE = "multipart/form-data; boundary=b";
  private static final String CONTENT = " ".repeat(100_000);

  @Test
  void aMultipartUploadReservesParserMemoryForItsLargestJsonLdFile() throws Exception {
    long plainBytes = measureReservedBytes("application/ld+json", CONTENT);
    String parts =
        createPart("a.jsonld", "{}")
            + createPart("b.jsonld", CONTENT).repeat(2)
            + createPart("c.ttl", "");

    assertThat(measureReservedBytes(MULTIPART_TYPE, parts + "--b--\r\n"))
        .isBetween(plainBytes, plainBytes + 4 * MEBIBYTE);
  }

  @Test
  void aMultipartUploadOfTurtleReservesNoJsonLdMemory() throws Exception {
    assertThat(measureReservedBytes(MULTIPART_TYPE, createPart("a.ttl", CONTENT) + "--b--\r\n"))
        .isBetween(MEBIBYTE, 4 * MEBIBYTE);
  }

  private static String createPart(String fileName, String content) {
    return "--b\r\nContent-Disposition: form-data; name=\"f\"; filename=\"%s\"\r\n\r\n%s\r\n"
        .formatted(fileName, content);
  }

  private static long measureReservedBytes(String mediaType, String body) throws Exception {
    NodeMemory memory = new NodeMemory(256 * MEBIBYTE);
    Routes routes = new Routes();
    routes.add(
        "POST",
        "/data",
        Role.WRITE,
        exchange -> {
          GraphStoreRoutes.openDocuments(exchange, BODY_BYTE_LIMIT)
              .getFirst()
              .content()
              .readAllBytes();
          exchange.sendText("text/plain", Long.toString(memory.getRequestBytes()));
        });
    AccessPolicy policy = new AccessPolicy(null, Role.ADMIN, Set.of(), Set.of("localhost"));
    HttpDispatcher dispatcher = new HttpDispatcher(policy, 4, memory, (_, _) -> {});
    dispatcher.setRoutes(routes);
    int port = Ports.findFreeBasePort(1);
    ConnectionTimeouts timeouts =
        new ConnectionTimeouts(Duration.ofMinutes(1), Duration.ofMinutes(1));
    HttpListener listener = new HttpListener("127.0.0.1", port, 1, null, timeouts, dispatcher);
    try {
      TestClient client = new TestClient("http://127.0.0.1:" + port);
      return Long.parseLong(client.sendText("POST", "/data", mediaType, body).body());
    } finally {
      listener.stop(Duration.ZERO);
    }
  }
}
