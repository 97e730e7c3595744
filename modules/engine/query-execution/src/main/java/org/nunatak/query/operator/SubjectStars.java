package org.nunatak.query.operator;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.nunatak.query.access.Star;
import org.nunatak.query.algebra.LogicalQuery;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.Step;
import org.nunatak.query.fetch.PatternGraph;
import org.nunatak.query.fetch.TreeBuilder;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.SlotSet;
import org.nunatak.storage.key.IndexOrder;

/** Tells the lookups of a plan what later steps read, so that one message can serve them all. */
public final class SubjectStars {
  /** Each occurrence of a constant is a parameter of its own, so all count as one subject. */
  private static final int CONSTANT_SUBJECT = -1;

  private final SlotSet resultSlots;
  private final Supplier<PatternGraph> graph;

  /** The predicate operands that the steps visited so far read from each subject. */
  private final Map<Integer, LongSet> predicatesBySubject = new HashMap<>();

  private SubjectStars(LogicalQuery query) {
    resultSlots = SlotSet.of(query.resultSlots());
    graph = Suppliers.memoize(() -> new PatternGraph(query));
  }

  /** Gives a {@link Star} to each lookup of a subject or an object. */
  public static void assignStars(Pipeline pipeline, LogicalQuery query) {
    new SubjectStars(query).visitPipeline(pipeline);
  }

  private void visitPipeline(Pipeline pipeline) {
    for (Step step : pipeline.steps().reversed()) {
      step.getChildren().reversed().forEach(this::visitPipeline);
      if (step instanceof LookupStep lookup) {
        visitLookup(lookup);
      } else if (step instanceof ClosureStep closure && closure.allowsRepetition()) {
        visitEdges(closure.getDirection(false));
        visitEdges(closure.getDirection(true));
      }
    }
  }

  private void visitLookup(LookupStep lookup) {
    int subject = lookup.getQuad().operands()[Pattern.Quad.SUBJECT];
    boolean hasSubject = lookup.isKnown(Pattern.Quad.SUBJECT);
    boolean hasObject = lookup.isKnown(Pattern.Quad.OBJECT);
    if (lookup.hasPrefix(Pattern.Quad.SUBJECT)) {
      lookup.setStar(
          IndexOrder.SPO, createStar(addLookup(lookup, subject), subject, Buffers.NO_LONGS));
    } else if (lookup.hasPrefix(Pattern.Quad.OBJECT)) {
      lookup.setStar(IndexOrder.POS, createObjectStar(lookup, Buffers.NO_LONGS));
    } else if (hasSubject != hasObject && !lookup.isKnown(Pattern.Quad.PREDICATE)) {
      lookup.setStar(hasSubject ? IndexOrder.SPO : IndexOrder.OSP, Star.NONE);
    } else {
      return;
    }
    Supplier<PatternGraph> sharedGraph = graph;
    lookup.setTrees(
        Suppliers.memoize(() ->
            TreeBuilder.buildLookupTrees(
                sharedGraph.get(), lookup.getQuad(), hasSubject, lookup.getBoundSlots())));
  }

  /**
   * Every node that the path reaches is looked up, so later steps on those share the messages. For
   * an edge of several lookups, replicas follow all predicates in any order.
   */
  private void visitEdges(ClosureStep.Direction direction) {
    int reached = direction.reachedOperand();
    List<LookupStep> subjectLookups = new ArrayList<>();
    LongSet predicates = null;
    for (LookupStep edge : listLookups(direction.edges())) {
      if (edge.hasPrefix(Pattern.Quad.SUBJECT)) {
        subjectLookups.add(edge);
        predicates = addLookup(edge, reached);
      } else if (edge.hasPrefix(Pattern.Quad.OBJECT)) {
        edge.setStar(IndexOrder.POS, createObjectStar(edge, new long[] {getPredicate(edge)}));
      }
    }
    long[] followed = subjectLookups.stream().mapToLong(SubjectStars::getPredicate).toArray();
    for (LookupStep edge : subjectLookups) {
      edge.setStar(IndexOrder.SPO, createStar(requireNonNull(predicates), reached, followed));
    }
  }

  private static List<LookupStep> listLookups(Pipeline pipeline) {
    List<LookupStep> lookups = new ArrayList<>();
    for (Step step : pipeline.steps()) {
      if (step instanceof LookupStep lookup) {
        lookups.add(lookup);
      } else if (step instanceof UnionStep) {
        step.getChildren().forEach(branch -> lookups.addAll(listLookups(branch)));
      }
    }
    return lookups;
  }

  private static long getPredicate(LookupStep lookup) {
    return lookup.getQuad().operands()[Pattern.Quad.PREDICATE];
  }

  private LongSet addLookup(LookupStep lookup, int subject) {
    LongSet predicates =
        predicatesBySubject.computeIfAbsent(
            Math.max(CONSTANT_SUBJECT, subject), _ -> new LongOpenHashSet());
    predicates.add(getPredicate(lookup));
    return predicates;
  }

  private Star createStar(LongSet predicates, int subject, long[] followedPredicates) {
    return new Star(predicates.toLongArray(), followedPredicates, resultSlots.contains(subject));
  }

  private static Star createObjectStar(LookupStep lookup, long[] followedPredicates) {
    return new Star(new long[] {getPredicate(lookup)}, followedPredicates, false);
  }
}
