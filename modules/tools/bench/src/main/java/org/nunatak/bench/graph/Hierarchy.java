package org.nunatak.bench.graph;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/**
 * An rdfs:subClassOf hierarchy rooted at entity 0: a complete 4-ary tree in which every fifth class
 * also has the preceding sibling or cousin of its parent as a second parent.
 */
public record Hierarchy(Kind kind) implements Property {
  public static final String PREDICATE = Vocabulary.RDFS + "subClassOf";
  private static final int FAN_OUT = 4;
  private static final int SECOND_PARENT_PERIOD = 5;

  @Override
  public Kind getKind() {
    return kind;
  }

  @Override
  public double getMeanTripleCount() {
    return 1 + 1.0 / SECOND_PARENT_PERIOD;
  }

  public long[] getParents(long entity) {
    if (entity == 0) {
      return new long[0];
    }
    long parent = (entity - 1) / FAN_OUT;
    return parent > 0 && entity % SECOND_PARENT_PERIOD == 0
        ? new long[] {parent, parent - 1}
        : new long[] {parent};
  }

  /** Returns {@code entity} and its distinct ancestors. */
  public long[] getAncestors(long entity) {
    return computeClosure(entity, this::getParents);
  }

  /**
   * Returns {@code entity} and its distinct descendants, passing 1 to {@code progress} for each.
   */
  public long[] getDescendants(LifeScienceGraph graph, long entity, LongConsumer progress) {
    long count = graph.getBaseCount(kind);
    return computeClosure(
        entity,
        parent -> {
          progress.accept(1);
          return LongStream.range(parent * FAN_OUT + 1, Math.min(count, (parent + 2) * FAN_OUT + 1))
              .filter(child -> Arrays.stream(getParents(child)).anyMatch(other -> other == parent))
              .toArray();
        });
  }

  private static long[] computeClosure(long start, LongFunction<long[]> neighbors) {
    LongArrayList reached = LongArrayList.of(start);
    LongOpenHashSet visited = LongOpenHashSet.of(start);
    for (int index = 0; index < reached.size(); index++) {
      for (long neighbor : neighbors.apply(reached.getLong(index))) {
        if (visited.add(neighbor)) {
          reached.add(neighbor);
        }
      }
    }
    return reached.toLongArray();
  }

  @Override
  public void writeTriples(
      LifeScienceGraph graph, long entity, String subject, TripleBuffer output) {
    for (long parent : getParents(entity)) {
      output.addLink(subject, PREDICATE, graph.getIri(kind, parent));
    }
  }
}
