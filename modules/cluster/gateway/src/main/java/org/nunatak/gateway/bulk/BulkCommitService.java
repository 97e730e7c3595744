package org.nunatak.gateway.bulk;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.nunatak.gateway.commit.Committer;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.gateway.dictionary.TermResolver;
import org.nunatak.gateway.read.QuadPages;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.KeySample;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.OpenLoad;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.RetryPolicy;
import org.nunatak.protocol.Span;
import org.nunatak.replica.LocalRead;
import org.nunatak.replica.ReplicaMethods;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.staging.StagedSegments;

/** The {@link BulkCommits} of a node. */
public final class BulkCommitService implements BulkCommits {
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(10);

  private final GatewayContext context;
  private final StagingClient staging;
  private final LoadRequests requests;
  private final Committer committer;

  public BulkCommitService(
      GatewayContext context,
      RangeReader reader,
      QuadPages quadPages,
      Committer committer,
      TermResolver terms) {
    this.context = context;
    this.committer = committer;
    staging = new StagingClient(context);
    requests = new LoadRequests(context, reader, quadPages, committer, staging, terms);
  }

  @Override
  public BulkCommit beginLoad(List<KeySample> samples, Duration outageTimeout) {
    BulkCommit commit = new BulkCommit(context, requests, committer);
    commit.beginLoad(samples, outageTimeout);
    return commit;
  }

  @Override
  public BulkCommit resumeLoad(long loadId) {
    BulkCommit commit = new BulkCommit(context, requests, committer);
    commit.resumeLoad(loadId);
    return commit;
  }

  BulkCommit resumeHeldLoad(long loadId, Function<Publication, CompletableFuture<Long>> publisher) {
    BulkCommit commit = new BulkCommit(context, requests, committer);
    commit.resumeHeldLoad(loadId, publisher);
    return commit;
  }

  @Override
  public CompletableFuture<List<OpenLoad>> listHeldLoads(long snapshot) {
    CompletableFuture<Void> applied = context.replica().waitForApplied(snapshot);
    return Futures.waitAtMost(context.loop(), applied, CATCH_UP_TIMEOUT)
        .thenApply(_ -> {
          if (!applied.isDone()) {
            throw new StoreException(
                StoreException.Code.UNAVAILABLE, "the node is behind the cluster");
          }
          return context.getState().listHeldLoads();
        });
  }

  @Override
  public HeldLoad getHeldLoad(OpenLoad load) {
    return new HeldLoad(context, this, requests, load.loadId(), requireNonNull(load.hold()));
  }

  @Override
  public CompletableFuture<OptionalLong> findPublication(long loadId, long snapshot) {
    return requests.findPublication(loadId, snapshot);
  }

  @Override
  public LocalRead openPreviewRead(LocalRead read, long loadId) {
    return context.replica().openPreview(read, loadId);
  }

  @Override
  public CompletableFuture<Void> awaitDurability(long loadId, long position) {
    return requests.awaitDurability(loadId, position);
  }

  @Override
  public CompletableFuture<Void> reserveGraphs(long loadId, long[] graphIds) {
    return requests.reserveGraphs(loadId, graphIds);
  }

  @Override
  public List<NodeInfo> findRequiredNodesWithoutDiskSpace() {
    Set<Long> lowSpaceIds = Set.copyOf(context.peers().getLowDiskSpaceNodeIds());
    if (lowSpaceIds.isEmpty()) {
      return List.of();
    }
    LongPredicate isUsable =
        nodeId -> !lowSpaceIds.contains(nodeId) && !context.leaderTracker().isSuspected(nodeId);
    Set<Long> requiredIds =
        Stream.concat(
                Stream.of(context.getState().getLogVoters()),
                context.getState().getRangeMap().getRanges().stream().map(Range::voters))
            .filter(voters -> 2 * voters.stream().filter(isUsable::test).count() <= voters.size())
            .flatMap(List::stream)
            .filter(lowSpaceIds::contains)
            .collect(Collectors.toSet());
    return context.getState().getNodes().stream()
        .filter(node -> requiredIds.contains(node.getNodeId()))
        .toList();
  }

  @Override
  public CompletableFuture<Void> awaitRanges(long loadId) {
    return context
        .retrier()
        .retryAsync(RetryPolicy.BULK, () -> requests.prepareRanges(loadId, List.of()));
  }

  @Override
  public CompletableFuture<Receipt> stageSegment(long loadId, Span span, byte[] data) {
    long segmentId = context.environment().getRandom().nextLong(Long.MAX_VALUE);
    return stageSegment(loadId, segmentId, StagedSegments.NO_RUN_ID, span, data);
  }

  @Override
  public void discardRun(long loadId, long runId) {
    for (NodeInfo node : context.getState().getNodes()) {
      context
          .transport()
          .send(node.peer(), ReplicaMethods.DISCARD_RUN, new ReplicaMethods.RunName(loadId, runId));
    }
  }

  @Override
  public CompletableFuture<Receipt> stageSegment(
      long loadId, long segmentId, long runId, Span span, byte[] data) {
    ReplicaMethods.Segment segment =
        new ReplicaMethods.Segment(loadId, segmentId, span.keyspace().getOrder(), data, runId);
    Set<Long> storingNodeIds = new ConcurrentSkipListSet<>();
    return context
        .retrier()
        .retryAsync(RetryPolicy.BULK, () -> stageOnReplicas(segment, span, storingNodeIds));
  }

  /** Sends {@code segment} to the replicas that are not yet in {@code storingNodeIds}. */
  private CompletableFuture<Receipt> stageOnReplicas(
      ReplicaMethods.Segment segment, Span span, Set<Long> storingNodeIds) {
    NavigableMap<Long, StoreException> refusalsByNode = new ConcurrentSkipListMap<>();
    List<Range> ranges = context.getState().getRangeMap().findRanges(span);
    return Futures.collect(
            ranges.stream()
                .flatMap(range -> range.getReplicas().stream())
                .distinct()
                .filter(nodeId -> !storingNodeIds.contains(nodeId))
                .map(nodeId ->
                    staging
                        .stageSegment(
                            nodeId, segment, refusal -> refusalsByNode.put(nodeId, refusal))
                        .thenApply(isStored -> isStored && storingNodeIds.add(nodeId)))
                .toList())
        .thenApply(_ -> {
          if (!ranges.stream().allMatch(range -> range.hasMajority(storingNodeIds::contains))) {
            if (!ranges.stream()
                .allMatch(
                    range -> range.hasMajority(nodeId -> !refusalsByNode.containsKey(nodeId)))) {
              throw refusalsByNode.sequencedValues().getFirst();
            }
            throw new StoreException(
                StoreException.Code.UNAVAILABLE,
                "a majority of the replicas of a %s range is unreachable"
                    .formatted(span.keyspace()));
          }
          return new Receipt(segment.segmentId(), span, List.copyOf(storingNodeIds));
        });
  }
}
