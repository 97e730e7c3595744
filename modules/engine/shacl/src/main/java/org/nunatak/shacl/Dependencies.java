package org.nunatak.shacl;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.jena.graph.Node;
import org.apache.jena.shacl.vocabulary.SHACL;
import org.apache.jena.sparql.path.P_Alt;
import org.apache.jena.sparql.path.P_Inverse;
import org.apache.jena.sparql.path.P_Link;
import org.apache.jena.sparql.path.P_OneOrMore1;
import org.apache.jena.sparql.path.P_Seq;
import org.apache.jena.sparql.path.P_ZeroOrMore1;
import org.apache.jena.sparql.path.P_ZeroOrOne;
import org.apache.jena.sparql.path.Path;
import org.apache.jena.vocabulary.RDF;
import org.apache.jena.vocabulary.RDFS;

/**
 * An automaton of the paths along which shapes read a data graph. Following it backward from a
 * changed statement leads to every focus node that the change can invalidate. The graph after the
 * change suffices for that, because a path is intact up to its first changed statement. Immutable.
 */
final class Dependencies {
  /** Which changes of a statement can cause a violation. */
  enum Trigger {
    ADDITION,
    RETRACTION,
    ANY_CHANGE;

    boolean matchesChange(boolean isRetraction) {
      return this != (isRetraction ? ADDITION : RETRACTION);
    }
  }

  /**
   * A read of the values of {@code predicate}, which may be {@code Node.ANY}, at the nodes of
   * {@code origin}.
   */
  record Transition(State origin, Node predicate, boolean isInverse, Trigger trigger) {}

  /** A role in which a validation visits a node. */
  static final class State {
    /** The shapes of which such a node may be a focus node. */
    final List<Shape> shapes = new ArrayList<>();

    final List<Transition> incomingTransitions = new ArrayList<>();

    /** The states whose nodes are also in this one. */
    final List<State> includedStates = new ArrayList<>();

    /** Whether such a node is certainly in a target of {@link #shapes}. */
    boolean impliesTarget;

    /** For a state of types and their superclasses, the classes that the shapes look for. */
    final Set<Node> namedClasses = new HashSet<>();
  }

  /** The nodes that have a type. */
  final State instanceState = new State();

  /** The classes whose instances may be targets. */
  final State targetClassState = new State();

  final Set<Node> targetClasses = targetClassState.namedClasses;
  final ListMultimap<Node, State> statesByTargetNode = ArrayListMultimap.create();
  final ListMultimap<Node, Transition> transitionsByPredicate = ArrayListMultimap.create();

  /** The arguments on which the reads of a shape depend. */
  private record ShapeUse(Node shape, boolean isMonotonic) {}

  private final ShapeGraph graph;

  /** A shape can be nested in exponentially many ways, which all share its state. */
  private final Map<ShapeUse, State> statesByNestedShape = new HashMap<>();

  Dependencies(ShapeGraph graph, Map<Shape, List<ShapeGraph.Target>> targetsByShape) {
    this.graph = graph;
    targetsByShape.forEach((shape, targets) -> {
      if (!graph.isDeactivated(shape.node)) {
        State focusState = new State();
        focusState.shapes.add(shape);
        addShape(shape.node, focusState, true);
        addTargets(shape, targets);
      }
    });
    if (!targetClasses.isEmpty()) {
      addClassReads(instanceState, targetClassState, Trigger.ADDITION);
    }
  }

  private void addTargets(Shape shape, List<ShapeGraph.Target> targets) {
    State targetState = new State();
    targetState.shapes.add(shape);
    targetState.impliesTarget = true;
    for (ShapeGraph.Target target : targets) {
      Node value = target.value();
      if (target.parameter().equals(SHACL.targetNode)) {
        statesByTargetNode.put(value, targetState);
      } else if (target.parameter().equals(SHACL.targetClass)) {
        targetClasses.add(value);
        instanceState.shapes.add(shape);
      } else {
        boolean isInverse = target.parameter().equals(SHACL.targetObjectsOf);
        addTransition(new Transition(targetState, value, isInverse, Trigger.ADDITION), new State());
      }
    }
  }

  /** {@code isMonotonic} is false if conforming to {@code shape} can violate an enclosing shape. */
  private void addShape(Node shape, State focusState, boolean isMonotonic) {
    State valueState =
        graph.findPath(shape).map(path -> addPath(path, focusState, false)).orElse(focusState);
    for (Node parameter :
        List.of(SHACL.equals, SHACL.disjoint, SHACL.lessThan, SHACL.lessThanOrEquals)) {
      graph
          .listValues(shape, parameter)
          .forEach(predicate -> addStep(focusState, predicate, false));
    }
    if (graph.statements().contains(shape, SHACL.closed, Node.ANY)) {
      addStep(valueState, Node.ANY, false);
    }
    if (graph.statements().contains(shape, SHACL.class_, Node.ANY)) {
      State classState = new State();
      classState.namedClasses.addAll(graph.listValues(shape, SHACL.class_));
      addClassReads(valueState, classState, isMonotonic ? Trigger.RETRACTION : Trigger.ANY_CHANGE);
    }
    graph
        .listValues(shape, SHACL.property)
        .forEach(property -> addNestedShape(property, valueState, isMonotonic));
    graph
        .listOperandsByParameter(shape)
        .forEach((parameter, operand) ->
            addNestedShape(
                operand,
                valueState,
                isMonotonic && List.of(SHACL.node, SHACL.and, SHACL.or).contains(parameter)));
  }

  private void addNestedShape(Node shape, State origin, boolean isMonotonic) {
    ShapeUse use = new ShapeUse(shape, isMonotonic);
    State focusState = statesByNestedShape.get(use);
    if (focusState == null) {
      focusState = new State();
      statesByNestedShape.put(use, focusState);
      addShape(shape, focusState, isMonotonic);
    }
    focusState.includedStates.add(origin);
  }

  private void addClassReads(State origin, State classState, Trigger trigger) {
    addTransition(new Transition(origin, RDF.Nodes.type, false, trigger), classState);
    addTransition(new Transition(classState, RDFS.Nodes.subClassOf, false, trigger), classState);
  }

  /** Returns the state of the nodes that {@code path} reaches from {@code origin}. */
  private State addPath(Path path, State origin, boolean isInverse) {
    return switch (path) {
      case P_Link link -> addStep(origin, link.getNode(), isInverse);
      case P_Inverse inverse -> addPath(inverse.getSubPath(), origin, !isInverse);
      case P_Seq sequence ->
          isInverse
              ? addPath(sequence.getLeft(), addPath(sequence.getRight(), origin, true), true)
              : addPath(sequence.getRight(), addPath(sequence.getLeft(), origin, false), false);
      case P_Alt choice ->
          uniteStates(
              addPath(choice.getLeft(), origin, isInverse),
              addPath(choice.getRight(), origin, isInverse));
      case P_ZeroOrOne option ->
          uniteStates(origin, addPath(option.getSubPath(), origin, isInverse));
      case P_ZeroOrMore1 loop ->
          uniteStates(origin, addRepetition(loop.getSubPath(), origin, isInverse));
      case P_OneOrMore1 loop -> addRepetition(loop.getSubPath(), origin, isInverse);
      default -> throw ShapeSyntax.createRefusal("the path " + path + " is not part of SHACL Core");
    };
  }

  private State addRepetition(Path path, State origin, boolean isInverse) {
    State start = uniteStates(origin);
    State end = addPath(path, start, isInverse);
    start.includedStates.add(end);
    return end;
  }

  private static State uniteStates(State... states) {
    State union = new State();
    Collections.addAll(union.includedStates, states);
    return union;
  }

  private State addStep(State origin, Node predicate, boolean isInverse) {
    State destination = new State();
    addTransition(new Transition(origin, predicate, isInverse, Trigger.ANY_CHANGE), destination);
    return destination;
  }

  private void addTransition(Transition transition, State destination) {
    destination.incomingTransitions.add(transition);
    transitionsByPredicate.put(transition.predicate(), transition);
  }
}
