package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.node.Node;
import org.nunatak.runtime.StoreException;
import org.nunatak.simulatedruntime.Simulation;

/** Only a request creates a cluster, and no combination of requests creates two. */
final class InitializationTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private Simulation simulation;
  private SimulatedCluster cluster;
  private Recovery recovery;
  private List<Member> members;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void emptyNodesWaitAndNameTheCommand(int seedCount) {
    startEmptyNodes(1, 3, seedCount);

    simulation.runFor(TIMEOUT);

    assertThat(cluster.listSessions()).isEmpty();
    assertThat(members)
        .allMatch(member ->
            cluster.getStartingNode(member).describeWait().contains("nunatak cluster init"));
  }

  @Test
  void aRepeatedRequestIsRefusedOnEveryNode() {
    startEmptyNodes(1, 4, 3);
    simulation.await(initializeCluster(members.getLast()));

    members.forEach(member -> checkRefusal(member, StoreException.Code.CONFLICT));

    assertThat(recovery.awaitSettled().nodes()).hasSize(4);
  }

  @Test
  void aRequestNeedsEveryListedNode() {
    startEmptyNodes(1, 3, 3);
    members.getLast().getMachine().crash();
    checkRefusal(members.getFirst(), StoreException.Code.UNAVAILABLE);

    cluster.startMember(members.getLast());
    simulation.await(initializeCluster(members.get(1)));

    assertThat(recovery.awaitSettled().nodes()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5})
  void exactlyOneOfConcurrentRequestsSucceeds(int seedCount) {
    for (long seed = 0; seed < 30; seed++) {
      startEmptyNodes(seed, 5, seedCount);
      List<CompletableFuture<Node>> requests = new ArrayList<>();
      for (Member member : members.subList((int) (seed % 4), 5)) {
        requests.add(cluster.getStartingNode(member).initializeClusterWithRetries());
        simulation.runFor(Duration.ofNanos(simulation.getRandom().nextLong(1 + seed * 50_000)));
      }

      simulation.runUntil(() -> requests.stream().allMatch(CompletableFuture::isDone), TIMEOUT);

      assertThat(requests)
          .as("seed %d", seed)
          .filteredOn(request -> !request.isCompletedExceptionally())
          .hasSize(1);
      simulation.runUntil(() -> cluster.listSessions().size() == 5, TIMEOUT);
    }
  }

  @Test
  void emptiedSeedsThatAreCutOffWaitForTheirCluster() {
    startEmptyNodes(1, 3, 1);
    Member seed = members.getFirst();
    simulation.await(initializeCluster(seed));
    recovery.awaitSettled();

    simulation.getNetwork().partition(List.of(seed.getMachine()));
    cluster.startWipedMember(seed);
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(seed.getSession()).isNull();

    simulation.getNetwork().heal();
    recovery.checkRecovery();
  }

  @Test
  void aCallFromAClusterWithoutALeaderPreventsARequest() {
    startEmptyNodes(1, 3, 2);
    simulation.await(initializeCluster(members.getFirst()));
    recovery.awaitSettled();
    List<Member> seeds = members.subList(0, 2);
    seeds.forEach(seed -> seed.getMachine().crash());
    simulation.runFor(Duration.ofSeconds(10));

    seeds.forEach(cluster::startWipedMember);
    simulation.runFor(Duration.ofSeconds(2));

    seeds.forEach(seed -> checkRefusal(seed, StoreException.Code.CONFLICT));
  }

  private void startEmptyNodes(long seed, int nodeCount, int seedCount) {
    RunContext context = RunContext.create(Scenario.createLarge(seed, nodeCount), _ -> {});
    Checkers checkers = Checkers.start(context);
    simulation = context.simulation();
    cluster = context.cluster();
    recovery = new Recovery(context, checkers, new Workload(context, checkers));
    cluster.setSeedCount(seedCount);
    cluster.startUninitialized();
    members = cluster.listMembers();
  }

  private CompletableFuture<Node> initializeCluster(Member member) {
    return cluster.getStartingNode(member).initializeCluster();
  }

  private void checkRefusal(Member member, StoreException.Code expectedCode) {
    CompletableFuture<Node> request = initializeCluster(member);
    simulation.runUntil(request::isDone, TIMEOUT);
    assertThat(request).isCompletedExceptionally();
    assertThat(StoreException.from(request.exceptionNow()).getCode()).isEqualTo(expectedCode);
  }
}
