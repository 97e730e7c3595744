package org.nunatak.shacl;

import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.PatternSet;
import org.nunatak.protocol.ShapeRules;
import org.nunatak.runtime.Deadline;
import org.nunatak.storage.key.Key;

/**
 * Quads of any graphs whose effect is validated together.
 *
 * @param termsById some of their terms, including the names of all their graphs
 * @param isScan whether {@code adds} are part of a scan that covers all targets
 * @param samples present if these are all changes of one write to valid data
 */
record Changes(
    Collection<Key> adds,
    Collection<Key> retractions,
    Map<Long, Node> termsById,
    boolean isScan,
    @Nullable SampleSource samples) {
  /**
   * Adds to {@code report} the results of the focus nodes that the changes of bound graphs affect.
   *
   * @param isGraphEmpty tests a graph of {@code data}; it is called for each invalid focus node
   */
  void validateBinding(
      ShapeRules.Binding binding,
      ShapeModel model,
      DataSource data,
      LongPredicate isGraphEmpty,
      PatternSet readSet,
      ShapeReport report,
      Deadline deadline) {
    Set<Long> graphIds = findBoundGraphIds(binding);
    Set<Long> extendedGraphIds = adds.stream().map(Key::fourth).collect(Collectors.toSet());
    try (FocusValidator validator = new FocusValidator(model, samples, deadline)) {
      adds.stream()
          .filter(quad -> graphIds.contains(quad.fourth()))
          .forEach(isScan ? validator::addTarget : quad -> validator.addChange(quad, false));
      retractions.stream()
          .filter(quad -> graphIds.contains(quad.fourth()))
          .forEach(quad -> validator.addChange(quad, true));
      if (includesReferences(model.references)) {
        adds.stream()
            .filter(quad -> model.references.includesGraph(quad.fourth()))
            .forEach(quad -> validator.addReferenceChange(quad, false));
        retractions.stream()
            .filter(quad -> model.references.includesGraph(quad.fourth()))
            .forEach(quad -> validator.addReferenceChange(quad, true));
      }
      // A graph that only a prefix matches may be new, so that no validation has seen its target
      // nodes.
      graphIds.stream()
          .filter(graphId -> !isListed(binding, graphId))
          .forEach(validator::addTargetNodes);
      validator.validateNodes(
          data,
          termsById,
          readSet,
          (focus, results) -> {
            long graphId = focus.graphId();
            // A prefix matches only graphs that exist.
            if (graphIds.contains(graphId)
                && !isListed(binding, graphId)
                && !extendedGraphIds.contains(graphId)
                && isGraphEmpty.test(graphId)) {
              readSet.addPattern(DataSource.createGraphPattern(graphId), 0);
              return true;
            }
            return report.addResults(
                binding,
                graphIds.contains(graphId)
                    ? termsById.get(graphId)
                    : validator.findReachedGraph(graphId),
                focus,
                results);
          });
    }
  }

  Set<Long> findBoundGraphIds(ShapeRules.Binding binding) {
    return Stream.concat(adds.stream(), retractions.stream())
        .map(Key::fourth)
        .distinct()
        .filter(graphId -> ShapeContext.isBound(binding, termsById.get(graphId)))
        .collect(Collectors.toSet());
  }

  /** Returns whether one of {@code references} is changed. */
  boolean includesReferences(ReferenceGraphs references) {
    return !isScan
        && !references.isEmpty()
        && Stream.concat(adds.stream(), retractions.stream())
            .anyMatch(quad -> references.includesGraph(quad.fourth()));
  }

  private boolean isListed(ShapeRules.Binding binding, long graphId) {
    Node name = termsById.get(graphId);
    return name == null || (name.isURI() && binding.dataGraphs().iris().contains(name.getURI()));
  }
}
