package org.nunatak.shacl;

import com.google.common.base.Splitter;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.jena.graph.Graph;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.apache.jena.riot.out.NodeFmtLib;
import org.apache.jena.shacl.Shapes;
import org.apache.jena.shacl.vocabulary.SHACL;
import org.apache.jena.system.G;
import org.apache.jena.vocabulary.OWL;
import org.apache.jena.vocabulary.RDF;
import org.nunatak.runtime.StoreException;

/** Refuses the shapes that Jena would ignore in part, or could not evaluate. */
final class ShapeSyntax {
  private static final int NESTING_LIMIT = 64;

  /** The nested shapes of all targeted shapes, counted once for each way to reach them. */
  private static final int REFERENCE_LIMIT = 100_000;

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

  private final Graph graph;
  private final Set<Node> enclosingShapes = new HashSet<>();
  private int referenceCount;

  private ShapeSyntax(Graph graph) {
    this.graph = graph;
  }

  /** Parses {@code graph}, or throws {@code INVALID_INPUT}. */
  static Shapes parseShapes(Graph graph) {
    graph.find().forEach(triple -> checkStatement(graph, triple));
    Shapes shapes;
    try {
      shapes = Shapes.parse(graph);
    } catch (RuntimeException | StackOverflowError failure) {
      // Jena reports an ill-formed parameter with exceptions of several unrelated types.
      throw createRefusal(
          "a shape is ill-formed: "
              + Objects.requireNonNullElse(failure.getMessage(), "it is nested too deeply"));
    }
    ShapeSyntax syntax = new ShapeSyntax(graph);
    shapes.getTargetShapes().forEach(shape -> syntax.checkNesting(shape.getShapeNode()));
    return shapes;
  }

  /**
   * Returns the shapes, other than by sh:property, against which {@code shape} checks its values.
   */
  static ListMultimap<Node, Node> listOperandsByParameter(Graph graph, Node shape) {
    ListMultimap<Node, Node> operands = ArrayListMultimap.create();
    for (Node parameter : List.of(SHACL.node, SHACL.not, SHACL.qualifiedValueShape)) {
      operands.putAll(parameter, G.listSP(graph, shape, parameter));
    }
    for (Node parameter : List.of(SHACL.and, SHACL.or, SHACL.xone)) {
      G.listSP(graph, shape, parameter)
          .forEach(list -> operands.putAll(parameter, G.listMembers(graph, list)));
    }
    if (graph.contains(shape, SHACL.qualifiedValueShapesDisjoint, Node.ANY)) {
      for (Node parent : G.listPO(graph, SHACL.property, shape)) {
        for (Node sibling : G.listSP(graph, parent, SHACL.property)) {
          operands.putAll(
              SHACL.qualifiedValueShapesDisjoint,
              G.listSP(graph, sibling, SHACL.qualifiedValueShape));
        }
      }
    }
    return operands;
  }

  private static void checkStatement(Graph graph, Triple triple) {
    String predicateIri = triple.getPredicate().getURI();
    if (triple.getPredicate().equals(RDF.Nodes.rest)) {
      checkListEnds(graph, triple);
    } else if (triple.getPredicate().equals(OWL.imports.asNode())) {
      throw createRefusal(
          "owl:imports is not supported; replace it by the statements of "
              + NodeFmtLib.strNT(triple.getObject()));
    } else if (predicateIri.startsWith(SHACL.getURI())) {
      checkParameter(graph, triple, predicateIri.substring(SHACL.getURI().length()));
    }
  }

  private static void checkParameter(Graph graph, Triple triple, String name) {
    String problem = null;
    if (Stream.of(PROPERTY_SHAPE_PARAMETERS, IRI_PARAMETERS, OTHER_PARAMETERS, ANNOTATIONS)
        .noneMatch(names -> names.contains(name))) {
      problem =
          EXTENSION_PARAMETERS.contains(name) || mayDescribeShape(graph, triple)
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
  private static boolean mayDescribeShape(Graph graph, Triple triple) {
    Node subject = triple.getSubject();
    return graph.stream(subject, Node.ANY, Node.ANY)
            .anyMatch(other ->
                !other.equals(triple) && other.getPredicate().getURI().startsWith(SHACL.getURI()))
        || G.isOfType(graph, subject, SHACL.NodeShape)
        || G.isOfType(graph, subject, SHACL.PropertyShape)
        || Stream.of(
                SHACL.node, SHACL.not, SHACL.property, SHACL.qualifiedValueShape, RDF.Nodes.first)
            .anyMatch(parameter -> graph.contains(Node.ANY, parameter, subject));
  }

  /** Jena would follow a cyclic list until the heap is full. */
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
    G.listSP(graph, shape, SHACL.property).forEach(this::checkNesting);
    listOperandsByParameter(graph, shape).values().forEach(this::checkNesting);
    enclosingShapes.remove(shape);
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
