package org.nunatak.sequencer.time;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.nunatak.protocol.ClockSettings.MonotonicClock;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.EventLoop;

/** The leader's estimates of the log voters' clocks. Confined to the log's event loop. */
public final class VoterClocks {
  /**
   * Announces the cluster's time, or {@link #UNKNOWN_TIME}, and returns the node's clocks. Times
   * are in milliseconds since the epoch.
   */
  private static final RpcMethod<Long, Reading> READ_CLOCKS =
      RpcMethod.ofControl("log.readClocks", Long.class, Reading.class);

  private static final long UNKNOWN_TIME = Long.MIN_VALUE;

  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(250);

  /** Also limits the extrapolation of a sample, in case the leader's monotonic clock jumps. */
  private static final Duration SAMPLE_TIMEOUT = Duration.ofSeconds(1);

  /** A slower sample says too little about the voter's monotonic clock. */
  private static final Duration MAXIMUM_ROUND_TRIP = Duration.ofMillis(400);

  record Reading(long epochMillis, MonotonicReading monotonic) {}

  record MonotonicReading(long clockId, long nanos) {}

  /** A voter's clocks showed {@code reading} between the two local times. */
  private record Sample(Reading reading, long requestNanos, long responseNanos) {}

  private final EventLoop loop;
  private final Transport transport;
  private final long localNodeId;
  private final LongSupplier localClock;
  private final long monotonicClockId;
  private final Map<Long, Sample> samplesByNodeId = new HashMap<>();
  private long lastRequestNanos;
  private int voterCount;
  private boolean hasSampledMajority;

  public VoterClocks(
      EventLoop loop,
      Transport transport,
      long localNodeId,
      LongSupplier localClock,
      long monotonicClockId) {
    this.loop = loop;
    this.transport = transport;
    this.localNodeId = localNodeId;
    this.localClock = localClock;
    this.monotonicClockId = monotonicClockId;
  }

  /** Returns whether the clocks of a majority of the voters have been read in this leadership. */
  public boolean hasSampledMajority() {
    return hasSampledMajority;
  }

  /** Answers the leader's requests, and passes the times that it announces to {@code reference}. */
  public static void registerHandler(
      EventLoop loop,
      Transport transport,
      LongSupplier localClock,
      long monotonicClockId,
      ClockReference reference) {
    Function<Long, CompletableFuture<Reading>> handler =
        clusterMillis -> {
          if (clusterMillis != UNKNOWN_TIME) {
            reference.acceptAnnouncement(clusterMillis);
          }
          return CompletableFuture.completedFuture(
              new Reading(
                  localClock.getAsLong(),
                  new MonotonicReading(monotonicClockId, loop.getNanoTime())));
        };
    transport.register(READ_CLOCKS, Runnable::run, handler);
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
            .call(voter, READ_CLOCKS, clusterMillis, SAMPLE_TIMEOUT)
            .whenCompleteAsync(
                (reading, failure) -> {
                  if (failure == null) {
                    samplesByNodeId.put(
                        voter.nodeId(), new Sample(reading, requestNanos, loop.getNanoTime()));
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

  long readLocalMillis() {
    return localClock.getAsLong();
  }

  long readMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime());
  }

  /** Returns the local and the sampled monotonic clocks. Each offset is the local one minus it. */
  List<MonotonicClock> estimateMonotonicClocks() {
    List<MonotonicClock> clocks = new ArrayList<>();
    clocks.add(new MonotonicClock(localNodeId, monotonicClockId, 0));
    samplesByNodeId.forEach((nodeId, sample) -> {
      MonotonicReading monotonic = sample.reading().monotonic();
      long roundTripNanos = sample.responseNanos() - sample.requestNanos();
      if (roundTripNanos <= MAXIMUM_ROUND_TRIP.toNanos()) {
        long offsetNanos = sample.requestNanos() + roundTripNanos / 2 - monotonic.nanos();
        clocks.add(
            new MonotonicClock(
                nodeId, monotonic.clockId(), TimeUnit.NANOSECONDS.toMillis(offsetNanos)));
      }
    });
    return clocks;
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

  /** Returns whether the limit of the extrapolation may hold back the median of the estimates. */
  boolean areMostSamplesOutdated() {
    long nowNanos = loop.getNanoTime();
    int outdatedCount = 0;
    for (Sample sample : samplesByNodeId.values()) {
      outdatedCount += nowNanos - sample.requestNanos() > SAMPLE_TIMEOUT.toNanos() ? 1 : 0;
    }
    return 2 * outdatedCount > samplesByNodeId.size();
  }

  private static long extrapolateTime(Sample sample, long elapsedNanos) {
    return sample.reading().epochMillis()
        + TimeUnit.NANOSECONDS.toMillis(Math.min(elapsedNanos, SAMPLE_TIMEOUT.toNanos()));
  }

  /** Returns whether the local clock and {@code sampleCount} others are those of most voters. */
  private boolean isMajority(int sampleCount) {
    return 2 * (sampleCount + 1) > voterCount;
  }
}
