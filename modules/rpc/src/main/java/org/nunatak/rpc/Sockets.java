package org.nunatak.rpc;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.nio.NioIoHandler;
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

  private static final int CLOSE_TIMEOUT_SECONDS = 5;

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
            threadCount, new DefaultThreadFactory("rpc", true), NioIoHandler.newFactory());
  }

  ScheduledExecutorService getTimer() {
    return eventLoops.next();
  }

  /** Accepts connections on {@code host} and {@code port}, and returns the bound port. */
  int listen(String host, int port, Supplier<Connection> connectionFactory) {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channelFactory((ChannelFactory<ServerChannel>) DirectSocketChannel.Acceptor::new)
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
            .channelFactory((ChannelFactory<Channel>) DirectSocketChannel::new)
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
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        pipelineBuilder.accept(channel);
      }
    };
  }
}
