package org.nunatak.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.nio.channels.SocketChannel;

/**
 * A channel whose socket any thread can write. It builds on NIO because the JDK makes a write safe
 * against a concurrent close, which the native transports do not.
 */
final class DirectSocketChannel extends NioSocketChannel {
  DirectSocketChannel(SocketChannel connectedSocket) {
    super(connectedSocket);
  }

  /**
   * Consumes as much of {@code bytes} as the socket accepts without blocking. No write through the
   * pipeline may be pending. A failure consumes nothing and closes the channel.
   */
  void writeDirectly(ByteBuf bytes) {
    try {
      bytes.readBytes(javaChannel(), bytes.readableBytes());
    } catch (IOException failure) {
      if (isOpen()) {
        pipeline().fireExceptionCaught(failure);
      }
    }
  }
}
