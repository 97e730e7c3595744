package org.nunatak.sparql.update;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import org.junit.jupiter.api.Test;
import org.nunatak.load.parse.RdfFormat;
import org.nunatak.load.parse.RdfSource;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;

class DownloadDecoderTest {
  @Test
  void checksTheDeadlineWithinOneReadOfTheDocument() throws Exception {
    Deadline deadline = Deadline.createUnlimited();
    RdfSource source = RdfSource.of("document", RdfFormat.NQUADS, "urn:base", null);
    InputStream body = new ByteArrayInputStream(new byte[1 << 20]);
    InputStream document =
        new DownloadDecoder(fetchResponse(), source, deadline).openDocument(body);

    deadline.cancel();

    assertThatThrownBy(document::readAllBytes).isInstanceOf(StoreException.class);
    assertThat(body.available()).isPositive();
  }

  private static HttpResponse<Void> fetchResponse() throws IOException, InterruptedException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.start();
    try (HttpClient client = HttpClient.newHttpClient()) {
      URI uri = URI.create("http://127.0.0.1:%d/".formatted(server.getAddress().getPort()));
      return client.send(
          HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.discarding());
    } finally {
      server.stop(0);
    }
  }
}
