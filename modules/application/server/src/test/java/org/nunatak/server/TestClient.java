package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;

/** An HTTP client for one node. {@code headers} are names and values in turn. */
public record TestClient(HttpClient client, String url, List<String> commonHeaders) {
  private static final HttpClient PLAIN_CLIENT = HttpClient.newHttpClient();

  public TestClient(String url) {
    this(PLAIN_CLIENT, url, List.of());
  }

  public TestClient withHeaders(String... headers) {
    return new TestClient(
        client, url, Stream.concat(commonHeaders.stream(), Stream.of(headers)).toList());
  }

  public HttpRequest.Builder createRequest(String target) {
    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + target));
    return commonHeaders.isEmpty()
        ? request
        : request.headers(commonHeaders.toArray(String[]::new));
  }

  public HttpResponse<String> sendRequest(String method, String target, byte[] body)
      throws Exception {
    return client.send(
        createRequest(target).method(method, HttpRequest.BodyPublishers.ofByteArray(body)).build(),
        HttpResponse.BodyHandlers.ofString());
  }

  public HttpResponse<String> sendRequest(String method, String target) throws Exception {
    return sendRequest(method, target, new byte[0]);
  }

  public HttpResponse<String> sendText(String method, String target, String mediaType, String body)
      throws Exception {
    return withHeaders("Content-Type", mediaType)
        .sendRequest(method, target, body.getBytes(StandardCharsets.UTF_8));
  }

  /** Sends a query; {@code parameters} are of the form {@code name=value}. */
  public HttpResponse<String> sendQuery(String query, String... parameters) throws Exception {
    return sendText(
        "POST", "/sparql?" + String.join("&", parameters), "application/sparql-query", query);
  }

  public HttpResponse<String> sendUpdate(String update, String... parameters) throws Exception {
    return sendText(
        "POST", "/update?" + String.join("&", parameters), "application/sparql-update", update);
  }

  /** Returns the rows of a successful query as CSV, without the heading. */
  public List<String> selectRows(String query, String... parameters) throws Exception {
    HttpResponse<String> response = withHeaders("Accept", "text/csv").sendQuery(query, parameters);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return response.body().lines().skip(1).toList();
  }

  /** Sends bytes that {@link HttpClient} refuses to, and returns everything until the close. */
  public String sendRaw(String request) throws IOException {
    URI uri = URI.create(url);
    try (Socket socket = new Socket(uri.getHost(), uri.getPort())) {
      socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
