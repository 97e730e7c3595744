package org.nunatak.query.distributed;

import java.util.BitSet;
import java.util.List;
import org.nunatak.query.exchange.Exchange;
import org.nunatak.query.exchange.Routing;
import org.nunatak.query.stage.StageKey;

/**
 * All that the protocol needs to know about a stage. Nodes are indexes into the participants.
 *
 * @param inputStages the stage that produces each input
 * @param hasSource whether only the nodes with rows of the first input have work
 * @param onlyNode the node of an undivided stage, or {@link #DIVIDED}
 * @param slicesByNode at least one slice for each node
 * @param replicasByNode the nodes that can run each node's task without more remote reads
 * @param isRepeatable whether a task that runs again returns the same rows
 * @param minSplitRowCount the fewest rows of the source that may move to a task of their own
 * @param forcesRelay whether the output passes through relay tasks however small the cluster is
 */
record StagePlacement(
    StageKey key,
    List<Integer> inputStages,
    boolean hasSource,
    int onlyNode,
    List<List<ScanSlice>> slicesByNode,
    List<BitSet> replicasByNode,
    Exchange output,
    Routing outputRouting,
    boolean isRepeatable,
    long minSplitRowCount,
    boolean forcesRelay) {

  static final int DIVIDED = -1;

  /** Returns a stage whose one task runs on {@code node} and has no input. */
  static StagePlacement placeOnNode(int node) {
    return new StagePlacement(
        new StageKey(List.of()),
        List.of(),
        false,
        node,
        List.of(List.of(ScanSlice.NO_SCANS)),
        List.of(new BitSet()),
        new Exchange.Gather(),
        Routing.fromNodes(0),
        false,
        Long.MAX_VALUE,
        false);
  }

  boolean hasScanKeys(int node) {
    return slicesByNode.get(node).stream().anyMatch(ScanSlice::hasKeys);
  }
}
