package org.nunatak.query.operator;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.Step;

/** Finds the lookups of a plan that share a subject, so that one message can serve them all. */
public final class SubjectStars {
  private SubjectStars() {}

  /** Tells each lookup by subject the predicates that it and the later ones read. */
  public static void assignPredicates(Pipeline pipeline) {
    visitPipeline(pipeline, new HashMap<>());
  }

  private static void visitPipeline(Pipeline pipeline, Map<Integer, Set<Integer>> laterPredicates) {
    for (Step step : pipeline.steps().reversed()) {
      step.getChildren().reversed().forEach(child -> visitPipeline(child, laterPredicates));
      if (step instanceof LookupStep lookup && lookup.isBySubjectAndPredicate()) {
        int[] operands = lookup.getQuad().operands();
        // Each occurrence of a constant is a parameter of its own, so all count as one subject.
        int subject = Math.max(-1, operands[Pattern.Quad.SUBJECT]);
        Set<Integer> predicates = laterPredicates.computeIfAbsent(subject, _ -> new HashSet<>());
        predicates.add(operands[Pattern.Quad.PREDICATE]);
        lookup.setStarPredicates(predicates.stream().mapToInt(Integer::intValue).toArray());
      }
    }
  }
}
