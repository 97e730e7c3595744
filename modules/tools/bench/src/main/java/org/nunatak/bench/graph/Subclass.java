package org.nunatak.bench.graph;

/** A second rdf:type, which one entity in {@code period} has. */
public record Subclass(Kind kind, String classIri, int period) implements Property {
  @Override
  public Kind getKind() {
    return kind;
  }

  @Override
  public double getMeanTripleCount() {
    return 1.0 / period;
  }

  public boolean contains(LifeScienceGraph graph, long entity) {
    return Hashing.reduce(graph.hashValue(kind, classIri, entity), period) == 0;
  }

  @Override
  public void writeTriples(
      LifeScienceGraph graph, long entity, String subject, TripleBuffer output) {
    if (contains(graph, entity)) {
      output.addLink(subject, Vocabulary.TYPE, classIri);
    }
  }
}
