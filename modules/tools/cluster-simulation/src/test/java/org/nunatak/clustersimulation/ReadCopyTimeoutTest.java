package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.gateway.context.ReadCopies;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.Futures;
import org.nunatak.runtime.EventLoop;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;

/** Read copies are filled over links on which each response exceeds the initial timeout. */
final class ReadCopyTimeoutTest {
  @ParameterizedTest
  @ValueSource(strings = {"copy.readSpan", "copy.readTermFile"})
  void copiesAreFilledIfEachResponseTakesElevenSeconds(String methodName) {
    SettledCluster settled =
        SettledCluster.startCluster(Scenario.createLarge(1, 4, ClusterSettings.DEFAULTS));
    Simulation simulation = settled.context().simulation();
    List<Session> sessions = settled.context().cluster().listSessions();
    AtomicInteger delayedCallCount = new AtomicInteger();
    for (Session session : sessions) {
      EventLoop loop =
          session.getMember().getMachine().getEnvironment().createEventLoop("responses");
      session
          .getTransport()
          .setResponseDelay(
              methodName,
              () -> {
                delayedCallCount.incrementAndGet();
                return Futures.delay(loop, Duration.ofSeconds(11));
              });
    }
    Session client = sessions.getFirst();
    Loaders loaders = settled.workload().getLoaders();
    Change change = simulation.await(settled.workload().getWriters().createChange(client, 60, 0));
    Loaders.Load load = simulation.await(loaders.beginLoad(client, change));
    simulation.await(
        loaders.publishLoad(
            load, simulation.await(loaders.stageChange(client, load.loadId(), change))));

    List<ReadCopies> copies =
        sessions.stream().map(session -> session.getNode().getGateway().getReadCopies()).toList();
    for (ReadCopies nodeCopies : copies) {
      for (int count = 0; count < 1000; count++) {
        nodeCopies.recordLookup(IndexOrder.values()[count % 3], Key.MIN);
      }
    }
    simulation.runFor(Duration.ofMinutes(2));

    assertThat(delayedCallCount).hasPositiveValue();
    assertThat(copies)
        .map(ReadCopies::getStatistics)
        .noneMatch(ReadCopies.Statistics::isFilling)
        .anyMatch(statistics -> statistics.statementBytes() > 0 && statistics.termBytes() > 0);
  }
}
