package org.nunatak.shacl;

import java.util.Set;
import org.apache.jena.graph.Graph;
import org.apache.jena.graph.Node;
import org.apache.jena.shacl.engine.ValidationContext;
import org.apache.jena.shacl.parser.Constraint;
import org.apache.jena.shacl.parser.ConstraintVisitor;
import org.apache.jena.shacl.parser.Shape;
import org.apache.jena.sparql.path.Path;
import org.jspecify.annotations.Nullable;

/** A constraint that calls {@code validator} for each value node. */
record ValueConstraint(Node component, Validator validator) implements Constraint {
  interface Validator {
    /** Adds the results of {@code value} to {@code context}. A node shape has no {@code path}. */
    void validateValue(ValidationContext context, Node focus, @Nullable Path path, Node value);
  }

  @Override
  public void validateNodeShape(ValidationContext context, Graph data, Shape shape, Node focus) {
    validator.validateValue(context, focus, null, focus);
  }

  @Override
  public void validatePropertyShape(
      ValidationContext context, Graph data, Shape shape, Node focus, Path path, Set<Node> values) {
    values.forEach(value -> validator.validateValue(context, focus, path, value));
  }

  @Override
  public Node getComponent() {
    return component;
  }

  @Override
  public void visit(ConstraintVisitor visitor) {
    throw new UnsupportedOperationException("ConstraintVisitor has no method for this constraint");
  }
}
