package org.nunatak.admin.job;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.nunatak.node.LocalCluster;
import org.nunatak.protocol.ClusterJob;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.FileDisk;

/** A local cluster whose first node runs the attempts and tasks that a test supplies. */
final class JobHarness implements AutoCloseable {
  static final RpcMethod<Long, Long> TASK = RpcMethod.ofBulk("test.task", Long.class, Long.class);
  static final JobResult RESULT = new JobResult(1, 2, 3, 4);

  final LocalCluster nodes;
  final List<TaskDispatcher> dispatchers = new ArrayList<>();
  final JobService jobs;
  private volatile Function<RunningJob, JobResult> runner = _ -> RESULT;

  JobHarness(Path directory, int nodeCount) {
    nodes = LocalCluster.start(directory, nodeCount, ClusterSettings.DEFAULTS, FileDisk::new);
    for (int index = 0; index < nodeCount; index++) {
      dispatchers.add(new TaskDispatcher(nodes.getGateway(index), 1));
      dispatchers.getLast().registerTask(TASK, number -> number);
    }
    jobs = new JobService(nodes.getGateway(0), (_, _) -> {}, job -> runner.apply(job), _ -> {});
  }

  long startJob(Duration outageTimeout, Function<RunningJob, JobResult> attempt) {
    return startJob(new JobRequest.Verify("/main"), outageTimeout, attempt);
  }

  long startJob(
      JobRequest request, Duration outageTimeout, Function<RunningJob, JobResult> attempt) {
    runner = attempt;
    return jobs.startJob(request, ClusterJob.NO_HOLD, "admin", outageTimeout).id();
  }

  /** Runs one repeatable task for each node, which prefers the node with that index. */
  JobResult runTaskOnEachNode(RunningJob job) {
    List<Long> tasks = new ArrayList<>();
    for (long index = 0; index < dispatchers.size(); index++) {
      tasks.add(index);
    }
    var _ =
        dispatchers
            .getFirst()
            .runTasks(
                job, TASK, tasks, index -> List.of(nodes.getGateway(index.intValue()).getNodeId()));
    return RESULT;
  }

  JobReport awaitEnd(long jobId) throws InterruptedException {
    return awaitJob(jobId, _ -> false);
  }

  /** Waits until the job has ended or meets {@code condition}. */
  JobReport awaitJob(long jobId, Predicate<JobReport> condition) throws InterruptedException {
    while (true) {
      for (JobReport job : jobs.listJobs()) {
        if (job.id() == jobId && (!job.status().equals("running") || condition.test(job))) {
          return job;
        }
      }
      Thread.sleep(10);
    }
  }

  @Override
  public void close() {
    jobs.close();
    dispatchers.forEach(TaskDispatcher::close);
    nodes.close();
  }
}
