package org.nunatak.replica;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.nunatak.protocol.Heartbeat;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.NodeStatistics;
import org.nunatak.protocol.RangeMap;
import org.nunatak.protocol.Span;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.DamagedReplicaException;
import org.nunatak.runtime.DiskAccount;
import org.nunatak.runtime.DiskSpaceMonitor;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.read.StoreView;

/** Sends the size and read load of the local replicas to the leader. */
final class StatisticsReporter {
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  /** The leader limits writes by the reported space, of which they can take much in a second. */
  private static final Duration LOW_SPACE_INTERVAL = Duration.ofMillis(100);

  private static final int SAMPLES_PER_RANGE = 16;

  private final ReplicaContext context;
  private final ReadSampler sampler;
  private final DiskAccount diskAccount;
  private final LongSupplier reclaimableBytes;
  private List<NodeStatistics.RangeStatistics> lastRanges = List.of();
  private Map<Long, Long> lastRetainedBytesBySnapshot = Map.of();
  private long lastReportNanos;
  private Duration interval = INTERVAL;

  StatisticsReporter(
      ReplicaContext context,
      ReadSampler sampler,
      DiskAccount diskAccount,
      LongSupplier reclaimableBytes) {
    this.diskAccount = diskAccount;
    this.reclaimableBytes = reclaimableBytes;
    this.context = context;
    this.sampler = sampler;
    lastReportNanos = context.loop().getNanoTime();
    // After a restart on a full disk, the leader must not admit writes for a whole INTERVAL.
    if (!context.getState().cluster().getNodes().isEmpty()) {
      measureDiskSpace();
    }
  }

  void scheduleReport() {
    context
        .loop()
        .schedule(
            interval,
            () ->
                context
                    .environment()
                    .getIoExecutor()
                    .execute(() -> {
                      sendReport();
                      scheduleReport();
                    }));
  }

  private void sendReport() {
    long nowNanos = context.loop().getNanoTime();
    double elapsedSeconds = Math.max(nowNanos - lastReportNanos, interval.toNanos()) / 1e9;
    lastReportNanos = nowNanos;
    List<ReadSampler.Sample> samples = sampler.drainSamples();
    Peer leader = context.leaderTracker().getLeader();
    if (leader == null || context.getState().cluster().getNodes().isEmpty()) {
      sampleDiskSpace();
      return;
    }
    measureRanges(samples, elapsedSeconds);
    context
        .transport()
        .send(
            leader,
            LeaderMethods.REPORT_STATISTICS,
            new NodeStatistics(
                context.self().nodeId(),
                measureDiskSpace(),
                /* stolenCpuFraction= */ 0,
                lastRanges,
                lastRetainedBytesBySnapshot,
                context.leaderTracker().getPeerHealth().getOwnDelay().toNanos(),
                context.environment().getRemainingWarmUp()));
  }

  private void measureRanges(List<ReadSampler.Sample> samples, double elapsedSeconds) {
    ReplicaContext.ConsistentView opened = context.openView();
    try (StoreView view = opened.view()) {
      RangeMap rangeMap = opened.state().cluster().getRangeMap();
      Map<Integer, List<ReadSampler.Sample>> samplesByRange =
          samples.stream()
              .collect(
                  Collectors.groupingBy(
                      sample -> rangeMap.findIndex(sample.keyspace(), sample.key())));
      List<NodeStatistics.RangeStatistics> ranges = new ArrayList<>();
      for (int index = 0; index < rangeMap.getRanges().size(); index++) {
        Span span = rangeMap.getRanges().get(index).span();
        if (opened.state().coverage().served().contains(span)) {
          ranges.add(
              measureRange(
                  view, span, samplesByRange.getOrDefault(index, List.of()), elapsedSeconds));
        }
      }
      lastRetainedBytesBySnapshot = view.getRetainedBytesBySnapshot();
      lastRanges = ranges;
    } catch (DamagedReplicaException _) {
      // The damage is recorded. Until its repair begins, only the disk space is up to date.
    }
  }

  /** Reservations do not count, because their writers leave more than the monitor's floor. */
  private void sampleDiskSpace() {
    long pendingBytes = context.storage().estimatePendingBytes();
    context
        .environment()
        .getDiskSpaceMonitor()
        .addSample(context.environment().getDisk().getUsableBytes() - pendingBytes);
  }

  /** Returns the space to report, and adapts the report and checkpoint intervals to it. */
  private long measureDiskSpace() {
    sampleDiskSpace();
    DiskSpaceMonitor monitor = context.environment().getDiskSpaceMonitor();
    long usableBytes =
        monitor.isFull() || !monitor.hasSpareBytes(0)
            ? 0
            : Math.max(0, diskAccount.getAvailableBytes() + reclaimableBytes.getAsLong());
    interval = usableBytes < Heartbeat.RESERVED_DISK_BYTES ? LOW_SPACE_INTERVAL : INTERVAL;
    context.writer().limitWalSize(usableBytes);
    return usableBytes;
  }

  private NodeStatistics.RangeStatistics measureRange(
      StoreView view, Span span, List<ReadSampler.Sample> samples, double elapsedSeconds) {
    if (span.isLexicon()) {
      int[] shards = span.getShards().toArray();
      long byteCount =
          Arrays.stream(shards).mapToLong(context.storage().lexicon::getByteCount).sum();
      Key middleKey = shards.length > 1 ? Span.getShardKey(shards[shards.length / 2]) : null;
      return new NodeStatistics.RangeStatistics(span, byteCount, 0, middleKey, 0, List.of());
    }
    IndexOrder order = span.keyspace().getOrder();
    List<Key> middleKeys = view.sampleKeys(order, span.interval(), 1);
    long totalWork = samples.stream().mapToLong(ReadSampler.Sample::work).sum();
    return new NodeStatistics.RangeStatistics(
        span,
        view.estimateByteCount(order, span.interval()),
        view.estimateRowCount(order, span.interval()),
        middleKeys.isEmpty() ? null : middleKeys.getFirst(),
        totalWork / elapsedSeconds / ReadSampler.SEEK_WORK,
        findQuantileKeys(samples, totalWork));
  }

  /** Returns keys at equal steps of the sampled work. */
  private static List<Key> findQuantileKeys(List<ReadSampler.Sample> samples, long totalWork) {
    List<Key> keys = new ArrayList<>();
    long cumulativeWork = 0;
    for (ReadSampler.Sample sample :
        samples.stream().sorted(Comparator.comparing(ReadSampler.Sample::key)).toList()) {
      cumulativeWork += sample.work();
      while ((keys.size() + 0.5) * totalWork / SAMPLES_PER_RANGE < cumulativeWork) {
        keys.add(sample.key());
      }
    }
    return keys;
  }
}
