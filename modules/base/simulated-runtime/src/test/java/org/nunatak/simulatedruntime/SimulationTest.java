package org.nunatak.simulatedruntime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.DiskFile;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.StoreException.Code;

class SimulationTest {
  private static final RpcMethod<Long, Long> INCREMENT =
      RpcMethod.of("increment", Long.class, Long.class);
  private static final Duration SECOND = Duration.ofSeconds(1);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedNode client = simulation.addNode("client");
  private final SimulatedNode server = simulation.addNode("server");
  private final List<Long> handledRequests = new ArrayList<>();

  @BeforeEach
  void startServer() {
    registerHandler(server, handledRequests);
  }

  @Test
  void repeatsARunExactlyForTheSameSeed() {
    assertThat(runLossyWorkload(5))
        .isEqualTo(runLossyWorkload(5))
        .isNotEqualTo(runLossyWorkload(6));
  }

  @Test
  void refusesCallsToAKilledNodeAndLosesThoseToACrashedOne() {
    server.kill();
    assertCallFails(Code.WRONG_NODE);
    server.crash();
    assertCallFails(Code.TIMEOUT);
    server.restart();
    registerHandler(server, handledRequests);
    assertThat(simulation.await(callServer())).isEqualTo(2);
  }

  @Test
  void deliversRequestsButNoResponsesInAOneWayPartition() {
    simulation.getNetwork().blockLink(server, client);
    assertCallFails(Code.TIMEOUT);
    assertThat(handledRequests).hasSize(1);
    simulation.getNetwork().heal();
    assertThat(simulation.await(callServer())).isEqualTo(2);
  }

  @Test
  void defersTasksInOrderDuringAPauseAndDropsThemAtACrash() {
    EventLoop loop = server.getEnvironment().createEventLoop("test");
    List<Integer> values = new ArrayList<>();
    server.pause(SECOND.multipliedBy(2));
    IntStream.range(0, 20).forEach(value -> loop.execute(() -> values.add(value)));
    loop.schedule(SECOND.multipliedBy(5), () -> values.add(-1));
    simulation.runFor(SECOND);
    assertThat(values).isEmpty();
    simulation.runFor(SECOND.multipliedBy(2));
    server.crash();
    server.restart();
    simulation.runFor(SECOND.multipliedBy(10));
    assertThat(values).isSorted().hasSize(20);
  }

  @Test
  void failsTheRunWhenATaskThrows() {
    server
        .getEnvironment()
        .getIoExecutor()
        .execute(() -> {
          throw new IllegalStateException("defect");
        });
    assertThatThrownBy(() -> simulation.runFor(SECOND))
        .hasMessageContaining("seed 1")
        .hasRootCauseMessage("defect");
  }

  @Test
  void stopsANodeWhoseDiskLosesPowerInsideATask() {
    server.getDisk().schedulePowerLoss(1);
    server.getEnvironment().getIoExecutor().execute(() -> server.getDisk().openFile("file").sync());
    simulation.runFor(SECOND);
    assertThat(server.isRunning()).isFalse();
    server.restart();
    assertThat(server.getDisk().getUsedBytes()).isZero();
  }

  @Test
  void dropsKeepsAndTearsUnsyncedWrites() {
    Set<Long> sizes = new TreeSet<>();
    for (int seed = 0; seed < 50; seed++) {
      SimulatedDisk disk = new SimulatedDisk(seed);
      DiskFile file = disk.openFile("file");
      disk.syncDirectory();
      file.write(0, ByteBuffer.allocate(1000));
      file.sync();
      file.write(1000, ByteBuffer.allocate(1000));
      assertThat(disk.copyDurable().getUsedBytes()).isEqualTo(1000);
      disk.crash();
      sizes.add(disk.getUsedBytes());
    }
    assertThat(sizes).startsWith(1000L).endsWith(2000L).hasSizeGreaterThan(2);
  }

  private CompletableFuture<Long> callServer() {
    return client.getTransport().call(server.createPeer(2), INCREMENT, 1L, SECOND);
  }

  private void assertCallFails(Code expectedCode) {
    Throwable failure = simulation.await(callServer().handle((response, cause) -> cause));
    assertThat(StoreException.from(failure).getCode()).isEqualTo(expectedCode);
  }

  private static void registerHandler(SimulatedNode node, List<Long> requests) {
    node.getTransport().setIdentity(1, 2);
    node.getTransport()
        .register(
            INCREMENT,
            node.getEnvironment().createEventLoop("server"),
            request -> {
              requests.add(request);
              return CompletableFuture.completedFuture(request + 1);
            });
  }

  private static List<Long> runLossyWorkload(long seed) {
    Simulation run = new Simulation(seed);
    SimulatedNode sender = run.addNode("sender");
    SimulatedNode receiver = run.addNode("receiver");
    List<Long> trace = new ArrayList<>();
    registerHandler(receiver, trace);
    run.getNetwork().setLossProbability(0.2);
    run.getNetwork().setDuplicationProbability(0.2);
    LongStream.range(0, 100)
        .forEach(value -> sender.getTransport().send(receiver.createPeer(2), INCREMENT, value));
    run.runFor(SECOND);
    assertThat(Set.copyOf(trace)).hasSizeLessThan(100).hasSizeLessThan(trace.size());
    trace.add(run.getTraceHash());
    return trace;
  }
}
