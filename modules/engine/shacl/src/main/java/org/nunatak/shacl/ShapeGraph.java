package org.nunatak.shacl;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.jena.graph.Graph;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.apache.jena.shacl.engine.ShaclPaths;
import org.apache.jena.shacl.vocabulary.SHACL;
import org.apache.jena.sparql.path.Path;
import org.apache.jena.system.G;
import org.apache.jena.vocabulary.OWL;
import org.apache.jena.vocabulary.RDF;
import org.apache.jena.vocabulary.RDFS;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermKind;
import org.nunatak.term.TermNodes;
import org.nunatak.term.XsdType;

/** Reads the shapes, targets and parameters of a shapes graph as SHACL Core defines them. */
record ShapeGraph(Graph statements) {
  /** A target. {@code parameter} is sh:targetClass for an implicit class target. */
  record Target(Node parameter, Node value) {}

  private static final Pattern WHOLE_NUMBER = Pattern.compile("\\+?(\\d++)(?:\\.0*+)?");

  private static final List<Node> TARGET_PARAMETERS =
      List.of(SHACL.targetNode, SHACL.targetClass, SHACL.targetSubjectsOf, SHACL.targetObjectsOf);

  ListMultimap<Node, Target> listTargetsByShape() {
    ListMultimap<Node, Target> targets = MultimapBuilder.linkedHashKeys().arrayListValues().build();
    for (Node parameter : TARGET_PARAMETERS) {
      statements
          .find(Node.ANY, parameter, Node.ANY)
          .forEach(triple ->
              targets.put(triple.getSubject(), new Target(parameter, triple.getObject())));
    }
    Sets.intersection(listDeclaredShapes(), listInstances(RDFS.Nodes.Class)).stream()
        .filter(Node::isURI)
        .forEach(shape -> targets.put(shape, new Target(SHACL.targetClass, shape)));
    return targets;
  }

  /** Returns the shapes that are instances of owl:Class, which gives them no target by itself. */
  Set<Node> listOwlClassShapes() {
    return Sets.intersection(listDeclaredShapes(), listInstances(OWL.Class.asNode()));
  }

  Set<Node> listDeclaredShapes() {
    return Sets.union(listInstances(SHACL.NodeShape), listInstances(SHACL.PropertyShape));
  }

  /** Returns the instances of {@code type} and of its subclasses. */
  Set<Node> listInstances(Node type) {
    Set<Node> instances = new LinkedHashSet<>();
    Traverser.<Node>forGraph(superclass -> G.listPO(statements, RDFS.Nodes.subClassOf, superclass))
        .breadthFirst(type)
        .forEach(subclass -> instances.addAll(G.listPO(statements, RDF.Nodes.type, subclass)));
    return instances;
  }

  /** Returns the statements of {@code shape} whose predicate is in the SHACL namespace. */
  List<Triple> listParameters(Node shape) {
    return statements.stream(shape, Node.ANY, Node.ANY).filter(ShapeGraph::isParameter).toList();
  }

  static boolean isParameter(Triple triple) {
    String iri = triple.getPredicate().getURI();
    return iri.startsWith(SHACL.getURI()) && iri.length() > SHACL.getURI().length();
  }

  List<Node> listValues(Node shape, Node parameter) {
    return G.listSP(statements, shape, parameter);
  }

  Optional<Node> findValue(Node shape, Node parameter) {
    return listValues(shape, parameter).stream().findFirst();
  }

  /** Returns the members of an acyclic list, up to its first ill-formed cell. */
  List<Node> listMembers(Node list) {
    List<Node> members = new ArrayList<>();
    for (Node cell = list; isListCell(cell); cell = listValues(cell, RDF.Nodes.rest).getFirst()) {
      members.addAll(listValues(cell, RDF.Nodes.first));
    }
    return members;
  }

  boolean isList(Node list) {
    Node cell = list;
    while (isListCell(cell)) {
      cell = listValues(cell, RDF.Nodes.rest).getFirst();
    }
    return cell.equals(RDF.Nodes.nil);
  }

  private boolean isListCell(Node node) {
    return listValues(node, RDF.Nodes.first).size() == 1
        && statements.contains(node, RDF.Nodes.rest, Node.ANY);
  }

  Optional<Path> findPath(Node shape) {
    return findValue(shape, SHACL.path).map(path -> ShaclPaths.parsePath(statements, path));
  }

  boolean isDeactivated(Node shape) {
    return listValues(shape, SHACL.deactivated).stream().anyMatch(ShapeGraph::isTrue);
  }

  /** Returns whether {@code parameter} has the Boolean value true, in either lexical form. */
  boolean isEnabled(Node shape, Node parameter) {
    return listValues(shape, parameter).stream()
        .anyMatch(value -> isTrue(value) || isBoolean(value, "1"));
  }

  /** Returns whether {@code value} is the term {@code true}. */
  static boolean isTrue(Node value) {
    return isBoolean(value, "true");
  }

  static boolean isBoolean(Node value, String lexicalForm) {
    return value.isLiteral()
        && value.getLiteralDatatypeURI().equals(XsdType.BOOLEAN.getIri())
        && value.getLiteralLexicalForm().equals(lexicalForm);
  }

  /** Returns the value of a whole number, at most {@code Long.MAX_VALUE}, or -1 for other terms. */
  static long parseCount(Node value) {
    if (!value.isLiteral() || TermBytes.getKind(TermNodes.toBytes(value)[0]) != TermKind.NUMERIC) {
      return -1;
    }
    Matcher numeral = WHOLE_NUMBER.matcher(value.getLiteralLexicalForm().strip());
    return numeral.matches()
        ? Objects.requireNonNullElse(Longs.tryParse(numeral.group(1)), Long.MAX_VALUE)
        : -1;
  }

  /**
   * Returns the shapes, other than by sh:property, against which {@code shape} checks its values.
   */
  ListMultimap<Node, Node> listOperandsByParameter(Node shape) {
    ListMultimap<Node, Node> operands = ArrayListMultimap.create();
    for (Node parameter : List.of(SHACL.node, SHACL.not, SHACL.qualifiedValueShape)) {
      operands.putAll(parameter, listValues(shape, parameter));
    }
    for (Node parameter : List.of(SHACL.and, SHACL.or, SHACL.xone)) {
      listValues(shape, parameter).forEach(list -> operands.putAll(parameter, listMembers(list)));
    }
    operands.putAll(SHACL.qualifiedValueShapesDisjoint, listSiblingShapes(shape));
    return operands;
  }

  /** Returns the shapes that sh:qualifiedValueShapesDisjoint of {@code shape} excludes. */
  List<Node> listSiblingShapes(Node shape) {
    if (!isEnabled(shape, SHACL.qualifiedValueShapesDisjoint)) {
      return List.of();
    }
    return G.listPO(statements, SHACL.property, shape).stream()
        .flatMap(parent -> listValues(parent, SHACL.property).stream())
        .flatMap(sibling -> listValues(sibling, SHACL.qualifiedValueShape).stream())
        .filter(qualified -> !statements.contains(shape, SHACL.qualifiedValueShape, qualified))
        .distinct()
        .toList();
  }
}
