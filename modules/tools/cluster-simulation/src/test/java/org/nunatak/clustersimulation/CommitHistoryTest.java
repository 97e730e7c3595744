package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.snapshot.CommitHistory;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LeaderMethods.HistoryEntry;
import org.nunatak.runtime.StoreException;
import org.nunatak.simulatedruntime.SimulatedNode;
import org.nunatak.simulatedruntime.Simulation;

/** Reads the history of several leaders, whose simulated wall clocks differ by days. */
final class CommitHistoryTest {
  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "3, false", "1, true", "2, true", "3, true"})
  void findsTheSnapshotBeforeTheFirstLaterCommit(long seed, boolean hasIdleLeaders) {
    checkTimes(seed, hasIdleLeaders, /* hasEqualClocks= */ false);
  }

  @Test
  void refusesNoCommitTimeIfTheClocksAgree() {
    assertThat(checkTimes(1, /* hasIdleLeaders= */ true, /* hasEqualClocks= */ true))
        .isGreaterThanOrEqualTo(200);
  }

  /** Returns the number of times that name a snapshot. */
  private static int checkTimes(long seed, boolean hasIdleLeaders, boolean hasEqualClocks) {
    SettledCluster settled =
        SettledCluster.startCluster(Scenario.createLarge(seed, 3, ClusterSettings.DEFAULTS));
    RunContext context = settled.context();
    Simulation simulation = context.simulation();
    Workload workload = settled.workload();
    Session session = context.cluster().listSessions().getFirst();
    if (hasEqualClocks) {
      List<SimulatedNode> machines =
          context.cluster().listMembers().stream().map(Member::getMachine).toList();
      long latestMillis =
          machines.stream()
              .mapToLong(machine -> machine.getEnvironment().getEpochMillis())
              .max()
              .orElseThrow();
      machines.forEach(machine ->
          machine.advanceClock(
              Duration.ofMillis(latestMillis - machine.getEnvironment().getEpochMillis())));
      simulation.runFor(Duration.ofSeconds(10));
    }
    for (int count = 1; count <= 200; count++) {
      simulation.await(workload.getWriters().runPlainTransaction(session));
      if (count % 50 == 25 || (hasIdleLeaders && count % 50 == 0 && count < 200)) {
        // Of two successive leaders, the first appends a checkpoint but no commit.
        for (int seconds : count % 50 == 25 ? List.of(20) : List.of(45, 20)) {
          context.cluster().listSessions().forEach(other -> other.getNode().prepareShutdown());
          simulation.runFor(Duration.ofSeconds(seconds));
        }
      }
    }

    Gateway gateway = session.getNode().getGateway();
    CommitHistory history = gateway.getCommitHistory();
    long snapshot = simulation.await(gateway.openSnapshot(Duration.ofSeconds(10))).getTimestamp();
    List<HistoryEntry> entries = new ArrayList<>();
    for (long position = 0; position < snapshot; ) {
      LeaderMethods.HistoryPage page = simulation.await(history.readPage(position, snapshot));
      entries.addAll(page.entries());
      position = page.lastPosition();
    }
    List<HistoryEntry> commits =
        entries.stream().filter(entry -> entry.attribution().user().equals("writer")).toList();
    assertThat(commits).hasSize(200);
    assertThat(
            entries.stream()
                .map(entry -> getTime(entry) / Duration.ofHours(1).toMillis())
                .distinct())
        .hasSizeGreaterThan(1);

    long lastCommitMillis = Long.MIN_VALUE;
    for (HistoryEntry entry : entries) {
      if (commits.contains(entry)) {
        lastCommitMillis = Math.max(lastCommitMillis, getTime(entry));
      } else {
        assertThat(getTime(entry)).as("time of %s", entry).isGreaterThanOrEqualTo(lastCommitMillis);
      }
    }

    int resolvedCount = 0;
    for (HistoryEntry entry : entries) {
      long epochMillis = getTime(entry);
      long expectedSnapshot =
          commits.stream()
              .filter(commit -> getTime(commit) > epochMillis)
              .map(commit -> commit.position() - 1)
              .findFirst()
              .orElse(snapshot);
      Object actual =
          simulation.await(
              history
                  .findSnapshot(epochMillis)
                  .<Object>handle(
                      (found, error) -> error == null ? found : StoreException.from(error)));
      if (epochMillis > getTime(entries.getLast())) {
        assertRefused(actual, StoreException.Code.INVALID_INPUT, "is in the future");
      } else if (entries.stream()
          .noneMatch(other -> !commits.contains(other) && getTime(other) <= epochMillis)) {
        assertRefused(
            actual, StoreException.Code.SNAPSHOT_COLLECTED, "is before the retained history");
      } else if (hasEarlierSuccessor(commits, expectedSnapshot + 1)) {
        assertRefused(
            actual,
            StoreException.Code.INVALID_INPUT,
            "is ambiguous: commit %d ".formatted(expectedSnapshot + 1));
      } else {
        assertThat(actual).as("time %d", epochMillis).isEqualTo(expectedSnapshot);
        resolvedCount++;
      }
    }
    return resolvedCount;
  }

  private static void assertRefused(
      Object actual, StoreException.Code expectedCode, String expectedText) {
    assertThat(actual)
        .isInstanceOfSatisfying(
            StoreException.class,
            failure -> {
              assertThat(failure).hasMessageContaining(expectedText);
              assertThat(failure.getCode()).isEqualTo(expectedCode);
            });
  }

  /** Returns whether a commit after the one at {@code position} has an earlier time. */
  private static boolean hasEarlierSuccessor(List<HistoryEntry> commits, long position) {
    List<HistoryEntry> suffix =
        commits.stream().filter(commit -> commit.position() >= position).toList();
    return suffix.stream().anyMatch(commit -> getTime(commit) < getTime(suffix.getFirst()));
  }

  private static long getTime(HistoryEntry entry) {
    return entry.attribution().epochMillis();
  }
}
