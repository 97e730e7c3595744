package org.nunatak.admin.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.admin.GraphSelection;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.bulk.BulkCommit;
import org.nunatak.protocol.ClusterJob;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.runtime.StoreException;

/** Retries, timeouts and the end of a job, with attempts that the test supplies. */
@Timeout(90)
class JobServiceTest {
  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(1);
  private static final JobRequest GRAPH_RESTORE =
      new JobRequest.RestoreGraphs("/main", 1, new GraphSelection(true, List.of()), "");

  @TempDir Path directory;

  @Test
  void aRetryReusesFinishedAndRunningTasksAndShowsTheCurrentProblem() throws Exception {
    try (JobHarness harness = new JobHarness(directory, 2)) {
      AtomicInteger startCount = new AtomicInteger();
      CompletableFuture<Long> slowResult = new CompletableFuture<>();
      AtomicInteger failureCount = new AtomicInteger();
      harness
          .dispatchers
          .getFirst()
          .registerTask(
              JobHarness.TASK,
              _ -> {
                startCount.incrementAndGet();
                return slowResult.join();
              });
      harness
          .dispatchers
          .getLast()
          .registerTask(
              JobHarness.TASK,
              number -> {
                if (failureCount.incrementAndGet() <= 3) {
                  throw createOutage("failure " + failureCount);
                }
                return number;
              });
      long jobId = harness.startJob(LONG_TIMEOUT, harness::runTaskOnEachNode);
      assertThat(harness.awaitJob(jobId, job -> job.problem().endsWith("failure 2")).status())
          .isEqualTo("running");
      slowResult.complete(0L);
      assertThat(harness.awaitEnd(jobId).status()).isEqualTo("succeeded");
      assertThat(startCount).hasValue(1);
    }
  }

  @Test
  void anotherNodeRepeatsTheLastTasksOfASlowNode() throws Exception {
    CompletableFuture<Long> slowResult = new CompletableFuture<>();
    try (JobHarness harness = new JobHarness(directory, 2)) {
      harness.dispatchers.getFirst().registerTask(JobHarness.TASK, number -> number);
      harness.dispatchers.getLast().registerTask(JobHarness.TASK, _ -> slowResult.join());
      List<Long> numbers = LongStream.range(0, 40).boxed().toList();
      CompletableFuture<List<Long>> results = new CompletableFuture<>();

      long jobId =
          harness.startJob(
              LONG_TIMEOUT,
              job -> {
                results.complete(
                    harness
                        .dispatchers
                        .getFirst()
                        .runTasks(job, JobHarness.TASK, numbers, _ -> List.of()));
                return JobHarness.RESULT;
              });

      assertThat(harness.awaitEnd(jobId).status()).isEqualTo("succeeded");
      assertThat(results).isCompletedWithValue(numbers);
    } finally {
      slowResult.complete(-1L);
    }
  }

  @Test
  void workOnTheStateOfANodeFailsWhenThatIsLost() throws Exception {
    try (JobHarness harness = new JobHarness(directory, 1)) {
      TaskDispatcher dispatcher = harness.dispatchers.getFirst();
      AtomicLong workCount = new AtomicLong(3);
      dispatcher.registerWorkCounter(_ -> Math.max(0, workCount.decrementAndGet()));

      long jobId =
          harness.startJob(
              LONG_TIMEOUT,
              job ->
                  dispatcher.awaitStatefulWork(
                      job,
                      Set.of(harness.nodes.getGateway(0).getNodeId()),
                      new CompletableFuture<JobResult>(),
                      () -> new JobState.TaskCounts(2, 5)));

      JobReport report =
          harness.awaitJob(jobId, job -> job.problem().contains("has failed or restarted"));
      assertThat(report.completedTaskCount()).isEqualTo(2);
      assertThat(report.taskCount()).isEqualTo(5);
    }
  }

  @Test
  void anUnchangedCheckpointIsNoProgress() throws Exception {
    try (JobHarness harness = new JobHarness(directory, 1)) {
      long jobId =
          harness.startJob(
              SHORT_TIMEOUT,
              job -> {
                job.saveCheckpoint(new JobCheckpoint.Restore(0, 0, 0, 0), ClusterJob.NO_HOLD);
                throw createOutage("one object is unreadable");
              });
      assertThat(harness.awaitEnd(jobId).problem()).contains("no progress", "is unreadable");
    }
  }

  @Test
  void theRowsOfALongTaskAreProgress() throws Exception {
    try (JobHarness harness = new JobHarness(directory, 1)) {
      TaskDispatcher dispatcher = harness.dispatchers.getFirst();
      dispatcher.registerWorkCounter(_ -> System.nanoTime());
      dispatcher.registerTask(
          JobHarness.TASK,
          number -> {
            Uninterruptibles.sleepUninterruptibly(SHORT_TIMEOUT.multipliedBy(2));
            return number;
          });
      long jobId =
          harness.startJob(
              SHORT_TIMEOUT,
              job -> {
                var _ =
                    dispatcher.runStatefulTasks(job, JobHarness.TASK, List.of(0L), _ -> List.of());
                return JobHarness.RESULT;
              });
      assertThat(harness.awaitEnd(jobId).status()).isEqualTo("succeeded");
    }
  }

  @Test
  void aFailedRestoreCannotPublishItsLoad() throws Exception {
    try (JobHarness harness = new JobHarness(directory, 1)) {
      BulkCommit load = beginLoad(harness);
      assertThat(expireRestore(harness, load).status()).isEqualTo("failed");
      assertThat(load.publishLoad(List.of(), null, null, "admin")).failsWithin(LONG_TIMEOUT);
    }
  }

  @Test
  void aRestoreOfGraphsThatHasCommittedSucceeds() throws Exception {
    try (JobHarness harness = new JobHarness(directory, 1)) {
      BulkCommit load = beginLoad(harness);
      load.getLoadId().join();
      load.publishLoad(List.of(), null, null, "admin").join();
      assertThat(expireRestore(harness, load).status()).isEqualTo("succeeded");
    }
  }

  @Test
  void refusesToCancelAJobThatIsCompleting() throws Exception {
    try (JobHarness harness = new JobHarness(directory, 1)) {
      AtomicBoolean isFinal = new AtomicBoolean();
      long jobId =
          harness.startJob(
              LONG_TIMEOUT,
              job -> {
                job.beginCompletion(JobHarness.RESULT);
                throw isFinal.get()
                    ? new StoreException(StoreException.Code.INVALID_INPUT, "the plan is damaged")
                    : createOutage("the write has timed out");
              });
      assertThat(harness.awaitJob(jobId, job -> !job.problem().isEmpty()).result()).isNull();
      assertThatThrownBy(() -> harness.jobs.cancelJob(jobId)).hasMessageContaining("has begun");
      isFinal.set(true);
      assertThat(harness.awaitEnd(jobId).problem()).startsWith("it is unknown whether");
    }
  }

  @Test
  void failsAJobFromBeforeARecovery() throws Exception {
    try (JobHarness harness = new JobHarness(directory, 1)) {
      long jobId = harness.startJob(GRAPH_RESTORE, LONG_TIMEOUT, _ -> JobHarness.RESULT);
      harness.awaitEnd(jobId);
      Gateway gateway = harness.nodes.getGateway(0);
      JobState state = JobState.decodeState(new JobTable(gateway).awaitVersion(jobId, 1));
      byte[] running = JobState.CODEC.encode(state.withStatus(JobState.Status.RUNNING, "", null));

      gateway
          .getLeaderClient()
          .submitChange(
              LeaderMethods.PUT_JOB,
              new ClusterJob(jobId + 1, 1, ClusterJob.NO_OWNER, ClusterJob.NO_HOLD, running),
              LONG_TIMEOUT)
          .join();

      assertThat(harness.awaitEnd(jobId + 1).problem()).contains("before the recovery");
    }
  }

  @Test
  void aNodeWithoutAMajorityDeniesNoJob() {
    try (JobHarness harness = new JobHarness(directory, 3)) {
      harness.nodes.waitUntilSettled();
      assertThat(harness.jobs.fetchJobs()).isEmpty();
      assertThat(harness.jobs.getClock().fetchMillis())
          .isBetween(System.currentTimeMillis() - 60_000, System.currentTimeMillis() + 60_000);
      harness.nodes.stopNode(1);
      harness.nodes.stopNode(2);
      while (harness.nodes.getGateway(0).getLeaderTracker().hasServingLeader()) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
      }
      assertThatThrownBy(harness.jobs::fetchJobs).hasMessageContaining("current state");
      assertThatThrownBy(() -> harness.jobs.cancelJob(1)).hasMessageContaining("current state");
    }
  }

  private static BulkCommit beginLoad(JobHarness harness) {
    return harness.nodes.getGateway(0).getBulkCommits().beginLoad(List.of(), Duration.ZERO);
  }

  /** Runs a job whose attempts all fail, after the first has saved the ID of {@code load}. */
  private static JobReport expireRestore(JobHarness harness, BulkCommit load)
      throws InterruptedException {
    JobCheckpoint checkpoint = new JobCheckpoint.Publication(load.getLoadId().join(), 1, false);
    return harness.awaitEnd(
        harness.startJob(
            GRAPH_RESTORE,
            SHORT_TIMEOUT,
            job -> {
              job.saveCheckpoint(checkpoint, ClusterJob.NO_HOLD);
              throw createOutage("the response was lost");
            }));
  }

  private static StoreException createOutage(String message) {
    return new StoreException(StoreException.Code.UNAVAILABLE, message);
  }
}
