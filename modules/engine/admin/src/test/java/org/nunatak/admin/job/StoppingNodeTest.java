package org.nunatak.admin.job;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.Futures;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.StoreException;

/** A node that has closed some of its services still answers, and must not end a job. */
@Timeout(60)
class StoppingNodeTest {
  private static final Duration OUTAGE_TIMEOUT = Duration.ofMinutes(1);

  @TempDir Path directory;
  private JobHarness harness;

  @BeforeEach
  void startCluster() {
    harness = new JobHarness(directory, 2);
  }

  @AfterEach
  void stopCluster() {
    harness.close();
  }

  @Test
  void repeatsTheTaskOfAClosedDispatcher() throws InterruptedException {
    harness.dispatchers.getLast().close();
    assertSucceeds(harness.startJob(OUTAGE_TIMEOUT, harness::runTaskOnEachNode));
  }

  @Test
  void repeatsATaskThatMeetsAClosedService() throws InterruptedException {
    harness
        .dispatchers
        .getLast()
        .registerTask(
            JobHarness.TASK,
            _ -> {
              throw new RejectedExecutionException("the executor is shut down");
            });
    assertSucceeds(harness.startJob(OUTAGE_TIMEOUT, harness::runTaskOnEachNode));
  }

  @Test
  void aTaskThatOutlivesItsDispatcherReportsNoInternalError() {
    TaskDispatcher dispatcher = harness.dispatchers.getLast();
    dispatcher.registerTask(
        JobHarness.TASK,
        _ -> {
          dispatcher.close();
          throw new IllegalStateException("Connection pool shut down");
        });
    Gateway gateway = harness.nodes.getGateway(1);
    Peer peer = requireNonNull(gateway.getClusterState().findNode(gateway.getNodeId())).peer();

    assertThatThrownBy(() ->
            Futures.await(gateway.getTransport().call(peer, JobHarness.TASK, 1L, OUTAGE_TIMEOUT)))
        .isInstanceOfSatisfying(
            StoreException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(StoreException.Code.WRONG_NODE));
  }

  @Test
  void repeatsAnAttemptThatMeetsAClosedService() throws InterruptedException {
    AtomicInteger attemptCount = new AtomicInteger();
    assertSucceeds(
        harness.startJob(
            OUTAGE_TIMEOUT,
            _ ->
                switch (attemptCount.incrementAndGet()) {
                  case 1 -> throw new RejectedExecutionException("the executor is shut down");
                  case 2 -> throw new StoreException(StoreException.Code.CANCELLED, "closed");
                  default -> JobHarness.RESULT;
                }));
  }

  private void assertSucceeds(long jobId) throws InterruptedException {
    JobReport job = harness.awaitEnd(jobId);
    assertThat(job.status()).as(job.problem()).isEqualTo("succeeded");
  }
}
