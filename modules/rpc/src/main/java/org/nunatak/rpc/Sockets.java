package org.nunatak.rpc;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The network threads of a transport and the configuration of its sockets. */
final class Sockets implements AutoCloseable {
  private static final int CONNECT_TIMEOUT_MILLIS = 1000;

  /**
   * Closes a connection whose data stays unacknowledged. Without it, exponential retransmission
   * backoff keeps a connection silent long after a partition has healed.
   */
  private static final int UNACKNOWLEDGED_TIMEOUT_MILLIS = 5000;

  private static final int KEEPALIVE_IDLE_SECONDS = 30;
  private static final int CLOSE_TIMEOUT_SECONDS = 5;
  private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(1 << 15, 1 << 16);

  private final EventLoopGroup eventLoops;
  private final ExecutorService resolver =
      Executors.newCachedThreadPool(new DefaultThreadFactory("rpc-resolver", true));
  private final @Nullable MutualTls tls;

  /** The address that opened connections come from, so that packet filters can identify nodes. */
  private volatile @Nullable InetSocketAddress sourceAddress;

  Sockets(@Nullable MutualTls tls) {
    this.tls = tls;
    int threadCount = Math.clamp((Runtime.getRuntime().availableProcessors() + 2) / 4, 1, 4);
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            threadCount,
            new DefaultThreadFactory("rpc", true),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  ScheduledExecutorService getTimer() {
    return eventLoops.next();
  }

  /** Accepts connections on {@code host} and {@code port}, and returns the bound port. */
  int listen(String host, int port, Supplier<Connection> connectionFactory) {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(
                Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(
                createInitializer(channel ->
                    connectionFactory
                        .get()
                        .initializeChannel(
                            channel,
                            tls == null ? null : tls.serverContext().newHandler(channel.alloc()))))
            .bind(host, port)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      close();
      throw new UncheckedIOException(
          "cannot listen on %s:%d: %s".formatted(host, port, binding.cause().getMessage()),
          new IOException(binding.cause()));
    }
    InetSocketAddress address = (InetSocketAddress) binding.channel().localAddress();
    if (!address.getAddress().isAnyLocalAddress()) {
      sourceAddress = new InetSocketAddress(address.getAddress(), 0);
    }
    return address.getPort();
  }

  /** Establishes {@code connection} in the background, or closes it. */
  void connect(String host, int port, Connection connection) {
    Bootstrap bootstrap =
        new Bootstrap()
            .group(eventLoops)
            .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .handler(
                createInitializer(channel ->
                    connection.initializeChannel(
                        channel,
                        tls == null
                            ? null
                            : tls.clientContext().newHandler(channel.alloc(), host, port))));
    Consumer<Throwable> failureHandler =
        failure -> connection.handleClose("cannot connect: " + failure.getMessage());
    try {
      // Name resolution blocks, so it runs neither on the caller's thread nor on an event loop.
      resolver.execute(() -> {
        try {
          bootstrap
              .connect(new InetSocketAddress(InetAddress.getByName(host), port), sourceAddress)
              .addListener(attempt -> {
                if (!attempt.isSuccess()) {
                  failureHandler.accept(attempt.cause());
                }
              });
        } catch (IOException | RuntimeException failure) {
          failureHandler.accept(failure);
        }
      });
    } catch (RejectedExecutionException closed) {
      connection.handleClose("the transport is closed");
    }
  }

  @Override
  public void close() {
    resolver.shutdown();
    eventLoops
        .shutdownGracefully(0, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .awaitUninterruptibly(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  private static ChannelInitializer<Channel> createInitializer(Consumer<Channel> pipelineBuilder) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel.config().setWriteBufferWaterMark(WATER_MARK);
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        if (Epoll.isAvailable()) {
          channel
              .config()
              .setOption(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_TIMEOUT_MILLIS);
          // Lets connections to different peers share a source port, although they bind an address.
          channel.config().setOption(EpollChannelOption.IP_BIND_ADDRESS_NO_PORT, true);
          channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_IDLE_SECONDS);
        }
        pipelineBuilder.accept(channel);
      }
    };
  }
}
