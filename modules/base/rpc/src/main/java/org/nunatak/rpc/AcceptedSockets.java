package org.nunatak.rpc;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.channel.Channel;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the accepted sockets of the internal port. A socket is pending until its preamble and its
 * TLS handshake are complete. While too many are, further ones wait in the kernel's backlog and
 * displace the oldest, so clients without a certificate cannot lock peers out. Thread-safe.
 */
final class AcceptedSockets {
  private static final Logger LOGGER = LoggerFactory.getLogger(AcceptedSockets.class);
  private static final int MAX_PENDING_COUNT = 256;

  /** A younger socket is not displaced, so that a burst of peers finishes its handshakes. */
  private static final Duration MIN_SETUP_DURATION = Duration.ofSeconds(1);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(1);

  private record PendingSocket(long acceptNanos, Closeable owner) {}

  private final int openLimit;
  private final int pendingLimit;
  private final Set<SocketChannel> openSockets = new HashSet<>();
  private final SequencedMap<SocketChannel, PendingSocket> pendingSockets = new LinkedHashMap<>();

  AcceptedSockets(int openLimit) {
    this.openLimit = openLimit;
    this.pendingLimit = Math.clamp(openLimit / 2, 1, MAX_PENDING_COUNT);
  }

  /** Adds a pending socket, or returns false at the limit of open ones. May block for a second. */
  boolean tryAdd(SocketChannel socket) {
    while (!tryFreePendingSlot()) {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
    synchronized (this) {
      if (openSockets.size() >= openLimit) {
        return false;
      }
      openSockets.add(socket);
      pendingSockets.put(socket, new PendingSocket(System.nanoTime(), socket));
      return true;
    }
  }

  /** Makes a displacement close {@code channel}, which has taken over {@code socket}. */
  synchronized void attachChannel(SocketChannel socket, Channel channel) {
    PendingSocket pending = pendingSockets.get(socket);
    if (pending == null) {
      channel.close();
    } else {
      pendingSockets.put(socket, new PendingSocket(pending.acceptNanos, channel::close));
    }
  }

  synchronized void markEstablished(SocketChannel socket) {
    pendingSockets.remove(socket);
  }

  /** Must be called once {@code socket} is closed. */
  synchronized void removeSocket(SocketChannel socket) {
    pendingSockets.remove(socket);
    openSockets.remove(socket);
  }

  private synchronized boolean tryFreePendingSlot() {
    if (pendingSockets.size() < pendingLimit) {
      return true;
    }
    Map.Entry<SocketChannel, PendingSocket> oldest = pendingSockets.firstEntry();
    if (System.nanoTime() - oldest.getValue().acceptNanos < MIN_SETUP_DURATION.toNanos()) {
      return false;
    }
    pendingSockets.remove(oldest.getKey());
    try {
      oldest.getValue().owner.close();
    } catch (IOException failure) {
      LOGGER.debug("cannot close a pending socket", failure);
    }
    return true;
  }
}
