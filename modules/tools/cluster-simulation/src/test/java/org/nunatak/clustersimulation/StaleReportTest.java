package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.nunatak.protocol.ClusterStatus;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.ProgressReport;
import org.nunatak.runtime.Empty;
import org.nunatak.simulatedruntime.Simulation;

final class StaleReportTest {
  @Test
  void aReportOfAnEarlierProcessDoesNotReplaceThatOfTheCurrentOne() {
    SettledCluster settled = SettledCluster.startCluster(Scenario.createLarge(1, 3));
    SimulatedCluster cluster = settled.context().cluster();
    Simulation simulation = settled.context().simulation();
    long leaderId = settled.status().leaderId();
    Member follower =
        cluster.listMembers().stream()
            .filter(member -> member.getNodeId() != leaderId)
            .findFirst()
            .orElseThrow();
    ProgressReport staleReport = findReport(settled.status(), follower);
    cluster.startMember(follower);
    ProgressReport currentReport = findReport(settled.recovery().awaitSettled(), follower);
    TappedTransport leader = cluster.findMember(leaderId).getSession().getTransport();

    ClusterStatus status =
        simulation.await(
            leader
                .callHandler(LeaderMethods.REPORT_PROGRESS, staleReport)
                .thenCompose(
                    _ -> leader.callHandlerInline(LeaderMethods.GET_STATUS, Empty.INSTANCE)));

    assertThat(findReport(status, follower).bootId())
        .isEqualTo(currentReport.bootId())
        .isNotEqualTo(staleReport.bootId());
  }

  private static ProgressReport findReport(ClusterStatus status, Member member) {
    return status.nodes().stream()
        .filter(node -> node.node().getNodeId() == member.getNodeId())
        .findFirst()
        .orElseThrow()
        .progress();
  }
}
