package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.Futures;
import org.nunatak.simulatedruntime.Latency;

/** A leader with many pending commits first waits for all ranges, and then for the touched ones. */
final class BusyAcknowledgementTest {
  private static final int COMMIT_COUNT = 400;

  private final SettledCluster settled =
      SettledCluster.startCluster(Scenario.createLarge(1, 12, ClusterSettings.DEFAULTS));
  private final RunContext context = settled.context();

  @Test
  void eachAcknowledgementOfABurstIsDurable() {
    context.cluster().addSubmissionListener(new DurableAcknowledgements(context, 0.1));
    List<Long> voterIds = settled.status().metadata().logVoters();
    context.cluster().listMembers().stream()
        .filter(member -> !voterIds.contains(member.getNodeId()))
        .forEach(member -> member.getMachine().setIoLatency(Latency.ofMicros(20_000, 100_000)));

    context
        .simulation()
        .await(
            Futures.collect(
                IntStream.range(0, COMMIT_COUNT)
                    .mapToObj(_ ->
                        settled
                            .workload()
                            .getWriters()
                            .runPlainTransaction(context.cluster().pickSession()))
                    .toList()));

    assertThat(context.recorder().getCounts().get("acknowledgements checked on disk"))
        .isGreaterThan(20);
    settled.recovery().checkRecovery();
  }
}
