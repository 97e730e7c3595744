package org.nunatak.sequencer.time;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.EventLoop;

/** The leader's estimates of the log voters' wall clocks. Confined to the log's event loop. */
public final class VoterClocks {
  /**
   * Announces the cluster's time, or {@link #UNKNOWN_TIME}, and returns the node's wall-clock time.
   * Both are in milliseconds since the epoch.
   */
  private static final RpcMethod<Long, Long> READ_CLOCK =
      RpcMethod.ofControl("log.readClock", Long.class, Long.class);

  private static final long UNKNOWN_TIME = Long.MIN_VALUE;

  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(250);

  /** Also limits the extrapolation of a sample, in case the leader's monotonic clock jumps. */
  private static final Duration SAMPLE_TIMEOUT = Duration.ofSeconds(1);

  /** A voter's clock showed {@code epochMillis} between the two local times. */
  private record Sample(long epochMillis, long requestNanos, long responseNanos) {}

  private final EventLoop loop;
  private final Transport transport;
  private final long localNodeId;
  private final LongSupplier localClock;
  private final Map<Long, Sample> samplesByNodeId = new HashMap<>();
  private long lastRequestNanos;
  private int voterCount;
  private boolean hasSampledMajority;

  public VoterClocks(
      EventLoop loop, Transport transport, long localNodeId, LongSupplier localClock) {
    this.loop = loop;
    this.transport = transport;
    this.localNodeId = localNodeId;
    this.localClock = localClock;
  }

  /** Returns whether the clocks of a majority of the voters have been read in this leadership. */
  public boolean hasSampledMajority() {
    return hasSampledMajority;
  }

  /** Answers the leader's requests, and passes the times that it announces to {@code reference}. */
  public static void registerHandler(
      Transport transport, LongSupplier localClock, ClockReference reference) {
    transport.register(
        READ_CLOCK,
        Runnable::run,
        clusterMillis -> {
          if (clusterMillis != UNKNOWN_TIME) {
            reference.acceptAnnouncement(clusterMillis);
          }
          return CompletableFuture.completedFuture(localClock.getAsLong());
        });
  }

  /**
   * Reads the clocks of {@code voters} and tells them the time of {@code clock}, if that is due.
   */
  public void requestSamples(List<Peer> voters, ClusterClock clock) {
    long requestNanos = loop.getNanoTime();
    if (hasSampledMajority && requestNanos - lastRequestNanos < SAMPLE_INTERVAL.toNanos()) {
      return;
    }
    lastRequestNanos = requestNanos;
    voterCount = voters.size();
    List<Long> voterIds = voters.stream().map(Peer::nodeId).toList();
    // The samples of former voters stay until then, so that the local clock never decides alone.
    if (isMajority((int) voterIds.stream().filter(samplesByNodeId::containsKey).count())) {
      samplesByNodeId.keySet().retainAll(voterIds);
      hasSampledMajority = true;
    }
    long clusterMillis = hasSampledMajority ? clock.readTime().orElse(UNKNOWN_TIME) : UNKNOWN_TIME;
    for (Peer voter : voters) {
      if (voter.nodeId() != localNodeId) {
        transport
            .call(voter, READ_CLOCK, clusterMillis, SAMPLE_TIMEOUT)
            .whenCompleteAsync(
                (epochMillis, failure) -> {
                  if (failure == null) {
                    samplesByNodeId.put(
                        voter.nodeId(), new Sample(epochMillis, requestNanos, loop.getNanoTime()));
                    hasSampledMajority |= isMajority(samplesByNodeId.size());
                  } else if (isMajority(samplesByNodeId.size() - 1)) {
                    // The last samples stay, so that the local clock never decides alone.
                    samplesByNodeId.remove(voter.nodeId());
                  }
                },
                loop);
      }
    }
  }

  /**
   * Returns the current times of the local clock and of the sampled clocks, in ascending order. A
   * clock that agrees with the local one within its sample's round trip counts as equal to it.
   */
  public long[] estimateTimes() {
    long nowNanos = loop.getNanoTime();
    long localMillis = localClock.getAsLong();
    long[] times = new long[samplesByNodeId.size() + 1];
    int index = 0;
    for (Sample sample : samplesByNodeId.values()) {
      // The sample and the elapsed time are both rounded down, hence the 2 ms.
      times[index++] =
          Math.clamp(
              localMillis,
              extrapolateTime(sample, nowNanos - sample.responseNanos()),
              extrapolateTime(sample, nowNanos - sample.requestNanos()) + 2);
    }
    times[index] = localMillis;
    Arrays.sort(times);
    return times;
  }

  private static long extrapolateTime(Sample sample, long elapsedNanos) {
    return sample.epochMillis()
        + TimeUnit.NANOSECONDS.toMillis(Math.min(elapsedNanos, SAMPLE_TIMEOUT.toNanos()));
  }

  /** Returns whether the local clock and {@code sampleCount} others are those of most voters. */
  private boolean isMajority(int sampleCount) {
    return 2 * (sampleCount + 1) > voterCount;
  }
}
