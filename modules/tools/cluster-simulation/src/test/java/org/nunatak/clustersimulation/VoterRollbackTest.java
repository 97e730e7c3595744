package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.protocol.ClusterStatus;
import org.nunatak.runtime.StoreException;
import org.nunatak.simulatedruntime.SimulatedDisk;
import org.nunatak.simulatedruntime.Simulation;

/** A rollback of all log voters is beyond the guarantees, but other nodes can still expose it. */
final class VoterRollbackTest {
  /** With 7 nodes the voters alone are a majority of all nodes; with 11 they are not. */
  @ParameterizedTest
  @ValueSource(ints = {7, 11})
  void refusesServiceWhenOtherNodesHaveAppliedMore(int nodeCount) {
    SettledCluster settled = SettledCluster.startCluster(Scenario.createLarge(1, nodeCount));
    RunContext context = settled.context();
    Simulation simulation = context.simulation();
    Workload workload = settled.workload();
    ClusterStatus status = settled.status();
    List<Member> voters =
        Lists.transform(status.metadata().logVoters(), context.cluster()::findMember);
    List<SimulatedDisk> backups =
        voters.stream().map(voter -> voter.getMachine().getDisk().copy()).toList();
    for (int count = 0; count < 50; count++) {
      simulation.await(workload.getWriters().runPlainTransaction(voters.getFirst().getSession()));
    }

    for (int index = 0; index < voters.size(); index++) {
      voters.get(index).getMachine().crash();
      voters.get(index).getMachine().getDisk().restoreFrom(backups.get(index));
    }
    voters.forEach(context.cluster()::startMember);
    simulation.runFor(Duration.ofSeconds(5));

    for (Session session : context.cluster().listSessions()) {
      assertThatThrownBy(() -> simulation.await(workload.getReaders().requestTimestamp(session)))
          .cause()
          .isInstanceOfSatisfying(
              StoreException.class,
              failure -> assertThat(failure.getCode()).isEqualTo(StoreException.Code.UNAVAILABLE));
    }
  }
}
