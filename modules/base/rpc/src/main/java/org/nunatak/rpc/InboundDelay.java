package org.nunatak.rpc;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Delays everything that a connection receives, in order, to imitate a distant peer. */
final class InboundDelay extends ChannelInboundHandlerAdapter {
  private final long delayNanos;

  InboundDelay(Duration delay) {
    delayNanos = delay.toNanos();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    scheduleEvent(context, () -> context.fireChannelRead(message));
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    scheduleEvent(context, context::fireChannelReadComplete);
  }

  private void scheduleEvent(ChannelHandlerContext context, Runnable event) {
    context.executor().schedule(event, delayNanos, TimeUnit.NANOSECONDS);
  }
}
