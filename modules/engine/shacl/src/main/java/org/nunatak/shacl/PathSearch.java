package org.nunatak.shacl;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.jena.graph.Node;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.storage.key.Key;

/**
 * Finds the values of a path at one node. It keeps its frontier between the rounds of a {@link
 * ReadBatch}, and visits each node once per state of the automaton. Not thread-safe.
 */
final class PathSearch implements ReadBatch.Traversal {
  private static final int BYTES_PER_SEARCH = 512;
  private static final int BYTES_PER_POSITION = 96;

  private record Position(int state, long nodeId) {}

  private final PathAutomaton path;
  private final long graphId;
  private final MemoryAccount memory;
  private final Set<Position> knownPositions = new HashSet<>();
  private final Deque<Position> frontier = new ArrayDeque<>();
  private final LongSet valueIds = new LongLinkedOpenHashSet(2);

  PathSearch(PathAutomaton path, long focusId, long graphId, MemoryAccount memory) {
    this.path = path;
    this.graphId = graphId;
    this.memory = memory;
    memory.reserveBytes(BYTES_PER_SEARCH);
    frontier.add(new Position(PathAutomaton.START_STATE, focusId));
  }

  /** Returns the values that are known so far. */
  LongSet getValueIds() {
    return valueIds;
  }

  boolean isComplete() {
    return frontier.isEmpty();
  }

  @Override
  public boolean advanceFrontier(ReadBatch batch) {
    List<Position> missedPositions = new ArrayList<>();
    while (!frontier.isEmpty()) {
      Position position = frontier.remove();
      long missCount = batch.getMissCount();
      for (PathAutomaton.Step step : path.listSteps(position.state)) {
        Node predicate = step.predicate();
        if (predicate == null) {
          addPosition(step.destination(), position.nodeId);
        } else {
          for (Key quad : batch.findQuads(position.nodeId, predicate, step.isInverse(), graphId)) {
            addPosition(step.destination(), step.isInverse() ? quad.first() : quad.third());
          }
        }
      }
      if (batch.getMissCount() != missCount) {
        missedPositions.add(position);
      }
    }
    frontier.addAll(missedPositions);
    return isComplete();
  }

  private void addPosition(int state, long nodeId) {
    if (state == PathAutomaton.FINAL_STATE) {
      if (valueIds.add(nodeId)) {
        memory.reserveBytes(4 * Long.BYTES);
      }
      return;
    }
    Position position = new Position(state, nodeId);
    if (knownPositions.add(position)) {
      memory.reserveBytes(BYTES_PER_POSITION);
      frontier.add(position);
    }
  }
}
