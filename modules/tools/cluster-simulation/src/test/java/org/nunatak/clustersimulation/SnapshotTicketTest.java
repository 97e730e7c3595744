package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.Futures;
import org.nunatak.simulatedruntime.Simulation;

/** A reader shares only those round trips to the voters that start after it took its ticket. */
final class SnapshotTicketTest {
  private static final int READER_COUNT = 2000;

  /** With 18 nodes, busy gateways ask their relays. */
  @ParameterizedTest
  @ValueSource(ints = {3, 18})
  void timestampIncludesEveryCommitAcknowledgedBeforeTheTicket(int nodeCount) {
    SettledCluster settled = SettledCluster.startCluster(Scenario.createLarge(1, nodeCount));
    RunContext context = settled.context();
    Simulation simulation = context.simulation();
    List<Session> sessions = context.cluster().listSessions();
    Gateway gateway = sessions.getLast().getNode().getGateway();
    AtomicLong acknowledgedTimestamp = new AtomicLong();
    AtomicInteger immediateAnswerCount = new AtomicInteger();
    List<CompletableFuture<Long>> margins = new ArrayList<>();
    int staleTicketCount = 0;

    for (int index = 0; index < READER_COUNT; index++) {
      if (index % 10 == 0) {
        settled
            .workload()
            .getWriters()
            .runPlainTransaction(sessions.getFirst())
            .thenAccept(timestamp -> acknowledgedTimestamp.accumulateAndGet(timestamp, Math::max));
      }
      long lowerBound = acknowledgedTimestamp.get();
      long ticket = gateway.getSnapshotTicket();
      staleTicketCount += gateway.getKnownTimestamp() < lowerBound ? 1 : 0;
      margins.add(
          context
              .delay(Duration.ofNanos(1000L << context.getRandom().nextInt(16)))
              .thenCompose(_ -> {
                CompletableFuture<Long> answer = gateway.requestTimestamp(ticket, Readers.TIMEOUT);
                immediateAnswerCount.addAndGet(answer.isDone() ? 1 : 0);
                return answer.thenApply(timestamp -> timestamp - lowerBound);
              }));
      simulation.runFor(Duration.ofNanos(200_000));
    }

    assertThat(simulation.await(Futures.collect(margins))).allMatch(margin -> margin >= 0);
    assertThat(staleTicketCount).as("tickets taken while the node lacked a commit").isPositive();
    assertThat(immediateAnswerCount.get()).isBetween(READER_COUNT / 20, READER_COUNT / 2);
  }
}
