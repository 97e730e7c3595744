package org.nunatak.rpc;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One end of a TCP connection. Calls flow from the end that opened it. */
abstract class Connection extends SimpleChannelInboundHandler<MessageFrame> {
  private static final Logger LOGGER = LoggerFactory.getLogger(Connection.class);

  final FrameWriter writer;
  private String closeReason = "closed by the peer";

  Connection(QueueBudget budget, Predicate<MessageFrame> transmissionFilter) {
    writer = new FrameWriter(budget, transmissionFilter);
  }

  void initializeChannel(
      Channel channel, @Nullable SslHandler tlsHandler, @Nullable BulkStream bulkStream) {
    if (tlsHandler != null) {
      channel.pipeline().addLast(tlsHandler);
    }
    if (bulkStream != null) {
      channel.pipeline().addLast(bulkStream);
    }
    channel.pipeline().addLast(createDecoder(channel), this);
  }

  FrameDecoder createDecoder(Channel channel) {
    return new FrameDecoder();
  }

  /** Ends the connection for {@code reason}. */
  void handleClose(String reason) {
    writer.close();
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    SslHandler tlsHandler = context.pipeline().get(SslHandler.class);
    if (tlsHandler == null) {
      writer.attachChannel(context.channel(), context.pipeline().get(BulkStream.class) == null);
      return;
    }
    tlsHandler
        .handshakeFuture()
        .addListener(handshake -> {
          if (handshake.isSuccess()) {
            writer.attachChannel(context.channel(), false);
          }
        });
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    handleClose(closeReason);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    closeReason = failure.toString();
    if (!(failure instanceof IOException) && context.channel().isActive()) {
      LOGGER.warn(
          "Closing the connection with {}: {}", context.channel().remoteAddress(), closeReason);
    }
    context.close();
  }
}
