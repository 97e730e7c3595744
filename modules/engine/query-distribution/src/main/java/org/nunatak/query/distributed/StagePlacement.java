package org.nunatak.query.distributed;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.exchange.Exchange;
import org.nunatak.query.exchange.ExchangeStep;
import org.nunatak.query.exchange.Routing;
import org.nunatak.query.stage.Fragment;
import org.nunatak.query.stage.Stage;

/**
 * All that the protocol needs to know about a stage. Nodes are indexes into the participants.
 *
 * @param inputStages the stage that produces each input
 * @param hasSource whether only the nodes with rows of the first input have work
 * @param onlyNode the node of an undivided stage, or {@link #DIVIDED}
 * @param slicesByNode at least one slice for each node
 * @param replicasByNode the nodes that can run each node's task without remote reads, or null if
 *     all nodes have all statements and tasks of equal size
 */
record StagePlacement(
    List<Integer> inputStages,
    boolean hasSource,
    int onlyNode,
    List<List<ScanSlice>> slicesByNode,
    Routing inputRouting,
    Exchange output,
    Routing outputRouting,
    @Nullable List<BitSet> replicasByNode) {
  static final int DIVIDED = -1;

  /** Returns the placement of each stage of {@code fragment} by the placer with the same index. */
  static List<StagePlacement> placeStages(
      Fragment fragment, List<TaskPlacer> placers, int undividedNode) {
    List<StagePlacement> placements = new ArrayList<>();
    for (Stage stage : fragment.stages()) {
      TaskPlacer placer = placers.get(placements.size());
      ExchangeStep source = stage.source();
      Exchange output = stage.output().getExchange();
      int consumerIndex = fragment.findConsumer(stage.output());
      placements.add(
          new StagePlacement(
              stage.listInputs().stream().map(fragment::findProducer).toList(),
              source != null,
              stage.isUndivided() ? undividedNode : DIVIDED,
              placer.divideScans(),
              source == null ? Routing.fromNodes(0) : placer.getRouting(source.getExchange()),
              output,
              (consumerIndex < 0 ? placer : placers.get(consumerIndex)).getRouting(output),
              placer.findReplicasByNode()));
    }
    return placements;
  }

  /** Returns a stage whose one task runs on {@code node} and has no input. */
  static StagePlacement placeOnNode(int node) {
    return new StagePlacement(
        List.of(),
        false,
        node,
        List.of(List.of(ScanSlice.NO_SCANS)),
        Routing.fromNodes(0),
        new Exchange.Gather(),
        Routing.fromNodes(0),
        null);
  }
}
