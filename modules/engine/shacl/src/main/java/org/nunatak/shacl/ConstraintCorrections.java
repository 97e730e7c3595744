package org.nunatak.shacl;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.apache.jena.shacl.engine.constraint.ClosedConstraint;
import org.apache.jena.shacl.engine.constraint.ConstraintPairwise;
import org.apache.jena.shacl.engine.constraint.DatatypeConstraint;
import org.apache.jena.shacl.engine.constraint.LessThanConstraint;
import org.apache.jena.shacl.engine.constraint.LessThanOrEqualsConstraint;
import org.apache.jena.shacl.engine.constraint.PatternConstraint;
import org.apache.jena.shacl.engine.constraint.StrMaxLengthConstraint;
import org.apache.jena.shacl.engine.constraint.StrMinLengthConstraint;
import org.apache.jena.shacl.engine.constraint.ValueRangeConstraint;
import org.apache.jena.shacl.parser.Constraint;
import org.apache.jena.shacl.parser.Shape;
import org.apache.jena.shacl.validation.VLib;
import org.apache.jena.shacl.vocabulary.SHACL;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.path.PathFactory;
import org.apache.jena.system.G;
import org.apache.jena.vocabulary.XSD;

/** Replaces the constraints that Jena evaluates differently from SHACL Core (journal/shacl.md). */
final class ConstraintCorrections {
  private ConstraintCorrections() {}

  static void correctShape(Shape shape) {
    List<Constraint> constraints =
        shape.getConstraints().stream()
            .map(original -> correctConstraint(shape, original))
            .toList();
    shape.getConstraints().clear();
    shape.getConstraints().addAll(constraints);
    if (shape.isPropertyShape() && !shape.getPropertyShapes().isEmpty()) {
      // Jena applies these to the focus node, unless it reaches the shape by sh:property.
      List<Shape> properties = List.copyOf(shape.getPropertyShapes());
      shape.getPropertyShapes().clear();
      shape.getConstraints().add(createPropertyConstraint(properties));
    }
  }

  private static Constraint correctConstraint(Shape shape, Constraint constraint) {
    return switch (constraint) {
      case PatternConstraint original ->
          new XPathPatternConstraint(
              original.getPattern(), Objects.requireNonNullElse(original.getFlagsStr(), ""));
      case ClosedConstraint original -> createClosedConstraint(shape, original);
      case DatatypeConstraint original -> createDatatypeConstraint(shape, original);
      case StrMinLengthConstraint original ->
          createLengthConstraint(shape, original, original.getMinLength(), Integer.MAX_VALUE);
      case StrMaxLengthConstraint original ->
          createLengthConstraint(shape, original, 0, original.getMaxLength());
      case ValueRangeConstraint original -> createRangeConstraint(shape, original);
      case LessThanConstraint original -> createOrderConstraint(shape, original);
      case LessThanOrEqualsConstraint original -> createOrderConstraint(shape, original);
      default -> constraint;
    };
  }

  private static Constraint createPropertyConstraint(List<Shape> properties) {
    return new ValueConstraint(
        SHACL.PropertyConstraintComponent,
        (context, _, _, value) ->
            properties.forEach(
                property -> VLib.validateShape(context, context.getDataGraph(), property, value)));
  }

  /** Jena closes the focus node of a property shape instead of its values. */
  private static Constraint createClosedConstraint(Shape shape, ClosedConstraint original) {
    if (!shape.isPropertyShape() || !original.isActive()) {
      return original;
    }
    return new ValueConstraint(
        original.getComponent(),
        (context, focus, _, value) -> {
          for (Triple triple : context.getDataGraph().find(value, Node.ANY, Node.ANY).toList()) {
            Node predicate = triple.getPredicate();
            if (!original.getExpected().contains(predicate)
                && !original.getIgnoredProperties().contains(predicate)) {
              context.reportEntry(
                  "a value has a property that the closed shape does not list",
                  shape,
                  focus,
                  PathFactory.pathLink(predicate),
                  triple.getObject(),
                  original);
            }
          }
        });
  }

  /** Jena counts UTF-16 code units instead of code points. */
  private static Constraint createLengthConstraint(
      Shape shape, Constraint original, int minLength, int maxLength) {
    return new ValueConstraint(
        original.getComponent(),
        (context, focus, path, value) -> {
          int length = value.isBlank() ? -1 : countCodePoints(value);
          if (length < minLength || length > maxLength) {
            context.reportEntry(
                "the value violates " + original, shape, focus, path, value, original);
          }
        });
  }

  private static int countCodePoints(Node node) {
    String text = node.isURI() ? node.getURI() : node.getLiteralLexicalForm();
    return text.codePointCount(0, text.length());
  }

  private static Constraint createRangeConstraint(Shape shape, ValueRangeConstraint original) {
    Node bound = original.getNodeValue().asNode();
    return addPrecondition(
        shape,
        original,
        value -> mayCompare(value, bound),
        "the value is not comparable with " + original);
  }

  /** Jena normalizes whitespace as an XML parser would, which RDF's lexical spaces do not allow. */
  private static Constraint createDatatypeConstraint(Shape shape, DatatypeConstraint original) {
    String datatype = original.getDatatypeURI();
    if (!datatype.startsWith(XSD.NS)
        || datatype.equals(XSD.xstring.getURI())
        || datatype.equals(XSD.anyURI.getURI())) {
      return original;
    }
    Pattern invalidWhitespace =
        Pattern.compile(
            datatype.equals(XSD.normalizedString.getURI()) ? "[\t\n\r]" : "[\t\n\r]|^ | $|  ");
    return addPrecondition(
        shape,
        original,
        value ->
            !value.isLiteral()
                || !value.getLiteralDatatypeURI().equals(datatype)
                || !invalidWhitespace.matcher(value.getLiteralLexicalForm()).find(),
        "the value has whitespace that its datatype does not allow");
  }

  /**
   * Reports {@code message} for values that fail {@code precondition}, and passes on the others.
   */
  private static Constraint addPrecondition(
      Shape shape, Constraint original, Predicate<Node> precondition, String message) {
    return new ValueConstraint(
        original.getComponent(),
        (context, focus, path, value) -> {
          if (!precondition.test(value)) {
            context.reportEntry(message, shape, focus, path, value, original);
          } else if (path == null) {
            original.validateNodeShape(context, context.getDataGraph(), shape, focus);
          } else {
            original.validatePropertyShape(
                context, context.getDataGraph(), shape, focus, path, Set.of(value));
          }
        });
  }

  private static Constraint createOrderConstraint(Shape shape, ConstraintPairwise original) {
    return new ValueConstraint(
        original.getComponent(),
        (context, focus, path, value) -> {
          for (Node other : G.listSP(context.getDataGraph(), focus, original.getValue())) {
            if (mayCompare(value, other)) {
              original.validate(context, shape, focus, path, Set.of(value), Set.of(other));
            } else {
              context.reportEntry(
                  "the value is not comparable with " + original,
                  shape,
                  focus,
                  path,
                  value,
                  original);
            }
          }
        });
  }

  /** Jena orders NaN above all numbers, and compares an IRI or a blank node with itself. */
  private static boolean mayCompare(Node left, Node right) {
    return left.isLiteral() && right.isLiteral() && !isNaN(left) && !isNaN(right);
  }

  private static boolean isNaN(Node literal) {
    return literal.getLiteralLexicalForm().strip().equals("NaN")
        && NodeValue.makeNode(literal).isNumber();
  }
}
