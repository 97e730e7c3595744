package org.nunatak.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.util.List;

/**
 * A channel whose socket any thread can write. It builds on NIO because the JDK makes a write safe
 * against a concurrent close, which the native transports do not.
 */
final class DirectSocketChannel extends NioSocketChannel {
  /** A listening channel that accepts such channels. */
  static final class Acceptor extends NioServerSocketChannel {
    @Override
    protected int doReadMessages(List<Object> accepted) throws IOException {
      SocketChannel socket = javaChannel().accept();
      if (socket == null) {
        return 0;
      }
      accepted.add(new DirectSocketChannel(this, socket));
      return 1;
    }
  }

  DirectSocketChannel() {}

  private DirectSocketChannel(Channel parent, SocketChannel socket) {
    super(parent, socket);
  }

  /**
   * Consumes as much of {@code bytes} as the socket accepts without blocking. No write through the
   * pipeline may be pending. A failure consumes nothing and closes the channel.
   */
  void writeDirectly(ByteBuf bytes) {
    try {
      bytes.readBytes(javaChannel(), bytes.readableBytes());
    } catch (IOException failure) {
      pipeline().fireExceptionCaught(failure);
    }
  }
}
