package org.nunatak.rpc;

import io.netty.channel.ChannelHandlerContext;
import java.time.Duration;

/** A connection that this node opened. It queues requests until it is established. */
final class OutboundConnection extends Connection {
  /** How long requests fail at once after a close, which bounds the rate of connection attempts. */
  private static final long RECONNECT_DELAY_NANOS = Duration.ofMillis(10).toNanos();

  private final PendingCalls pendingCalls;
  private volatile String failureReason = "";
  private volatile long closeTimeNanos;

  OutboundConnection(PendingCalls pendingCalls, QueueBudget budget) {
    super(
        budget,
        frame -> frame.kind() != Frame.Kind.CALL || pendingCalls.markTransmitted(frame.callId()));
    this.pendingCalls = pendingCalls;
  }

  boolean isReplaceable() {
    return writer.isClosed() && System.nanoTime() - closeTimeNanos > RECONNECT_DELAY_NANOS;
  }

  /**
   * Queues {@code frame}. Its call, if it has one, is already pending and fails if it is dropped.
   */
  void sendRequest(Frame frame) {
    if (!writer.hasCapacity()) {
      pendingCalls.abortCall(frame.callId(), "the outbound queue is full");
      return;
    }
    writer.addFrame(frame);
    if (writer.isClosed()) {
      pendingCalls.abortCall(frame.callId(), failureReason);
    }
  }

  @Override
  void handleClose(String reason) {
    failureReason = reason;
    closeTimeNanos = System.nanoTime();
    super.handleClose(reason);
    pendingCalls.abortCalls(connection -> this.equals(connection), reason);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Frame frame) {
    pendingCalls.completeCall(frame);
  }
}
