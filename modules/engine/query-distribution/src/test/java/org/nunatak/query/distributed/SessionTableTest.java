package org.nunatak.query.distributed;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Lineage;
import org.nunatak.query.distributed.StageMessages.PageRequest;
import org.nunatak.query.distributed.StageMessages.TaskId;
import org.nunatak.query.distributed.StageMessages.TaskRequest;
import org.nunatak.query.distributed.StageMessages.TaskResult;
import org.nunatak.rpc.Transport;
import org.nunatak.simulatedruntime.SimulatedNode;
import org.nunatak.simulatedruntime.Simulation;

class SessionTableTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** Each task runs until the test completes its future. */
  private static final class ManualSession implements SessionTable.Session {
    final List<CompletableFuture<TaskResult>> results = new ArrayList<>();
    boolean isClosed;

    @Override
    public CompletableFuture<TaskResult> startTask(TaskRequest request) {
      results.add(new CompletableFuture<>());
      return results.getLast();
    }

    @Override
    public void cancelTask(TaskId taskId) {}

    @Override
    public long[] readPage(PageRequest request, int pageWordCount) {
      return new long[0];
    }

    @Override
    public void closeSession() {
      isClosed = true;
    }
  }

  @Test
  void theResultOfOneTaskDoesNotCancelAnotherTaskOfItsSession() {
    Simulation simulation = new Simulation(1);
    SimulatedNode node = simulation.addNode("node");
    Transport transport = node.getTransport();
    transport.setIdentity(1, 1);
    ManualSession session = new ManualSession();
    SessionTable table =
        new SessionTable(transport, () -> 1, _ -> 0, simulation::getNanoTime, _ -> session);
    // The request of the second task arrives twice.
    List<CompletableFuture<TaskResult>> replies =
        Stream.of(0, 1, 1)
            .map(index -> StageSessionTest.createRequest(new Lineage.Point(1, 1, 0), 1, index))
            .map(request ->
                transport.call(node.createPeer(1), StageMessages.RUN_TASK, request, TIMEOUT))
            .toList();
    simulation.runFor(Duration.ofSeconds(1));
    TaskResult result =
        new TaskResult(
            new long[1],
            new long[1],
            List.of(new long[0]),
            new long[0],
            TaskUsage.NONE,
            List.of(),
            null,
            null);

    session.results.getFirst().complete(result);
    assertThat(session.isClosed).isFalse();
    session.results.getLast().complete(result);

    assertThat(session.isClosed).isTrue();
    assertThat(table.getSessionCount()).isZero();
    assertThat(simulation.await(Futures.collect(replies))).hasSize(3);
    assertThat(session.results).hasSize(2);
  }
}
