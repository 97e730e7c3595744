package org.nunatak.rpc;

import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Lets two nodes that exchange one-way messages share one connection. TCP then acknowledges each
 * segment with the next message in the other direction, rather than with a packet of its own
 * (journal/transport.md). The connection is the one that the node with the lower ID opened.
 * Thread-safe.
 */
final class ReturnPaths {
  /** Only the opening end probes a connection, so the other end trusts it only while it is busy. */
  private static final long SILENCE_LIMIT_NANOS = Duration.ofMillis(500).toNanos();

  private record Endpoint(long clusterId, long nodeId) {}

  private record Path(FrameWriter writer, long lastRequestNanos) {}

  private final Map<Endpoint, Path> paths = new ConcurrentHashMap<>();

  /**
   * A node that cannot be called gets no messages on its own connection either. It would otherwise
   * keep the leadership, although no other node can use it.
   */
  private final Set<Peer> unreachableAddresses = ConcurrentHashMap.newKeySet();

  /** Records that a request with {@code header} arrived on the connection of {@code writer}. */
  void recordRequest(RequestHeader header, FrameWriter writer) {
    if (header.senderId() != Peer.ANY_NODE && header.senderId() < header.receiverId()) {
      paths.put(
          new Endpoint(header.clusterId(), header.senderId()), new Path(writer, System.nanoTime()));
    }
  }

  /**
   * Records that a connection that this node opened to {@code peer} is established, or has ended.
   */
  void recordOwnConnection(Peer peer, boolean isOpen) {
    if (isOpen) {
      unreachableAddresses.remove(peer.withoutNodeId());
    } else {
      unreachableAddresses.add(peer.withoutNodeId());
    }
  }

  void removePath(FrameWriter writer) {
    paths.values().removeIf(path -> path.writer().equals(writer));
  }

  /** Returns false, and sends nothing, if the receiver of {@code frame} has no usable path. */
  boolean trySend(Peer receiver, MessageFrame frame) {
    Path path = paths.get(new Endpoint(frame.header().clusterId(), frame.header().receiverId()));
    if (path == null
        || (!unreachableAddresses.isEmpty()
            && unreachableAddresses.contains(receiver.withoutNodeId()))
        || System.nanoTime() - path.lastRequestNanos() > SILENCE_LIMIT_NANOS
        || path.writer().isClosed()
        || !path.writer().hasCapacity()) {
      return false;
    }
    path.writer().addCoalescedFrame(frame);
    return true;
  }
}
