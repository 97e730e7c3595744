package org.nunatak.bench.graph;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Directed protein interactions. They stay within a complex, so the graph has many short cycles.
 */
public final class Interactions implements Property {
  public static final String PREDICATE = Vocabulary.SCHEMA + "interactsWith";
  private static final int COMPLEX_SIZE = 16;
  private static final int EDGE_PERIOD = 4;

  Interactions() {}

  @Override
  public Kind getKind() {
    return Kind.PROTEIN;
  }

  @Override
  public double getMeanTripleCount() {
    return (COMPLEX_SIZE - 1.0) / EDGE_PERIOD;
  }

  public boolean hasEdge(LifeScienceGraph graph, long source, long target) {
    long hash = Hashing.mix(graph.hashValue(Kind.PROTEIN, PREDICATE, source), target);
    return source != target
        && source / COMPLEX_SIZE == target / COMPLEX_SIZE
        && Hashing.reduce(hash, EDGE_PERIOD) == 0;
  }

  public long[] getPartners(LifeScienceGraph graph, long protein) {
    long first = protein - protein % COMPLEX_SIZE;
    long end = Math.min(first + COMPLEX_SIZE, graph.getBaseCount(Kind.PROTEIN));
    LongArrayList partners = new LongArrayList();
    for (long partner = first; partner < end; partner++) {
      if (hasEdge(graph, protein, partner)) {
        partners.add(partner);
      }
    }
    return partners.toLongArray();
  }

  @Override
  public void writeTriples(
      LifeScienceGraph graph, long entity, String subject, TripleBuffer output) {
    for (long partner : getPartners(graph, entity)) {
      output.addLink(subject, PREDICATE, graph.getIri(Kind.PROTEIN, partner));
    }
  }
}
