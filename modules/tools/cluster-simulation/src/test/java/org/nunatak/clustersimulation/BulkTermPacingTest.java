package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.Submission;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.term.TermBatch;

final class BulkTermPacingTest {
  @Test
  void delaysBatchesByTheirCopiesAndRefusesALongQueue() {
    SettledCluster settled = SettledCluster.startCluster(Scenario.createLarge(1, 4));
    Simulation simulation = settled.context().simulation();
    TappedTransport leader =
        settled
            .context()
            .cluster()
            .findMember(settled.recovery().awaitSettled().leaderId())
            .getSession()
            .getTransport();
    // Three copies take 375 ms. The lookup position has expired, so the log gets no term.
    int byteCount = 4 << 20;
    Submission.NewTerms batch =
        new Submission.NewTerms(
            new TermBatch(new byte[byteCount], new int[] {0, byteCount}), new long[1], -1);
    Supplier<CompletableFuture<Long>> sendBatch =
        () -> leader.callHandler(LeaderMethods.INTERN_BULK, batch);

    List<CompletableFuture<Long>> results = Stream.generate(sendBatch).limit(3).toList();
    simulation.runFor(Duration.ofMillis(250));
    assertThat(results.get(0)).isCompletedWithValueMatching(position -> position > 0);
    assertThat(results.get(1)).isNotDone();
    assertThat(results.get(2)).isCompletedWithValue(LeaderMethods.NOT_ORDERED);

    simulation.runFor(Duration.ofMillis(200));
    assertThat(results.get(1)).isCompletedWithValueMatching(position -> position > 0);
    assertThat(simulation.await(sendBatch.get())).isPositive();
  }
}
