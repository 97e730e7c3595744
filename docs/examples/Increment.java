// Increments a counter in a read-then-write transaction. Usage: java Increment.java URL

import module java.net.http;

static final String COUNTER = "<urn:example:counter> <urn:example:value>";
final HttpClient client = HttpClient.newHttpClient();

void main(String[] arguments) throws Exception {
  String url = arguments[0];
  while (true) {
    HttpResponse<String> result =
        client.send(
            HttpRequest.newBuilder(URI.create(url + "/sparql"))
                .headers("Content-Type", "application/sparql-query", "Accept", "text/csv")
                .POST(HttpRequest.BodyPublishers.ofString("SELECT * {" + COUNTER + " ?value}"))
                .build(),
            HttpResponse.BodyHandlers.ofString());
    if (result.statusCode() != 200) {
      throw new IOException(result.body());
    }
    long value = Long.parseLong(result.body().lines().toList().get(1));
    String snapshot = result.headers().firstValue("Nunatak-Snapshot").orElseThrow();
    String update =
        "DELETE DATA { %s %d }; INSERT DATA { %s %d }".formatted(COUNTER, value, COUNTER, value + 1);
    if (commitUpdate(url, update, snapshot)) {
      IO.println(value + 1);
      return;
    }
  }
}

/** Returns false after a conflict. All attempts share one key, so at most one commits. */
boolean commitUpdate(String url, String update, String snapshot) throws Exception {
  HttpRequest request =
      HttpRequest.newBuilder(URI.create(url + "/update?snapshot=" + snapshot))
          .header("Content-Type", "application/sparql-update")
          .header("Idempotency-Key", UUID.randomUUID().toString())
          .POST(HttpRequest.BodyPublishers.ofString(update))
          .build();
  for (int attempt = 0; attempt < 10; attempt++) {
    try {
      HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
      int status = response.statusCode();
      if (status / 100 == 2 || status == 409) {
        return status != 409;
      }
      if (status != 503 && status != 504) {
        throw new IllegalStateException(response.body());
      }
    } catch (IOException e) {
      // The connection was lost, so the outcome is unknown.
    }
    Thread.sleep(1000);
  }
  throw new TimeoutException("the outcome of the update is unknown");
}
