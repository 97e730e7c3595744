package org.nunatak.rpc;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The flow control of one bulk connection, below its frames. The next write must wait for the
 * completion of the previous one. See journal/bulk-window.md.
 *
 * <p>Each write becomes a chunk with a header of 4 bytes: its length, plus {@link
 * #ACKNOWLEDGEMENT_FLAG} if the receiver is to acknowledge it, and {@link #CLIENTS_FLAG} if the
 * sender serves clients. A negative header acknowledges that many chunks. Besides the node's {@link
 * BulkWindow}, a stream has a window of its own, which shrinks while its round trips show a queue,
 * as at a slow receiver.
 */
final class BulkStream extends ChannelDuplexHandler {
  static final int FIRST_CLUSTER_VERSION = 6;

  private static final int ACKNOWLEDGEMENT_FLAG = 1 << 30;
  private static final int CLIENTS_FLAG = 1 << 29;

  /** An acknowledgement would cost as much as a smaller chunk. */
  private static final int MIN_ACKNOWLEDGED_BYTES = 8 << 10;

  private static final int MAX_WINDOW_BYTES = 64 << 20;
  private static final long TARGET_DELAY_NANOS = Duration.ofMillis(5).toNanos();

  /** The shortest round trip is that of the current and the previous period of this length. */
  private static final long ROUND_TRIP_PERIOD_NANOS = Duration.ofSeconds(10).toNanos();

  private record HeldChunk(ByteBuf bytes, ChannelPromise promise) {}

  private record SentChunk(int byteCount, long sendNanos, BulkWindow.Lease lease) {}

  private final BulkWindow nodeWindow;
  private final Queue<SentChunk> sentChunks = new ArrayDeque<>();
  private @Nullable ChannelHandlerContext context;
  private @Nullable HeldChunk heldChunk;
  private int unacknowledgedBytes;
  private int windowBytes;
  private long minRoundTripNanos;
  private long periodMinRoundTripNanos;
  private long periodEndNanos;

  private int header;
  private int headerByteCount;
  private int unreadChunkBytes;
  private int owedAcknowledgementCount;

  BulkStream(BulkWindow nodeWindow) {
    this.nodeWindow = nodeWindow;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext addedContext) {
    context = addedContext;
    nodeWindow.addStream();
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext removedContext) {
    nodeWindow.removeStream(this);
    sentChunks.forEach(chunk -> nodeWindow.releaseLease(chunk.lease()));
    HeldChunk chunk = heldChunk;
    heldChunk = null;
    if (chunk != null) {
      chunk.bytes().release();
      chunk.promise().tryFailure(new ClosedChannelException());
    }
    nodeWindow.grantLeases();
  }

  @Override
  public void write(ChannelHandlerContext writeContext, Object message, ChannelPromise promise) {
    ByteBuf bytes = (ByteBuf) message;
    if (bytes.readableBytes() < MIN_ACKNOWLEDGED_BYTES || !nodeWindow.isEnforced()) {
      writeChunkHeader(bytes.readableBytes());
      writeContext.write(bytes, promise);
    } else {
      heldChunk = new HeldChunk(bytes, promise);
      requestLease();
    }
  }

  void sendHeldChunk() {
    HeldChunk chunk = requireNonNull(heldChunk);
    heldChunk = null;
    int byteCount = chunk.bytes().readableBytes();
    unacknowledgedBytes += byteCount;
    sentChunks.add(
        new SentChunk(
            byteCount,
            nodeWindow.getNanoTime(),
            nodeWindow.createLease(byteCount, minRoundTripNanos)));
    writeChunkHeader(byteCount | ACKNOWLEDGEMENT_FLAG);
    requireNonNull(context).writeAndFlush(chunk.bytes(), chunk.promise());
  }

  @Override
  public void channelRead(ChannelHandlerContext readContext, Object message) {
    ByteBuf input = (ByteBuf) message;
    try {
      while (input.isReadable()) {
        if (unreadChunkBytes == 0) {
          readHeaderByte(input.readUnsignedByte());
        } else {
          int byteCount = Math.min(unreadChunkBytes, input.readableBytes());
          countChunkBytes(byteCount);
          readContext.fireChannelRead(input.readRetainedSlice(byteCount));
        }
      }
    } finally {
      input.release();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext readContext) {
    if (owedAcknowledgementCount > 0) {
      writeHeader(-owedAcknowledgementCount);
      owedAcknowledgementCount = 0;
      readContext.flush();
    }
    readContext.fireChannelReadComplete();
  }

  private void readHeaderByte(int value) {
    header = header << Byte.SIZE | value;
    if (++headerByteCount < Integer.BYTES) {
      return;
    }
    headerByteCount = 0;
    if (header < 0) {
      handleAcknowledgement(-(long) header);
    } else {
      unreadChunkBytes = header & ~(ACKNOWLEDGEMENT_FLAG | CLIENTS_FLAG);
      if ((header & CLIENTS_FLAG) != 0) {
        nodeWindow.recordPeerWithClients();
      }
      countChunkBytes(0);
    }
  }

  private void countChunkBytes(int byteCount) {
    unreadChunkBytes -= byteCount;
    if (unreadChunkBytes == 0 && (header & ACKNOWLEDGEMENT_FLAG) != 0) {
      owedAcknowledgementCount++;
    }
  }

  private void handleAcknowledgement(long chunkCount) {
    if (chunkCount > sentChunks.size()) {
      throw new CorruptedFrameException(
          "the peer acknowledged %d chunks, expected at most %d"
              .formatted(chunkCount, sentChunks.size()));
    }
    boolean wasWindowFull = unacknowledgedBytes >= getWindowBytes();
    long nowNanos = nodeWindow.getNanoTime();
    long roundTripNanos = 0;
    int byteCount = 0;
    for (int index = 0; index < chunkCount; index++) {
      SentChunk chunk = sentChunks.remove();
      nodeWindow.releaseLease(chunk.lease());
      byteCount += chunk.byteCount();
      roundTripNanos = nowNanos - chunk.sendNanos();
    }
    unacknowledgedBytes -= byteCount;
    recordRoundTrip(roundTripNanos, nowNanos);
    // The window doubles or halves in each round trip.
    if (roundTripNanos > minRoundTripNanos + TARGET_DELAY_NANOS) {
      windowBytes = getWindowBytes() - byteCount / 2;
    } else if (wasWindowFull) {
      windowBytes = Math.min(MAX_WINDOW_BYTES, getWindowBytes() + byteCount);
    }
    requestLease();
    nodeWindow.grantLeases();
  }

  private void recordRoundTrip(long roundTripNanos, long nowNanos) {
    if (minRoundTripNanos == 0 || nowNanos - periodEndNanos >= 0) {
      minRoundTripNanos = minRoundTripNanos == 0 ? roundTripNanos : periodMinRoundTripNanos;
      periodMinRoundTripNanos = roundTripNanos;
      periodEndNanos = nowNanos + ROUND_TRIP_PERIOD_NANOS;
    }
    periodMinRoundTripNanos = Math.min(periodMinRoundTripNanos, roundTripNanos);
    minRoundTripNanos = Math.min(minRoundTripNanos, roundTripNanos);
  }

  private int getWindowBytes() {
    return Math.max(windowBytes, nodeWindow.getMinStreamBytes());
  }

  private void requestLease() {
    if (heldChunk != null && unacknowledgedBytes < getWindowBytes()) {
      nodeWindow.requestLease(this);
    }
  }

  private void writeChunkHeader(int value) {
    writeHeader(nodeWindow.isServingClients() ? value | CLIENTS_FLAG : value);
  }

  private void writeHeader(int value) {
    ChannelHandlerContext target = requireNonNull(context);
    target.write(target.alloc().directBuffer(Integer.BYTES).writeInt(value));
  }
}
