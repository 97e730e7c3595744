package org.nunatak.cli;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Objects;
import org.nunatak.load.client.LoadConnection;
import org.nunatak.runtime.StoreException;
import org.nunatak.server.LoadRoutes;

/** Sends the requests of a loader over HTTP. */
final class HttpLoadConnection implements LoadConnection {
  private final NodeClient client;

  HttpLoadConnection(NodeClient client) {
    this.client = client;
  }

  @Override
  public byte[] sendRequest(String methodName, BodyWriter body, Duration timeout) {
    try (NodeClient.Response response =
        client
            .createRequest("POST", LoadRoutes.PATH_PREFIX + methodName)
            .setBody(LoadRoutes.MEDIA_TYPE, body::writeBody)
            .setReadTimeout(timeout)
            .send()) {
      return response.getBody().readAllBytes();
    } catch (IOException failure) {
      throw new StoreException(
          StoreException.Code.UNAVAILABLE,
          Objects.requireNonNullElse(failure.getMessage(), failure.toString()));
    } catch (CommandException failure) {
      boolean isRefusal = failure.getHttpStatus() / 100 == 4;
      throw new StoreException(
          isRefusal ? StoreException.Code.INVALID_INPUT : StoreException.Code.UNAVAILABLE,
          String.valueOf(failure.getMessage()).replaceFirst(" \\(HTTP (400|413)\\)$", ""));
    }
  }

  @Override
  public LoadConnection connectTo(String url) {
    return new HttpLoadConnection(client.withAddress(URI.create(url).getRawAuthority()));
  }

  @Override
  public String getUrl() {
    return client.getEndpoint().toString();
  }
}
