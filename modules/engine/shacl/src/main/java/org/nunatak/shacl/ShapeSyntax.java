package org.nunatak.shacl;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.jena.graph.Graph;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.apache.jena.riot.out.NodeFmtLib;
import org.apache.jena.shacl.vocabulary.SHACL;
import org.apache.jena.system.G;
import org.apache.jena.vocabulary.OWL;
import org.apache.jena.vocabulary.RDF;
import org.apache.jena.vocabulary.XSD;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.StoreException;

/**
 * Checks a shapes graph. It throws for shapes that cannot be evaluated, and lists the parts that
 * would be ignored. Those must not be bound, but a binding of an earlier release may have them.
 */
final class ShapeSyntax {
  private static final int NESTING_LIMIT = 64;

  /** The nested shapes of all targeted shapes, counted once for each way to reach them. */
  private static final int REFERENCE_LIMIT = 100_000;

  private static final int PATH_PART_LIMIT = 1_000_000;

  private static final Set<String> PROPERTY_SHAPE_PARAMETERS =
      splitNames("minCount maxCount uniqueLang lessThan lessThanOrEquals qualifiedValueShape");
  private static final Set<String> IRI_PARAMETERS =
      splitNames(
          "targetClass targetSubjectsOf targetObjectsOf class datatype nodeKind severity "
              + "equals disjoint lessThan lessThanOrEquals");
  private static final Set<String> OTHER_PARAMETERS =
      splitNames(
          "targetNode path deactivated message minExclusive minInclusive maxExclusive maxInclusive "
              + "minLength maxLength pattern flags languageIn not and or xone node property "
              + "qualifiedMinCount qualifiedMaxCount qualifiedValueShapesDisjoint closed "
              + "ignoredProperties hasValue in inversePath alternativePath zeroOrMorePath "
              + "oneOrMorePath zeroOrOnePath");

  private static final Set<String> EXTENSION_PARAMETERS =
      splitNames("entailment sparql parameter target rule js expression");

  /** Documentation, prefix declarations and the vocabulary of reports. */
  private static final Set<String> ANNOTATIONS =
      splitNames(
          "name description order group defaultValue declare prefix namespace shapesGraph "
              + "suggestedShapesGraph conforms result focusNode resultPath value sourceShape "
              + "sourceConstraintComponent resultSeverity resultMessage detail");

  private static final Set<String> SINGLE_VALUE_PARAMETERS =
      splitNames("severity flags qualifiedValueShape deactivated");
  private static final Set<String> NODE_KINDS =
      splitNames("IRI BlankNode Literal BlankNodeOrIRI BlankNodeOrLiteral IRIOrLiteral");

  private final ShapeGraph shapes;
  private final Graph graph;
  private final Set<Node> declaredShapes;
  private final Set<Node> checkedShapes = new HashSet<>();
  private final Set<Node> enclosingShapes = new HashSet<>();
  private final List<String> defects = new ArrayList<>();
  private int referenceCount;
  private int pathPartCount;

  private ShapeSyntax(ShapeGraph shapes) {
    this.shapes = shapes;
    graph = shapes.statements();
    declaredShapes = shapes.listDeclaredShapes();
  }

  /**
   * Describes each part of {@code shapes} that would be ignored, or throws {@code INVALID_INPUT}.
   */
  static List<String> checkShapes(ShapeGraph shapes) {
    ShapeSyntax syntax = new ShapeSyntax(shapes);
    shapes.statements().find().forEach(syntax::checkStatement);
    shapes.listTargetsByShape().keySet().forEach(syntax::checkNesting);
    for (Node shape : Sets.difference(shapes.listOwlClassShapes(), syntax.checkedShapes)) {
      syntax.defects.add(
          describeShape(shape) + " has no target; owl:Class implies none, so add sh:targetClass");
    }
    return syntax.defects;
  }

  private void checkStatement(Triple triple) {
    String predicateIri = triple.getPredicate().getURI();
    if (triple.getPredicate().equals(RDF.Nodes.rest)) {
      checkListEnds(graph, triple);
    } else if (triple.getPredicate().equals(OWL.imports.asNode())) {
      throw createRefusal(
          "owl:imports is not supported; replace it by the statements of "
              + NodeFmtLib.strNT(triple.getObject()));
    } else if (predicateIri.startsWith(SHACL.getURI())) {
      checkParameter(triple, predicateIri.substring(SHACL.getURI().length()));
    }
  }

  private void checkParameter(Triple triple, String name) {
    String problem = null;
    if (Stream.of(PROPERTY_SHAPE_PARAMETERS, IRI_PARAMETERS, OTHER_PARAMETERS, ANNOTATIONS)
        .noneMatch(names -> names.contains(name))) {
      problem =
          EXTENSION_PARAMETERS.contains(name) || mayDescribeShape(triple)
              ? "is not part of SHACL Core"
              : null;
    } else if (PROPERTY_SHAPE_PARAMETERS.contains(name)
        && !graph.contains(triple.getSubject(), SHACL.path, Node.ANY)) {
      problem = "needs an sh:path";
    } else if (IRI_PARAMETERS.contains(name) && !triple.getObject().isURI()) {
      problem = "must be an IRI";
    } else if ((name.endsWith("Count") || name.endsWith("Length"))
        && triple.getObject().isLiteral()
        && triple.getObject().getLiteralLexicalForm().startsWith("-")) {
      problem = "must not be negative";
    } else if (name.equals("targetNode") && triple.getObject().isBlank()) {
      problem = "must be an IRI or a literal";
    }
    if (problem != null) {
      throw createRefusal(
          "sh:%s of %s %s".formatted(name, describeShape(triple.getSubject()), problem));
    }
  }

  /** Returns false for a statement about plain data, which a shapes graph may also contain. */
  private boolean mayDescribeShape(Triple triple) {
    Node subject = triple.getSubject();
    return graph.stream(subject, Node.ANY, Node.ANY)
            .anyMatch(other ->
                !other.equals(triple) && other.getPredicate().getURI().startsWith(SHACL.getURI()))
        || declaredShapes.contains(subject)
        || Stream.of(
                SHACL.node, SHACL.not, SHACL.property, SHACL.qualifiedValueShape, RDF.Nodes.first)
            .anyMatch(parameter -> graph.contains(Node.ANY, parameter, subject));
  }

  /** Later code follows lists to their ends. */
  private static void checkListEnds(Graph graph, Triple link) {
    Set<Node> cells = new HashSet<>();
    for (List<Node> next = List.of(link.getSubject());
        !next.isEmpty();
        next = G.listSP(graph, next.getFirst(), RDF.Nodes.rest)) {
      if (next.size() > 1 || !cells.add(next.getFirst())) {
        throw createRefusal("an RDF list has a cycle or a branch");
      }
    }
  }

  private void checkNesting(Node shape) {
    if (!enclosingShapes.add(shape)) {
      throw createRefusal(describeShape(shape) + " is recursive, which is not supported");
    }
    if (enclosingShapes.size() > NESTING_LIMIT || ++referenceCount > REFERENCE_LIMIT) {
      throw createRefusal(
          "they exceed %d levels of nesting or %d nested shapes"
              .formatted(NESTING_LIMIT, REFERENCE_LIMIT));
    }
    if (checkedShapes.add(shape)) {
      shapes.listParameters(shape).forEach(this::checkArgument);
    }
    shapes.listValues(shape, SHACL.path).forEach(path -> checkPathSize(shape, path, 0));
    shapes.listValues(shape, SHACL.property).forEach(this::checkNesting);
    shapes.listOperandsByParameter(shape).values().forEach(this::checkNesting);
    enclosingShapes.remove(shape);
  }

  /** The parts of a path may be shared, so that a small graph can describe a huge one. */
  private void checkPathSize(Node shape, Node path, int depth) {
    if (depth > NESTING_LIMIT || ++pathPartCount > PATH_PART_LIMIT) {
      throw createRefusal(
          "sh:path of %s is ill-formed: it is recursive, or exceeds %d levels or %d parts"
              .formatted(describeShape(shape), NESTING_LIMIT, PATH_PART_LIMIT));
    }
    if (path.isBlank()) {
      List<Node> parts =
          shapes.isList(path)
              ? shapes.listMembers(path)
              : shapes.listParameters(path).stream().map(Triple::getObject).toList();
      parts.forEach(part -> checkPathSize(shape, part, depth + 1));
    }
  }

  private void checkArgument(Triple parameter) {
    Node shape = parameter.getSubject();
    String name = parameter.getPredicate().getURI().substring(SHACL.getURI().length());
    String prefix = "sh:%s of %s is ill-formed: it must ".formatted(name, describeShape(shape));
    String requirement = findRequirement(shape, name, parameter.getObject());
    if (requirement != null) {
      throw createRefusal(prefix + requirement);
    }
    String ignoredRequirement =
        SINGLE_VALUE_PARAMETERS.contains(name)
                && shapes.listValues(shape, parameter.getPredicate()).size() > 1
            ? "have one value"
            : findIgnoredRequirement(name, parameter.getObject());
    if (ignoredRequirement != null) {
      defects.add(prefix + ignoredRequirement);
    }
  }

  /** Returns what {@code argument} lacks to be evaluated, or null. */
  private @Nullable String findRequirement(Node shape, String name, Node argument) {
    return switch (name) {
      case "minCount",
          "maxCount",
          "qualifiedMinCount",
          "qualifiedMaxCount",
          "minLength",
          "maxLength" ->
          ShapeGraph.parseCount(argument) >= 0 ? null : "be an integer";
      case "pattern", "flags" -> argument.isLiteral() ? null : "be a string";
      case "nodeKind" ->
          NODE_KINDS.stream().anyMatch(kind -> argument.hasURI(SHACL.getURI() + kind))
              ? null
              : "be a node kind, such as sh:IRI";
      case "languageIn" ->
          shapes.isList(argument) && shapes.listMembers(argument).stream().allMatch(Node::isLiteral)
              ? null
              : "be a list of strings";
      case "property" ->
          graph.contains(argument, SHACL.path, Node.ANY) ? null : "be a shape with an sh:path";
      case "path" -> hasValidPath(shape, argument) ? null : "be one SHACL path";
      default -> null;
    };
  }

  private boolean hasValidPath(Node shape, Node path) {
    checkPathSize(shape, path, 0);
    try {
      return shapes.listValues(shape, SHACL.path).size() == 1 && shapes.findPath(shape).isPresent();
    } catch (RuntimeException _) {
      // Jena reports an ill-formed path with exceptions of several unrelated types.
      return false;
    }
  }

  /** Returns what {@code argument} lacks to have its intended effect, or null. */
  private @Nullable String findIgnoredRequirement(String name, Node argument) {
    return switch (name) {
      case "deactivated" ->
          ShapeGraph.isTrue(argument) || ShapeGraph.isBoolean(argument, "false")
              ? null
              : "be true or false";
      case "uniqueLang", "closed", "qualifiedValueShapesDisjoint" ->
          Constraints.hasDatatype(argument, XSD.xboolean.asNode()) ? null : "be an xsd:boolean";
      case "minExclusive", "minInclusive", "maxExclusive", "maxInclusive" ->
          argument.isLiteral() ? null : "be a literal";
      case "node", "not", "qualifiedValueShape" -> argument.isLiteral() ? "be a shape" : null;
      case "in" -> shapes.isList(argument) ? null : "be a list";
      case "and", "or", "xone", "ignoredProperties" ->
          shapes.isList(argument)
                  && shapes.listMembers(argument).stream().noneMatch(Node::isLiteral)
              ? null
              : "be a list without literals";
      default -> null;
    };
  }

  private static String describeShape(Node shape) {
    return shape.isBlank() ? "a blank node" : NodeFmtLib.strNT(shape);
  }

  private static Set<String> splitNames(String names) {
    return Set.copyOf(Splitter.on(' ').splitToList(names));
  }

  static StoreException createRefusal(String reason) {
    return new StoreException(
        StoreException.Code.INVALID_INPUT, "cannot use the shapes: " + reason);
  }
}
