package org.nunatak.shacl;

import java.util.List;
import java.util.OptionalLong;
import org.apache.jena.graph.Node;
import org.apache.jena.shacl.vocabulary.SHACL;
import org.jspecify.annotations.Nullable;

/** A node shape or, with a path, a property shape. Immutable, and equal only to itself. */
final class Shape {
  /** A constraint of a shape. Thread-safe. */
  interface Constraint {
    /** Reports the results for the value nodes of {@code focus}. */
    void evaluateValues(ShapeEvaluator.FocusValues focus);
  }

  final Node node;
  final @Nullable PathAutomaton path;
  final Node severity;
  final List<Node> messages;
  final List<Constraint> constraints;

  /**
   * Present if each constraint either judges each value by itself or is an sh:minCount, of which
   * this is the largest. A change then need not validate the values that it does not affect.
   */
  final OptionalLong separableMinimumCount;

  Shape(
      Node node,
      @Nullable PathAutomaton path,
      Node severity,
      List<Node> messages,
      List<Constraint> constraints,
      OptionalLong separableMinimumCount) {
    this.separableMinimumCount = separableMinimumCount;
    this.node = node;
    this.path = path;
    this.severity = severity;
    this.messages = messages;
    this.constraints = constraints;
  }

  /** Returns whether the results of this shape's own constraints refuse a write. */
  boolean refusesWrites() {
    return !severity.equals(SHACL.Warning) && !severity.equals(SHACL.Info);
  }
}
