package org.nunatak.query.distributed;

import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.exchange.Exchange;
import org.nunatak.query.exchange.Grid;
import org.nunatak.query.exchange.Routing;
import org.nunatak.query.stage.StageKey;
import org.nunatak.query.stage.TaskMemory;

/**
 * All that the protocol needs to know about a stage. Nodes are indexes into the participants.
 *
 * @param inputStages the stage that produces each input
 * @param partitions indexed by the destinations of its divided inputs
 * @param grid if not null, the partitions are its cells
 * @param isRepeatable whether a task that runs again returns the same rows
 * @param pieceRowCount the rows of the source that justify a piece of their own
 * @param minSplitRowCount the fewest rows of the source in a part of a partition, or the most of a
 *     table
 * @param taskMemory null if the keys of a partition cannot be divided
 * @param forcedAdaptations those that happen however small the stage is
 */
record StagePlacement(
    StageKey key,
    List<Integer> inputStages,
    Division division,
    List<Partition> partitions,
    @Nullable Grid grid,
    Exchange output,
    Routing outputRouting,
    boolean isRepeatable,
    double pieceRowCount,
    long minSplitRowCount,
    @Nullable TaskMemory taskMemory,
    Set<StageAdaptation> forcedAdaptations) {
  /** Which partitions of a stage have work. */
  enum Division {
    /** The only one, even if its input is empty. */
    NONE,
    /** Those with keys to scan. */
    BY_KEYS,
    /** Those with keys to scan, and with rows of the first input, which is a splittable table. */
    BY_TABLE,
    /** Those with rows of the first input. */
    BY_SOURCE,
    /** Those with rows of any branch of a union. */
    BY_BRANCHES,
    /** Those with rows of all three faces of a grid. */
    BY_CELLS
  }

  /** Lets other nodes take over a part of the rows that a node keeps for the next stage. */
  static final int LOCAL_PARTITIONS_PER_NODE = 4;

  /** Returns a stage whose one task runs on {@code node} and has no input. */
  static StagePlacement placeOnNode(int node) {
    return new StagePlacement(
        new StageKey(List.of()),
        List.of(),
        Division.NONE,
        List.of(Partition.placeOnNode(node, new BitSet())),
        null,
        new Exchange.Gather(),
        Routing.fromPartitions(0),
        false,
        Double.MAX_VALUE,
        Long.MAX_VALUE,
        null,
        Set.of());
  }
}
