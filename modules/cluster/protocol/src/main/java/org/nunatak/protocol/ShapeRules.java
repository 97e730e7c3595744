package org.nunatak.protocol;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Since;

/**
 * The SHACL shapes that commits must satisfy.
 *
 * @param position that of the log record that set them, or 0
 * @param bindings in the order of their shapes graphs
 */
public record ShapeRules(long position, List<Binding> bindings) {
  /**
   * Requires the targets in each of {@code dataGraphs} to conform to a shapes graph, in the union
   * of that graph and {@code referenceGraphs}.
   *
   * @param shapesTurtle the statements that the graph {@code shapesIri} had when it was bound
   * @param referenceGraphs has no prefixes; null for none
   */
  public record Binding(
      String shapesIri,
      GraphScope dataGraphs,
      String shapesTurtle,
      @Since(6) @Nullable GraphScope referenceGraphs) {
    public Binding(String shapesIri, GraphScope dataGraphs, String shapesTurtle) {
      this(shapesIri, dataGraphs, shapesTurtle, null);
    }

    public GraphScope getReferenceGraphs() {
      return Objects.requireNonNullElse(referenceGraphs, GraphScope.NONE);
    }
  }
}
