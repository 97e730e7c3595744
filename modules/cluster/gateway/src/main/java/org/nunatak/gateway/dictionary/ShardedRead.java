package org.nunatak.gateway.dictionary;

import com.google.common.util.concurrent.MoreExecutors;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.Span;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.rpc.TrafficClass;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/** Reads one item per element of a batch from the replicas of the elements' lexicon shards. */
final class ShardedRead<Q, R> {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** Up to this size a request is answered on the network thread, and hedged. */
  static final int SMALL_BATCH_SIZE = 256;

  /** Up to this size the response to a small batch is created on the network thread. */
  private static final int SMALL_RESPONSE_BYTES = 256 << 10;

  /** Above this size a replica creates one response at a time, which bounds their memory. */
  private static final int CONCURRENT_RESPONSE_BYTES = 1 << 20;

  /** Receives one node's response for the batch elements at {@code indexes}. */
  interface ResponseConsumer<R> {
    void acceptResponse(int[] indexes, R response);
  }

  private final GatewayContext context;
  private final BooleanSupplier isBackground;
  private final RangeReader.Operation<Q, R> smallOperation;
  private final RangeReader.Operation<Q, R> largeOperation;
  private final RangeReader.Operation<Q, R> backgroundOperation;
  private final RangeReader.Operation<Q, R> sequentialOperation;

  ShardedRead(
      GatewayContext context,
      RangeReader reader,
      RpcMethod<Q, R> method,
      RangeReader.Handler<Q, R> handler) {
    this(context, reader, method, handler, null);
  }

  /** A replica reads a large batch at background priority if {@code isBackground} says so. */
  ShardedRead(
      GatewayContext context,
      RangeReader reader,
      RpcMethod<Q, R> method,
      RangeReader.Handler<Q, R> handler,
      @Nullable BooleanSupplier isBackground) {
    this.isBackground = isBackground == null ? () -> false : isBackground;
    this.context = context;
    smallOperation = reader.registerShortRead(method, handler);
    Executor executor = context.environment().getIoExecutor();
    largeOperation =
        reader.register(deriveMethod(method, ".large", TrafficClass.LONG_READ), executor, handler);
    backgroundOperation =
        isBackground != null
            ? reader.register(
                deriveMethod(method, ".background", TrafficClass.BULK),
                context.environment().getBulkReadExecutor(),
                handler)
            : largeOperation;
    sequentialOperation =
        reader.register(
            deriveMethod(method, ".sequential", TrafficClass.LONG_TERMS),
            MoreExecutors.newSequentialExecutor(executor),
            handler);
  }

  private ShardedRead(ShardedRead<Q, R> original, RangeReader.Operation<Q, R> smallOperation) {
    this.smallOperation = smallOperation;
    context = original.context;
    isBackground = original.isBackground;
    largeOperation = original.largeOperation;
    backgroundOperation = original.backgroundOperation;
    sequentialOperation = original.sequentialOperation;
  }

  /** Applies {@link RangeReader.Operation#withImmediateHedges} to small batches. */
  ShardedRead<Q, R> withImmediateHedges() {
    return new ShardedRead<>(this, smallOperation.withImmediateHedges());
  }

  private static <Q, R> RpcMethod<Q, R> deriveMethod(
      RpcMethod<Q, R> method, String suffix, TrafficClass trafficClass) {
    return new RpcMethod<>(
        method.name() + suffix, method.requestCodec(), method.responseCodec(), trafficClass);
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
    return read(indexes, shards, position, 0, createRequest, consumer);
  }

  /** Like the other form, for requests or responses that have up to {@code termBytes} of terms. */
  CompletableFuture<Void> read(
      int[] indexes,
      int[] shards,
      long position,
      int termBytes,
      Function<int[], Q> createRequest,
      ResponseConsumer<R> consumer) {
    RangeReader.Operation<Q, R> operation =
        termBytes > CONCURRENT_RESPONSE_BYTES
            ? sequentialOperation
            : indexes.length <= SMALL_BATCH_SIZE && termBytes <= SMALL_RESPONSE_BYTES
                ? smallOperation
                : isBackground.getAsBoolean() ? backgroundOperation : largeOperation;
    List<Span> spans =
        context.getState().getRangeMap().findLexiconRanges(Arrays.stream(shards)).stream()
            .map(Range::span)
            .toList();
    return operation
        .read(
            position, spans, group -> createRequest.apply(select(indexes, shards, group)), TIMEOUT)
        .thenAccept(parts ->
            parts.forEach(part ->
                consumer.acceptResponse(select(indexes, shards, part.spans()), part.response())));
  }

  /** Returns the {@code termBytes} of a lookup of {@code terms}. */
  static int getLookupBytes(TermBatch terms) {
    return terms.hasLongTerm() ? terms.getByteCount() : 0;
  }

  private static int[] select(int[] indexes, int[] shards, List<Span> spans) {
    BitSet selectedShards = new BitSet(TermIds.SHARD_COUNT);
    for (Span span : spans) {
      selectedShards.set(span.getFirstShard(), span.getEndShard());
    }
    int selectedCount = 0;
    for (int shard : shards) {
      selectedCount += selectedShards.get(shard) ? 1 : 0;
    }
    int[] selected = new int[selectedCount];
    // The shards are random, so a branch on them would be mispredicted.
    for (int element = 0, count = 0; count < selected.length; element++) {
      selected[count] = indexes[element];
      count += selectedShards.get(shards[element]) ? 1 : 0;
    }
    return selected;
  }
}
