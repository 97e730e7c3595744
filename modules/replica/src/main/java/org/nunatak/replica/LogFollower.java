package org.nunatak.replica;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.cluster.ClusterState;
import org.nunatak.cluster.Futures;
import org.nunatak.cluster.LeaderTracker;
import org.nunatak.cluster.LogFetch;
import org.nunatak.cluster.NodeInfo;
import org.nunatak.cluster.Pacing;
import org.nunatak.cluster.SpanSet;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.EventLoop;

/**
 * Fetches this node's part of the log from a voter, and changes voter when one is slow or behind.
 * Confined to the apply loop.
 */
final class LogFollower {
  /** Longer than a server holds an idle request. */
  private static final Duration RESPONSE_TIMEOUT = Duration.ofMillis(120);

  /** A late response is still used, so that a large batch on a slow link makes progress. */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

  /** How long a source that failed or lagged is avoided. */
  private static final Duration AVOIDANCE_DURATION = Duration.ofSeconds(2);

  private final Environment environment;
  private final EventLoop loop;
  private final Transport transport;
  private final LeaderTracker leaderTracker;
  private final Peer self;
  private final ReplicaWriter writer;
  private final RecordApplier applier;
  private final BooleanSupplier isImporting;
  private final Map<Long, Long> failureNanosByNode = new HashMap<>();
  private SpanSet filter = SpanSet.EMPTY;
  private long filterVersion;
  private @Nullable Peer source;
  private boolean isFilterSent;

  /** Identifies the newest request; only its completion starts the next one. */
  private long requestNumber;

  private boolean isWaitingForResponse;
  private boolean isPacing;
  private long requestNanos;
  private int timeoutCount;

  LogFollower(ReplicaContext context, BooleanSupplier isImporting) {
    environment = context.environment();
    loop = context.loop();
    transport = context.transport();
    leaderTracker = context.leaderTracker();
    self = context.self();
    writer = context.writer();
    applier = context.storage().applier;
    this.isImporting = isImporting;
  }

  /** Abandons a slow source, and resumes fetching after a failure or backpressure. */
  void tick() {
    long timeoutNanos = RESPONSE_TIMEOUT.toNanos() << Math.min(timeoutCount, 4);
    if (isWaitingForResponse && loop.getNanoTime() - requestNanos > timeoutNanos) {
      timeoutCount++;
      isWaitingForResponse = false;
      avoidSource();
    }
    fetch();
  }

  private void fetch() {
    if (isWaitingForResponse || isPacing || writer.isFull()) {
      return;
    }
    AppliedState state = applier.getState();
    Peer chosen = chooseSource(state.cluster());
    if (chosen == null) {
      return;
    }
    if (filter != state.coverage().stored()) {
      filter = state.coverage().stored();
      filterVersion = state.position();
      isFilterSent = false;
    }
    boolean includesFilter = !isFilterSent || !chosen.equals(source);
    source = chosen;
    isFilterSent = true;
    isWaitingForResponse = true;
    requestNanos = loop.getNanoTime();
    long number = ++requestNumber;
    long leaderPosition = leaderTracker.getCommittedPosition();
    LogFetch request =
        new LogFetch(
            self.nodeId(),
            state.position(),
            state.hash(),
            filterVersion,
            includesFilter ? filter.getSpans() : null);
    Futures.onCompletion(
        transport.call(chosen, LogFetch.METHOD, request, CALL_TIMEOUT),
        loop,
        response -> handleResponse(number, request, leaderPosition, response),
        _ -> {
          if (number == requestNumber) {
            isWaitingForResponse = false;
            avoidSource();
          }
        });
  }

  private void handleResponse(
      long number, LogFetch request, long leaderPosition, LogFetch.Response response) {
    boolean isNewest = number == requestNumber;
    if (isNewest) {
      isWaitingForResponse = false;
      timeoutCount = 0;
    }
    if (request.afterPosition() != applier.getState().position()) {
      fetch();
      return;
    }
    switch (response) {
      case LogFetch.Advance advance -> {
        boolean changesRanges = !(advance instanceof LogFetch.Batch batch) || batch.changesRanges();
        if (changesRanges && isImporting.getAsBoolean()) {
          // The import could land after its span is dropped. The next tick fetches the batch again.
          return;
        }
        isWaitingForResponse = false;
        writer.apply(advance);
        pace();
      }
      case LogFetch.Idle _ -> {
        // A node that was removed gets no heartbeats, and must learn of that from another voter.
        if (isNewest && (leaderTracker.isCutOff() || leaderPosition > request.afterPosition())) {
          avoidSource();
        }
      }
      case LogFetch.FilterRequired _ -> isFilterSent = false;
      case LogFetch.Diverged(long expectedHash) -> {
        environment.halt(
            new IllegalStateException(
                "the log has hash %016x at position %d, but this node applied hash %016x"
                    .formatted(expectedHash, request.afterPosition(), request.afterHash())));
        return;
      }
    }
    fetch();
  }

  private void pace() {
    Duration delay =
        Pacing.getDelay(applier.getState().cluster(), loop.getNanoTime() - requestNanos);
    if (delay.isPositive() && !isPacing) {
      isPacing = true;
      loop.schedule(
          delay,
          () -> {
            isPacing = false;
            fetch();
          });
    }
  }

  private void avoidSource() {
    if (source != null) {
      failureNanosByNode.put(source.nodeId(), loop.getNanoTime());
    }
  }

  /** Returns the first usable source in order of preference, or else the one that failed first. */
  private @Nullable Peer chooseSource(ClusterState cluster) {
    long nowNanos = loop.getNanoTime();
    failureNanosByNode.values().removeIf(nanos -> nowNanos - nanos > AVOIDANCE_DURATION.toNanos());
    List<Peer> candidates = listSources(cluster);
    return candidates.stream()
        .min(
            Comparator.comparing(
                peer -> failureNanosByNode.get(peer.nodeId()),
                Comparator.<Long>nullsFirst(Comparator.naturalOrder())))
        .orElse(null);
  }

  private List<Peer> listSources(ClusterState cluster) {
    Peer leader = leaderTracker.getLeader();
    List<Peer> sources = new ArrayList<>();
    for (long nodeId : cluster.getLogVoters()) {
      NodeInfo voter = cluster.findNode(nodeId);
      if (voter != null
          && nodeId != self.nodeId()
          && (leader == null || nodeId != leader.nodeId())
          && !leaderTracker.isSuspected(nodeId)) {
        sources.add(voter.peer());
      }
    }
    Collections.rotate(sources, Long.hashCode(self.nodeId()));
    if (leader != null) {
      sources.add(Pacing.isSmall(cluster) ? 0 : sources.size(), leader);
    }
    if (cluster.getLogVoters().contains(self.nodeId())) {
      sources.addFirst(self);
    }
    List<NodeInfo> nodes = cluster.getNodes();
    if (leaderTracker.isCutOff() && !nodes.isEmpty()) {
      // All voters that this node knows may have been replaced.
      sources.add(nodes.get(environment.getRandom().nextInt(nodes.size())).peer());
    }
    return sources;
  }
}
