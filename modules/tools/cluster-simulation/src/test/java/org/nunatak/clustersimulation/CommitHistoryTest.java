package org.nunatak.clustersimulation;

import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeRangeSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.gateway.snapshot.CommitHistory;
import org.nunatak.protocol.ClockCorrection;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LeaderMethods.HistoryEntry;
import org.nunatak.runtime.StoreException;
import org.nunatak.simulatedruntime.SimulatedNode;
import org.nunatak.simulatedruntime.Simulation;

/** Reads the history of three nodes that lead in turn, of which some have wrong clocks. */
final class CommitHistoryTest {
  private static final int COMMIT_COUNT = 200;

  /** Later than the initial time of every simulated clock. */
  private static final long START_MILLIS = Duration.ofDays(1000).toMillis();

  /** Covers the round trip of a sample of another node's clock. */
  private static final long TOLERANCE_MILLIS = 5;

  private final NavigableMap<Long, RangeSet<Long>> clockTimesByLastPosition = new TreeMap<>();
  private long lastStepMillis = START_MILLIS;
  private SettledCluster settled;
  private Simulation simulation;
  private List<Session> sessions;

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 365", "1, 365", "2, 365", "0, -365", "1, -365", "2, -365"})
  void oneWrongClockDoesNotSetTheTimeOfACommit(int nodeIndex, int errorDays) {
    startClusterWithTrueClocks();
    setClock(sessions.get(nodeIndex), getTrueMillis() + Duration.ofDays(errorDays).toMillis());

    for (int count = 1; count <= 40; count++) {
      long startMillis = getTrueMillis();
      commitChange();
      long endMillis = getTrueMillis();
      assertThat(getTime(selectCommits(readEntries()).getLast()))
          .isBetween(startMillis - TOLERANCE_MILLIS, endMillis + TOLERANCE_MILLIS);
      if (count % 5 == 0) {
        changeLeader(Duration.ofSeconds(20));
      }
    }
    checkSnapshots(readEntries());
  }

  @ParameterizedTest
  @CsvSource({"0, 365", "0, -365", "1, 365", "1, -365"})
  void oneWrongClockOfTwoDoesNotSetTheTimeOfACommit(int nodeIndex, int errorDays) {
    startClusterWithTrueClocks();
    sessions.getLast().getMember().getMachine().crash();
    simulation.runFor(Duration.ofSeconds(3));
    // Small steps, each of which leaves this clock the closer one to the previous reading.
    for (int count = 1; count <= 60; count++) {
      sessions.get(nodeIndex).getMember().getMachine().shiftWallClock(Duration.ofMillis(-90));
      simulation.runFor(Duration.ofMillis(100));
    }
    for (int count = 1; count <= 4; count++) {
      commitChange();
      assertThat(getTime(readEntries().getLast())).isCloseTo(getTrueMillis(), within(1500L));
      setClock(sessions.get(nodeIndex), getTrueMillis() + Duration.ofDays(errorDays).toMillis());
      sessions.subList(0, 2).forEach(session -> session.getNode().prepareShutdown());
      simulation.runFor(Duration.ofSeconds(20));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aCommitUnderTwoDisagreeingClocksIsInNoEarlierSnapshot(int nodeIndex) {
    startClusterWithTrueClocks();
    commitChange();
    long earlierMillis = getTrueMillis();
    long expectedSnapshot = simulation.await(getHistory().findSnapshot(earlierMillis));
    List<Member> members = settled.context().cluster().listMembers();
    members.forEach(member -> member.getMachine().crash());
    simulation.runFor(Duration.ofMinutes(5));
    long outageMillis = getTrueMillis() - Duration.ofMinutes(1).toMillis();
    restartMember(members.get(nodeIndex), Duration.ofMinutes(-4));
    restartMember(members.get(1 - nodeIndex), Duration.ZERO);
    simulation.runFor(Duration.ofSeconds(5));
    sessions = settled.context().cluster().listSessions();
    commitChange();
    assertThatThrownBy(() -> simulation.await(getHistory().findSnapshot(outageMillis)))
        .hasMessageContaining("the cluster's time is unknown");

    restartMember(members.getLast(), Duration.ZERO);
    simulation.runFor(Duration.ofSeconds(5));
    assertThatThrownBy(() -> simulation.await(getHistory().findSnapshot(outageMillis)))
        .hasMessageContaining("names no snapshot");
    assertThat(simulation.await(getHistory().findSnapshot(earlierMillis)))
        .isEqualTo(expectedSnapshot);
    long position = selectCommits(readEntries()).getLast().position();
    assertThat(simulation.await(getHistory().readPage(position - 1, position)).untimedSnapshots())
        .containsExactly(position - 1);
    assertThat(simulation.await(getHistory().findSnapshot(getTrueMillis())))
        .isGreaterThanOrEqualTo(selectCommits(readEntries()).getLast().position());
  }

  @Test
  void anUnknownTimeSurvivesTheReleaseOfItsRecordAndARestart() {
    startClusterWithTrueClocks();
    commitChange();
    List<Member> members = settled.context().cluster().listMembers();
    members.forEach(member -> member.getMachine().crash());
    restartMember(members.get(0), Duration.ofMinutes(-4));
    restartMember(members.get(1), Duration.ZERO);
    // One checkpoint is written under the unknown time.
    simulation.runFor(Duration.ofSeconds(45));
    sessions = settled.context().cluster().listSessions();
    long epochMillis = getTrueMillis();
    simulation.runFor(Duration.ofSeconds(3));
    commitChange();
    List<HistoryEntry> entries = readEntries();
    long checkpointPosition = entries.get(entries.size() - 2).position();
    restartMember(members.getLast(), Duration.ZERO);
    while (readEntries().getFirst().position() < checkpointPosition) {
      simulation.runFor(Duration.ofSeconds(10));
    }

    members.forEach(member -> member.getMachine().kill());
    restartCluster();

    assertThatThrownBy(() -> simulation.await(getHistory().findSnapshot(epochMillis)))
        .hasMessageContaining("names no snapshot");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aDelayedAnnouncementDoesNotSetBackTheTimeOfTwoDisagreeingClocks(int nodeIndex) {
    startClusterWithTrueClocks();
    Member leader = settled.context().cluster().findMember(settled.status().leaderId());
    sessions = sessions.stream().filter(session -> session.getMember() != leader).toList();
    setClock(sessions.get(nodeIndex), getTrueMillis() - Duration.ofDays(1).toMillis());
    simulation.runFor(Duration.ofSeconds(1));
    CompletableFuture<Void> delivery = new CompletableFuture<>();
    leader.getSession().getTransport().setCallDelay("log.readClocks", () -> delivery);
    leader.getSession().getTransport().setResponseDelay("log.readClocks", CompletableFuture::new);
    simulation.runFor(Duration.ofMillis(400));
    leader.getMachine().pause(Duration.ofSeconds(30));
    simulation.runFor(Duration.ofMillis(30_001));
    delivery.complete(null);
    simulation.runFor(Duration.ofMillis(5));
    leader.getMachine().crash();
    simulation.runFor(Duration.ofSeconds(3));

    commitChange();

    assertThat(getTime(readEntries().getLast())).isCloseTo(getTrueMillis(), within(1500L));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void anAnnouncementFromBeforeAPauseDoesNotSetBackTheTime(int nodeIndex) {
    startClusterWithTrueClocks();
    Member leader = settled.context().cluster().findMember(settled.status().leaderId());
    sessions = sessions.stream().filter(session -> session.getMember() != leader).toList();
    setClock(sessions.get(nodeIndex), getTrueMillis() - Duration.ofMinutes(1).toMillis());
    simulation.runFor(Duration.ofSeconds(1));
    sessions.forEach(session -> session.getMember().getMachine().pause(Duration.ofSeconds(10)));
    simulation.runFor(Duration.ofMillis(600));
    leader.getMachine().kill();
    simulation.runFor(Duration.ofSeconds(15));

    commitChange();

    assertThat(getTime(readEntries().getLast())).isCloseTo(getTrueMillis(), within(1500L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTimeDuringAFullStopNamesTheLastSnapshot(boolean isPowerLoss) {
    startClusterWithTrueClocks();
    commitChange();
    long lastPosition = readEntries().getLast().position();
    List<Member> members = settled.context().cluster().listMembers();
    members.stream()
        .map(Member::getMachine)
        .forEach(isPowerLoss ? SimulatedNode::crash : SimulatedNode::kill);
    simulation.runFor(Duration.ofMinutes(2));
    long outageMillis = getTrueMillis() - Duration.ofMinutes(1).toMillis();
    restartCluster();
    commitChange();

    assertThat(simulation.await(getHistory().findSnapshot(outageMillis)))
        .isBetween(lastPosition, selectCommits(readEntries()).getLast().position() - 1);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void theFirstThreeClocksCorrectTheClockOfTheFounder(long seed) {
    startWithFounderAhead(seed);

    commitChange();

    assertThat(getTime(readEntries().getLast())).isLessThan(Duration.ofDays(14).toMillis());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void theCorrectionSurvivesACrashOfTheFounderOnceTheClusterIsSettled(long seed) {
    Member founder = startWithFounderAhead(seed);
    sessions = sessions.stream().filter(session -> session.getMember() != founder).toList();
    founder.getMachine().crash();
    simulation.runFor(Duration.ofSeconds(5));

    commitChange();

    assertThat(getTime(readEntries().getLast())).isLessThan(Duration.ofDays(14).toMillis());
  }

  private Member startWithFounderAhead(long seed) {
    RunContext context =
        RunContext.create(Scenario.createLarge(seed, 3, ClusterSettings.DEFAULTS), _ -> {});
    Checkers checkers = Checkers.start(context);
    Workload workload = new Workload(context, checkers);
    Recovery recovery = new Recovery(context, checkers, workload);
    context.cluster().start();
    Member founder = context.cluster().listMembers().getFirst();
    founder.getMachine().shiftWallClock(Duration.ofDays(365));
    useCluster(new SettledCluster(context, checkers, workload, recovery, recovery.awaitSettled()));
    return founder;
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "3, false", "1, true", "2, true", "3, true"})
  void resolvesTheTimesThatWereNeitherRepeatedNorCorrected(long seed, boolean hasIdleLeaders) {
    startCluster(seed);
    Set<Long> repeatedTimes = commitUnderRandomClocks(hasIdleLeaders);

    List<HistoryEntry> entries = readEntries();
    List<ClockCorrection> corrections =
        simulation.await(getHistory().readPage(0, entries.getLast().position())).corrections();
    assertThat(selectCommits(entries)).hasSize(COMMIT_COUNT + 1);
    corrections.forEach(this::checkCorrection);
    Map<Boolean, List<HistoryEntry>> entriesByDoubt =
        entries.stream()
            .collect(
                partitioningBy(entry ->
                    repeatedTimes.contains(getTime(entry))
                        || corrections.stream()
                            .anyMatch(correction ->
                                getTime(entry) >= correction.toMillis()
                                    && (entry.position() < correction.position()
                                        || correction.invalidatesTime(getTime(entry))))));
    assertThat(entriesByDoubt.get(false)).isNotEmpty();
    checkSnapshots(entriesByDoubt.get(false));
    List<HistoryEntry> allEntries = readEntries();
    // A step back is either corrected or makes commits repeat a time.
    assertThat(repeatedTimes.size() + corrections.size()).isPositive();
    // A correction gives other times to the commits that had repeated one.
    Set<Long> commitTimes =
        selectCommits(entries).stream().map(CommitHistoryTest::getTime).collect(toSet());
    for (long epochMillis :
        Sets.union(
            repeatedTimes,
            entriesByDoubt.get(true).stream().map(CommitHistoryTest::getTime).collect(toSet()))) {
      CompletableFuture<Long> snapshot = getHistory().findSnapshot(epochMillis);
      simulation.runUntil(snapshot::isDone, Readers.TIMEOUT);
      if (repeatedTimes.contains(epochMillis) && commitTimes.contains(epochMillis)) {
        assertThat(snapshot).as("repeated time %d", epochMillis).isCompletedExceptionally();
      }
      if (snapshot.isCompletedExceptionally()) {
        StoreException failure = StoreException.from(snapshot.exceptionNow());
        assertThat(failure).hasMessageContaining("names no snapshot");
        assertThat(failure.getCode()).isEqualTo(StoreException.Code.INVALID_INPUT);
      } else {
        assertThat(snapshot).isCompletedWithValue(findExpectedSnapshot(allEntries, epochMillis));
      }
    }
  }

  /** Checks that the injected steps of the clocks explain each time that {@code correction} has. */
  private void checkCorrection(ClockCorrection correction) {
    Map.Entry<Long, RangeSet<Long>> period =
        clockTimesByLastPosition.ceilingEntry(correction.position());
    RangeSet<Long> shownTimes = TreeRangeSet.create();
    clockTimesByLastPosition.headMap(period.getKey(), true).values().forEach(shownTimes::addAll);
    assertThat(correction)
        .matches(
            _ -> period.getValue().contains(correction.toMillis()), "returns to a current time")
        .matches(_ -> correction.fromMillis() - correction.toMillis() > 60_000, "exceeds a minute")
        .matches(_ -> shownTimes.contains(correction.fromMillis()), "starts at a shown time")
        .matches(
            _ -> shownTimes.contains(correction.jump().toMillis()), "has a jump to a shown time")
        .matches(
            _ ->
                shownTimes.contains(correction.jump().fromMillis())
                    || period.equals(clockTimesByLastPosition.firstEntry()),
            "has a jump from a shown time");
  }

  /** Records the times that the clocks have shown since the previous call, before they are set. */
  private void recordClockTimes(long lastPosition) {
    long elapsedMillis = getTrueMillis() - lastStepMillis;
    RangeSet<Long> times = TreeRangeSet.create();
    for (Session session : sessions) {
      long nowMillis = session.getMember().getMachine().getEnvironment().getEpochMillis();
      times.add(Range.closed(nowMillis - elapsedMillis - 1000, nowMillis + 1000));
    }
    clockTimesByLastPosition.put(lastPosition, times);
    lastStepMillis = getTrueMillis();
  }

  /** Returns the times that commits have repeated, because the clocks were behind the log. */
  private Set<Long> commitUnderRandomClocks(boolean hasIdleLeaders) {
    Set<Long> repeatedTimes = new HashSet<>();
    for (int count = 0; count <= COMMIT_COUNT; count++) {
      commitChange();
      long commitMillis = getTime(selectCommits(readEntries()).getLast());
      if (commitMillis > getMedianMillis() + 1000) {
        repeatedTimes.add(commitMillis);
      }
      if (count % 25 == 24) {
        // The request fails if the clocks are behind the log, whose last time is then closed
        // already.
        HistoryEntry lastEntry = readEntries().getLast();
        simulation.await(getHistory().findSnapshot(getTime(lastEntry)).exceptionally(_ -> 0L));
        recordClockTimes(lastEntry.position());
        for (Session session : sessions) {
          setClock(
              session,
              getTrueMillis() + simulation.getRandom().nextLong(Duration.ofDays(13).toMillis()));
        }
        if (hasIdleLeaders) {
          changeLeader(Duration.ofSeconds(45));
        }
        changeLeader(Duration.ofSeconds(20));
      }
    }
    recordClockTimes(Long.MAX_VALUE);
    sessions.forEach(
        session -> setClock(session, getTrueMillis() + Duration.ofDays(14).toMillis()));
    simulation.runFor(Duration.ofSeconds(1));
    return repeatedTimes;
  }

  private long getMedianMillis() {
    return sessions.stream()
        .mapToLong(session -> session.getMember().getMachine().getEnvironment().getEpochMillis())
        .sorted()
        .toArray()[1];
  }

  /** Checks that the time of each entry names the snapshot before the first later record. */
  private void checkSnapshots(List<HistoryEntry> entries) {
    simulation.runFor(Duration.ofSeconds(1));
    commitChange();
    List<HistoryEntry> allEntries = readEntries();
    assertThat(allEntries).map(CommitHistoryTest::getTime).isSorted();
    for (HistoryEntry entry : entries) {
      assertThat(simulation.await(getHistory().findSnapshot(getTime(entry))))
          .as("snapshot of %s", entry)
          .isEqualTo(findExpectedSnapshot(allEntries, getTime(entry)));
    }
  }

  private static long findExpectedSnapshot(List<HistoryEntry> entries, long epochMillis) {
    return entries.stream()
            .filter(entry -> getTime(entry) > epochMillis)
            .findFirst()
            .orElseThrow()
            .position()
        - 1;
  }

  private void startCluster(long seed) {
    useCluster(
        SettledCluster.startCluster(Scenario.createLarge(seed, 3, ClusterSettings.DEFAULTS)));
  }

  private void startClusterWithTrueClocks() {
    startCluster(1);
    sessions.forEach(session -> setClock(session, getTrueMillis()));
    simulation.runFor(Duration.ofSeconds(1));
  }

  private void restartCluster() {
    settled
        .context()
        .cluster()
        .listMembers()
        .forEach(member -> restartMember(member, Duration.ZERO));
    simulation.runFor(Duration.ofSeconds(5));
    sessions = settled.context().cluster().listSessions();
  }

  private void restartMember(Member member, Duration clockError) {
    settled.context().cluster().startMember(member);
    SimulatedNode machine = member.getMachine();
    machine.shiftWallClock(
        clockError.plusMillis(getTrueMillis() - machine.getEnvironment().getEpochMillis()));
  }

  private void useCluster(SettledCluster cluster) {
    settled = cluster;
    simulation = cluster.context().simulation();
    sessions = cluster.context().cluster().listSessions();
  }

  private long getTrueMillis() {
    return START_MILLIS + Duration.ofNanos(simulation.getNanoTime()).toMillis();
  }

  private static void setClock(Session session, long epochMillis) {
    SimulatedNode machine = session.getMember().getMachine();
    machine.shiftWallClock(
        Duration.ofMillis(epochMillis - machine.getEnvironment().getEpochMillis()));
  }

  private void changeLeader(Duration idleTime) {
    sessions.forEach(session -> session.getNode().prepareShutdown());
    simulation.runFor(idleTime);
  }

  private void commitChange() {
    simulation.await(settled.workload().getWriters().runPlainTransaction(sessions.getFirst()));
  }

  private CommitHistory getHistory() {
    return sessions.getFirst().getNode().getGateway().getCommitHistory();
  }

  private List<HistoryEntry> readEntries() {
    long snapshot =
        simulation.await(settled.workload().getReaders().requestTimestamp(sessions.getFirst()));
    List<HistoryEntry> entries = new ArrayList<>();
    for (long position = 0; position < snapshot; ) {
      LeaderMethods.HistoryPage page = simulation.await(getHistory().readPage(position, snapshot));
      entries.addAll(page.entries());
      position = page.lastPosition();
    }
    return entries;
  }

  private static List<HistoryEntry> selectCommits(List<HistoryEntry> entries) {
    return entries.stream().filter(entry -> entry.attribution().user().equals("writer")).toList();
  }

  private static long getTime(HistoryEntry entry) {
    return entry.attribution().epochMillis();
  }
}
