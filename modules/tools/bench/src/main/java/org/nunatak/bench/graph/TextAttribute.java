package org.nunatak.bench.graph;

/**
 * A string-valued predicate.
 *
 * @param language the language tag, or empty for a simple literal
 * @param isLong whether values repeat in {@link Profile#COMPACT}
 * @param percentage the share of entities that have a value
 */
public record TextAttribute(
    Kind kind,
    String predicate,
    String language,
    boolean isLong,
    int percentage,
    TextFunction function)
    implements Property {
  /** Computes a value from an entity number and a hash that is specific to the attribute. */
  @FunctionalInterface
  interface TextFunction {
    String createText(long entity, long hash);
  }

  @Override
  public Kind getKind() {
    return kind;
  }

  @Override
  public double getMeanTripleCount() {
    return percentage / 100.0;
  }

  public boolean hasValue(LifeScienceGraph graph, long entity) {
    return (graph.hashValue(kind, predicate, entity) & 0xFFFFFF) % 100 < percentage;
  }

  /** Returns the lexical form, for an entity that has a value. */
  public String getText(LifeScienceGraph graph, long entity) {
    long hash = graph.hashValue(kind, predicate, entity);
    return function.createText(entity, isLong ? graph.getProfile().reduceTextHash(hash) : hash);
  }

  @Override
  public void writeTriples(
      LifeScienceGraph graph, long entity, String subject, TripleBuffer output) {
    if (hasValue(graph, entity)) {
      output.addText(subject, predicate, getText(graph, entity), language);
    }
  }
}
