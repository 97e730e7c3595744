package org.nunatak.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.runtime.memory.Priority;
import org.nunatak.server.http.ConnectionTimeouts.Wait;

/**
 * Reserves the input that one connection holds outside any {@link HttpExchange}, and closes the
 * connection when its client stalls. It runs on the connection's event loop. For a small request it
 * only counts: it reads no clock and does not touch the pool.
 */
final class ConnectionGuard extends ChannelDuplexHandler {
  private static final String DECODER_NAME = "httpDecoder";

  /** The input that the bytes of a connection include. */
  static final int INCLUDED_INPUT_BYTES = 2 << 10;

  /** The decoder's buffer doubles, and a request line is also kept as a scratch copy. */
  private static final int BYTES_PER_INPUT_BYTE = 3;

  private static final int MESSAGE_OVERHEAD_BYTES = 512;
  private static final String REFUSAL_MESSAGE =
      "other requests hold the node's memory for requests and connections; see the memory setting";

  private static final byte[] REFUSAL =
      """
      HTTP/1.1 503 Service Unavailable\r
      Retry-After: 1\r
      %s: true\r
      Connection: close\r
      Content-Type: text/plain\r
      Content-Length: %d\r
      \r
      %s
      """
          .formatted(HttpExchange.OVERLOADED_HEADER, REFUSAL_MESSAGE.length() + 1, REFUSAL_MESSAGE)
          .getBytes(StandardCharsets.US_ASCII);

  /** What a connection waits for, and counters that change when it makes progress. */
  private record Progress(Wait awaited, long count, long pendingBytes) {}

  private final Channel channel;
  private final ConnectionMemory memory;
  private final ConnectionTimeouts timeouts;
  private final MemoryAccount account;

  private long reservedInputBytes;
  private long unparsedBytes;
  private int lastReadBytes;
  private long longestHeadBytes;
  private long pipelinedBytes;

  private long requestCount;
  private long responseCount;
  private long readCount;
  private long writeCount;

  /** The request whose body has not ended. */
  private @Nullable HttpRequest openRequest;

  private Progress lastProgress = new Progress(Wait.NONE, 0, 0);
  private long lastProgressNanos;
  private boolean isRefused;

  /** During a read, the decoders may hold a whole request that {@link #requestCount} lacks. */
  private boolean isReading;

  private boolean isAdvanceDue;

  private ConnectionGuard(Channel channel, ConnectionMemory memory, ConnectionTimeouts timeouts) {
    this.channel = channel;
    this.memory = memory;
    this.timeouts = timeouts;
    this.account = memory.input().openChild("one connection");
  }

  /** Guards a new connection, or answers it with 503 if it does not fit. */
  static void install(Channel channel, ConnectionMemory memory, ConnectionTimeouts timeouts) {
    new ConnectionGuard(channel, memory, timeouts).start();
  }

  private void start() {
    ChannelPipeline pipeline = channel.pipeline();
    ((ByteToMessageDecoder) pipeline.get(DECODER_NAME)).setCumulator(ConnectionGuard::appendOnHeap);
    pipeline.addBefore(DECODER_NAME, null, new InputCounter());
    pipeline.addAfter("httpEncoder", null, this);
    ArrivalPosition.getInstance(channel).acquireFirstPosition(this::isIdle);
    long intervalNanos = timeouts.getCheckInterval().toNanos();
    Future<?> timer =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(
                this::checkProgress, intervalNanos, intervalNanos, TimeUnit.NANOSECONDS);
    channel
        .closeFuture()
        .addListener(_ -> {
          timer.cancel(false);
          isRefused = true;
          account.close();
        });
    if (!isRefused && !ConnectionAdmission.isAdmitted(channel)) {
      refuseConnection();
    }
  }

  /** Sees the bytes before the HTTP decoder does. */
  private final class InputCounter extends ChannelInboundHandlerAdapter {
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      isReading = false;
      if (isAdvanceDue) {
        advanceArrivalPosition();
      }
      context.fireChannelReadComplete();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (isRefused) {
        ReferenceCountUtil.release(message);
        return;
      }
      isReading = true;
      readCount++;
      lastReadBytes = ((ByteBuf) message).readableBytes();
      unparsedBytes += lastReadBytes;
      context.fireChannelRead(message);
      updateReservation();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    long byteCount = 0;
    if (message instanceof HttpRequest request) {
      requestCount++;
      openRequest = request;
      byteCount = unparsedBytes > INCLUDED_INPUT_BYTES ? measureHead(request) : 0;
      longestHeadBytes = Math.max(longestHeadBytes, byteCount);
    }
    if (message instanceof HttpContent content) {
      byteCount += content.content().readableBytes();
    }
    if (message instanceof LastHttpContent) {
      openRequest = null;
    }
    // Whatever follows a decoded message arrived in the last read.
    unparsedBytes = Math.clamp(unparsedBytes - byteCount, 0, lastReadBytes);
    if (requestCount - responseCount > 1) {
      pipelinedBytes += byteCount + MESSAGE_OVERHEAD_BYTES;
    }
    context.fireChannelRead(message);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    writeCount++;
    if (message instanceof LastHttpContent
        && !(message instanceof HttpResponse response
            && response.status().codeClass() == HttpStatusClass.INFORMATIONAL)) {
      responseCount++;
      advanceArrivalPosition();
      if (pipelinedBytes > 0) {
        pipelinedBytes -= pipelinedBytes / Math.max(1, requestCount - responseCount);
      }
    }
    context.write(message, promise);
  }

  private boolean isIdle() {
    return responseCount == requestCount && !isReading;
  }

  /**
   * Follows a response. An idle connection keeps this position, which therefore also precedes a
   * request that TCP retransmits to a resumed machine.
   */
  private void advanceArrivalPosition() {
    isAdvanceDue = isReading;
    if (isIdle()) {
      ArrivalPosition.getInstance(channel).tryAdvance();
    }
  }

  /** Unfinished input stays out of the direct buffers, which messages between nodes need. */
  private static ByteBuf appendOnHeap(ByteBufAllocator allocator, ByteBuf unparsed, ByteBuf input) {
    if (unparsed.isReadable() && unparsed.isDirect()) {
      ByteBuf copy = Unpooled.buffer(unparsed.readableBytes()).writeBytes(unparsed);
      unparsed.release();
      unparsed = copy;
    }
    return ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(allocator, unparsed, input);
  }

  private static long measureHead(HttpRequest request) {
    long byteCount = request.uri().length();
    for (Map.Entry<String, String> header : request.headers()) {
      byteCount += header.getKey().length() + header.getValue().length() + ": \r\n".length();
    }
    return byteCount;
  }

  private void updateReservation() {
    long inputBytes = unparsedBytes + longestHeadBytes + pipelinedBytes;
    long neededBytes = BYTES_PER_INPUT_BYTE * Math.max(0, inputBytes - INCLUDED_INPUT_BYTES);
    if (neededBytes == reservedInputBytes || isRefused) {
      return;
    }
    if (neededBytes < reservedInputBytes) {
      account.shrinkTo(neededBytes);
    } else if (!account.tryReserveBytes(neededBytes - reservedInputBytes, Priority.CLIENT_INPUT)) {
      var _ = memory.node().recordRefusal();
      // A body in progress, or a head that is already dispatched, is bounded by its exchange.
      if (requestCount - responseCount != 1 || unparsedBytes > lastReadBytes) {
        refuseConnection();
      }
      return;
    }
    reservedInputBytes = neededBytes;
  }

  private void refuseConnection() {
    isRefused = true;
    if (requestCount == responseCount) {
      channel.pipeline().context(DECODER_NAME).writeAndFlush(Unpooled.wrappedBuffer(REFUSAL));
    }
    // A close frees the decoder's buffer only after the event loop has read all other connections.
    channel.pipeline().remove(DECODER_NAME);
    HttpListener.abortConnection(channel, false);
  }

  private void checkProgress() {
    updateReservation();
    Progress progress = getProgress();
    long nowNanos = System.nanoTime();
    if (!progress.equals(lastProgress)) {
      lastProgress = progress;
      lastProgressNanos = nowNanos;
    } else if (timeouts.hasExpired(
        progress.awaited,
        Duration.ofNanos(nowNanos - lastProgressNanos),
        memory.node().isExhausted())) {
      HttpListener.abortConnection(channel, progress.awaited == Wait.RESPONSE_READ);
    }
  }

  private Progress getProgress() {
    ChannelOutboundBuffer output = channel.unsafe().outboundBuffer();
    if (output != null && output.totalPendingWriteBytes() > 0) {
      return new Progress(
          Wait.RESPONSE_READ,
          writeCount,
          output.totalPendingWriteBytes() - output.currentProgress());
    }
    // Single bytes of a head, a small body or a refused body are no progress.
    if (requestCount == responseCount
        || (openRequest != null && requestCount - responseCount == 1 && isSmall(openRequest))) {
      return new Progress(Wait.REQUEST, responseCount, 0);
    }
    boolean awaitsBody =
        openRequest != null && requestCount - responseCount == 1 && channel.config().isAutoRead();
    return new Progress(awaitsBody ? Wait.LARGE_BODY : Wait.NONE, readCount, 0);
  }

  private static boolean isSmall(HttpRequest request) {
    return HttpUtil.getContentLength(request, Long.MAX_VALUE) <= RequestBody.SMALL_BODY_BYTES;
  }
}
