package org.nunatak.rpc;

import io.netty.channel.ChannelHandlerContext;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.ByteChunks;

/** A connection that this node opened. It queues requests until it is established. */
final class OutboundConnection extends Connection {
  /** The call ID of a request that no pending call belongs to. */
  static final long NO_CALL_ID = 0;

  /** How long requests fail at once after a close, which bounds the rate of connection attempts. */
  private static final long RECONNECT_DELAY_NANOS = Duration.ofMillis(10).toNanos();

  private static final int PROBE_INTERVAL_MILLIS = 1000;

  /**
   * The probe intervals without an answer after which the connection closes. Otherwise exponential
   * retransmission backoff keeps it silent long after a partition has healed.
   */
  private static final int MAX_SILENT_INTERVALS = 4;

  /** A call that every node answers, with a refusal. */
  private static final MessageFrame PROBE =
      new MessageFrame(
          MessageFrame.Kind.CALL,
          NO_CALL_ID,
          new RequestHeader(0, 0, Peer.ANY_NODE, 0, 0),
          ByteChunks.of(new byte[0]));

  private final Dispatcher dispatcher;
  private final PendingCalls pendingCalls;
  private final boolean combinesCalls;
  private final Consumer<Boolean> stateListener;
  private volatile @Nullable RequestWindow window;
  private int responseCount;
  private volatile boolean isAwaitingAnswer;
  private int silentIntervalCount;
  private long lastFullChunkCount;
  private volatile String failureReason = "the connection failed";
  private volatile long closeTimeNanos;

  /**
   * {@code stateListener} receives true when the connection is established, and false when it ends.
   */
  OutboundConnection(
      Dispatcher dispatcher,
      PendingCalls pendingCalls,
      QueueBudget budget,
      TrafficClass trafficClass,
      Consumer<Boolean> stateListener) {
    super(
        budget,
        frame -> frame.callId() == NO_CALL_ID || pendingCalls.markTransmitted(frame.callId()));
    this.dispatcher = dispatcher;
    this.stateListener = stateListener;
    this.pendingCalls = pendingCalls;
    combinesCalls = trafficClass == TrafficClass.INTERACTIVE;
  }

  boolean isReplaceable() {
    return writer.isClosed() && System.nanoTime() - closeTimeNanos > RECONNECT_DELAY_NANOS;
  }

  /**
   * Queues {@code frame}. Its call, if it has one, is already pending and fails if it is dropped.
   * Only a short call counts toward the {@link RequestWindow}.
   */
  void sendRequest(MessageFrame frame, boolean isShortCall) {
    if (!writer.hasCapacity()) {
      pendingCalls.abortCall(frame.callId(), "the outbound queue is full");
      return;
    }
    isAwaitingAnswer = true;
    RequestWindow currentWindow = window;
    if (currentWindow == null || !isShortCall) {
      writer.addCoalescedFrame(frame);
    } else {
      writer.queueFrame(frame);
      currentWindow.addCall();
    }
    if (writer.isClosed()) {
      pendingCalls.abortCall(frame.callId(), failureReason);
    }
  }

  @Override
  void handleClose(String reason) {
    stateListener.accept(false);
    failureReason = reason;
    closeTimeNanos = System.nanoTime();
    super.handleClose(reason);
    pendingCalls.abortCalls(connection -> this.equals(connection), reason);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    super.channelActive(context);
    stateListener.accept(true);
    if (combinesCalls) {
      window =
          new RequestWindow(
              writer::startWriting,
              (task, delay) ->
                  context.executor().schedule(task, delay.toNanos(), TimeUnit.NANOSECONDS));
    }
    Future<?> probes =
        context
            .executor()
            .scheduleWithFixedDelay(
                () -> checkLiveness(context),
                PROBE_INTERVAL_MILLIS,
                PROBE_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
    context.channel().closeFuture().addListener(closed -> probes.cancel(false));
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    isAwaitingAnswer = false;
    silentIntervalCount = 0;
    RequestWindow currentWindow = window;
    if (currentWindow != null && responseCount > 0) {
      currentWindow.handleResponses(responseCount);
    }
    responseCount = 0;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, MessageFrame frame) {
    if (frame.kind() == MessageFrame.Kind.ONE_WAY) {
      dispatcher.dispatchRemote(
          frame.header(), frame.callId(), frame.payload().toByteArray(), null);
    } else {
      responseCount++;
      String refusal = dispatcher.acceptVersion(frame.header());
      if (refusal == null) {
        pendingCalls.completeCall(frame);
      } else {
        pendingCalls.abortCall(frame.callId(), refusal);
      }
    }
  }

  private void checkLiveness(ChannelHandlerContext context) {
    long fullChunkCount = writer.getFullChunkCount();
    boolean isSilent = isAwaitingAnswer && fullChunkCount == lastFullChunkCount;
    lastFullChunkCount = fullChunkCount;
    silentIntervalCount = isSilent ? silentIntervalCount + 1 : 0;
    if (silentIntervalCount == 2) {
      writer.addFrame(PROBE);
    } else if (silentIntervalCount > MAX_SILENT_INTERVALS) {
      exceptionCaught(context, new IOException("the peer does not answer"));
    }
  }
}
