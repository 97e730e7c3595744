package org.nunatak.shacl;

import static org.nunatak.shacl.Constraints.createCountConstraint;
import static org.nunatak.shacl.Constraints.createLengthConstraint;
import static org.nunatak.shacl.Constraints.createTermConstraint;
import static org.nunatak.shacl.Constraints.createValueConstraint;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.graph.Triple;
import org.apache.jena.shacl.vocabulary.SHACL;
import org.nunatak.expression.Comparison;
import org.nunatak.expression.LiteralValue;
import org.nunatak.expression.SharedRegularExpression;
import org.nunatak.shacl.Shape.Constraint;

/** Translates the parameters of shapes into {@link Constraints}. Not thread-safe. */
final class ShapeCompiler {
  private static final int MESSAGE_TERM_LENGTH = 200;

  /** The parameters, besides sh:minCount, whose constraints depend on several values at once. */
  private static final List<Node> JOINT_PARAMETERS =
      List.of(
          SHACL.maxCount,
          SHACL.qualifiedValueShape,
          SHACL.uniqueLang,
          SHACL.hasValue,
          SHACL.equals,
          SHACL.disjoint,
          SHACL.lessThan,
          SHACL.lessThanOrEquals);

  private final ShapeGraph graph;
  private final Map<Node, Shape> shapesByNode = new HashMap<>();

  /** {@code graph} has passed {@link ShapeSyntax}. */
  ShapeCompiler(ShapeGraph graph) {
    this.graph = graph;
  }

  Shape compileShape(Node node) {
    Shape shape = shapesByNode.get(node);
    if (shape == null) {
      List<Constraint> constraints = new ArrayList<>();
      if (!graph.isDeactivated(node)) {
        graph
            .listParameters(node)
            .forEach(parameter -> compileParameter(parameter).forEach(constraints::add));
      }
      shape =
          new Shape(
              node,
              graph.findPath(node).map(PathAutomaton::new).orElse(null),
              graph.findValue(node, SHACL.severity).orElse(SHACL.Violation),
              graph.listValues(node, SHACL.message),
              constraints,
              findSeparableMinimumCount(node));
      shapesByNode.put(node, shape);
    }
    return shape;
  }

  /** See {@link Shape#separableMinimumCount}. */
  private OptionalLong findSeparableMinimumCount(Node shape) {
    return graph.isDeactivated(shape)
            || JOINT_PARAMETERS.stream()
                .anyMatch(parameter -> graph.statements().contains(shape, parameter, Node.ANY))
        ? OptionalLong.empty()
        : OptionalLong.of(
            graph.listValues(shape, SHACL.minCount).stream()
                .mapToLong(ShapeGraph::parseCount)
                .max()
                .orElse(0));
  }

  private Stream<Constraint> compileParameter(Triple parameter) {
    Node shape = parameter.getSubject();
    Node argument = parameter.getObject();
    String name = parameter.getPredicate().getURI().substring(SHACL.getURI().length());
    Node component =
        NodeFactory.createURI(
            SHACL.getURI()
                + Ascii.toUpperCase(name.charAt(0))
                + name.substring(1)
                + "ConstraintComponent");
    String rule = "sh:" + name + (argument.isBlank() ? "" : " " + formatArgument(argument));
    String message = "the value violates " + rule;
    String countMessage = "the number of values violates " + rule;
    return Stream.ofNullable(
        switch (name) {
          case "class" ->
              createValueConstraint(
                  component, message, (focus, id) -> focus.hasClass(id, argument));
          case "datatype" ->
              createTermConstraint(
                  component, message, value -> Constraints.hasDatatype(value, argument));
          case "nodeKind" ->
              createTermConstraint(component, message, value -> hasNodeKind(value, argument));
          case "minCount", "maxCount" ->
              createCountConstraint(
                  component, countMessage, (_, _) -> true, compileBound(name, argument));
          case "qualifiedMinCount", "qualifiedMaxCount" ->
              graph
                  .findValue(shape, SHACL.qualifiedValueShape)
                  .map(qualified ->
                      createCountConstraint(
                          component,
                          countMessage,
                          compileQualification(shape, qualified),
                          compileBound(name, argument)))
                  .orElse(null);
          case "minLength", "maxLength" ->
              createLengthConstraint(component, message, compileBound(name, argument));
          case "minExclusive", "minInclusive", "maxExclusive", "maxInclusive" ->
              Constraints.createRangeConstraint(component, message, getOperator(name), argument);
          case "lessThan", "lessThanOrEquals" ->
              Constraints.createOrderConstraint(component, message, getOperator(name), argument);
          case "pattern" -> Constraints.createPatternConstraint(message, compilePattern(parameter));
          case "languageIn" -> compileLanguages(component, message, argument);
          case "uniqueLang" ->
              ShapeGraph.isTrue(argument) ? Constraints.createUniqueLanguageConstraint() : null;
          case "equals" -> Constraints.createEqualsConstraint(message, argument);
          case "disjoint" -> Constraints.createDisjointConstraint(message, argument);
          case "node", "not" ->
              compileOperands(
                  component,
                  message,
                  List.of(argument),
                  count -> (count == 1) == name.equals("node"));
          case "and", "or", "xone" -> compileLogic(name, component, message, argument);
          case "property" -> compileProperty(argument);
          case "closed" ->
              graph.isEnabled(shape, SHACL.closed)
                  ? Constraints.createClosedConstraint(listAllowedPredicates(shape))
                  : null;
          case "hasValue" ->
              createCountConstraint(
                  component,
                  "no value satisfies " + rule,
                  (focus, id) -> !argument.isBlank() && id == focus.getConstantId(argument),
                  count -> count > 0);
          case "in" -> compileMembers(component, message, argument);
          default -> null;
        });
  }

  private static String formatArgument(Node argument) {
    return Ascii.truncate(ShapeReport.formatTerm(argument), MESSAGE_TERM_LENGTH, "...");
  }

  private static boolean hasNodeKind(Node value, Node kind) {
    return kind.getLocalName()
        .contains(value.isURI() ? "IRI" : value.isBlank() ? "BlankNode" : "Literal");
  }

  private static LongPredicate compileBound(String name, Node argument) {
    long bound = ShapeGraph.parseCount(argument);
    return Ascii.toLowerCase(name).contains("min")
        ? count -> count >= bound
        : count -> count <= bound;
  }

  private static Comparison getOperator(String name) {
    return switch (name) {
      case "minExclusive" -> Comparison.GREATER;
      case "minInclusive" -> Comparison.GREATER_OR_EQUAL;
      case "maxExclusive", "lessThan" -> Comparison.LESS;
      default -> Comparison.LESS_OR_EQUAL;
    };
  }

  private SharedRegularExpression compilePattern(Triple parameter) {
    String pattern = parameter.getObject().getLiteralLexicalForm();
    String flags =
        graph
            .findValue(parameter.getSubject(), SHACL.flags)
            .map(Node::getLiteralLexicalForm)
            .orElse("");
    SharedRegularExpression expression = SharedRegularExpression.compilePattern(pattern, flags);
    if (expression == null) {
      throw ShapeSyntax.createRefusal(
          "the pattern '%s' with the flags '%s' is ill-formed".formatted(pattern, flags));
    }
    return expression;
  }

  private Constraint compileLanguages(Node component, String message, Node list) {
    List<String> ranges =
        graph.listMembers(list).stream().map(Node::getLiteralLexicalForm).toList();
    return createTermConstraint(
        component,
        message,
        value -> ranges.stream().anyMatch(new LiteralValue(value)::matchesLanguage));
  }

  private Constraint compileMembers(Node component, String message, Node list) {
    Set<Node> members = Set.copyOf(graph.listMembers(list));
    return createValueConstraint(
        component,
        message,
        (focus, id) -> {
          Node value = focus.findConstant(id);
          return value != null && members.contains(value);
        });
  }

  private Constraint compileProperty(Node node) {
    Shape property = compileShape(node);
    return focus -> focus.valueIds.forEach(id -> focus.includeResults(id, property));
  }

  private Constraint compileLogic(String name, Node component, String message, Node list) {
    List<Node> operands = graph.listMembers(list);
    if (name.equals("or")) {
      List<Shape> shapes = compileShapes(operands);
      return createValueConstraint(
          component,
          message,
          (focus, id) -> shapes.stream().anyMatch(shape -> focus.conformsTo(id, shape)));
    }
    int expectedCount = name.equals("and") ? operands.size() : 1;
    return compileOperands(component, message, operands, count -> count == expectedCount);
  }

  /** {@code test} gets the number of {@code operands} to which a value conforms. */
  private Constraint compileOperands(
      Node component, String message, List<Node> operands, LongPredicate test) {
    List<Shape> shapes = compileShapes(operands);
    return createValueConstraint(
        component,
        message,
        (focus, id) ->
            test.test(shapes.stream().filter(shape -> focus.conformsTo(id, shape)).count()));
  }

  private Constraints.ValueTest compileQualification(Node shape, Node qualifiedNode) {
    Shape qualified = compileShape(qualifiedNode);
    List<Shape> siblings = compileShapes(graph.listSiblingShapes(shape));
    return (focus, id) ->
        focus.conformsTo(id, qualified)
            && siblings.stream().noneMatch(sibling -> focus.conformsTo(id, sibling));
  }

  private List<Shape> compileShapes(List<Node> nodes) {
    return nodes.stream().map(this::compileShape).toList();
  }

  private Set<Node> listAllowedPredicates(Node shape) {
    Set<Node> predicates = new HashSet<>();
    graph
        .listValues(shape, SHACL.property)
        .forEach(property -> predicates.addAll(graph.listValues(property, SHACL.path)));
    graph
        .listValues(shape, SHACL.ignoredProperties)
        .forEach(list -> predicates.addAll(graph.listMembers(list)));
    return predicates;
  }
}
