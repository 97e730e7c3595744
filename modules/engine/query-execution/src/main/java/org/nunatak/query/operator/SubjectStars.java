package org.nunatak.query.operator;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.nunatak.query.access.Star;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.Step;
import org.nunatak.query.operator.sort.SliceStep;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.SlotSet;
import org.nunatak.storage.key.IndexOrder;

/** Tells the lookups of a plan what later steps read, so that one message can serve them all. */
public final class SubjectStars {
  /** Each occurrence of a constant is a parameter of its own, so all count as one subject. */
  private static final int CONSTANT_SUBJECT = -1;

  /** A lookup is read ahead only if this share of its keys is expected to reach it. */
  private static final double MIN_SURVIVING_SHARE = 0.5;

  private static final int MAX_LINK_COUNT = 8;

  /** The predicate operands that the steps visited so far read from one subject. */
  private record Predicates(LongSet all, LongSet decoded, List<Successor> successors) {}

  /** A lookup by a variable, and the {@link #survivalByStep} of its step. */
  private record Use(IndexOrder order, Star star, double survival) {}

  /** A use of the targets of {@code predicate}. */
  private record Successor(long predicate, Use use) {}

  private final SlotSet resultSlots;
  private final Map<Integer, Predicates> predicatesBySubject = new HashMap<>();
  private ListMultimap<Integer, Use> usesBySlot = ArrayListMultimap.create();

  /** The product of the selectivities of all filtering steps before each step. */
  private final IdentityHashMap<Step, Double> survivalByStep = new IdentityHashMap<>();

  private SubjectStars(SlotSet resultSlots) {
    this.resultSlots = resultSlots;
  }

  /** Gives a {@link Star} to each lookup for which a replica can do more than read its rows. */
  public static void assignStars(Pipeline pipeline, SlotSet resultSlots) {
    SubjectStars stars = new SubjectStars(resultSlots);
    stars.computeSurvivals(pipeline, 1);
    stars.visitPipeline(pipeline);
  }

  private void computeSurvivals(Pipeline pipeline, double initialSurvival) {
    double survival = initialSurvival;
    double inputRowCount = 0;
    for (Step step : pipeline.steps()) {
      survivalByStep.put(step, survival);
      for (Pipeline child : step.getChildren()) {
        computeSurvivals(child, survival);
      }
      if (step instanceof SliceStep) {
        // The estimates are for average constants, and a limit matters for the others.
        survival *= MIN_SURVIVING_SHARE / 2;
      } else if (step.getEstimatedRowCount() < inputRowCount && !bindsVariable(step)) {
        survival *= step.getEstimatedRowCount() / inputRowCount;
      }
      inputRowCount = step.getEstimatedRowCount();
    }
  }

  /** A key for which such a step has no match has no target to be read ahead either. */
  private static boolean bindsVariable(Step step) {
    return step instanceof LookupStep lookup
        && !lookup.getBoundSlots().containsAll(lookup.getQuad().scope().certain());
  }

  private void visitPipeline(Pipeline pipeline) {
    for (Step step : pipeline.steps().reversed()) {
      ListMultimap<Integer, Use> outerUses = usesBySlot;
      if (step instanceof HashJoinStep || step instanceof IntersectStep) {
        // Their pipelines do not look up the keys of all rows that reach the step.
        usesBySlot = ArrayListMultimap.create();
      }
      step.getChildren().reversed().forEach(this::visitPipeline);
      usesBySlot = outerUses;
      if (step instanceof LookupStep lookup) {
        visitLookup(lookup);
      } else if (step instanceof ClosureStep closure && closure.allowsRepetition()) {
        visitEdges(closure, false);
        visitEdges(closure, true);
      }
    }
  }

  private void visitLookup(LookupStep lookup) {
    int[] operands = lookup.getQuad().operands();
    int subject = operands[Pattern.Quad.SUBJECT];
    if (lookup.hasPrefix(Pattern.Quad.SUBJECT)) {
      Predicates predicates = addLookup(lookup, subject);
      predicates.successors.addAll(0, listSuccessors(lookup, operands[Pattern.Quad.OBJECT]));
      setStar(
          lookup,
          subject,
          IndexOrder.SPO,
          createStar(
              predicates, subject, Buffers.NO_LONGS, selectLinks(lookup, predicates.successors)));
    } else if (lookup.hasPrefix(Pattern.Quad.OBJECT)) {
      long[] predicates = {operands[Pattern.Quad.PREDICATE]};
      setStar(
          lookup,
          operands[Pattern.Quad.OBJECT],
          IndexOrder.POS,
          new Star(
              predicates,
              Buffers.NO_LONGS,
              false,
              Buffers.NO_LONGS,
              selectLinks(lookup, listSuccessors(lookup, subject))));
    }
  }

  /**
   * Every node that the path reaches is looked up, so later steps on those share the messages. For
   * an edge of several lookups, replicas follow all predicates in any order.
   */
  private void visitEdges(ClosureStep closure, boolean isPreferred) {
    ClosureStep.Direction direction = closure.getDirection(isPreferred);
    int reached = direction.reachedOperand();
    // The other direction starts only in a long search, so nothing is read ahead for its source.
    int source = isPreferred ? direction.sourceOperand() : Operands.NONE;
    List<LookupStep> subjectLookups = new ArrayList<>();
    Predicates predicates = null;
    for (LookupStep edge : listLookups(direction.edges())) {
      if (edge.hasPrefix(Pattern.Quad.SUBJECT)) {
        subjectLookups.add(edge);
        predicates = addLookup(edge, reached);
      } else if (edge.hasPrefix(Pattern.Quad.OBJECT)) {
        long[] followed = {getPredicate(edge)};
        setStar(
            edge,
            source,
            IndexOrder.POS,
            new Star(followed, followed, false, Buffers.NO_LONGS, List.of()));
      }
    }
    long[] followed = subjectLookups.stream().mapToLong(SubjectStars::getPredicate).toArray();
    for (LookupStep edge : subjectLookups) {
      setStar(
          edge,
          source,
          IndexOrder.SPO,
          createStar(requireNonNull(predicates), reached, followed, List.of()));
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

  private void setStar(LookupStep lookup, int nodeOperand, IndexOrder order, Star star) {
    lookup.setStar(order, star);
    if (Operands.isVariable(nodeOperand)) {
      List<Use> uses = usesBySlot.get(nodeOperand);
      uses.removeIf(use ->
          use.order == order
              && Longs.asList(star.predicates()).containsAll(Longs.asList(use.star.predicates())));
      uses.addFirst(new Use(order, star, requireNonNull(survivalByStep.get(lookup))));
    }
  }

  private List<Successor> listSuccessors(LookupStep lookup, int targetOperand) {
    long predicate = lookup.getQuad().operands()[Pattern.Quad.PREDICATE];
    return lookup.getBoundSlots().contains(targetOperand)
        ? List.of()
        : usesBySlot.get(targetOperand).stream()
            .limit(MAX_LINK_COUNT)
            .map(use -> new Successor(predicate, use))
            .toList();
  }

  private List<Star.Link> selectLinks(LookupStep lookup, List<Successor> successors) {
    double minSurvival = MIN_SURVIVING_SHARE * requireNonNull(survivalByStep.get(lookup));
    List<Star.Link> links = new ArrayList<>();
    int linkCount = 0;
    for (Successor successor : Iterables.limit(successors, MAX_LINK_COUNT)) {
      Use use = successor.use;
      linkCount += 1 + use.star.countLinks();
      if (use.survival >= minSurvival && linkCount <= MAX_LINK_COUNT) {
        links.add(new Star.Link(successor.predicate, use.order, use.star));
      }
    }
    return links;
  }

  private Predicates addLookup(LookupStep lookup, int subject) {
    int[] operands = lookup.getQuad().operands();
    int object = operands[Pattern.Quad.OBJECT];
    Predicates predicates =
        predicatesBySubject.computeIfAbsent(
            Math.max(CONSTANT_SUBJECT, subject),
            _ -> new Predicates(new LongOpenHashSet(), new LongOpenHashSet(), new ArrayList<>()));
    predicates.all.add(operands[Pattern.Quad.PREDICATE]);
    // A node that is looked up later gets its term from the replica that stores it as a subject.
    if (resultSlots.contains(object) && !predicatesBySubject.containsKey(object)) {
      predicates.decoded.add(operands[Pattern.Quad.PREDICATE]);
    }
    return predicates;
  }

  private Star createStar(
      Predicates predicates, int subject, long[] followedPredicates, List<Star.Link> links) {
    return new Star(
        predicates.all.toLongArray(),
        followedPredicates,
        resultSlots.contains(subject),
        predicates.decoded.toLongArray(),
        links);
  }
}
