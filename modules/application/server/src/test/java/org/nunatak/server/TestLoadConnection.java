package org.nunatak.server;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.nunatak.load.client.LoadConnection;
import org.nunatak.runtime.StoreException;

/** Sends the requests of a loader over HTTP. */
record TestLoadConnection(TestClient client, AtomicReference<String> clusterId)
    implements LoadConnection {
  TestLoadConnection(TestClient client) {
    this(client, new AtomicReference<>());
  }

  @Override
  public byte[] sendRequest(String methodName, BodyWriter writer, Duration timeout) {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    try {
      writer.writeBody(body);
      HttpRequest.Builder request =
          client
              .createRequest(LoadRoutes.PATH_PREFIX + methodName)
              .POST(HttpRequest.BodyPublishers.ofByteArray(body.toByteArray()));
      if (clusterId.get() != null) {
        request.header(LoadRoutes.CLUSTER_HEADER, clusterId.get());
      }
      HttpResponse<byte[]> response =
          client.client().send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
      response.headers().firstValue(LoadRoutes.CLUSTER_HEADER).ifPresent(clusterId::set);
      if (response.statusCode() != 200) {
        throw new StoreException(
            response.statusCode() == 503
                ? StoreException.Code.UNAVAILABLE
                : StoreException.Code.INVALID_INPUT,
            response.statusCode() + " " + new String(response.body(), StandardCharsets.UTF_8));
      }
      return response.body();
    } catch (IOException | InterruptedException failure) {
      throw new StoreException(StoreException.Code.UNAVAILABLE, failure.toString());
    }
  }

  @Override
  public LoadConnection connectTo(String url) {
    return new TestLoadConnection(
        new TestClient(client.client(), url, client.commonHeaders()), clusterId);
  }

  @Override
  public String getUrl() {
    return client.url();
  }
}
