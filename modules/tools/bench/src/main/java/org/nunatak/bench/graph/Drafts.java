package org.nunatak.bench.graph;

import static com.google.common.collect.ImmutableList.toImmutableList;

import com.google.common.collect.ImmutableList;

/**
 * Triples by which commits change every predicate of the schema, but no answer of a query shape.
 * Each has a subject of its own, and an object that is a literal or occurs nowhere else, so it
 * joins with no other triple.
 */
public final class Drafts {
  private static final ImmutableList<Property> PROPERTIES =
      Schema.getProperties(Property.class).stream()
          .filter(property -> !(property instanceof Curation || property instanceof Subclass))
          .collect(toImmutableList());

  private Drafts() {}

  /** Writes the one draft triple of {@code protein} at {@code revision}. */
  public static void writeDraft(
      LifeScienceGraph graph, long protein, long revision, TripleBuffer output) {
    long hash = Hashing.mix(Hashing.mix(graph.getSeed(), protein), revision);
    String name = Identifiers.formatLetters(hash, 'a');
    String subject = Vocabulary.RESOURCE + "draft/" + name;
    String object = Vocabulary.RESOURCE + "proposal/" + name;
    Property property = PROPERTIES.get((int) Hashing.reduce(hash, PROPERTIES.size()));
    switch (property) {
      case Link link -> output.addLink(subject, link.predicate(), object);
      case Hierarchy _ -> output.addLink(subject, Hierarchy.PREDICATE, object);
      case Interactions _ -> output.addLink(subject, Interactions.PREDICATE, object);
      case TextAttribute text ->
          output.addText(subject, text.predicate(), "draft " + revision, text.language());
      default -> property.writeTriples(graph, protein, subject, output);
    }
  }
}
