package org.nunatak.gateway.read;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.protocol.Lineage;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.replica.LocalRead;
import org.nunatak.replica.Replica;
import org.nunatak.runtime.Codec;
import org.nunatak.runtime.NestedEncoding;
import org.nunatak.runtime.StoreException;

/** The checks of history and coverage around a read between two nodes. */
final class ReadServer {
  /** How long a replica waits to reach the snapshot before it refers the caller elsewhere. */
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMillis(100);

  private final GatewayContext context;
  private final Executor executor;

  ReadServer(GatewayContext context, Executor executor) {
    this.context = context;
    this.executor = executor;
  }

  /** Checks the reader's history and returns null, or returns this node's point if it cannot. */
  Lineage.@Nullable Point checkReader(ReadEnvelope request) {
    LeaderTracker tracker = context.leaderTracker();
    Lineage.Point readerPoint = requireNonNull(request.senderPoint());
    if (tracker.lacksLeadership(readerPoint)) {
      return tracker.getKnownPoint();
    }
    tracker.checkSharedHistory(readerPoint);
    return null;
  }

  /** Checks the history of the replica that has sent {@code reply} to this node. */
  void checkReplica(ReadEndpoint.Reply reply) {
    Lineage.Point replicaPoint = reply.envelope().senderPoint();
    if (replicaPoint != null) {
      context.leaderTracker().checkSharedHistory(replicaPoint);
    }
    context.leaderTracker().observeSourcePoint(reply.appliedPoint());
  }

  /** Encodes {@code value} in the protocol version that all nodes can decode. */
  <T> NestedEncoding encodePayload(Codec<T> codec, T value) {
    int version = context.transport().getClusterVersion().getActiveVersion();
    return new NestedEncoding(codec.encodeChunks(value, version));
  }

  /** Waits briefly for {@code snapshot}, and fails unless all {@code spans} are served there. */
  <T> CompletableFuture<T> serveRead(
      long snapshot, List<Span> spans, Function<LocalRead, T> readData) {

    if (snapshot <= context.replica().getAppliedPosition()) {
      return submitRead(snapshot, spans, readData);
    }
    return Futures.waitAtMost(
            context.loop(), context.replica().waitForApplied(snapshot), CATCH_UP_TIMEOUT)
        .thenCompose(_ -> submitRead(snapshot, spans, readData));
  }

  private <T> CompletableFuture<T> submitRead(
      long snapshot, List<Span> spans, Function<LocalRead, T> readData) {
    try {
      return CompletableFuture.supplyAsync(() -> readCovered(snapshot, spans, readData), executor);
    } catch (RejectedExecutionException _) {
      return CompletableFuture.failedFuture(
          new StoreException(StoreException.Code.UNAVAILABLE, "the node is overloaded"));
    }
  }

  private <T> T readCovered(long snapshot, List<Span> spans, Function<LocalRead, T> readData) {
    Replica replica = context.replica();
    // The lexicon is never collected, so any position from the snapshot on can answer for it.
    boolean isLexicon = !spans.isEmpty() && Iterables.all(spans, Span::isLexicon);
    long dropCount = replica.getLexicon().getDropCount();
    try (LocalRead read =
        isLexicon || snapshot == RangeReader.ANY_SNAPSHOT
            ? replica.openLatestRead()
            : replica.openRead(snapshot)) {
      checkServed(read.getTimestamp() >= snapshot ? read.getServedSpans() : SpanSet.EMPTY, spans);
      T result = readData.apply(read);
      if (isLexicon) {
        // Unlike a store view, the lexicon does not keep a shard that is dropped during the read.
        checkServed(
            replica.getLexicon().getDropCount() == dropCount
                ? replica.getServedSpans()
                : SpanSet.EMPTY,
            spans);
      }
      return result;
    }
  }

  private static void checkServed(SpanSet served, List<Span> spans) {
    for (Span span : spans) {
      if (!served.contains(span)) {
        throw new StoreException(
            StoreException.Code.WRONG_NODE,
            "the node does not serve a %s range at the snapshot".formatted(span.keyspace()));
      }
    }
  }
}
