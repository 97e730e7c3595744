package org.nunatak.replica;

import com.google.common.base.Throwables;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Gap;
import org.nunatak.protocol.TransferTimeouts;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.StoreException;

/**
 * The copy of one part of a gap from one peer. It fetches a chunk while it stores the previous one.
 * Confined to the apply loop.
 */
abstract sealed class RangeCopy permits StatementCopy, LexiconCopy {
  /** What the copies of one node share. {@code progressListener} runs after each state change. */
  record Shared(
      ReplicaContext context,
      CopyLimits limits,
      FetchDelays delays,
      TransferTimeouts timeouts,
      Runnable progressListener) {}

  final Gap part;
  final ReplicaContext context;
  final RecordApplier applier;
  final Shared shared;
  final Peer source;
  private boolean isFetching;
  private boolean hasFailed;
  private boolean isCancelled;

  RangeCopy(Shared shared, Gap part, Peer source) {
    this.shared = shared;
    this.part = part;
    this.source = source;
    context = shared.context();
    applier = context.storage().applier;
  }

  /** Returns whether {@link #fetchChunk} may be called, apart from its delay. */
  final boolean canFetchChunk() {
    return !isFetching && !hasFailed && isOpen() && hasCapacityForChunk();
  }

  /** Returns whether the part is filled, dropped or abandoned, and no work on it is pending. */
  final boolean hasEnded() {
    return !isFetching && !isStoring() && (hasFailed || !isOpen());
  }

  final boolean isFetching() {
    return isFetching;
  }

  final boolean hasFailed() {
    return hasFailed;
  }

  abstract void fetchChunk(CopyPriority priority);

  /** Returns whether the copy would never end at a limited rate. */
  abstract boolean isCatchingUp();

  abstract boolean hasCapacityForChunk();

  abstract boolean isStoring();

  /** Called when the source fails or refuses, after which the copy ends. */
  abstract void handleFailure(StoreException failure);

  /** Completes once {@code chunk} may be stored. Called on any thread. */
  CompletableFuture<Void> confirmChunk(ReplicaMethods.CopiedChunk chunk) {
    return CompletableFuture.completedFuture(null);
  }

  /** Called once, after the copy has ended. */
  void releaseFiles() {}

  final boolean isOpen() {
    return !isCancelled && applier.getState().coverage().isOpen(part);
  }

  /** Ends the copy without closing its gap. */
  final void cancel() {
    isCancelled = true;
  }

  /** Ends the copy if it has met a damaged local file, which is recorded for repair. */
  final void handleLocalFailure(Throwable failure) {
    if (Throwables.getCausalChain(failure).stream()
        .anyMatch(CorruptDataException.class::isInstance)) {
      cancel();
    } else {
      context.environment().halt(failure);
    }
  }

  /**
   * Fetches a chunk, and passes it to {@code chunkHandler} if the part is still open. The result
   * completes after that, or after a failure.
   */
  final <T, R extends ReplicaMethods.CopiedChunk> CompletableFuture<Void> callSource(
      RpcMethod<T, R> method,
      T request,
      ReplicaMethods.ChunkLimit limit,
      Consumer<R> chunkHandler) {
    isFetching = true;
    CompletableFuture<Void> handled = new CompletableFuture<>();
    Futures.onCompletion(
        shared
            .timeouts()
            .startCall(
                source, timeout -> context.transport().call(source, method, request, timeout))
            .thenCompose(chunk -> confirmChunk(chunk).thenApply(_ -> chunk)),
        context.loop(),
        chunk -> {
          isFetching = false;
          context.environment().getDiskSpaceMonitor().recordBytes(chunk.getByteCount());
          shared.delays().recordChunk(source, limit.priority(), chunk);
          if (isOpen()) {
            chunkHandler.accept(chunk);
          }
          handled.complete(null);
          shared.progressListener().run();
        },
        failure -> {
          // The next tick replaces this copy.
          isFetching = false;
          hasFailed = true;

          handleFailure(StoreException.from(failure));
          handled.complete(null);
        });
    return handled;
  }
}
