package org.nunatak.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.ClusterMetadata;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.NodeStatistics;
import org.nunatak.protocol.NodeStatistics.RangeStatistics;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.Span;
import org.nunatak.rpc.Peer;
import org.nunatak.storage.key.Key;

/**
 * A cluster without protocols: it carries out actions after a delay and reports exact statistics.
 */
final class ModelCluster implements ClusterObservation {
  private static final Duration TICK = Duration.ofMillis(100);
  private static final Duration COPY_DURATION = Duration.ofMillis(500);
  private static final int TICKS_PER_REPORT = 10;
  private static final int SAMPLE_COUNT = 16;

  final Balancer balancer;
  final Map<Keyspace, NavigableMap<Key, Long>> bytesByKey = new EnumMap<>(Keyspace.class);
  final Map<Keyspace, NavigableMap<Key, Double>> workByKey = new EnumMap<>(Keyspace.class);
  final Map<Long, Long> usableDiskBytesByNode = new HashMap<>();
  long actionCount;
  long copiedBytes;

  private final Random random = new Random(1);
  private final Map<Long, Long> failureNanosByNode = new HashMap<>();
  private final Map<Long, NodeStatistics> statisticsByNode = new HashMap<>();
  private final Map<Span, Long> copyStartNanosBySpan = new HashMap<>();
  private ClusterState state;
  private long position;
  private long tickCount;
  private long lastNodeId = 1;

  /** Creates a cluster of one node, with ID 1 in zone {@code zone0}, and adds the others. */
  ModelCluster(ClusterSettings settings, int nodeCount, int zoneCount) {
    balancer = new Balancer(settings);
    List<Range> ranges = new ArrayList<>();
    for (Keyspace keyspace : Keyspace.values()) {
      bytesByKey.put(keyspace, new TreeMap<>());
      workByKey.put(keyspace, new TreeMap<>());
      long step = keyspace == Keyspace.LEXICON ? 64 : 1;
      for (int index = 0; index < 4; index++) {
        ranges.add(
            Range.of(
                Span.of(
                    keyspace,
                    createKey(index * step),
                    index == 3 ? Key.MAX : createKey((index + 1) * step)),
                0,
                List.of(1L)));
      }
    }
    state =
        ClusterState.of(
            new ClusterMetadata(
                settings.replicationFactor(),
                List.of(createNode(1, "zone0")),
                List.of(1L),
                ranges,
                List.of(),
                0,
                0,
                List.of(),
                List.of(),
                0,
                List.of(),
                List.of(),
                0,
                List.of(),
                List.of(),
                null));
    for (int index = 1; index < nodeCount; index++) {
      addNode("zone" + index % zoneCount);
    }
  }

  static Key createKey(long first) {
    return new Key(first, 0, 0, 0);
  }

  void addNode(String zone) {
    applyRecord(new LogRecord.PutNode(createNode(++lastNodeId, zone)));
  }

  void setNodeState(long nodeId, NodeInfo.State nodeState) {
    applyRecord(new LogRecord.PutNode(state.findNode(nodeId).withState(nodeState)));
  }

  void failNode(long nodeId) {
    failureNanosByNode.put(nodeId, getNanoTime());
  }

  void restoreNode(long nodeId) {
    failureNanosByNode.remove(nodeId);
  }

  /** Applies {@code record} and returns its position. */
  long applyRecord(LogRecord record) {
    state = state.apply(record, ++position);
    return position;
  }

  void runFor(Duration duration) {
    for (long count = duration.dividedBy(TICK); count > 0; count--) {
      if (tickCount++ % TICKS_PER_REPORT == 0) {
        reportStatistics();
      }
      advanceMoves();
      List<PlacementAction> actions = balancer.planActions(this);
      actionCount += actions.size();
      actions.forEach(this::applyAction);
      applyRecord(new LogRecord.SetLogVoters(balancer.chooseLogVoters(this)));
    }
  }

  List<Range> getRanges() {
    return state.getRangeMap().getRanges();
  }

  /** Returns the number of distinct voter sets. */
  long countGroups() {
    return getRanges().stream().map(Range::voters).distinct().count();
  }

  /** Returns the number of runs of adjacent ranges with equal voters. */
  long countRuns(Keyspace keyspace) {
    List<Range> ranges = state.getRangeMap().getRanges(keyspace);
    return 1
        + IntStream.range(1, ranges.size())
            .filter(index -> !ranges.get(index).voters().equals(ranges.get(index - 1).voters()))
            .count();
  }

  /** Returns each node's share of the stored bytes, relative to the mean. */
  DoubleSummaryStatistics getRelativeBytes() {
    return summarizeNodes(range -> (double) sumBytes(range.span()));
  }

  /** Returns each node's share of the read work, relative to the mean. */
  DoubleSummaryStatistics getRelativeWork() {
    return summarizeNodes(this::getWorkPerReplica);
  }

  @Override
  public ClusterState getState() {
    return state;
  }

  @Override
  public long getLeaderId() {
    return state.getLogVoters().stream().filter(this::isReachable).findFirst().orElseThrow();
  }

  @Override
  public long getNanoTime() {
    return tickCount * TICK.toNanos();
  }

  @Override
  public Duration getSilenceDuration(long nodeId) {
    return Duration.ofNanos(getNanoTime() - failureNanosByNode.getOrDefault(nodeId, getNanoTime()));
  }

  @Override
  public boolean isReachable(long nodeId) {
    return !failureNanosByNode.containsKey(nodeId);
  }

  @Override
  public @Nullable NodeStatistics getStatistics(long nodeId) {
    return statisticsByNode.get(nodeId);
  }

  private DoubleSummaryStatistics summarizeNodes(Function<Range, Double> measure) {
    Map<Long, Double> totals = new HashMap<>();
    state.getNodes().forEach(node -> totals.put(node.getNodeId(), 0.0));
    totals.keySet().removeAll(state.getDedicatedNodes());
    for (Range range : getRanges()) {
      double value = measure.apply(range);
      range.getFilledReplicas().forEach(nodeId -> totals.merge(nodeId, value, Double::sum));
    }
    double mean = totals.values().stream().mapToDouble(total -> total).average().orElseThrow();
    return totals.values().stream().mapToDouble(total -> total / mean).summaryStatistics();
  }

  void applyAction(PlacementAction action) {
    switch (action) {
      case PlacementAction.RemoveNode(long nodeId) -> applyRecord(new LogRecord.RemoveNode(nodeId));
      case PlacementAction.Merge(Span span) -> {
        List<Range> parts = state.getRangeMap().findRanges(span);
        assertThat(parts)
            .allMatch(part -> part.isSettled() && part.voters().equals(parts.getFirst().voters()));
        applyRecord(new LogRecord.ReplaceRanges(List.of(parts.getFirst().withSpan(span))));
      }
      case PlacementAction.Split(Span span, List<Key> keys) -> {
        Range range = findExactRange(span);
        List<Range> parts = new ArrayList<>();
        Key start = span.getStart();
        for (Key end : Stream.concat(keys.stream(), Stream.of(span.getEnd())).toList()) {
          assertThat(end).isGreaterThan(start);
          parts.add(range.withSpan(Span.of(span.keyspace(), start, end)));
          start = end;
        }
        applyRecord(new LogRecord.ReplaceRanges(parts));
      }
      case PlacementAction.Relocate(Span span, List<Long> voters, List<Long> nonVoters) -> {
        Range range = findExactRange(span);
        List<Long> targets = Stream.concat(voters.stream(), nonVoters.stream()).toList();
        assertThat(targets).doesNotHaveDuplicates();
        assertThat(voters.size()).isGreaterThanOrEqualTo(range.voters().size());
        List<Long> learners =
            targets.stream().filter(nodeId -> !range.getFilledReplicas().contains(nodeId)).toList();
        copiedBytes += learners.size() * sumBytes(span);
        copyStartNanosBySpan.put(span, getNanoTime());
        applyRecord(
            new LogRecord.ReplaceRanges(
                List.of(
                    new Range(
                        span, 0, range.voters(), range.nonVoters(), learners, voters, nonVoters))));
      }
    }
  }

  private Range findExactRange(Span span) {
    Range range = state.getRangeMap().findRange(span.keyspace(), span.getStart());
    assertThat(range.span()).isEqualTo(span);
    return range;
  }

  private void advanceMoves() {
    List<Range> settled =
        getRanges().stream()
            .filter(range ->
                !range.isSettled() && range.learners().stream().allMatch(this::isReachable))
            .filter(range ->
                getNanoTime() - copyStartNanosBySpan.get(range.span()) >= COPY_DURATION.toNanos())
            .map(range ->
                new Range(
                    range.span(),
                    0,
                    range.targetVoters(),
                    range.targetNonVoters(),
                    List.of(),
                    range.targetVoters(),
                    range.targetNonVoters()))
            .toList();
    if (!settled.isEmpty()) {
      applyRecord(new LogRecord.ReplaceRanges(settled));
    }
  }

  private void reportStatistics() {
    Map<Long, List<RangeStatistics>> reportsByNode = new HashMap<>();
    for (Range range : getRanges()) {
      Span span = range.span();
      long byteCount = sumBytes(span);
      List<Key> storedKeys = List.copyOf(selectKeys(bytesByKey, span).keySet());
      Key middleKey = storedKeys.size() < 2 ? null : storedKeys.get(storedKeys.size() / 2);
      double work = getWorkPerReplica(range);
      List<Key> samples = sampleReads(span);
      for (long nodeId : range.getFilledReplicas()) {
        double noisyWork = work * random.nextDouble(0.7, 1.3);
        reportsByNode
            .computeIfAbsent(nodeId, _ -> new ArrayList<>())
            .add(new RangeStatistics(span, byteCount, 0, middleKey, noisyWork, samples));
      }
    }
    for (NodeInfo node : state.getNodes()) {
      statisticsByNode.put(
          node.getNodeId(),
          new NodeStatistics(
              node.getNodeId(),
              usableDiskBytesByNode.getOrDefault(node.getNodeId(), 1L << 42),
              0,
              reportsByNode.getOrDefault(node.getNodeId(), List.of()),
              Map.of(),
              0,
              0));
    }
  }

  private List<Key> sampleReads(Span span) {
    double totalWork = sumWork(span);
    List<Key> samples = new ArrayList<>();
    double cumulativeWork = 0;
    for (Map.Entry<Key, Double> entry : selectKeys(workByKey, span).entrySet()) {
      cumulativeWork += entry.getValue();
      while ((samples.size() + 0.5) * totalWork / SAMPLE_COUNT < cumulativeWork) {
        samples.add(entry.getKey());
      }
    }
    return samples;
  }

  private double getWorkPerReplica(Range range) {
    return sumWork(range.span()) / range.getFilledReplicas().size();
  }

  private double sumWork(Span span) {
    return selectKeys(workByKey, span).values().stream().mapToDouble(work -> work).sum();
  }

  private long sumBytes(Span span) {
    return selectKeys(bytesByKey, span).values().stream().mapToLong(bytes -> bytes).sum();
  }

  private static <T> Map<Key, T> selectKeys(Map<Keyspace, NavigableMap<Key, T>> values, Span span) {
    return values.get(span.keyspace()).subMap(span.getStart(), span.getEnd());
  }

  private static NodeInfo createNode(long nodeId, String zone) {
    return new NodeInfo(new Peer(nodeId, "node" + nodeId, 1), zone, "", NodeInfo.State.ACTIVE);
  }
}
