package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.ClusterStatus;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.Submission;
import org.nunatak.protocol.TransactionId;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.term.TermBatch;

final class BulkTermPacingTest {
  private final SettledCluster settled = SettledCluster.startCluster(Scenario.createLarge(1, 4));
  private final ClusterStatus status = settled.recovery().awaitSettled();
  private final Simulation simulation = settled.context().simulation();
  private final TappedTransport leader =
      settled.context().cluster().findMember(status.leaderId()).getSession().getTransport();

  @Test
  void copiesOfAStagedBatchNeverLengthenTheQueue() {
    List<CompletableFuture<Submission.Result>> copies =
        Stream.generate(() -> submitStagedBatch(0)).limit(20).toList();
    List<CompletableFuture<Submission.Result>> others =
        IntStream.rangeClosed(1, 2000).mapToObj(this::submitStagedBatch).toList();
    CompletableFuture<Submission.Result> copyOfQueuedBatch = submitStagedBatch(0);

    Submission.Result result = simulation.await(copyOfQueuedBatch);
    assertThat(result).isInstanceOf(Submission.Committed.class);
    assertThat(simulation.await(submitStagedBatch(0))).isEqualTo(result);

    assertThat(others.get(others.size() / 2)).isNotDone();
    assertThat(copies.stream().map(simulation::await)).containsOnly(result);
  }

  private CompletableFuture<Submission.Result> submitStagedBatch(int number) {
    long position = status.snapshot();
    return leader.callHandler(
        LeaderMethods.SUBMIT_BULK,
        new Submission(
                new LogRecord.InternStaged(
                    TransactionId.ofIdempotencyKey("batch " + number), List.of()),
                null,
                Attribution.NO_USER,
                0,
                position,
                new Submission.StagedOn(List.of(), new long[0], new long[0], position))
            .withAttempt(position, Long.MAX_VALUE));
  }

  @Test
  void delaysBatchesByTheirCopiesAndRefusesALongQueue() {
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
