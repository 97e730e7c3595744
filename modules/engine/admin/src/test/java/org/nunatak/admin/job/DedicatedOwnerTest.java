package org.nunatak.admin.job;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.Range;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;

/** A dedicated voter runs a task of its own job only if no worker accepts it. */
@Timeout(60)
class DedicatedOwnerTest {
  private static final RpcMethod<Empty, Long> GET_NODE_ID =
      RpcMethod.ofBulk("test.getNodeId", Empty.class, Long.class);

  @TempDir Path directory;
  private JobHarness harness;
  private TaskDispatcher ownerDispatcher;
  private long ownerId;
  private long workerId;
  private volatile List<Long> executingNodeIds = List.of();

  @BeforeEach
  void startCluster() {
    harness = new JobHarness(directory, 2);
    Gateway gateway = harness.nodes.getGateway(0);
    ownerId = gateway.getNodeId();
    workerId = harness.nodes.getGateway(1).getNodeId();
    ownerDispatcher =
        new TaskDispatcher(
            Reflection.newProxy(
                Gateway.class,
                (_, method, arguments) ->
                    method.getName().equals("getClusterState")
                        ? dedicateOwner(gateway.getClusterState())
                        : method.invoke(gateway, arguments)),
            1);
    ownerDispatcher.registerTask(GET_NODE_ID, _ -> ownerId);
  }

  @AfterEach
  void stopCluster() {
    ownerDispatcher.close();
    harness.close();
  }

  @Test
  void runsATaskThatNoWorkerHasAHandlerFor() throws InterruptedException {
    assertRunsOn(ownerId);
  }

  @Test
  void leavesATaskToAWorkerWithAHandler() throws InterruptedException {
    harness.dispatchers.getLast().registerTask(GET_NODE_ID, _ -> workerId);
    assertRunsOn(workerId);
  }

  @Test
  void doesNotRunATaskThatTimedOutOnTheWorkers() throws InterruptedException {
    harness
        .dispatchers
        .getLast()
        .registerTask(
            GET_NODE_ID,
            _ -> {
              throw new StoreException(StoreException.Code.TIMEOUT, "the read timed out");
            });
    assertThat(runJob().problem()).contains("no node can run the job's tasks");
  }

  private void assertRunsOn(long expectedNodeId) throws InterruptedException {
    JobReport job = runJob();
    assertThat(job.status()).as(job.problem()).isEqualTo("succeeded");
    assertThat(executingNodeIds).containsExactly(expectedNodeId);
  }

  /** Returns the report at the job's end or first problem. */
  private JobReport runJob() throws InterruptedException {
    long jobId =
        harness.startJob(
            Duration.ofMinutes(1),
            job -> {
              executingNodeIds =
                  ownerDispatcher.runUncachedTasks(job, GET_NODE_ID, List.of(Empty.INSTANCE));
              return JobHarness.RESULT;
            });
    return harness.awaitJob(jobId, job -> !job.problem().isEmpty());
  }

  /** Adds lost members up to the size of a large cluster, and moves all ranges to the worker. */
  private ClusterState dedicateOwner(ClusterState original) {
    List<Range> ranges =
        original.getRangeMap().getRanges().stream()
            .map(range -> Range.of(range.span(), range.epoch(), List.of(workerId)))
            .toList();
    ClusterState state =
        original
            .apply(new LogRecord.SetLogVoters(List.of(ownerId)), 0)
            .apply(new LogRecord.ReplaceRanges(ranges), 0);
    for (int index = 1; index <= ClusterState.MIN_LARGE_NODE_COUNT; index++) {
      Peer peer = new Peer(-index, "127.0.0.1", 0);
      state =
          state.apply(new LogRecord.PutNode(new NodeInfo(peer, "", "", NodeInfo.State.LOST)), 0);
    }
    return state;
  }
}
