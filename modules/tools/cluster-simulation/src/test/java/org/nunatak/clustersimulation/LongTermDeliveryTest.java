package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.jena.graph.NodeFactory;
import org.junit.jupiter.api.Test;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.LogStream;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.TermShards;
import org.nunatak.replica.ReplicaMethods;
import org.nunatak.runtime.StoreException;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.term.TermBatch;

/** A long term travels in the log if it cannot be staged, here with one of its replicas down. */
final class LongTermDeliveryTest {
  private static final int TERM_BYTES = 3 << 20;

  @Test
  void deliversTheTermBesideTheHeartbeats() {
    SettledCluster settled =
        SettledCluster.startCluster(Scenario.createLarge(1, 4, ClusterSettings.DEFAULTS));
    Simulation simulation = settled.context().simulation();
    SimulatedCluster cluster = settled.context().cluster();
    Member leader = cluster.findMember(settled.status().leaderId());
    TermBatch terms =
        TermBatch.fromNodes(List.of(NodeFactory.createLiteralString("x".repeat(TERM_BYTES))));
    ClusterState state = leader.getSession().getNode().getGateway().getClusterState();
    long victimId =
        state
            .getRangeMap()
            .findRange(Keyspace.LEXICON, Span.getShardKey(TermShards.getShard(terms, 0)))
            .getReplicas()
            .stream()
            .filter(nodeId -> nodeId != leader.getNodeId() && state.getLogVoters().contains(nodeId))
            .findFirst()
            .orElseThrow();
    cluster.findMember(victimId).getMachine().kill();
    simulation.runFor(Duration.ofSeconds(1));

    leader
        .getSession()
        .getTransport()
        .setCallDelay(
            ReplicaMethods.STAGE_TERMS.name(),
            () ->
                CompletableFuture.failedFuture(
                    new StoreException(StoreException.Code.UNAVAILABLE, "refused")));
    Gateway gateway = leader.getSession().getNode().getGateway();
    simulation.await(
        leader.getSession().call("intern", _ -> gateway.getTermResolver().internTerms(terms)));
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(
            Maps.filterValues(
                    simulation.getNetwork().getByteCounts(), byteCount -> byteCount > TERM_BYTES)
                .keySet())
        .anyMatch(name -> name.startsWith(LogStream.FROM_VOTER.createBulkMethod().name()))
        .allMatch(name -> name.contains(".bulk") || name.contains(".sequential"));
  }
}
