package org.nunatak.gateway.dictionary;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.Span;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.term.TermIds;

/** Reads one item per element of a batch from the replicas of the elements' lexicon shards. */
final class ShardedRead<Q, R> {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** Up to this size a request is answered on the network thread, and hedged. */
  static final int SMALL_BATCH_SIZE = 256;

  /** Receives one node's response for the batch elements at {@code indexes}. */
  interface ResponseConsumer<R> {
    void acceptResponse(int[] indexes, R response);
  }

  private final GatewayContext context;
  private final RangeReader.Operation<Q, R> smallOperation;
  private final RangeReader.Operation<Q, R> largeOperation;

  ShardedRead(
      GatewayContext context,
      RangeReader reader,
      RpcMethod<Q, R> method,
      RangeReader.Handler<Q, R> handler) {
    this(context, reader, method, handler, false);
  }

  /** With {@code usesCopies}, small batches use {@link RangeReader#registerWithCopies}. */
  ShardedRead(
      GatewayContext context,
      RangeReader reader,
      RpcMethod<Q, R> method,
      RangeReader.Handler<Q, R> handler,
      boolean usesCopies) {
    this.context = context;
    smallOperation =
        usesCopies
            ? reader.registerWithCopies(method, Runnable::run, handler)
            : reader.register(method, Runnable::run, handler);
    RpcMethod<Q, R> largeMethod =
        new RpcMethod<>(
            method.name() + ".large", method.requestCodec(), method.responseCodec(), true);
    largeOperation = reader.register(largeMethod, context.environment().getIoExecutor(), handler);
  }

  /**
   * Reads the elements at {@code indexes}, of which element {@code i} belongs to {@code shards[i]}.
   * The replicas have applied at least {@code position}.
   */
  CompletableFuture<Void> read(
      int[] indexes,
      int[] shards,
      long position,
      Function<int[], Q> createRequest,
      ResponseConsumer<R> consumer) {
    List<Span> spans =
        context.getState().getRangeMap().findLexiconRanges(Arrays.stream(shards)).stream()
            .map(Range::span)
            .toList();
    return (indexes.length <= SMALL_BATCH_SIZE ? smallOperation : largeOperation)
        .read(
            position, spans, group -> createRequest.apply(select(indexes, shards, group)), TIMEOUT)
        .thenAccept(parts ->
            parts.forEach(part ->
                consumer.acceptResponse(select(indexes, shards, part.spans()), part.response())));
  }

  private static int[] select(int[] indexes, int[] shards, List<Span> spans) {
    BitSet selectedShards = new BitSet(TermIds.SHARD_COUNT);
    for (Span span : spans) {
      selectedShards.set(span.getFirstShard(), span.getEndShard());
    }
    IntArrayList selected = new IntArrayList();
    for (int element = 0; element < indexes.length; element++) {
      if (selectedShards.get(shards[element])) {
        selected.add(indexes[element]);
      }
    }
    return selected.toIntArray();
  }
}
