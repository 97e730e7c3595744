package org.nunatak.shacl;

import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.apache.jena.graph.Graph;
import org.apache.jena.graph.GraphMemFactory;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.apache.jena.shacl.Shapes;
import org.apache.jena.shacl.engine.ValidationContext;
import org.apache.jena.shacl.engine.constraint.ClosedConstraint;
import org.apache.jena.shacl.parser.Constraint;
import org.apache.jena.shacl.parser.ConstraintVisitor;
import org.apache.jena.shacl.parser.Shape;
import org.apache.jena.shacl.validation.VLib;
import org.apache.jena.shacl.vocabulary.SHACL;
import org.apache.jena.sparql.path.Path;

/** Jena's validator as an independent reference. */
final class JenaShapes {
  private JenaShapes() {}

  static Shapes parseShapes(List<Triple> triples) {
    Graph graph = GraphMemFactory.createDefaultGraph();
    triples.forEach(graph::add);
    Shapes shapes = Shapes.parse(graph);
    shapes.getShapeMap().values().stream()
        .filter(Shape::isPropertyShape)
        .forEach(JenaShapes::correctShape);
    return shapes;
  }

  /** Jena applies sh:closed and sh:property to the focus node instead of the value nodes. */
  private static void correctShape(Shape shape) {
    List<Constraint> closures =
        shape.getConstraints().stream().filter(ClosedConstraint.class::isInstance).toList();
    List<Shape> properties = List.copyOf(shape.getPropertyShapes());
    shape.getConstraints().removeIf(ClosedConstraint.class::isInstance);
    shape.getPropertyShapes().clear();
    shape
        .getConstraints()
        .add(
            new ValueConstraint((context, value) -> {
              Graph data = context.getDataGraph();
              closures.forEach(closure -> closure.validateNodeShape(context, data, shape, value));
              properties.forEach(property -> VLib.validateShape(context, data, property, value));
            }));
  }

  private record ValueConstraint(BiConsumer<ValidationContext, Node> validator)
      implements Constraint {
    @Override
    public void validateNodeShape(ValidationContext context, Graph data, Shape shape, Node focus) {
      validator.accept(context, focus);
    }

    @Override
    public void validatePropertyShape(
        ValidationContext context,
        Graph data,
        Shape shape,
        Node focus,
        Path path,
        Set<Node> values) {
      values.forEach(value -> validator.accept(context, value));
    }

    @Override
    public Node getComponent() {
      return SHACL.PropertyConstraintComponent;
    }

    @Override
    public void visit(ConstraintVisitor visitor) {
      throw new UnsupportedOperationException();
    }
  }
}
