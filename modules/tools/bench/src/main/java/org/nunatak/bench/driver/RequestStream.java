package org.nunatak.bench.driver;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.nunatak.bench.http.HttpConnection;
import org.nunatak.bench.http.HttpResponse;
import org.nunatak.bench.http.SelectResult;
import org.nunatak.bench.workload.Query;

/** One class of requests: its clients, their pacing and their latencies. */
abstract class RequestStream {
  /** Keeps a closed-loop client from spinning on an endpoint that refuses it. */
  private static final long ERROR_BACKOFF_NANOS = 20_000_000;

  /** Sends one request. */
  @FunctionalInterface
  interface Exchange {
    HttpResponse send(HttpConnection connection) throws IOException;
  }

  final DriverContext context;
  final StreamSettings settings;
  final Pacer pacer;
  private final LatencyRecorder recorder;
  private final ConnectionSource connections;

  RequestStream(DriverContext context, StreamSettings settings) {
    this(context, settings, false);
  }

  RequestStream(DriverContext context, StreamSettings settings, boolean listsRequests) {
    this.context = context;
    this.settings = settings;
    this.connections = new ConnectionSource(context, settings);
    this.pacer = new Pacer(context.schedule(), settings.ratePerSecond());
    this.recorder =
        new LatencyRecorder(
            context.schedule(), context.connectionSettings().timeout(), listsRequests);
  }

  /** Sends requests until the pacer finishes. */
  abstract void runClient(int clientIndex, RandomGenerator random);

  /**
   * Runs the checks that were too expensive to run beside the measurement, and begins no expensive
   * one after {@code timeLimit}. Returns the number of answers that remain unchecked.
   */
  long runDeferredChecks(Duration timeLimit) throws IOException {
    return 0;
  }

  final List<Callable<Boolean>> createClients(SplittableRandom seeds) {
    List<Callable<Boolean>> clients = new ArrayList<>();
    for (int index = 0; index < settings.clientCount(); index++) {
      int clientIndex = index;
      SplittableRandom random = seeds.split();
      clients.add(Executors.callable(() -> runClient(clientIndex, random), true));
    }
    return clients;
  }

  /** Sends a request and records its latency. Returns null after an I/O error. */
  final @Nullable HttpResponse measureRequest(
      int clientIndex, String shape, long sendNanos, Exchange exchange) {
    return connections.<@Nullable HttpResponse>useConnection(
        clientIndex,
        connection -> {
          String endpoint = connection.getAuthority();
          try {
            HttpResponse response = exchange.send(connection);
            if (response.isSuccessful()) {
              recorder.recordSuccess(shape, endpoint, sendNanos, System.nanoTime());
            } else {
              recordError(shape, endpoint, sendNanos, response.describe());
            }
            return response;
          } catch (IOException e) {
            recordError(shape, endpoint, sendNanos, String.valueOf(e.getMessage()));
            return null;
          }
        });
  }

  /** Sends a query and records its latency. Returns null if it fails. */
  final @Nullable SelectResult measureQuery(int clientIndex, Query query, long sendNanos) {
    HttpResponse response =
        measureRequest(
            clientIndex,
            query.getLabel(),
            sendNanos,
            connection -> connection.sendQuery(query.text(), ""));
    if (response == null || !response.isSuccessful()) {
      return null;
    }
    try {
      return SelectResult.parse(response.body());
    } catch (IOException e) {
      reportWrongAnswer(query, "malformed result: " + e.getMessage());
      return null;
    }
  }

  final void reportWrongAnswer(Query query, String fault) {
    context.problems().addWrongAnswer(query.shape().getName(), fault + "\n" + query.text());
  }

  private void recordError(String shape, String endpoint, long sendNanos, String description) {
    recorder.recordError(shape, endpoint, sendNanos);
    context.problems().addError(shape, description);
    if (settings.ratePerSecond() == 0) {
      Schedule.sleepUntil(System.nanoTime() + ERROR_BACKOFF_NANOS);
    }
  }

  /** Returns the figures. Call it once, after all clients have finished. */
  final Report.StreamSummary summarize() {
    connections.close();
    pacer.drainBacklog(recorder::recordUnsent);
    return recorder.summarize(pacer.getSendDelayP99Millis());
  }
}
