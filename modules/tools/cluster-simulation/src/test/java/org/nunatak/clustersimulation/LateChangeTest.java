package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.clustersimulation.TappedTransport.HeldCall;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.AccessRules;
import org.nunatak.protocol.ChangeMethod;
import org.nunatak.protocol.ClusterJob;
import org.nunatak.protocol.ClusterMetadata;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.JoinRequest;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.NamedSnapshot;
import org.nunatak.protocol.NamedSnapshotMethods;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.Submission;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.StoreException.Code;
import org.nunatak.simulatedruntime.Simulation;

/** Changes of the metadata whose requests are late, or whose responses are lost. */
final class LateChangeTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final ClusterJob JOB = createJob(1);

  private SettledCluster settled;
  private Simulation simulation;
  private Member leader;
  private List<Member> followers;

  /** A request of the first follower, whose first attempt the network holds. */
  private record HeldChange<R>(CompletableFuture<R> result, HeldCall firstAttempt) {}

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRepeatedChangeOfRolesGetsItsFirstOutcome(boolean changesLeader) {
    startCluster(3);
    HeldChange<Boolean> change =
        holdChange(LeaderMethods.SET_ACCESS_RULES, AccessRulesTest.createRules(1));
    simulation.await(change.firstAttempt.deliverRequest());
    submitChange(LeaderMethods.SET_ACCESS_RULES, new AccessRules(2, List.of()));
    if (changesLeader) {
      settled.context().cluster().startMember(leader);
    }
    change.firstAttempt.breakConnection();

    assertThat(simulation.await(change.result)).isTrue();
    assertThat(fetchMetadata().roles()).isEmpty();
  }

  /** A node lists the jobs once it has applied the current snapshot. */
  @Test
  void everyLaterSnapshotIncludesTheStartAndTheEndOfAJob() {
    startCluster(3);
    Gateway gateway = followers.getFirst().getSession().getNode().getGateway();
    long timestamp =
        simulation.await(gateway.requestTimestamp(gateway.getSnapshotTicket(), TIMEOUT));

    for (ClusterJob job : List.of(new ClusterJob(7, 1, 1, timestamp, new byte[0]), createJob(2))) {
      submitChange(LeaderMethods.PUT_JOB, job);

      long previousTimestamp = timestamp;
      timestamp = simulation.await(gateway.requestTimestamp(gateway.getSnapshotTicket(), TIMEOUT));
      assertThat(timestamp).isGreaterThan(previousTimestamp);
    }
  }

  @Test
  void aRepeatedChangeOfBindingsGetsItsFirstOutcome() {
    startCluster(3);
    HeldChange<Boolean> change =
        holdChange(
            LeaderMethods.SET_SHAPE_BINDINGS,
            new LeaderMethods.BindingChange(
                List.of(),
                Submission.ShapeCheck.createUnconditional(0),
                Submission.NO_RESERVATION));
    simulation.await(change.firstAttempt.deliverRequest());
    change.firstAttempt.breakConnection();

    assertThat(simulation.await(change.result)).isTrue();
  }

  @Test
  void aJobThatRunsAlreadyIsNoConflictForItsOwnStart() {
    startCluster(3);
    HeldChange<Empty> start = holdChange(LeaderMethods.PUT_JOB, JOB);
    simulation.await(start.firstAttempt.deliverRequest());
    submitChange(LeaderMethods.PUT_JOB, createJob(2));
    start.firstAttempt.breakConnection();

    simulation.await(start.result);
    assertThat(fetchMetadata().jobs()).containsExactly(createJob(2));
  }

  @Test
  void aLateStartDoesNotBringBackARemovedJob() {
    startCluster(3);
    HeldChange<Empty> start = holdChange(LeaderMethods.PUT_JOB, JOB);
    start.firstAttempt.breakConnection();
    simulation.await(start.result);
    submitChange(LeaderMethods.REMOVE_JOB, JOB.id());

    deliverLateRequest(start);
    assertThat(fetchMetadata().jobs()).isEmpty();
  }

  @Test
  void aLateCopyOfARefusedCreationCreatesNoName() {
    startCluster(3);
    NamedSnapshot existing = new NamedSnapshot("latest", commitUpdate(), 1);
    submitChange(NamedSnapshotMethods.CREATE, existing);
    HeldChange<Empty> creation =
        holdChange(NamedSnapshotMethods.CREATE, new NamedSnapshot("latest", commitUpdate(), 2));
    creation.firstAttempt.breakConnection();
    assertFailure(creation.result, Code.CONFLICT);
    submitChange(NamedSnapshotMethods.DROP, existing);

    deliverLateRequest(creation);
    assertThat(fetchMetadata().namedSnapshots()).isEmpty();
  }

  @Test
  void aSenderThatIsCutOffReportsAnUnknownOutcome() {
    startCluster(4);
    HeldChange<Empty> change =
        holdChange(LeaderMethods.DECOMMISSION, new long[] {followers.getLast().getNodeId()});
    simulation.await(change.firstAttempt.deliverRequest());
    cutOffSender(change);

    assertFailure(change.result, Code.TIMEOUT);
  }

  @Test
  void aRequestExpires() {
    startCluster(3);
    HeldChange<Empty> start = holdChange(LeaderMethods.PUT_JOB, JOB);
    abandonChange(start);
    simulation.runFor(Duration.ofSeconds(70));

    deliverLateRequest(start);
    assertThat(fetchMetadata().jobs()).isEmpty();
  }

  @Test
  void aLateRestoreKeepsTheTimestampsOfLaterCommits() {
    startCluster(3);
    ClusterMetadata metadata = fetchMetadata();
    HeldChange<Long> change =
        holdChange(
            LeaderMethods.BEGIN_TIMELINE,
            new LeaderMethods.TimelineRequest(1_000_000, 1, settled.status().snapshot()));
    abandonChange(change);
    commitUpdate();

    deliverLateRequest(change);
    assertThat(fetchMetadata().getTimeline()).isEqualTo(metadata.getTimeline());
  }

  @Test
  void aLateChangeOfAJobDoesNotFollowItsCancellation() {
    startCluster(3);
    submitChange(LeaderMethods.PUT_JOB, JOB);
    Session sender = followers.getFirst().getSession();
    CompletableFuture<HeldCall> call =
        sender.getTransport().holdNextCall(LeaderMethods.SET_ACCESS_RULES.rpcMethod());
    CompletableFuture<Boolean> result =
        sender.call(
            "change",
            gateway ->
                gateway
                    .getAccess()
                    .withFence(new ClusterJob.Fence(JOB.id(), JOB.version()))
                    .commitRules(AccessRulesTest.createRules(1), TIMEOUT));
    HeldCall firstAttempt = simulation.await(call);
    submitChange(LeaderMethods.PUT_JOB, createJob(2));
    firstAttempt.breakConnection();

    assertFailure(result, Code.CANCELLED);
    assertThat(fetchMetadata().roles()).isEmpty();
  }

  @Test
  void aLateJoinOfAReplacedIdentityDoesNotDisplaceItsSuccessor() {
    startCluster(3);
    Member member = followers.getFirst();
    NodeInfo replaced = ClusterState.of(fetchMetadata()).findNode(member.getNodeId());
    settled.context().cluster().startWipedMember(member);
    Gateway gateway = leader.getSession().getNode().getGateway();
    simulation.runUntil(
        () ->
            gateway.getClusterState().findNode(replaced.getNodeId()).state() == NodeInfo.State.LOST,
        TIMEOUT);

    assertFailure(
        leader
            .getSession()
            .getTransport()
            .callHandler(
                LeaderMethods.JOIN, new JoinRequest(replaced, List.of(replaced.getNodeId()))),
        Code.FORBIDDEN);
  }

  @Test
  void aSideWithHalfOfTheNodesRefusesChanges() {
    startCluster(4);
    List<Long> voterIds = fetchMetadata().logVoters();
    List<Member> cutOffMembers =
        followers.stream()
            .sorted(Comparator.comparing(member -> voterIds.contains(member.getNodeId())))
            .limit(2)
            .toList();
    NamedSnapshot named = new NamedSnapshot("release", commitUpdate(), 1);
    simulation.getNetwork().partition(cutOffMembers.stream().map(Member::getMachine).toList());
    simulation.runFor(Duration.ofSeconds(2));

    assertFailure(
        startChange(leader, LeaderMethods.SET_ACCESS_RULES, AccessRulesTest.createRules(1)),
        Code.UNAVAILABLE);
    assertFailure(startChange(leader, NamedSnapshotMethods.CREATE, named), Code.UNAVAILABLE);
    assertFailure(startChange(leader, LeaderMethods.PUT_JOB, JOB), Code.UNAVAILABLE);
  }

  private static Scenario createScenario(int nodeCount) {
    return Scenario.createLarge(1, nodeCount, ClusterSettings.DEFAULTS);
  }

  private static ClusterJob createJob(long version) {
    return new ClusterJob(7, version, 1, ClusterJob.NO_HOLD, new byte[0]);
  }

  private void startCluster(int nodeCount) {
    startCluster(SettledCluster.startCluster(createScenario(nodeCount)));
  }

  private void startCluster(SettledCluster started) {
    long leaderId = started.status().leaderId();
    settled = started;
    simulation = settled.context().simulation();
    SimulatedCluster cluster = settled.context().cluster();
    leader = cluster.findMember(leaderId);
    followers = cluster.listMembers().stream().filter(member -> !member.equals(leader)).toList();
  }

  private <Q, R> HeldChange<R> holdChange(ChangeMethod<Q, R> method, Q arguments) {
    Member sender = followers.getFirst();
    CompletableFuture<HeldCall> call =
        sender.getSession().getTransport().holdNextCall(method.rpcMethod());
    return new HeldChange<>(startChange(sender, method, arguments), simulation.await(call));
  }

  private static <Q, R> CompletableFuture<R> startChange(
      Member sender, ChangeMethod<Q, R> method, Q arguments) {
    return sender
        .getSession()
        .call(
            "change",
            gateway -> gateway.getLeaderClient().submitChange(method, arguments, TIMEOUT));
  }

  private <Q> void submitChange(ChangeMethod<Q, ?> method, Q arguments) {
    simulation.await(startChange(leader, method, arguments));
  }

  private void cutOffSender(HeldChange<?> change) {
    simulation.getNetwork().partition(List.of(followers.getFirst().getMachine()));
    change.firstAttempt.breakConnection();
  }

  private void abandonChange(HeldChange<?> change) {
    cutOffSender(change);
    assertThatThrownBy(() -> simulation.await(change.result));
    simulation.getNetwork().heal();
    settled.recovery().awaitSettled();
  }

  private void deliverLateRequest(HeldChange<?> change) {
    simulation.await(change.firstAttempt.deliverRequest().handle((_, _) -> true));
  }

  private long commitUpdate() {
    return simulation.await(
        settled.workload().getWriters().runPlainTransaction(leader.getSession()));
  }

  private ClusterMetadata fetchMetadata() {
    return settled.recovery().awaitSettled().metadata();
  }

  private void assertFailure(CompletableFuture<?> result, Code expectedCode) {
    assertThatThrownBy(() -> simulation.await(result))
        .satisfies(
            failure -> assertThat(StoreException.from(failure).getCode()).isEqualTo(expectedCode));
  }
}
