package org.nunatak.readcopy;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.read.TransferChunk;

/**
 * Fetches the rows of sealed loads. A load lies on few nodes, and every node copies it at the same
 * time. So one member of a cell fetches each chunk from its replica and passes it to the others.
 * Thread-safe.
 */
final class LoadRowSource {
  /** The rows that {@code sourceId} has sealed. */
  record SealedRows(long sourceId, TransferChunk chunk) {}

  record Request(long loadId, LogRecord.StagedSpan staged) {}

  private static final RpcMethod<Request, SealedRows> SHARE_LOAD_ROWS =
      RpcMethod.ofBulk("copy.shareSealedRows", Request.class, SealedRows.class);

  /** The members ask in the same order, so this covers a lag of that many chunks per member. */
  private static final int SHARED_CHUNK_COUNT = 8;

  private final CopyContext context;
  private final SequencedMap<Request, CompletableFuture<SealedRows>> sharedRows =
      new LinkedHashMap<>();

  LoadRowSource(CopyContext context) {
    this.context = context;
    context
        .transport()
        .register(SHARE_LOAD_ROWS, context.environment().getBackgroundExecutor(), this::shareRows);
  }

  /** Fetches the start of a span from one of its replicas. */
  CompletableFuture<SealedRows> fetchRows(Request request) {
    Peer source = context.chooseSource(request.staged().nodeIds());
    if (source == null) {
      return CompletableFuture.failedFuture(
          new StoreException(
              StoreException.Code.UNAVAILABLE,
              "no replica of load %d is reachable".formatted(request.loadId())));
    }
    return context
        .transport()
        .call(
            source,
            CopySources.READ_LOAD_ROWS,
            new CopySources.LoadRowRequest(
                request.loadId(), request.staged().span(), context.chunkBytes()),
            CopyContext.CALL_TIMEOUT)
        .thenApply(chunk -> new SealedRows(source.nodeId(), chunk));
  }

  /**
   * Like {@link #fetchRows}, for a request that the other {@code members} are likely to make too.
   */
  CompletableFuture<SealedRows> fetchSharedRows(Request request, List<Peer> members) {
    int hash =
        HashCommon.murmurHash3(Arrays.hashCode(request.staged().span().getStart().toArray()));
    return context
        .transport()
        .call(
            members.get(Math.floorMod(hash, members.size())),
            SHARE_LOAD_ROWS,
            request,
            CopyContext.CALL_TIMEOUT)
        .exceptionallyCompose(_ -> fetchRows(request));
  }

  /** Returns the reachable nodes of this node's cell, in the same order on each of them. */
  List<Peer> listMembers() {
    return Stream.concat(
            Stream.of(context.self()),
            Cell.findCell(context.getState(), context.self().nodeId()).members().stream()
                .map(NodeInfo::peer)
                .filter(peer -> !context.leaderTracker().isSuspected(peer.nodeId())))
        .distinct()
        .sorted(Comparator.comparingLong(Peer::nodeId))
        .toList();
  }

  synchronized void removeEndedLoads() {
    sharedRows.keySet().removeIf(request -> !context.getState().isLoadOpen(request.loadId()));
  }

  private synchronized CompletableFuture<SealedRows> shareRows(Request request) {
    CompletableFuture<SealedRows> rows = sharedRows.computeIfAbsent(request, this::fetchRows);
    if (sharedRows.size() > SHARED_CHUNK_COUNT) {
      sharedRows.pollFirstEntry();
    }
    return rows;
  }
}
