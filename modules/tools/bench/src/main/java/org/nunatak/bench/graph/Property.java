package org.nunatak.bench.graph;

/** A group of triples that the entities of one kind have. */
interface Property {
  Kind getKind();

  /** Returns the mean number of triples per entity. */
  double getMeanTripleCount();

  /** Writes the triples of {@code entity}, whose IRI is {@code subject}. */
  void writeTriples(LifeScienceGraph graph, long entity, String subject, TripleBuffer output);
}
