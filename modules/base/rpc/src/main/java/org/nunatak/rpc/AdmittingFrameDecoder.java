package org.nunatak.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Reserves each payload in an {@link InboundBudget} before it allocates it, and does not read from
 * the socket while it waits. The receiver of the frame releases the reservation.
 */
final class AdmittingFrameDecoder extends FrameDecoder {
  /** A sender that stops within a frame for this long loses its connection if others wait. */
  static final Duration STALL_TIMEOUT = Duration.ofSeconds(1);

  private final Channel channel;
  private final InboundBudget budget;
  private final Runnable waiter = this::handleAdmission;
  private int payloadBytes;
  private boolean isWaiting;
  private boolean isAdmitted;
  private boolean hasProgressed;

  AdmittingFrameDecoder(Channel channel, InboundBudget budget) {
    this.channel = channel;
    this.budget = budget;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    long intervalMillis = STALL_TIMEOUT.toMillis();
    Future<?> checks =
        context
            .executor()
            .scheduleWithFixedDelay(
                this::checkProgress, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
    channel.closeFuture().addListener(_ -> checks.cancel(false));
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    budget.removeWaiter(waiter);
    budget.releaseBytes(isAdmitted ? payloadBytes : 0);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> frames) {
    hasProgressed = true;
    if (!isAdmitted && !isWaiting && input.readableBytes() >= MessageFrame.HEADER_BYTES) {
      payloadBytes = MessageFrame.peekPayloadLength(input);
      isWaiting = true;
      channel.config().setAutoRead(false);
      budget.reserveBytes(payloadBytes, waiter);
    }
    if (isAdmitted) {
      super.decode(context, input, frames);
      isAdmitted = frames.isEmpty();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    // The superclass requests more input whenever a read has yielded no frame.
    if (!isWaiting) {
      super.channelReadComplete(context);
    }
  }

  /** Decodes what arrived before the admission, which may be the whole frame. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
    if (event.equals(waiter)) {
      channelRead(context, Unpooled.EMPTY_BUFFER);
    } else {
      super.userEventTriggered(context, event);
    }
  }

  private void handleAdmission() {
    isWaiting = false;
    isAdmitted = true;
    hasProgressed = true;
    channel.config().setAutoRead(true);
    channel.eventLoop().execute(() -> channel.pipeline().fireUserEventTriggered(waiter));
  }

  private void checkProgress() {
    if (isAdmitted && !hasProgressed && budget.hasWaiters()) {
      channel.close();
    }
    hasProgressed = false;
  }
}
