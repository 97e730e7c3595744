package org.nunatak.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.simulatedruntime.Latency;

/** A voter catches up over a round trip that is longer than the log's retry intervals. */
final class SlowLinkTest {
  private final LogCluster cluster = new LogCluster(1, 3, 3);
  private final LogNode firstLeader = cluster.awaitLeader();
  private final List<LogNode> followers = cluster.listOthers(firstLeader);

  @ParameterizedTest
  @ValueSource(ints = {120, 250, 400})
  void aRestartedVoterCatchesUpAndReplacesAFailedOne(int roundTripMillis) {
    LogNode restarted = followers.getFirst();
    restarted.machine.kill();
    cluster.commitEntries(10, List.of(firstLeader));
    setRoundTrip(roundTripMillis);

    restarted.start(false);
    cluster.commitEntries(1, cluster.nodes);
    firstLeader.machine.crash();

    cluster.commitEntries(1, followers);
  }

  /** The leader finds the common entry only with the second rejection. */
  @ParameterizedTest
  @ValueSource(ints = {120, 250, 400})
  void aVoterWithAShorterAndConflictingLogCatchesUp(int roundTripMillis) {
    cluster.simulation.getNetwork().partition(List.of(firstLeader.machine));
    cluster.appendEntries(5, 100);
    cluster.simulation.runFor(Duration.ofMillis(100));
    firstLeader.machine.kill();
    cluster.commitEntries(20, followers);
    cluster.simulation.getNetwork().heal();
    setRoundTrip(roundTripMillis);
    long expectedPosition = cluster.getCommittedPosition();

    firstLeader.start(false);
    cluster.simulation.runFor(Duration.ofSeconds(15));

    assertThat(firstLeader.deliveredPosition).isGreaterThanOrEqualTo(expectedPosition);
  }

  @Test
  void doesNotRepeatBatchesThatTakeLongerThanTheResendInterval() {
    int entryCount = 30;
    int payloadBytes = 256 << 10;
    LogNode restarted = followers.getFirst();
    restarted.machine.kill();
    for (int index = 0; index < entryCount; index++) {
      firstLeader.appendIfLeader(new byte[payloadBytes]);
    }
    cluster.simulation.runFor(Duration.ofSeconds(2));
    long initialBytes = countSentBytes();

    setRoundTrip(400);
    long expectedPosition = cluster.getCommittedPosition();
    restarted.start(false);
    cluster.simulation.runUntil(
        () -> restarted.deliveredPosition >= expectedPosition, LogCluster.TIMEOUT);

    // The leader also sends entries to find the end of the restarted log.
    assertThat((countSentBytes() - initialBytes) / payloadBytes)
        .isBetween((long) entryCount, entryCount + 5L);
  }

  private long countSentBytes() {
    return cluster.simulation.getNetwork().getByteCounts().values().stream()
        .mapToLong(Long::longValue)
        .sum();
  }

  private void setRoundTrip(int roundTripMillis) {
    int oneWayMicros = roundTripMillis * 500;
    cluster
        .simulation
        .getNetwork()
        .setOrderedLatency(Latency.ofMicros(oneWayMicros, oneWayMicros + 1000));
  }
}
