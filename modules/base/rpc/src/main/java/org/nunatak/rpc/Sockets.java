package org.nunatak.rpc;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.StandardSocketOptions;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.FileDescriptorBudget;
import org.nunatak.runtime.ThreadClass;
import org.nunatak.runtime.ThreadPools;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Accepts and opens sockets, on short-lived threads that may block, and passes each to a network
 * thread of its traffic class. Both ends first exchange a {@link Preamble}.
 */
final class Sockets implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Sockets.class);
  private static final int CONNECT_TIMEOUT_MILLIS = 1000;
  private static final Duration WARNING_INTERVAL = Duration.ofSeconds(10);
  private static final int MAX_SETUP_THREAD_COUNT = 1024;
  private static final int HANDSHAKE_THREAD_COUNT = 2;
  private static final Duration ACCEPT_RETRY_DELAY = Duration.ofMillis(100);

  private final NetworkThreads threads;
  private final Preamble preamble;
  private final @Nullable MutualTls tls;
  private final Duration inboundDelay;
  private final BulkWindow bulkWindow;
  private final ServerSocketChannel listener;
  private final InetSocketAddress address;
  private final Thread acceptor;
  private final AcceptedSockets acceptedSockets =
      new AcceptedSockets(FileDescriptorBudget.INTERNAL_CONNECTION_LIMIT);

  /** A refused peer tries again every few milliseconds, so repeated warnings are suppressed. */
  private final Cache<String, Boolean> recentWarnings =
      CacheBuilder.newBuilder().expireAfterWrite(WARNING_INTERVAL).maximumSize(1024).build();

  private final ExecutorService setupExecutor =
      new ThreadPoolExecutor(
          0,
          MAX_SETUP_THREAD_COUNT,
          1,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          Thread.ofPlatform().name("connect-", 0).daemon().factory());

  /**
   * Signs and verifies for TLS handshakes, which would stall all connections of a network thread.
   */
  private final ExecutorService handshakeExecutor =
      ThreadPools.createElasticPool(
          HANDSHAKE_THREAD_COUNT,
          Duration.ofSeconds(1),
          ThreadClass.REQUEST.createDaemonFactory("handshake-"));

  /** Starts to listen. */
  Sockets(
      NettyTransport.Options options,
      NetworkThreads threads,
      Preamble preamble,
      Function<TrafficClass, Connection> connectionFactory)
      throws IOException {
    this.threads = threads;
    this.preamble = preamble;
    tls = options.tls();
    bulkWindow =
        new BulkWindow(
            threads.getGroup(TrafficClass.BULK).next(),
            System::nanoTime,
            options.isServingClients());
    inboundDelay = options.addedRoundTrip().dividedBy(2);
    listener = ServerSocketChannel.open();
    try {
      listener.setOption(StandardSocketOptions.SO_REUSEADDR, true);
      listener.bind(resolveAddress(options.bindHost(), options.port()), MAX_SETUP_THREAD_COUNT);
      address = (InetSocketAddress) listener.getLocalAddress();
    } catch (IOException failure) {
      listener.close();
      throw failure;
    }
    acceptor =
        Thread.ofPlatform().name("accept").daemon().start(() -> acceptSockets(connectionFactory));
  }

  int getPort() {
    return address.getPort();
  }

  /** Establishes {@code connection} in the background, or closes it. */
  void connect(String host, int port, TrafficClass trafficClass, OutboundConnection connection) {
    try {
      setupExecutor.execute(() -> openSocket(host, port, trafficClass, connection));
    } catch (RejectedExecutionException rejection) {
      connection.handleClose("the transport is closed or opens too many connections");
    }
  }

  @Override
  public void close() {
    closeSocket(listener);
    setupExecutor.shutdown();
    handshakeExecutor.shutdown();
    // The port is free only once the blocked accept call has returned.
    Uninterruptibles.joinUninterruptibly(acceptor);
  }

  private void openSocket(
      String host, int port, TrafficClass trafficClass, OutboundConnection connection) {
    SocketChannel socket = null;
    try {
      socket = SocketChannel.open();
      InetSocketAddress target = resolveAddress(host, port);
      // Packet filters then see the node's own address, even among several on one interface.
      if (!address.getAddress().isAnyLocalAddress()
          && !address.getAddress().equals(InetAddress.getLoopbackAddress())) {
        socket.bind(new InetSocketAddress(address.getAddress(), 0));
      }
      socket.socket().connect(target, CONNECT_TIMEOUT_MILLIS);
      Preamble.Agreement agreement = preamble.send(socket.socket(), trafficClass);
      DirectSocketChannel channel = createChannel(socket);
      connection.initializeChannel(
          channel,
          tls == null
              ? null
              : tls.clientContext().newHandler(channel.alloc(), host, port, handshakeExecutor),
          createBulkStream(agreement));
      threads.getGroup(trafficClass).register(channel);
    } catch (IOException | RuntimeException failure) {
      if (failure instanceof ProtocolException) {
        logWarning("cannot connect to %s:%d: %s".formatted(host, port, failure.getMessage()));
      }
      closeSocket(socket);
      connection.handleClose("cannot connect: " + failure.getMessage());
    }
  }

  private void acceptSockets(Function<TrafficClass, Connection> connectionFactory) {
    while (listener.isOpen()) {
      SocketChannel socket = null;
      try {
        SocketChannel accepted = listener.accept();
        socket = accepted;
        if (acceptedSockets.tryAdd(accepted)) {
          setupExecutor.execute(() -> adoptSocket(accepted, connectionFactory));
        } else {
          closeSocket(accepted);
          logWarning(
              "refusing connections on %s: %d are open, a quarter of the limit of open files"
                  .formatted(address, FileDescriptorBudget.INTERNAL_CONNECTION_LIMIT));
        }
      } catch (IOException | RejectedExecutionException failure) {
        closeAcceptedSocket(socket);
        if (listener.isOpen()) {
          LOGGER.warn("cannot accept a connection on {}: {}", address, failure.toString());
          Uninterruptibles.sleepUninterruptibly(ACCEPT_RETRY_DELAY);
        }
      }
    }
  }

  private void adoptSocket(
      SocketChannel socket, Function<TrafficClass, Connection> connectionFactory) {
    try {
      Preamble.Agreement agreement = preamble.receive(socket.socket());
      TrafficClass trafficClass = agreement.trafficClass();
      Connection connection = connectionFactory.apply(trafficClass);
      DirectSocketChannel channel = createChannel(socket);
      SslHandler tlsHandler =
          tls == null ? null : tls.serverContext().newHandler(channel.alloc(), handshakeExecutor);
      connection.initializeChannel(channel, tlsHandler, createBulkStream(agreement));
      channel.closeFuture().addListener(_ -> acceptedSockets.removeSocket(socket));
      Future<?> registration = threads.getGroup(trafficClass).register(channel);
      acceptedSockets.attachChannel(socket, channel);
      Future<?> setup = tlsHandler == null ? registration : tlsHandler.handshakeFuture();
      setup.addListener(_ -> {
        if (setup.isSuccess()) {
          acceptedSockets.markEstablished(socket);
        }
      });
    } catch (ProtocolException failure) {
      logWarning(
          "refusing a connection from %s: %s"
              .formatted(socket.socket().getInetAddress().getHostAddress(), failure.getMessage()));
      closeAcceptedSocket(socket);
    } catch (IOException | RuntimeException failure) {
      closeAcceptedSocket(socket);
    }
  }

  private void closeAcceptedSocket(@Nullable SocketChannel socket) {
    if (socket != null) {
      closeSocket(socket);
      acceptedSockets.removeSocket(socket);
    }
  }

  private DirectSocketChannel createChannel(SocketChannel socket) throws IOException {
    socket.setOption(StandardSocketOptions.TCP_NODELAY, true);
    socket.setOption(StandardSocketOptions.SO_KEEPALIVE, true);
    DirectSocketChannel channel = new DirectSocketChannel(socket);
    if (inboundDelay.isPositive()) {
      channel.pipeline().addLast(new InboundDelay(inboundDelay));
    }
    return channel;
  }

  private @Nullable BulkStream createBulkStream(Preamble.Agreement agreement) {
    return agreement.trafficClass() == TrafficClass.BULK
            && agreement.commonVersion() >= BulkStream.FIRST_CLUSTER_VERSION
        ? new BulkStream(bulkWindow)
        : null;
  }

  private void logWarning(String message) {
    if (recentWarnings.asMap().putIfAbsent(message, true) == null) {
      LOGGER.warn("{}", message);
    }
  }

  private static InetSocketAddress resolveAddress(String host, int port) throws IOException {
    return new InetSocketAddress(InetAddress.getByName(host), port);
  }

  private static void closeSocket(@Nullable Closeable socket) {
    try {
      if (socket != null) {
        socket.close();
      }
    } catch (IOException failure) {
      LOGGER.debug("cannot close a socket", failure);
    }
  }
}
