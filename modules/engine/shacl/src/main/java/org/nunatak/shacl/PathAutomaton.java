package org.nunatak.shacl;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.List;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.path.P_Alt;
import org.apache.jena.sparql.path.P_Inverse;
import org.apache.jena.sparql.path.P_Link;
import org.apache.jena.sparql.path.P_OneOrMore1;
import org.apache.jena.sparql.path.P_Seq;
import org.apache.jena.sparql.path.P_ZeroOrMore1;
import org.apache.jena.sparql.path.P_ZeroOrOne;
import org.apache.jena.sparql.path.Path;
import org.jspecify.annotations.Nullable;

/** A SHACL path as a nondeterministic automaton. Immutable, and equal only to itself. */
final class PathAutomaton {
  static final int START_STATE = 0;
  static final int FINAL_STATE = 1;

  /** A transition along {@code predicate}, or without one at the same node. */
  record Step(@Nullable Node predicate, boolean isInverse, int destination) {}

  final Path syntax;
  private final ListMultimap<Integer, Step> stepsByState = ArrayListMultimap.create();
  private int stateCount = 2;

  PathAutomaton(Path syntax) {
    this.syntax = syntax;
    addPath(syntax, false, START_STATE, FINAL_STATE);
  }

  List<Step> listSteps(int state) {
    return stepsByState.get(state);
  }

  /** Adds no step into {@code origin} or out of {@code destination}, which other paths share. */
  private void addPath(Path path, boolean isInverse, int origin, int destination) {
    switch (path) {
      case P_Link link ->
          stepsByState.put(origin, new Step(link.getNode(), isInverse, destination));
      case P_Inverse inverse -> addPath(inverse.getSubPath(), !isInverse, origin, destination);
      case P_Seq sequence -> {
        int middle = stateCount++;
        addPath(isInverse ? sequence.getRight() : sequence.getLeft(), isInverse, origin, middle);
        addPath(
            isInverse ? sequence.getLeft() : sequence.getRight(), isInverse, middle, destination);
      }
      case P_Alt choice -> {
        addPath(choice.getLeft(), isInverse, origin, destination);
        addPath(choice.getRight(), isInverse, origin, destination);
      }
      case P_ZeroOrOne option -> {
        addEmptyStep(origin, destination);
        addPath(option.getSubPath(), isInverse, origin, destination);
      }
      case P_ZeroOrMore1 loop -> {
        addEmptyStep(origin, destination);
        addRepetition(loop.getSubPath(), isInverse, origin, destination);
      }
      case P_OneOrMore1 loop -> addRepetition(loop.getSubPath(), isInverse, origin, destination);
      default -> throw ShapeSyntax.createRefusal("the path " + path + " is not part of SHACL Core");
    }
  }

  private void addRepetition(Path path, boolean isInverse, int origin, int destination) {
    int start = stateCount++;
    int end = stateCount++;
    addEmptyStep(origin, start);
    addPath(path, isInverse, start, end);
    addEmptyStep(end, start);
    addEmptyStep(end, destination);
  }

  private void addEmptyStep(int origin, int destination) {
    stepsByState.put(origin, new Step(null, false, destination));
  }
}
