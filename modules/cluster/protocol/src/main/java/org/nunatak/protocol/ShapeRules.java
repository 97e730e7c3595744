package org.nunatak.protocol;

import java.util.List;

/**
 * The SHACL shapes that commits must satisfy.
 *
 * @param position that of the log record that set them, or 0
 * @param bindings in the order of their shapes graphs
 */
public record ShapeRules(long position, List<Binding> bindings) {
  /**
   * Requires each of {@code dataGraphs}, by itself, to conform to a shapes graph.
   *
   * @param shapesTurtle the statements that the graph {@code shapesIri} had when it was bound
   */
  public record Binding(String shapesIri, GraphScope dataGraphs, String shapesTurtle) {}
}
