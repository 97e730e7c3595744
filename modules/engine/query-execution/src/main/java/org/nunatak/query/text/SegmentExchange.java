package org.nunatak.query.text;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.MemoryAccount;

/**
 * Passes the large segments of a primary to its standbys, so that their terms are indexed once. A
 * standby that gets none builds its own. See journal/text-index-build.md. Thread-safe.
 */
final class SegmentExchange implements AutoCloseable {
  /** A standby copies between two of its own segments, so it needs only the last few. */
  private static final int MAX_OFFER_COUNT = 3;

  private static final Duration OFFER_LIFETIME = Duration.ofMinutes(5);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  /**
   * {@code format} is that of {@link IndexFiles#describeFormat}, and {@code termCounts} are those
   * of the standby's index.
   */
  record Query(long standbyId, String format, long[] termCounts) {}

  /**
   * {@code segment} is the first of which the standby has no term. {@code isBuilding} says whether
   * more will follow.
   */
  record Answer(SharedSegment.@Nullable Description segment, boolean isBuilding) {
    static final Answer NONE = new Answer(null, false);
  }

  record PieceRequest(long segmentId, int pieceIndex) {}

  private record Offer(long standbyId, SharedSegment segment, Deadline expiry) {}

  private static final RpcMethod<Query, Answer> FIND_SEGMENT =
      RpcMethod.ofBulk("text.findSegment", Query.class, Answer.class);
  private static final RpcMethod<PieceRequest, SharedSegment.Piece> READ_PIECE =
      RpcMethod.ofBulk("text.readSegment", PieceRequest.class, SharedSegment.Piece.class);

  private final Gateway gateway;
  private final LongPredicate isBuildingFor;
  private final MemoryAccount memory;
  private final Deque<Offer> offers = new ArrayDeque<>();

  /**
   * Registers its methods. {@code isBuildingFor} says whether this node is about to offer a segment
   * to a standby.
   */
  SegmentExchange(Gateway gateway, LongPredicate isBuildingFor) {
    this.gateway = gateway;
    this.isBuildingFor = isBuildingFor;
    memory =
        gateway.getMemory().getSystemAccount().openChild("segments of the text index for standbys");
    gateway
        .getTransport()
        .register(
            FIND_SEGMENT,
            Thread::startVirtualThread,
            query -> CompletableFuture.completedFuture(answerQuery(query)));
    gateway
        .getTransport()
        .register(
            READ_PIECE,
            Thread::startVirtualThread,
            request -> CompletableFuture.completedFuture(getPiece(request)));
  }

  synchronized void offerSegment(long standbyId, SharedSegment segment) {
    if (offers.size() == MAX_OFFER_COUNT) {
      offers.removeFirst();
    }
    offers.add(new Offer(standbyId, segment, new Deadline(OFFER_LIFETIME)));
    removeExpiredOffers();
  }

  synchronized void removeExpiredOffers() {
    offers.removeIf(offer -> offer.expiry().hasPassed());
    memory.forceSetBytes(offers.stream().mapToLong(offer -> offer.segment().getByteCount()).sum());
  }

  private Answer answerQuery(Query query) {
    if (!query.format().equals(IndexFiles.describeFormat())) {
      return Answer.NONE;
    }
    // A segment is offered before the index covers it, so this order never misses both.
    boolean isBuilding = isBuildingFor.test(query.standbyId());
    synchronized (this) {
      offers.removeIf(offer ->
          offer.standbyId() == query.standbyId()
              && !offer.segment().description().isAfter(query.termCounts()));
      return new Answer(
          offers.stream()
              .filter(offer -> offer.standbyId() == query.standbyId())
              .map(offer -> offer.segment().description())
              .findFirst()
              .orElse(null),
          isBuilding);
    }
  }

  private synchronized SharedSegment.Piece getPiece(PieceRequest request) {
    return offers.stream()
        .map(Offer::segment)
        .filter(segment -> segment.description().segmentId() == request.segmentId())
        .findAny()
        .orElseThrow(() ->
            new StoreException(StoreException.Code.WRONG_NODE, "the segment is no longer offered"))
        .pieces()
        .get(request.pieceIndex());
  }

  /** Blocks. A primary that fails, or runs the previous release, offers nothing. */
  Answer findSegment(long primaryId, long[] termCounts) {
    try {
      return callNode(
          primaryId,
          FIND_SEGMENT,
          new Query(gateway.getNodeId(), IndexFiles.describeFormat(), termCounts));
    } catch (StoreException _) {
      return Answer.NONE;
    }
  }

  /** Returns null if the primary fails. Calls {@code stepListener} after each piece. Blocks. */
  @Nullable SharedSegment fetchSegment(
      long primaryId, SharedSegment.Description description, Runnable stepListener) {
    List<SharedSegment.Piece> pieces = new ArrayList<>();
    try {
      while (pieces.size() < description.pieceCount()) {
        pieces.add(
            callNode(
                primaryId, READ_PIECE, new PieceRequest(description.segmentId(), pieces.size())));
        stepListener.run();
      }
    } catch (StoreException _) {
      return null;
    }
    return new SharedSegment(description, pieces);
  }

  private <Q, R> R callNode(long nodeId, RpcMethod<Q, R> method, Q request) {
    NodeInfo node = gateway.getClusterState().findNode(nodeId);
    if (node == null) {
      throw new StoreException(
          StoreException.Code.WRONG_NODE, "node %d has left".formatted(nodeId));
    }
    return Futures.await(
        gateway.getPeerMonitor().callUnlessSuspected(node.peer(), method, request, CALL_TIMEOUT));
  }

  @Override
  public synchronized void close() {
    offers.clear();
    memory.close();
  }
}
