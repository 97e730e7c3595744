package org.nunatak.server;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a load balancer this node's share of the requests, by the protocol of HAProxy's {@code
 * agent-check}: each connection gets one line, such as {@code 75%}. It reads nothing.
 */
final class WeightAgent implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WeightAgent.class);

  private static final Duration RETRY_DELAY = Duration.ofMillis(10);

  private final ServerSocket listener = new ServerSocket();

  WeightAgent(String host, int port, IntSupplier weightPercent) throws IOException {
    try {
      listener.bind(new InetSocketAddress(host, port));
    } catch (IOException failure) {
      listener.close();
      throw new IOException(
          "cannot listen on %s:%d for weight-agent: %s".formatted(host, port, failure.getMessage()),
          failure);
    }
    Thread.ofPlatform().name("weight-agent").daemon().start(() -> answerConnections(weightPercent));
  }

  /**
   * Returns 0 for a node that would forward every query.
   *
   * @param gateway null while the node is starting or stopping
   */
  static int computeWeightPercent(@Nullable Gateway gateway, double remainingWarmUp) {
    if (gateway == null || gateway.getClusterState().isDedicatedNode(gateway.getNodeId())) {
      return 0;
    }
    return gateway
        .getPeerMonitor()
        .getHealth()
        .computeWeightPercent(gateway.getNodeId(), remainingWarmUp);
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void answerConnections(IntSupplier weightPercent) {
    while (!listener.isClosed()) {
      try (Socket socket = listener.accept()) {
        socket.getOutputStream().write((weightPercent.getAsInt() + "%\n").getBytes(US_ASCII));
      } catch (IOException failure) {
        LOGGER.debug("a connection to the weight agent failed", failure);
        // A lack of file descriptors would fail every attempt at once.
        Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
      }
    }
  }
}
