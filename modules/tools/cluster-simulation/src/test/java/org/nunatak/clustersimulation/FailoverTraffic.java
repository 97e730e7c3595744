package org.nunatak.clustersimulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.apache.jena.graph.NodeFactory;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Placeholders;
import org.nunatak.protocol.Span;
import org.nunatak.runtime.Empty;
import org.nunatak.storage.key.Key;
import org.nunatak.term.InlineIntegers;
import org.nunatak.term.TermBatch;

/** Open-loop queries and commits through the nodes that do not fail, with each one's latency. */
final class FailoverTraffic {
  enum Kind {
    QUERY,
    COMMIT
  }

  private record Request(Kind kind, long startNanos, long latencyNanos) {}

  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration REQUEST_INTERVAL = Duration.ofMillis(3);
  private static final int KEY_COUNT = 1 << 20;
  private static final int QUAD_COUNT = 6;

  private final RunContext context;
  private final List<Member> healthyMembers;
  private final List<Request> requests = new ArrayList<>();
  private final List<Throwable> failures = new ArrayList<>();
  private int runningCount;
  private boolean isStopped;

  FailoverTraffic(RunContext context, List<Member> healthyMembers) {
    this.context = context;
    this.healthyMembers = healthyMembers;
    repeatRequest(Kind.QUERY, this::runQuery);
    repeatRequest(Kind.COMMIT, session -> session.call("commit", this::runCommit));
  }

  /** Starts no more requests, waits for the running ones, and returns all failures. */
  List<Throwable> finishRequests() {
    isStopped = true;
    context.simulation().runUntil(() -> runningCount == 0, TIMEOUT.multipliedBy(2));
    return failures;
  }

  /** Returns a quantile of the requests that started within {@code duration} of a time. */
  double getLatencyMillis(Kind kind, double quantile, long startNanos, Duration duration) {
    long[] sortedNanos =
        requests.stream()
            .filter(request -> request.kind() == kind && request.startNanos() >= startNanos)
            .filter(request -> request.startNanos() < startNanos + duration.toNanos())
            .mapToLong(Request::latencyNanos)
            .sorted()
            .toArray();
    return sortedNanos[(int) (quantile * (sortedNanos.length - 1))] / 1e6;
  }

  /** Returns the longest latency of each second within {@code duration} of {@code startNanos}. */
  List<Long> listMaximumMillis(Kind kind, long startNanos, Duration duration) {
    Duration second = Duration.ofSeconds(1);
    return LongStream.range(0, duration.toSeconds())
        .mapToObj(index ->
            Math.round(getLatencyMillis(kind, 1, startNanos + index * second.toNanos(), second)))
        .toList();
  }

  private void repeatRequest(Kind kind, Function<Session, CompletableFuture<?>> request) {
    Choices.repeatRandomly(
        context.simulation(),
        REQUEST_INTERVAL,
        () -> !isStopped,
        () -> {
          long startNanos = context.getNanoTime();
          runningCount++;
          request
              .apply(Choices.pick(context.getRandom(), healthyMembers).getSession())
              .whenComplete((_, failure) -> {
                runningCount--;
                requests.add(new Request(kind, startNanos, context.getNanoTime() - startNanos));
                if (failure != null) {
                  failures.add(failure);
                }
              });
        });
  }

  private CompletableFuture<?> runQuery(Session session) {
    return session.call(
        "query",
        gateway ->
            gateway
                .openSnapshot(TIMEOUT)
                .thenCompose(snapshot ->
                    readPrefix(session, snapshot.getTimestamp(), Keyspace.POS)
                        .thenCompose(
                            _ -> readPrefix(session, snapshot.getTimestamp(), Keyspace.SPO))
                        .whenComplete((_, _) -> snapshot.close())));
  }

  private CompletableFuture<?> readPrefix(Session session, long timestamp, Keyspace keyspace) {
    long id = drawId();
    Span span = Span.of(keyspace, new Key(id, 0, 0, 0), new Key(id + 1, 0, 0, 0));
    return session.getScan().read(timestamp, List.of(span), _ -> Empty.INSTANCE, TIMEOUT);
  }

  private CompletableFuture<Long> runCommit(Gateway gateway) {
    TermBatch terms =
        TermBatch.fromNodes(
            List.of(NodeFactory.createLiteralString("written at " + context.getNanoTime())));
    long[] quads =
        LongStream.range(0, QUAD_COUNT)
            .flatMap(index ->
                LongStream.of(
                    drawId(), drawId(), index == 0 ? Placeholders.create(0) : drawId(), 0))
            .toArray();
    return gateway.commit(new Transaction(null, "", 0, quads, new long[0], terms), TIMEOUT);
  }

  private long drawId() {
    return InlineIntegers.createId(context.getRandom().nextInt(KEY_COUNT));
  }
}
