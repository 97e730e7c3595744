package org.nunatak.simulatedruntime;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Charges each node a time per packet and per byte that it sends or receives, one packet after
 * another. Messages share a packet until its sender starts to write it.
 */
final class PacketQueues {
  /** Covers the tasks that a real loop runs in one turn, which here are some microseconds apart. */
  private static final long COALESCING_NANOS = 20_000;

  /**
   * A host is congested for {@link #CONGESTION_EXPIRY_NANOS} after it has had this much work
   * queued.
   */
  private static final long BACKLOG_NANOS = Duration.ofMillis(10).toNanos();

  private static final long CONGESTION_EXPIRY_NANOS = Duration.ofSeconds(3).toNanos();

  private static final class Packet {
    final List<Runnable> deliveries = new ArrayList<>();
    long byteCount;
  }

  private final Simulation simulation;
  private final long packetNanos;
  private final long byteNanos;
  private final Table<String, String, Packet> openPackets = HashBasedTable.create();
  private final Map<String, Long> idleNanosByHost = new HashMap<>();
  private final Map<String, Long> congestionEndNanosByHost = new HashMap<>();

  PacketQueues(Simulation simulation, Duration packetCost, Duration byteCost) {
    this.simulation = simulation;
    packetNanos = packetCost.toNanos();
    byteNanos = byteCost.toNanos();
  }

  /**
   * Queues a message. If it opens a packet, {@code link} gets the task for that packet's arrival.
   */
  void addMessage(
      String sender, String receiver, int byteCount, Runnable delivery, Consumer<Runnable> link) {
    Packet openPacket = openPackets.get(sender, receiver);
    Packet packet = openPacket == null ? new Packet() : openPacket;
    if (openPacket == null) {
      openPackets.put(sender, receiver, packet);
      long endNanos = chargeTime(sender, packetNanos) + COALESCING_NANOS;
      simulation.scheduleAt(endNanos - packetNanos, () -> openPackets.remove(sender, receiver));
      simulation.scheduleAt(endNanos, () -> link.accept(() -> receivePacket(receiver, packet)));
    }
    packet.deliveries.add(delivery);
    packet.byteCount += byteCount;
    chargeTime(sender, byteCount * byteNanos);
  }

  boolean isCongested(String host) {
    return simulation.getNanoTime() < congestionEndNanosByHost.getOrDefault(host, 0L);
  }

  private void receivePacket(String receiver, Packet packet) {
    simulation.scheduleAt(
        chargeTime(receiver, packetNanos + packet.byteCount * byteNanos),
        () -> packet.deliveries.forEach(Runnable::run));
  }

  /** Returns the time at which {@code host} has done this work and all earlier work. */
  private long chargeTime(String host, long costNanos) {
    long endNanos =
        Math.max(simulation.getNanoTime(), idleNanosByHost.getOrDefault(host, 0L)) + costNanos;
    idleNanosByHost.put(host, endNanos);
    if (endNanos - simulation.getNanoTime() > BACKLOG_NANOS) {
      congestionEndNanosByHost.put(host, endNanos + CONGESTION_EXPIRY_NANOS);
    }
    return endNanos;
  }
}
