package org.nunatak.server.http;

import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.runtime.memory.NodeMemory;

/**
 * The accounts of what all HTTP connections hold outside their requests. No shortage can cancel a
 * connection, so they have limits that leave most of the node's memory to requests.
 *
 * @param connections the fixed memory of each connection, and {@code input}
 * @param input long heads and pipelined requests
 */
record ConnectionMemory(NodeMemory node, MemoryAccount connections, MemoryAccount input) {
  private static final String USER_NAME = "(connections)";
  private static final int CONNECTION_HEAP_PERCENT = 15;
  private static final int INPUT_HEAP_PERCENT = 12;

  static ConnectionMemory openAccounts(NodeMemory node) {
    long onePercent = node.getHeapBytes() / 100;
    MemoryAccount connections =
        node.openRequest(USER_NAME).openChild("connections", CONNECTION_HEAP_PERCENT * onePercent);
    return new ConnectionMemory(
        node, connections, connections.openChild("their input", INPUT_HEAP_PERCENT * onePercent));
  }
}
