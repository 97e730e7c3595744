package org.nunatak.readcopy;

import com.google.common.collect.Lists;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.WorkAccount;
import org.nunatak.storage.read.TransferChunk;
import org.nunatak.storage.staging.DetachedRun;

/**
 * Fetches the copied part of a sealed load before its publication, so that the copies need not stop
 * serving then. Confined to the copy loop.
 */
final class LoadPrefetcher implements AutoCloseable {

  /** The rows that {@code sourceId} had sealed for {@code span}. */
  private record Piece(Span span, long sourceId, DetachedRun run, long byteCount) {}

  private static final class Load {
    final Deque<LoadRowSource.Request> missingSpans = new ArrayDeque<>();
    final List<Piece> pieces = new ArrayList<>();
    final CompletableFuture<Empty> completion = new CompletableFuture<>();
    int fetchCount;

    /** The nodes with which this one shares its transfers, or none while it lacks parts of SPO. */
    List<Peer> members = List.of();
  }

  private final CopyContext context;
  private final StatementCopies copies;
  private final WorkAccount workAccount;
  private final CopyBudget budget;
  private final LoadRowSource rowSource;
  private final Map<Long, Load> loadsById = new TreeMap<>();

  LoadPrefetcher(
      CopyContext context,
      StatementCopies copies,
      LoadRowSource rowSource,
      CopyBudget budget,
      WorkAccount workAccount) {
    this.budget = budget;
    this.rowSource = rowSource;
    this.context = context;
    this.copies = copies;
    this.workAccount = workAccount;
  }

  /** Starts to fetch a load that is about to be published, and completes once it is fetched. */
  CompletableFuture<Empty> addLoad(LogRecord.Publish publish) {
    Load load = loadsById.get(publish.loadId());
    if (load == null) {
      load = new Load();
      List<LoadRowSource.Request> spans = new ArrayList<>();
      for (LogRecord.StagedSpan staged : publish.spans()) {
        for (Span span : copies.getCoverage().stored().intersect(staged.span())) {
          spans.add(
              new LoadRowSource.Request(
                  publish.loadId(), new LogRecord.StagedSpan(span, staged.nodeIds())));
        }
      }
      List<Peer> members = rowSource.listMembers();
      load.members = copies.getCoverage().stored().containsAll(Keyspace.SPO) ? members : List.of();
      // Each cell has its own order, so that the cells read from different replicas.
      Collections.shuffle(spans, new Random(members.getFirst().nodeId()));
      load.missingSpans.addAll(spans);
      loadsById.put(publish.loadId(), load);
    }
    startFetches();
    return load.completion;
  }

  /** Returns whether a load is announced. A chunk added now would lack its rows. */
  boolean hasLoads() {
    return !loadsById.isEmpty();
  }

  /** Applies the publication at {@code position}, with the pieces that have arrived. */
  void publishLoad(LogRecord.Publish publish, long position) {
    Load load = loadsById.get(publish.loadId());
    List<Piece> pieces =
        load == null
            ? List.of()
            : load.pieces.stream().filter(piece -> isPublished(piece, publish)).toList();
    SpanSet loaded = SpanSet.of(Lists.transform(publish.spans(), LogRecord.StagedSpan::span));
    copies.publishLoad(
        Lists.transform(pieces, Piece::run),
        loaded.subtract(SpanSet.of(Lists.transform(pieces, Piece::span))),
        position);
    removeLoad(publish.loadId());
  }

  /** Forgets the loads that have ended without a publication that was applied here. */
  void removeEndedLoads(ClusterState state, long statePosition) {
    if (statePosition <= copies.getPosition()) {
      List.copyOf(loadsById.keySet()).stream()
          .filter(loadId -> loadId <= statePosition && !state.isLoadOpen(loadId))
          .forEach(this::removeLoad);
    }
  }

  void startFetches() {
    loadsById
        .values()
        .forEach(load -> {
          while (load.fetchCount < context.getFetchLimit()
              && !load.missingSpans.isEmpty()
              && workAccount.getDelayNanos() == 0) {
            startFetch(load, load.missingSpans.removeFirst());
          }
          if (load.fetchCount == 0 && load.missingSpans.isEmpty()) {
            load.completion.complete(Empty.INSTANCE);
          }
        });
  }

  @Override
  public void close() {
    List.copyOf(loadsById.keySet()).forEach(this::removeLoad);
  }

  /** A later attempt to publish may rest on other nodes than the announced one. */
  private boolean isPublished(Piece piece, LogRecord.Publish publish) {
    List<Span> sealedSpans =
        publish.spans().stream()
            .filter(staged ->
                staged.span().overlaps(piece.span()) && staged.nodeIds().contains(piece.sourceId()))
            .map(LogRecord.StagedSpan::span)
            .toList();
    return copies.getCoverage().stored().contains(piece.span())
        && SpanSet.of(sealedSpans).contains(piece.span());
  }

  /** A span that fails, or does not fit, is left to the gap that the publication opens. */
  private void startFetch(Load load, LoadRowSource.Request request) {
    load.fetchCount++;

    Futures.onCompletion(
        load.members.isEmpty()
            ? rowSource.fetchRows(request)
            : rowSource.fetchSharedRows(request, load.members),
        context.loop(),
        rows -> storeRows(load, request, rows.sourceId(), rows.chunk()),
        _ -> endFetch(load));
  }

  private void storeRows(
      Load load, LoadRowSource.Request request, long sourceId, TransferChunk chunk) {
    LogRecord.StagedSpan staged = request.staged();
    workAccount.chargeBytes(chunk.getByteCount());
    Span span = staged.span();
    long byteCount = chunk.getByteCount();
    if (!budget.tryReserve(byteCount)) {
      load.missingSpans.clear();
      endFetch(load);
      return;
    }
    if (chunk.end().compareTo(span.getEnd()) < 0) {
      load.missingSpans.addFirst(
          new LoadRowSource.Request(
              request.loadId(),
              new LogRecord.StagedSpan(
                  Span.of(span.keyspace(), chunk.end(), span.getEnd()), staged.nodeIds())));
    }
    Futures.onCompletion(
        copies.getStore().storeDetachedRun(span.keyspace().getOrder(), chunk),
        context.loop(),
        run -> {
          if (loadsById.containsValue(load)) {
            load.pieces.add(
                new Piece(
                    Span.of(span.keyspace(), span.getStart(), chunk.end()),
                    sourceId,
                    run,
                    byteCount));
          } else {
            run.close();
            budget.release(byteCount);
          }
          endFetch(load);
        },
        context.environment()::halt);
  }

  private void endFetch(Load load) {
    load.fetchCount--;
    startFetches();
  }

  private void removeLoad(long loadId) {
    Load load = loadsById.remove(loadId);
    if (load != null) {
      load.pieces.forEach(piece -> {
        piece.run().close();
        budget.release(piece.byteCount());
      });
      load.completion.complete(Empty.INSTANCE);
    }
  }
}
