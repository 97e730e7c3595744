package org.nunatak.node;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.ClockState;
import org.nunatak.protocol.ClusterStatus;
import org.nunatak.protocol.ClusterSummary;
import org.nunatak.protocol.ControlPlaneStatistics;
import org.nunatak.replica.DamageStatistics;
import org.nunatak.storage.StoreMaintenance;

/** A running cluster member. Thread-safe. */
public interface Node extends AutoCloseable {
  Gateway getGateway();

  StoreMaintenance getStoreMaintenance();

  /** Verifies the node's files once per {@code interval}. */
  void setScrubInterval(Duration interval);

  DamageStatistics getDamageStatistics();

  ControlPlaneStatistics getControlPlaneStatistics();

  /** Returns the last state in this node's part of the log. Only for the log's event loop. */
  ClockState getClockState();

  /** Returns whether the node is a member, hears from a leader and has caught up with the log. */
  boolean isReady();

  /** Returns whether the node waits for free disk space, in which case it is not ready. */
  boolean isDiskFull();

  /** Asks the leader for the status of the cluster. */
  CompletableFuture<ClusterStatus> getClusterStatus();

  /** Asks the leader for a summary, whose size does not grow with the cluster. */
  CompletableFuture<ClusterSummary> getClusterSummary();

  /** Asks the leader whether all nodes now have all their data, so that one of them may stop. */
  CompletableFuture<Boolean> confirmSettled();

  /** Starts to move everything off all of these members, or none. They are removed afterwards. */
  CompletableFuture<Void> decommission(long... nodeIds);

  UpgradeCoordinator getUpgrades();

  /** Completes when this node has been removed after a decommission, and should exit. */
  CompletableFuture<Void> getDecommissionFuture();

  /** Hands over the leadership and takes a checkpoint, so that a restart is quick and unnoticed. */
  CompletableFuture<Void> prepareShutdown();

  /** Releases the files. Call it after the environment's threads have stopped. */
  @Override
  void close();
}
