package org.nunatak.node;

import java.util.concurrent.CompletableFuture;

/** A node from the start of its process, when it may have no cluster yet. Thread-safe. */
public interface StartingNode {
  /** Completes once the node has a cluster ID. It serves clients once {@link Node#isReady}. */
  CompletableFuture<Node> getNodeFuture();

  /** Says what the node waits for until {@link #getNodeFuture} completes, and what to run. */
  String describeWait();

  /**
   * Creates a cluster with this node as its founder. Fails with {@code CONFLICT} if this node or
   * one that it reaches knows of a cluster, and with {@code UNAVAILABLE} if a node of the join list
   * does not answer or another initialization is in progress.
   */
  CompletableFuture<Node> initializeCluster();

  /** Repeats {@link #initializeCluster} while it fails with {@code UNAVAILABLE}. */
  CompletableFuture<Node> initializeClusterWithRetries();
}
