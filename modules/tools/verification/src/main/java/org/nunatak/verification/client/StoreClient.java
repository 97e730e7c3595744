package org.nunatak.verification.client;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.bench.http.ConnectionSettings;
import org.nunatak.bench.http.HttpConnection;
import org.nunatak.bench.http.HttpResponse;
import org.nunatak.verification.history.Attempt;
import org.nunatak.verification.history.History;
import org.nunatak.verification.history.Read;
import org.nunatak.verification.history.Write;

/**
 * One client's connections to all nodes. It records each request in the history. Not thread-safe.
 */
final class StoreClient implements AutoCloseable {
  @FunctionalInterface
  private interface Exchange {
    HttpResponse send() throws IOException;
  }

  private record Outcome(Attempt attempt, byte[] body) {}

  private final int runId;
  private final List<URI> nodeUrls;
  private final ConnectionSettings settings;
  private final History history;
  private final List<HttpConnection> connections;

  StoreClient(int runId, List<URI> nodeUrls, ConnectionSettings settings, History history) {
    this.runId = runId;
    this.nodeUrls = nodeUrls;
    this.settings = settings;
    this.history = history;
    this.connections =
        nodeUrls.stream()
            .map(url -> new HttpConnection(List.of(url.resolve("/sparql")), 0, settings))
            .toList();
  }

  /** Reads a group once, and returns null if that fails. */
  @Nullable Read readGroup(int node, int group, long snapshot) {
    GroupTerms terms = new GroupTerms(runId, group);
    String query = terms.formatQuery();
    Outcome outcome =
        sendRequest(node, () -> connections.get(node).sendQuery(query, formatSnapshot(snapshot)));
    if (!outcome.attempt().isSuccessful()) {
      history.failedReads().add(outcome.attempt());
      return null;
    }
    Read read = terms.decodeRead(snapshot, outcome.attempt(), outcome.body());
    history.reads().add(read);
    return read;
  }

  /** Sends {@code write} once and appends the attempt to it. */
  Attempt sendWrite(int node, Write write, boolean isIdempotent) {
    GroupTerms terms = new GroupTerms(runId, write.group());
    String update = terms.formatUpdate(write);
    String key =
        isIdempotent ? "verification-%d-%d-%d".formatted(runId, write.group(), write.slot()) : null;
    return recordAttempt(
        write,
        sendRequest(
            node,
            () ->
                connections
                    .get(node)
                    .sendUpdate(update, formatSnapshot(write.baseSnapshot()), key)));
  }

  void sendLoad(int node, Write write) {
    try (HttpConnection connection =
        new HttpConnection(List.of(nodeUrls.get(node).resolve("/data?default")), 0, settings)) {
      recordAttempt(
          write,
          sendRequest(
              node,
              () ->
                  connection.sendTriples(
                      output -> new GroupTerms(runId, write.group()).writeLoad(write, output))));
    }
  }

  private Attempt recordAttempt(Write write, Outcome outcome) {
    write.attempts().add(outcome.attempt());
    if (write.attempts().size() == 1) {
      history.writes().add(write);
    }
    return outcome.attempt();
  }

  private static String formatSnapshot(long snapshot) {
    return snapshot == Attempt.NO_TIMESTAMP ? "" : "snapshot=" + snapshot;
  }

  private static Outcome sendRequest(int node, Exchange exchange) {
    long startNanos = System.nanoTime();
    try {
      HttpResponse response = exchange.send();
      Long timestamp = Longs.tryParse(String.valueOf(response.findHeader("Nunatak-Snapshot")));
      return new Outcome(
          new Attempt(
              node,
              startNanos,
              System.nanoTime(),
              response.status(),
              timestamp == null ? Attempt.NO_TIMESTAMP : timestamp,
              response.isSuccessful() || response.status() == 409 ? "" : response.describe()),
          response.body());
    } catch (IOException e) {
      return new Outcome(
          new Attempt(
              node,
              startNanos,
              System.nanoTime(),
              Attempt.NO_RESPONSE,
              Attempt.NO_TIMESTAMP,
              String.valueOf(e.getMessage())),
          new byte[0]);
    }
  }

  @Override
  public void close() {
    connections.forEach(HttpConnection::close);
  }
}
