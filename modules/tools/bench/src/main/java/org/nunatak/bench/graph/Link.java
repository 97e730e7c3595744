package org.nunatak.bench.graph;

/**
 * A predicate between entities.
 *
 * @param isWithinRelease whether a delta's sources point to targets of the same delta instead of
 *     targets in the base release
 */
public record Link(
    Kind source,
    String predicate,
    Kind target,
    int minDegree,
    int maxDegree,
    boolean isWithinRelease)
    implements Property {
  @Override
  public Kind getKind() {
    return source;
  }

  @Override
  public double getMeanTripleCount() {
    return minDegree + Hashing.getSkewedMean(maxDegree - minDegree + 1);
  }

  public double getMeanInDegree() {
    return getMeanTripleCount() * source.weight / target.weight;
  }

  @Override
  public void writeTriples(
      LifeScienceGraph graph, long entity, String subject, TripleBuffer output) {
    for (long object : graph.getTargets(this, entity)) {
      output.addLink(subject, predicate, graph.getIri(target, object));
    }
  }
}
