package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.storage.key.Key;
import org.nunatak.term.InlineIntegers;
import org.nunatak.term.TermBatch;

/** A minority fails without regard to zones, so that some ranges lose their majority. */
final class MinorityFailureTest {
  private static final int COMMIT_COUNT = 400;

  @ParameterizedTest
  @CsvSource({"5, true", "5, false", "7, true", "7, false"})
  void commitsWhoseMajoritiesSurviveTakeLessThanASecond(int nodeCount, boolean includesLeader) {
    CommitTraffic setup = new CommitTraffic(1, nodeCount);
    RunContext context = setup.getContext();
    Member leader = setup.findLeader();
    ClusterState state = leader.getSession().getNode().getGateway().getClusterState();
    List<long[]> quads =
        Stream.generate(() ->
                LongStream.concat(
                        context.getRandom().longs(3, 0, 1 << 20).map(InlineIntegers::createId),
                        LongStream.of(0))
                    .toArray())
            .limit(COMMIT_COUNT)
            .toList();
    Set<Long> failedIds =
        Sets.combinations(
                ImmutableSet.copyOf(Lists.transform(state.getNodes(), NodeInfo::getNodeId)),
                nodeCount / 2)
            .stream()
            .filter(nodeIds -> nodeIds.contains(leader.getNodeId()) == includesLeader)
            .filter(nodeIds ->
                2 * state.getLogVoters().stream().filter(nodeIds::contains).count()
                    < state.getLogVoters().size())
            .filter(nodeIds ->
                quads.stream().map(quad -> hasMajorities(state, quad, nodeIds)).distinct().count()
                    == 2)
            .findFirst()
            .orElseThrow();
    failedIds.forEach(nodeId -> context.cluster().findMember(nodeId).getMachine().crash());

    List<CompletableFuture<Long>> latencyNanos = new ArrayList<>();
    for (long[] quad : quads) {
      Transaction transaction =
          new Transaction(null, "", 0, quad, new long[0], TermBatch.fromNodes(List.of()));
      long startNanos = context.getNanoTime();
      CompletableFuture<Long> commit =
          context
              .cluster()
              .pickSession()
              .call("commit", gateway -> gateway.commit(transaction, Duration.ofSeconds(10)));
      if (hasMajorities(state, quad, failedIds)) {
        latencyNanos.add(commit.thenApply(_ -> context.getNanoTime() - startNanos));
      }
      context.simulation().runFor(Duration.ofMillis(5));
    }
    context.simulation().runFor(Duration.ofSeconds(1));

    assertThat(latencyNanos)
        .hasSizeBetween(1, COMMIT_COUNT - 1)
        .allMatch(CompletableFuture::isDone);
    Duration longest =
        Duration.ofNanos(
            Collections.max(latencyNanos.stream().map(CompletableFuture::join).toList()));
    System.out.printf(
        "%d of %d commits have majorities; longest: %d ms%n",
        latencyNanos.size(), COMMIT_COUNT, longest.toMillis());
    assertThat(longest).isLessThan(Duration.ofSeconds(1));
  }

  private static boolean hasMajorities(ClusterState state, long[] quad, Set<Long> failedIds) {
    List<Keyspace> keyspaces = List.of(Keyspace.SPO, Keyspace.POS, Keyspace.OSP);
    return IntStream.range(0, 3)
        .mapToObj(index ->
            state
                .getRangeMap()
                .findRange(
                    keyspaces.get(index),
                    new Key(quad[index], quad[(index + 1) % 3], quad[(index + 2) % 3], 0)))
        .allMatch(range -> range.hasMajority(nodeId -> !failedIds.contains(nodeId)));
  }
}
