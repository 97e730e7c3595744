package org.nunatak.server.monitoring;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import org.nunatak.node.Node;
import org.nunatak.protocol.PeerHealth;

/** The metrics of a node's role in the log, and of what it has done as the leader. */
record ControlPlaneMetrics(Node node) implements MeterBinder {
  @Override
  public void bindTo(MeterRegistry registry) {
    for (String cause : node.getControlPlaneStatistics().electionCountsByCause().keySet()) {
      FunctionCounter.builder(
              "nunatak.elections",
              node,
              source ->
                  source
                      .getControlPlaneStatistics()
                      .electionCountsByCause()
                      .getOrDefault(cause, 0L))
          .description("Elections that this node has won")
          .tag("cause", cause)
          .register(registry);
    }
    FunctionCounter.builder(
            "nunatak.balancing.plans",
            node,
            source -> source.getControlPlaneStatistics().planCount())
        .description("Plans of splits, merges and moves that this node has started as the leader")
        .register(registry);
    FunctionCounter.builder(
            "nunatak.relay.changes",
            node,
            source -> source.getControlPlaneStatistics().relayChangeCount())
        .description("Changes of the set of relays that this node has made as the leader")
        .register(registry);
    PeerHealth health = node.getGateway().getPeerMonitor().getHealth();
    Gauge.builder("nunatak.delay", () -> health.getOwnDelay().toNanos() / 1e9)
        .baseUnit("seconds")
        .description("The mean time until this node reacts to a message")
        .register(registry);
    Gauge.builder("nunatak.speed", () -> health.getSpeed(node.getGateway().getNodeId()))
        .description("Below 1 while the cluster avoids this node as slow")
        .register(registry);
    Gauge.builder(
            "nunatak.dedicated.voter",
            node.getGateway(),
            gateway -> gateway.getClusterState().isDedicatedNode(gateway.getNodeId()) ? 1 : 0)
        .description("1 if this node votes in the log of a large cluster and stores no range")
        .register(registry);
  }
}
