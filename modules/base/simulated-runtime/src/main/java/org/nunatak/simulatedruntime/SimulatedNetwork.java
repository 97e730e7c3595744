package org.nunatak.simulatedruntime;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Carries messages between nodes with independent random delays, which also reorders them. */
public final class SimulatedNetwork {
  private record Link(SimulatedNode sender, SimulatedNode receiver) {}

  /** The messages that a stalled link holds, and what fails their calls. */
  private record Stall(List<Runnable> deliveries, List<Runnable> breakListeners) {}

  private static final Latency USUAL_LATENCY = Latency.ofMicros(50, 500);

  private final Simulation simulation;
  private final Map<String, SimulatedNode> nodesByHost = new LinkedHashMap<>();
  private final Set<Link> blockedLinks = new HashSet<>();
  private final Set<String> blockedMethodNames = new HashSet<>();
  private final Map<String, Long> messageCountsByMethod = new TreeMap<>();
  private final Map<String, Long> byteCountsByMethod = new TreeMap<>();

  private final Map<String, Long> packetCountsByHost = new TreeMap<>();
  private final Map<Link, Long> lastArrivalNanosByLink = new HashMap<>();
  private final Map<Link, Stall> stallsByLink = new HashMap<>();
  private final Map<String, BiConsumer<SimulatedNode, SimulatedNode>> listenersByMethod =
      new HashMap<>();
  private long processCount;
  private @Nullable Latency orderedLatency;
  private @Nullable PacketQueues packetQueues;
  private Latency stragglerLatency = USUAL_LATENCY;
  private double stragglerProbability;
  private double lossProbability;
  private double duplicationProbability;

  SimulatedNetwork(Simulation simulation) {
    this.simulation = simulation;
  }

  /** Delays each message, with {@code probability}, by {@code latency} instead of the usual. */
  public void setStragglers(double probability, Latency latency) {
    stragglerProbability = probability;
    stragglerLatency = latency;
  }

  /** Replaces the usual latency, and makes each link deliver in order, as one connection does. */
  public void setOrderedLatency(Latency latency) {
    orderedLatency = latency;
  }

  /** Makes sending and receiving take time, so that a node can be overloaded. */
  public void setPacketCost(Duration packetCost, Duration byteCost) {
    packetQueues = new PacketQueues(simulation, packetCost, byteCost);
  }

  public void setLossProbability(double probability) {
    lossProbability = probability;
  }

  /** Sets the probability that a request or a one-way message is delivered twice. */
  public void setDuplicationProbability(double probability) {
    duplicationProbability = probability;
  }

  /** Drops the messages from {@code sender} to {@code receiver}, including those in flight. */
  public void blockLink(SimulatedNode sender, SimulatedNode receiver) {
    blockedLinks.add(new Link(sender, receiver));
  }

  /** Drops the messages between {@code side} and all other nodes, in both directions. */
  public void partition(Collection<SimulatedNode> side) {
    for (SimulatedNode other : nodesByHost.values()) {
      if (!side.contains(other)) {
        for (SimulatedNode node : side) {
          blockLink(node, other);
          blockLink(other, node);
        }
      }
    }
  }

  /**
   * Holds the messages from {@code sender} to {@code receiver} for {@code duration}, also in a
   * partition. Then their calls fail, as when the sender closes a silent connection.
   *
   * @return the action that delivers the held messages, in order, even if the sender has restarted.
   *     While the link is blocked, it keeps them for another call
   */
  public Runnable stallLink(SimulatedNode sender, SimulatedNode receiver, Duration duration) {
    Link link = new Link(sender, receiver);
    Stall stall = new Stall(new ArrayList<>(), new ArrayList<>());
    stallsByLink.put(link, stall);
    simulation.schedule(
        duration,
        () -> {
          stallsByLink.remove(link, stall);
          stall.breakListeners.forEach(Runnable::run);
        });
    return () -> {
      stallsByLink.remove(link, stall);
      if (!blockedLinks.contains(link)) {
        stall.deliveries.forEach(Runnable::run);
        stall.deliveries.clear();
      }
    };
  }

  /** Passes the sender and the receiver of the next request of a method, before it is sent. */
  public void setRequestListener(
      String methodName, BiConsumer<SimulatedNode, SimulatedNode> listener) {
    listenersByMethod.put(methodName, listener);
  }

  /** Drops the one-way messages of {@code methodName}, as if they waited in a long queue. */
  public void blockMethod(String methodName) {
    blockedMethodNames.add(methodName);
  }

  boolean isMethodBlocked(String methodName) {
    return blockedMethodNames.contains(methodName);
  }

  /** Unblocks all links and methods. */
  public void heal() {
    blockedLinks.clear();
    blockedMethodNames.clear();
  }

  /** Returns the number of requests and responses sent so far, by method name. */
  public Map<String, Long> getMessageCounts() {
    return new TreeMap<>(messageCountsByMethod);
  }

  /** Returns the payload bytes of the requests and responses sent so far, by method name. */
  public Map<String, Long> getByteCounts() {
    return new TreeMap<>(byteCountsByMethod);
  }

  /** Returns the number of packets that each host has sent or been sent so far. */
  public Map<String, Long> getPacketCountsByHost() {
    return new TreeMap<>(packetCountsByHost);
  }

  void addNode(SimulatedNode node) {
    checkArgument(nodesByHost.putIfAbsent(node.getHost(), node) == null, "host %s exists", node);
  }

  @Nullable SimulatedNode findNode(String host) {
    return nodesByHost.get(host);
  }

  /** Returns a number from which no other process counts its calls. */
  long allocateFirstCallId() {
    return ++processCount << Integer.SIZE;
  }

  void reportRequest(String methodName, SimulatedNode sender, SimulatedNode receiver) {
    BiConsumer<SimulatedNode, SimulatedNode> listener = listenersByMethod.remove(methodName);
    if (listener != null) {
      listener.accept(sender, receiver);
    }
  }

  /** Runs {@code listener} when the current stall of the link ends, if it has one. */
  void addBreakListener(SimulatedNode sender, SimulatedNode receiver, Runnable listener) {
    Stall stall = stallsByLink.get(new Link(sender, receiver));
    if (stall != null) {
      stall.breakListeners.add(listener);
    }
  }

  boolean drawDuplication() {
    return drawEvent(duplicationProbability);
  }

  void recordMessage(String methodName, byte[] payload) {
    messageCountsByMethod.merge(methodName, 1L, Long::sum);
    byteCountsByMethod.merge(methodName, (long) payload.length, Long::sum);
    simulation.recordTrace(methodName.hashCode() + ((long) payload.length << 32));
  }

  void transmitMessage(
      SimulatedNode sender, SimulatedNode receiver, int byteCount, Runnable delivery) {
    if (packetQueues == null) {
      transmitPacket(sender, receiver, delivery);
    } else {
      packetQueues.addMessage(
          sender.getHost(),
          receiver.getHost(),
          byteCount,
          delivery,
          arrival -> transmitPacket(sender, receiver, arrival));
    }
  }

  boolean isCongested(SimulatedNode node) {
    return packetQueues != null && packetQueues.isCongested(node.getHost());
  }

  private void transmitPacket(SimulatedNode sender, SimulatedNode receiver, Runnable delivery) {
    Link link = new Link(sender, receiver);
    Stall stall = stallsByLink.get(link);
    if (stall != null) {
      stall.deliveries.add(delivery);
      return;
    }
    if (blockedLinks.contains(link) || drawEvent(lossProbability)) {
      return;
    }
    packetCountsByHost.merge(sender.getHost(), 1L, Long::sum);
    packetCountsByHost.merge(receiver.getHost(), 1L, Long::sum);
    Latency latency =
        drawEvent(stragglerProbability)
            ? stragglerLatency
            : Objects.requireNonNullElse(orderedLatency, USUAL_LATENCY);
    long arrivalNanos =
        simulation.getNanoTime()
            + latency.drawNanos(simulation.getRandom())
                * Math.max(sender.getSlowdownFactor(), receiver.getSlowdownFactor());
    if (orderedLatency != null) {
      arrivalNanos = lastArrivalNanosByLink.merge(link, arrivalNanos, Math::max);
    }
    simulation.scheduleAt(
        arrivalNanos,
        () -> {
          if (!blockedLinks.contains(link)) {
            delivery.run();
          }
        });
  }

  private boolean drawEvent(double probability) {
    return probability > 0 && simulation.getRandom().nextDouble() < probability;
  }
}
