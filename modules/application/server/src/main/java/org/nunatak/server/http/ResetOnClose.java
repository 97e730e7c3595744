package org.nunatak.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;

/**
 * Makes every end of a connection a TCP reset while it is in the pipeline, also the end of the
 * process. After an orderly close, a partial response would look complete over HTTP/1.0, which has
 * no chunks, and to clients that do not miss the last chunk.
 */
final class ResetOnClose extends ChannelOutboundHandlerAdapter {
  private static final int DEFAULT_LINGER = -1;

  private final Channel channel;

  private ResetOnClose(Channel channel) {
    this.channel = channel;
  }

  /** Must be called before the first byte of a streamed response is written. */
  static ResetOnClose install(Channel channel) {
    ResetOnClose handler = new ResetOnClose(channel);
    channel
        .eventLoop()
        .execute(() -> {
          if (channel.isOpen()) {
            channel.config().setOption(ChannelOption.SO_LINGER, 0);
            channel.pipeline().addAfter(channel.pipeline().firstContext().name(), null, handler);
          }
        });
    return handler;
  }

  /** Must be called on the event loop, once the socket has taken the whole body. */
  void uninstall() {
    if (channel.isOpen()) {
      channel.pipeline().remove(this);
      channel.config().setOption(ChannelOption.SO_LINGER, DEFAULT_LINGER);
    }
  }

  /** Bypasses the TLS handler, whose close_notify alert also announces an orderly end. */
  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    context.pipeline().firstContext().close(promise);
  }
}
