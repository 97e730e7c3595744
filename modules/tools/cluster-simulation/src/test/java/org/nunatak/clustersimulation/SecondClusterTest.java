package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Throwables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.node.SoleMemberFile;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.runtime.Empty;
import org.nunatak.simulatedruntime.SimulatedDisk;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/** Two clusters that share addresses must not both serve once they reach each other. */
final class SecondClusterTest {
  private final Map<Member, String> messagesByHaltedMember = new HashMap<>();
  private Simulation simulation;
  private SimulatedCluster cluster;
  private List<Member> members;
  private long quadCount;

  @Test
  void removedNodesStopForGoodWhenTheyReachTheRecoveredCluster() {
    List<Member> removedMembers = recoverFirstMember();
    removedMembers.forEach(cluster::startMember);
    simulation.runFor(Duration.ofMillis(500));

    assertThat(messagesByHaltedMember).containsOnlyKeys(removedMembers);
    assertThat(messagesByHaltedMember.values())
        .allMatch(text -> text.contains("has removed this node"));

    members.getFirst().getMachine().crash();
    messagesByHaltedMember.clear();
    removedMembers.forEach(cluster::startMember);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(messagesByHaltedMember).containsOnlyKeys(removedMembers);
  }

  @Test
  void removedNodesThatHaveElectedALeaderStopAfterThePartition() {
    List<Member> removedMembers = recoverFirstMember();
    simulation.getNetwork().partition(List.of(members.getFirst().getMachine()));
    removedMembers.forEach(cluster::startMember);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(removedMembers.getFirst().getSession().getNode().isReady()).isTrue();

    simulation.getNetwork().heal();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(messagesByHaltedMember).containsOnlyKeys(removedMembers);
    assertThat(members.getFirst().getSession().getNode().isReady()).isTrue();
  }

  /** The member with the index 0 is the first seed, which the removed nodes keep calling. */
  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void nodesThatHaveDecommissionedTheSurvivorDoNotStopTheRecoveredCluster(int survivorIndex) {
    startCluster(5, 5);
    Member survivor = members.get(survivorIndex);
    simulation.getNetwork().partition(List.of(survivor.getMachine()));
    List<Member> removedMembers = recoverMember(survivor);
    removedMembers.forEach(cluster::startMember);
    replaceMember(survivor, removedMembers.getFirst());

    simulation.getNetwork().heal();
    simulation.runFor(Duration.ofSeconds(30));

    assertSuspended(listMembersExcept(survivor));
    assertServing(List.of(survivor));
  }

  /** The survivor is no seed, and its join list names no removed node. */
  @Test
  void removedNodesCallADecommissionedSurvivor() {
    startCluster(5, 5);
    Member survivor = members.getLast();
    simulation.getNetwork().partition(List.of(survivor.getMachine()));
    cluster.setSeedCount(0);
    List<Member> removedMembers = recoverMember(survivor);
    cluster.setSeedCount(1);
    removedMembers.forEach(cluster::startMember);
    replaceMember(survivor, removedMembers.getFirst());

    simulation.getNetwork().heal();
    simulation.runFor(Duration.ofSeconds(10));

    assertSuspended(listMembersExcept(survivor));
    assertServing(List.of(survivor));
  }

  @Test
  void removedNodesStaySuspendedAfterMeetingAMovedSurvivor() {
    Member movedSurvivor = recoverFirstMemberAtSecondAddress();
    List<Member> removedMembers = members.subList(2, 5);
    removedMembers.forEach(cluster::startMember);
    simulation.runFor(Duration.ofSeconds(5));
    assertSuspended(removedMembers);
    assertServing(List.of(movedSurvivor));

    movedSurvivor.getMachine().kill();
    removedMembers.forEach(member -> member.getMachine().crash());
    removedMembers.forEach(cluster::startMember);
    simulation.runFor(Duration.ofSeconds(10));
    assertSuspended(removedMembers);
  }

  /** Only the first seed is called, and no removed node has the survivor's address on record. */
  @Test
  void oneCallFromTheRecoveredClusterSuspendsAllRemovedVoters() {
    startCluster(5, 5);
    Member movedSurvivor = cluster.addMember();
    movedSurvivor.getMachine().kill();
    members.getLast().getMachine().kill();
    movedSurvivor.getMachine().getDisk().restoreFrom(copyDisk(members.getLast()));

    startRecoveredMember(movedSurvivor);

    assertSuspended(members.subList(0, 4));
    assertServing(List.of(movedSurvivor));
  }

  @Test
  void aSuspensionEndsWhenTheOriginalOfTheCopyAnswers() {
    Member copy = recoverFirstMemberAtSecondAddress();
    List<Member> otherMembers = members.subList(2, 5);
    otherMembers.forEach(cluster::startMember);
    simulation.runFor(Duration.ofSeconds(5));
    assertSuspended(otherMembers);

    cluster.startMember(members.getFirst());
    simulation.runFor(Duration.ofSeconds(5));
    assertServing(cluster.listMembers());

    members.getFirst().getMachine().kill();
    simulation.runFor(Duration.ofSeconds(10));
    assertServing(otherMembers);
    assertServing(List.of(copy));
  }

  /** The suspension begins between commits that are in flight. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void acknowledgedCommitsSurviveASuspension(boolean isDismissed, boolean losesPower) {
    startCluster(3, 3);
    cluster.setSeedCount(3);
    Member original = members.getFirst();
    List<Member> otherMembers = members.subList(1, 3);
    original.getMachine().kill();
    Member copy = addCopyOf(original);
    recoverDirectories(List.of(copy), false);
    simulation.runFor(Duration.ofSeconds(5));
    List<CompletableFuture<Key>> commits = new ArrayList<>();
    for (int count = 0; count < 1000; count++) {
      if (count == 100) {
        cluster.startMember(copy);
      }
      commits.add(startCommit(otherMembers.get(count % 2)));
      simulation.runFor(Duration.ofMillis(2));
    }
    simulation.runFor(Duration.ofSeconds(20));
    assertSuspended(otherMembers);
    if (losesPower) {
      otherMembers.forEach(member -> member.getMachine().crash());
      otherMembers.forEach(cluster::startMember);
      simulation.runFor(Duration.ofSeconds(5));
      assertSuspended(otherMembers);
    }

    if (isDismissed) {
      copy.getMachine().kill();
      deleteSuspensionFiles(otherMembers);
    } else {
      cluster.startMember(original);
      simulation.runFor(Duration.ofSeconds(10));
    }

    List<Key> acknowledgedQuads =
        commits.stream()
            .filter(commit -> commit.state() == Future.State.SUCCESS)
            .map(CompletableFuture::resultNow)
            .toList();
    assertThat(acknowledgedQuads).hasSizeBetween(50, commits.size() - 1);
    otherMembers.forEach(member -> assertThat(readQuads(member)).containsAll(acknowledgedQuads));
    assertServing(otherMembers);
  }

  /** The nodes that join the copy become its voters, and call the former members too. */
  @Test
  void aDeclaredCopyOfAStoppedMemberDoesNotSuspendTheCluster() {
    startCluster(3, 3);
    members.getFirst().getMachine().kill();
    Member copy = addCopyOf(members.getFirst());
    recoverDirectories(List.of(copy), true);
    cluster.startMember(copy);
    simulation.runFor(Duration.ofSeconds(10));
    assertServing(List.of(copy, members.get(1), members.get(2)));

    cluster.addMember();
    cluster.addMember();
    simulation.getNetwork().partition(members.stream().map(Member::getMachine).toList());
    simulation.runFor(Duration.ofSeconds(30));
    simulation.getNetwork().heal();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(copy.getSession().getNode().getGateway().getClusterState().getLogVoters())
        .hasSize(3);
    assertServing(listMembersExcept(members.getFirst()));
  }

  @Test
  void aDeclaredCopyAtItsOriginalsAddressStopsTheRemovedNodes() {
    startCluster(3, 3);
    members.forEach(member -> member.getMachine().kill());
    recoverDirectories(members.subList(0, 1), true);
    cluster.startMember(members.getFirst());
    simulation.runFor(Duration.ofSeconds(5));

    List<Member> removedMembers = members.subList(1, 3);
    removedMembers.forEach(cluster::startMember);
    simulation.runFor(Duration.ofMillis(500));

    assertThat(messagesByHaltedMember).containsOnlyKeys(removedMembers);
  }

  @Test
  void aRecoveryOfADeclaredCopySuspendsTheRemovedNodes() {
    startCluster(3, 3);
    members.getFirst().getMachine().kill();
    Member copy = addCopyOf(members.getFirst());
    recoverDirectories(List.of(copy), true);
    assertThatThrownBy(() -> Survivors.openRecovery(List.of(copy)))
        .hasMessageContaining("begun the recovery with --copy");
    cluster.startMember(copy);
    simulation.runFor(Duration.ofSeconds(5));
    copy.getMachine().kill();

    startRecoveredMember(copy);

    assertSuspended(members.subList(1, 3));
  }

  /** The copies do not find each other, so their leader calls the other's former address. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyUndeclaredCopiesHaltANewClusterAtTheirFormerAddresses(boolean isDeclared) {
    startCluster(3, 3);
    members.forEach(member -> member.getMachine().kill());
    List<Member> copies = members.subList(0, 2).stream().map(this::addCopyOf).toList();
    recoverDirectories(copies, isDeclared);
    cluster.setSeedCount(3);
    members.forEach(cluster::startWipedMember);
    simulation.await(cluster.getStartingNode(members.getFirst()).initializeClusterWithRetries());
    simulation.runFor(Duration.ofSeconds(10));

    cluster.setSeedCount(0);
    copies.forEach(cluster::startMember);
    simulation.runFor(Duration.ofSeconds(15));

    if (isDeclared) {
      assertServing(members);
    } else {
      assertThat(messagesByHaltedMember.values())
          .isNotEmpty()
          .allMatch(text -> text.contains("again with the same data directory"));
    }
  }

  @Test
  void aRecoveryOfASuspendedNodeServes() {
    recoverFirstMemberAtSecondAddress();
    Member suspended = members.getLast();
    cluster.startMember(suspended);
    simulation.runFor(Duration.ofSeconds(5));
    assertSuspended(List.of(suspended));

    suspended.getMachine().kill();
    startRecoveredMember(suspended);

    assertServing(List.of(suspended, members.get(1)));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void theRecoveryOfADecommissionedNodeSuspendsTheClusterUntilItIsDismissed(int formerIndex) {
    startCluster(5, 5);
    Member former = members.get(formerIndex);
    former.getMachine().kill();
    replaceMember(former, members.get(1));
    simulation.getNetwork().heal();

    startRecoveredMember(former);
    simulation.runFor(Duration.ofSeconds(30));

    List<Member> runningMembers = listMembersExcept(former);
    assertSuspended(runningMembers);

    deleteSuspensionFiles(runningMembers);
    assertSuspended(runningMembers);

    former.getMachine().kill();
    deleteSuspensionFiles(runningMembers);
    assertServing(runningMembers);
    assertRestartsWithoutHalt(runningMembers);
  }

  /** All addresses are seeds. The restart includes a time in which the copied member is down. */
  @ParameterizedTest
  @CsvSource({"0, true", "3, true", "0, false", "3, false"})
  void aRecoveredCopyAtAnotherNodesAddressDoesNotStopTheCluster(
      int addressIndex, boolean isDecommissioned) {
    startCluster(5, 5);
    Member former = members.get(addressIndex);
    former.getMachine().kill();
    if (isDecommissioned) {
      replaceMember(former, members.get(1));
      simulation.getNetwork().heal();
    }

    former.getMachine().getDisk().restoreFrom(copyDisk(members.getLast()));
    startRecoveredMember(former);

    assertRestartsWithoutHalt(listMembersExcept(former));
    assertThat(former.getSession().getNode().isReady()).isTrue();
  }

  /** A survivor that was the only member when it was copied knows no other node ID. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void nodesThatJoinedAfterTheSurvivorFailedStop(int initialNodeCount) {
    startCluster(initialNodeCount, 3);
    Member survivor = members.getFirst();
    SimulatedDisk copy = copyDisk(survivor);
    List<Member> laterMembers = Stream.generate(cluster::addMember).limit(3).toList();
    simulation.runFor(Duration.ofSeconds(30));
    for (Member member : members.subList(1, initialNodeCount)) {
      decommissionMember(member, laterMembers.getFirst());
    }
    simulation.getNetwork().partition(List.of(survivor.getMachine()));
    survivor.getMachine().kill();
    survivor.getMachine().getDisk().restoreFrom(copy);
    startRecoveredMember(survivor);

    simulation.getNetwork().heal();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(messagesByHaltedMember).containsOnlyKeys(laterMembers);
    assertThat(survivor.getSession().getNode().isReady()).isTrue();
  }

  @Test
  void removedNodesStopIfANewMemberHasTheAddressOfTheMovedSurvivor() {
    recoverFirstMemberAtSecondAddress();
    cluster.startWipedMember(members.getFirst());
    simulation.runFor(Duration.ofSeconds(10));

    List<Member> removedMembers = members.subList(2, 5);
    removedMembers.forEach(cluster::startMember);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(messagesByHaltedMember).containsOnlyKeys(removedMembers);
  }

  /** The copy calls the address of its other survivor, where the original of that one runs. */
  @Test
  void aRecoveredCopyWhoseLeaderTheClusterHasForgottenDoesNotHaltIt() {
    startCluster(3, 3);
    List<SimulatedDisk> copies = members.stream().map(this::copyDisk).toList();
    for (Member member : members) {
      cluster.startWipedMember(member);
      simulation.runFor(Duration.ofSeconds(60));
    }
    List<Member> spares = Stream.generate(cluster::addMember).limit(3).toList();
    for (int index = 0; index < spares.size(); index++) {
      spares.get(index).getMachine().kill();
      spares.get(index).getMachine().getDisk().restoreFrom(copies.get(index));
      spares.get(index).getMachine().restart();
    }
    Survivors.openRecovery(spares).applyPlan(new SplittableRandom(0), _ -> {});

    for (Member spare : spares) {
      cluster.startMember(spare);
      simulation.runFor(Duration.ofSeconds(10));
      spare.getMachine().kill();
    }

    assertThat(messagesByHaltedMember).isEmpty();
    deleteSuspensionFiles(members);
    assertServing(members);
  }

  @Test
  void twoRecoveriesOfOneClusterDoNotStopEachOther() {
    List<Member> removedMembers = recoverFirstMember();

    startRecoveredMember(removedMembers.getLast());
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(messagesByHaltedMember).isEmpty();
  }

  @Test
  void aClusterOnEmptiedSeedsStopsAfterThePartition() {
    startCluster(5, 5);
    List<Member> seeds = members.subList(0, 2);
    simulation.getNetwork().partition(seeds.stream().map(Member::getMachine).toList());
    cluster.setSeedCount(seeds.size());
    seeds.forEach(cluster::startWipedMember);
    simulation.await(cluster.getStartingNode(seeds.getFirst()).initializeClusterWithRetries());
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(seeds.getLast().getSession().getNode().isReady()).isTrue();

    simulation.getNetwork().heal();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(messagesByHaltedMember).containsOnlyKeys(seeds);
    assertThat(messagesByHaltedMember.values())
        .allMatch(text -> text.contains("has its address on record"));
  }

  @Test
  void aCopyOfTheOnlyMemberWaitsForTheNodesThatJoinedLater() {
    startCluster(1, 3);
    Member first = members.getFirst();
    SimulatedDisk copy = first.getMachine().getDisk().copy();
    cluster.addMember();
    cluster.addMember();
    simulation.runFor(Duration.ofSeconds(30));
    simulation.getNetwork().partition(List.of(first.getMachine()));

    restartFromCopy(first, copy);
    assertThat(first.getSession().getNode().isReady()).isFalse();

    simulation.getNetwork().heal();
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(first.getSession().getNode().isReady()).isTrue();
    assertThat(first.getSession().getNode().getGateway().getClusterState().getNodes()).hasSize(3);
    assertThat(messagesByHaltedMember).isEmpty();
  }

  /** With one seed, the first node lists only itself, and depends on the calls of the others. */
  @ParameterizedTest
  @CsvSource({"0, 1", "0, 3", "900, 1", "900, 3"})
  void aRolledBackSoleMemberNeverServesItsOldState(int outageSeconds, int seedCount) {
    Runnable rollback = growSoleMember();
    Member first = members.getFirst();
    Member later = cluster.listMembers().getLast();
    Key quad = commitQuad(later);
    first.getMachine().kill();
    simulation.runFor(Duration.ofSeconds(outageSeconds));
    assertThat(later.getSession().getNode().getGateway().getClusterState().getNodes())
        .hasSize(outageSeconds == 0 ? 4 : 3);

    rollback.run();
    cluster.setSeedCount(seedCount);
    cluster.startMember(first);
    simulation.runUntil(
        () -> first.getSession() != null && first.getSession().getNode().isReady(),
        Duration.ofSeconds(30));

    assertThat(readQuads(first)).contains(quad);
    Key laterQuad = commitQuad(first);
    assertThat(readQuads(later)).contains(laterQuad);
    simulation.runFor(Duration.ofSeconds(30));
    assertServing(cluster.listMembers());
  }

  @Test
  void aRolledBackSoleMemberThatHasLedStopsAfterThePartition() {
    Runnable rollback = growSoleMember();
    Member first = members.getFirst();
    first.getMachine().kill();
    simulation.runFor(Duration.ofSeconds(10));
    decommissionMember(first, cluster.listMembers().getLast());
    simulation.getNetwork().partition(List.of(first.getMachine()));
    rollback.run();
    cluster.startMember(first);
    simulation.runFor(Duration.ofSeconds(10));

    simulation.getNetwork().heal();
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(messagesByHaltedMember).containsOnlyKeys(first);
    assertThat(messagesByHaltedMember.get(first)).contains("when it was the only member");
  }

  /** The restarts erase all that the members know of the first seed beyond their metadata. */
  @Test
  void aNewClusterCanUseTheAddressOfADecommissionedSeed() {
    startCluster(4, 3);
    Member former = members.getFirst();
    List<Member> runningMembers = members.subList(1, 4);
    former.getMachine().kill();
    simulation.runFor(Duration.ofSeconds(5));
    decommissionMember(former, members.getLast());
    cluster.setSeedCount(1);
    cluster.startWipedMember(former);
    assertRestartsWithoutHalt(runningMembers);

    simulation.await(cluster.getStartingNode(former).initializeCluster());
    simulation.runFor(Duration.ofSeconds(5));

    Key quad = commitQuad(members.getLast());
    assertThat(readQuads(former)).doesNotContain(quad);
    assertServing(members);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aVoterWithOldMetadataDoesNotClaimADecommissionedAddress(boolean isInitialized) {
    startCluster(5, 3);
    Member former = members.getFirst();
    Member voter = members.get(1);
    voter.getMachine().kill();
    simulation.runFor(Duration.ofSeconds(5));
    simulation.await(members.getLast().getSession().getNode().decommission(former.getNodeId()));
    former.getMachine().kill();
    simulation.runUntil(
        () ->
            members
                .getLast()
                .getSession()
                .getNode()
                .getGateway()
                .getClusterState()
                .isDecommissioned(former.getNodeId()),
        Duration.ofMinutes(5));
    cluster.setSeedCount(1);
    cluster.startWipedMember(former);
    if (isInitialized) {
      simulation.await(cluster.getStartingNode(former).initializeCluster());
    }
    simulation.runFor(Duration.ofSeconds(5));

    cluster.startMember(voter);
    simulation.runFor(Duration.ofSeconds(10));

    assertServing(isInitialized ? members : members.subList(1, 5));
    assertThat(cluster.getStartingNode(former).getNodeFuture().isDone()).isEqualTo(isInitialized);
  }

  @Test
  void aConfirmationLetsOneCopyOfTheOnlyMemberServe() {
    startCluster(1, 3);
    Member member = members.getFirst();
    SimulatedDisk disk = member.getMachine().getDisk();
    SimulatedDisk copy = disk.copy();
    SoleMemberFile.writeConfirmation(copy);

    restartFromCopy(member, copy);
    assertThat(member.getSession().getNode().isReady()).isTrue();

    restartFromCopy(member, disk.copy());
    assertThat(member.getSession().getNode().isReady()).isFalse();
  }

  /** Grows a cluster from one node to four, and returns the rollback of that node's device. */
  private Runnable growSoleMember() {
    startCluster(1, 3);
    Runnable rollback = members.getFirst().getMachine().getDisk().takeDeviceSnapshot();
    for (int count = 0; count < 3; count++) {
      cluster.addMember();
    }
    simulation.runFor(Duration.ofSeconds(60));
    return rollback;
  }

  private void restartFromCopy(Member member, SimulatedDisk copy) {
    member.getMachine().kill();
    member.getMachine().getDisk().restoreFrom(copy);
    cluster.startMember(member);
    simulation.runFor(Duration.ofSeconds(30));
  }

  /** The checkers follow one log, so a run with two clusters has none. */
  private void startCluster(int nodeCount, int replicationFactor) {
    RunContext context =
        RunContext.create(
            Scenario.createLarge(1, nodeCount, SettledCluster.createSettings(replicationFactor)),
            _ -> {});
    simulation = context.simulation();
    cluster = context.cluster();
    cluster.setHaltListener((member, cause) ->
        messagesByHaltedMember.put(member, Throwables.getRootCause(cause).getMessage()));
    cluster.start();
    simulation.runFor(Duration.ofSeconds(30));
    members = List.copyOf(cluster.listMembers());
  }

  /** Returns the removed members, which are stopped. */
  private List<Member> recoverFirstMember() {
    startCluster(3, 3);
    return recoverMember(members.getFirst());
  }

  /** Returns the recovered member. All others are stopped, and the first keeps its directory. */
  private Member recoverFirstMemberAtSecondAddress() {
    startCluster(5, 5);
    members.forEach(member -> member.getMachine().kill());
    Member movedSurvivor = members.get(1);
    movedSurvivor.getMachine().getDisk().restoreFrom(members.getFirst().getMachine().getDisk());
    startRecoveredMember(movedSurvivor);
    return movedSurvivor;
  }

  private void deleteSuspensionFiles(List<Member> suspendedMembers) {
    suspendedMembers.forEach(member -> member.getMachine().getDisk().delete("suspended"));
    simulation.runFor(Duration.ofSeconds(10));
  }

  private void assertSuspended(List<Member> suspendedMembers) {
    assertThat(messagesByHaltedMember).isEmpty();
    for (Member member : suspendedMembers) {
      assertThat(member.getSession().getNode().isReady()).as("%s is ready", member).isFalse();
      assertThat(hasSuspensionFile(member)).as("%s has the file", member).isTrue();
      for (ThrowingCallable request :
          List.<ThrowingCallable>of(
              () -> readQuads(member), () -> commitQuad(member), () -> changeAccessRules(member))) {
        assertThatThrownBy(request)
            .hasMessageContainingAll("this node is suspended", "delete the file 'suspended'");
      }
    }
  }

  private void assertServing(List<Member> servingMembers) {
    assertThat(messagesByHaltedMember).isEmpty();
    for (Member member : servingMembers) {
      assertThat(member.getSession().getNode().isReady()).as("%s is ready", member).isTrue();
      assertThat(hasSuspensionFile(member)).as("%s has the file", member).isFalse();
      Key quad = commitQuad(member);
      assertThat(readQuads(member)).contains(quad);
    }
  }

  private static boolean hasSuspensionFile(Member member) {
    return member.getMachine().getDisk().exists("suspended");
  }

  private Key commitQuad(Member member) {
    return simulation.await(startCommit(member));
  }

  /** Commits a new quad, and returns it once that is acknowledged. */
  private CompletableFuture<Key> startCommit(Member member) {
    long id = TermIds.createId(TermIds.TAG_INTEGER, ++quadCount);
    Key quad = new Key(id, id, id, IndexOrder.DEFAULT_GRAPH);
    Transaction transaction =
        new Transaction(
            null,
            "writer",
            Transaction.CURRENT_SNAPSHOT,
            Quads.flatten(List.of(quad)),
            new long[0],
            TermBatch.EMPTY);
    return member
        .getSession()
        .call("commit", gateway -> gateway.commit(transaction, AccessRulesTest.TIMEOUT))
        .thenApply(_ -> quad);
  }

  private List<Key> readQuads(Member member) {
    Session session = member.getSession();
    try (var snapshot =
        simulation.await(session.getNode().getGateway().openSnapshot(AccessRulesTest.TIMEOUT))) {
      return simulation
          .await(
              session
                  .getScan()
                  .read(
                      snapshot.getTimestamp(),
                      List.of(Span.ofAll(Keyspace.SPO)),
                      _ -> Empty.INSTANCE,
                      AccessRulesTest.TIMEOUT))
          .stream()
          .flatMap(part -> Quads.toKeys(part.response()).stream())
          .toList();
    }
  }

  private void changeAccessRules(Member member) {
    simulation.await(
        AccessRulesTest.getService(member)
            .commitRules(AccessRulesTest.createRules(1), AccessRulesTest.TIMEOUT));
  }

  private List<Member> recoverMember(Member survivor) {
    members.forEach(member -> member.getMachine().kill());
    startRecoveredMember(survivor);
    return members.stream().filter(member -> !member.equals(survivor)).toList();
  }

  /** Adds a member, cuts {@code replaced} off, and decommissions it through {@code client}. */
  private void replaceMember(Member replaced, Member client) {
    cluster.addMember();
    simulation.getNetwork().partition(List.of(replaced.getMachine()));
    simulation.runFor(Duration.ofSeconds(10));
    decommissionMember(replaced, client);
  }

  private void decommissionMember(Member member, Member client) {
    var node = client.getSession().getNode();
    long nodeId = member.getNodeId();
    simulation.await(node.decommission(nodeId));
    simulation.runUntil(
        () -> node.getGateway().getClusterState().isDecommissioned(nodeId), Duration.ofMinutes(5));
    simulation.runFor(Duration.ofSeconds(5));
  }

  private SimulatedDisk copyDisk(Member member) {
    return member.getMachine().getDisk().copy();
  }

  private List<Member> listMembersExcept(Member excluded) {
    return cluster.listMembers().stream().filter(member -> !member.equals(excluded)).toList();
  }

  /** Stops all of {@code restartedMembers}, and starts one after another. */
  private void assertRestartsWithoutHalt(List<Member> restartedMembers) {
    restartedMembers.forEach(member -> member.getMachine().kill());
    for (Member member : restartedMembers) {
      cluster.startMember(member);
      simulation.runFor(Duration.ofSeconds(3));
    }
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(messagesByHaltedMember).isEmpty();
    assertThat(restartedMembers).allMatch(member -> member.getSession().getNode().isReady());
  }

  /**
   * Returns a stopped member at a new address, whose disk is a copy of that of {@code original}.
   */
  private Member addCopyOf(Member original) {
    Member copy = cluster.addMember();
    copy.getMachine().kill();
    copy.getMachine().getDisk().restoreFrom(copyDisk(original));
    return copy;
  }

  private void recoverDirectories(List<Member> survivors, boolean isCopy) {
    survivors.forEach(survivor -> survivor.getMachine().restart());
    Survivors.openRecovery(survivors, isCopy).applyPlan(new SplittableRandom(0), _ -> {});
  }

  private void startRecoveredMember(Member survivor) {
    recoverDirectories(List.of(survivor), false);
    cluster.startMember(survivor);
    simulation.runFor(Duration.ofSeconds(5));
  }
}
