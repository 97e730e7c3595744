package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.protocol.LogFetch;
import org.nunatak.protocol.LogStream;
import org.nunatak.protocol.LogSubscription;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.EventLoop;
import org.nunatak.simulatedruntime.SimulatedNode;
import org.nunatak.simulatedruntime.Simulation;

/** A voter whose own log is unavailable subscribes to others, whose responses take 400 ms. */
final class SlowLogStreamTest implements LogSubscription.Subscriber {
  private final ClusterState state =
      SettledCluster.startCluster(Scenario.createLarge(1, 3, ClusterSettings.DEFAULTS))
          .context()
          .cluster()
          .listMembers()
          .getFirst()
          .getSession()
          .getNode()
          .getGateway()
          .getClusterState();
  private final Simulation simulation = new Simulation(1);
  private int streamCount;

  @Test
  void abandonsStreamsOnlyUntilItsTimeoutHasGrown() {
    state.getNodes().stream().skip(1).forEach(this::startServer);
    NodeInfo self = state.getNodes().getFirst();
    SimulatedNode machine = startServer(self);
    EventLoop loop = machine.getEnvironment().createEventLoop("apply");
    Transport transport = machine.getTransport();
    LogSubscription subscription =
        new LogSubscription(
            loop,
            simulation.getRandom(),
            transport,
            new LeaderTracker(loop, transport),
            self.peer(),
            LogStream.TO_REPLICA,
            this);

    for (int tickCount = 0; tickCount < 280; tickCount++) {
      loop.execute(subscription::tick);
      simulation.runFor(Duration.ofMillis(10));
    }

    // Seven streams fill the time, and two are abandoned after 120 and 240 ms.
    assertThat(streamCount).isBetween(7, 9);
  }

  private SimulatedNode startServer(NodeInfo node) {
    SimulatedNode machine = simulation.addNode(node.peer().host());
    EventLoop loop = machine.getEnvironment().createEventLoop("control");
    Transport transport = machine.getTransport();
    transport.setIdentity(1, node.getNodeId());
    transport.register(
        LogFetch.METHOD, loop, _ -> CompletableFuture.completedFuture(new LogFetch.Unavailable()));
    transport.register(
        LogStream.FROM_VOTER.open(),
        loop,
        stream -> {
          streamCount++;
          return Futures.delay(loop, Duration.ofMillis(400))
              .thenApply(
                  _ -> LogStream.Part.of(stream.number(), stream.fetch(), new LogFetch.Idle()));
        });
    return machine;
  }

  @Override
  public ClusterState getClusterState() {
    return state;
  }

  @Override
  public boolean isReady() {
    return true;
  }

  @Override
  public boolean isAt(long position, long hash) {
    return true;
  }

  @Override
  public LogFetch createRequest(LogSubscription.Source source) {
    return new LogFetch(0, 0, 0, 0, 0, null);
  }

  @Override
  public void handleResponse(LogFetch.Response response, long filterVersion) {
    assertThat(response).isInstanceOf(LogFetch.Idle.class);
  }
}
