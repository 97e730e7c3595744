package org.nunatak.query.operator;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.Map;
import org.nunatak.query.access.Star;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.Step;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.SlotSet;
import org.nunatak.storage.key.IndexOrder;

/** Tells the lookups of a plan what later steps read, so that one message can serve them all. */
public final class SubjectStars {
  /** Each occurrence of a constant is a parameter of its own, so all count as one subject. */
  private static final int CONSTANT_SUBJECT = -1;

  /** The predicate operands that the steps visited so far read from one subject. */
  private record Predicates(LongSet all, LongSet decoded) {}

  private final SlotSet resultSlots;
  private final Map<Integer, Predicates> predicatesBySubject = new HashMap<>();

  private SubjectStars(SlotSet resultSlots) {
    this.resultSlots = resultSlots;
  }

  /** Gives a {@link Star} to each lookup for which a replica can do more than read its rows. */
  public static void assignStars(Pipeline pipeline, SlotSet resultSlots) {
    new SubjectStars(resultSlots).visitPipeline(pipeline);
  }

  private void visitPipeline(Pipeline pipeline) {
    for (Step step : pipeline.steps().reversed()) {
      step.getChildren().reversed().forEach(this::visitPipeline);
      if (step instanceof LookupStep lookup && lookup.hasPrefix(Pattern.Quad.SUBJECT)) {
        int subject = Math.max(CONSTANT_SUBJECT, lookup.getQuad().operands()[Pattern.Quad.SUBJECT]);
        lookup.setStar(IndexOrder.SPO, addLookup(lookup, subject, Star.NO_PREDICATE));
      } else if (step instanceof LookupStep lookup && lookup.hasPrefix(Pattern.Quad.OBJECT)) {
        long[] predicates = {lookup.getQuad().operands()[Pattern.Quad.PREDICATE]};
        lookup.setStar(
            IndexOrder.POS, new Star(predicates, Star.NO_PREDICATE, false, Buffers.NO_LONGS));
      } else if (step instanceof ClosureStep closure
          && closure.allowsRepetition()
          && closure.getChildren().getFirst().steps().size() == 1
          && closure.getChildren().getFirst().steps().getFirst() instanceof LookupStep edge) {
        visitEdge(edge, Math.max(CONSTANT_SUBJECT, closure.getReachedOperand()));
      }
    }
  }

  /** Every node that the path reaches is looked up, so later steps on those share the messages. */
  private void visitEdge(LookupStep edge, int reachedOperand) {
    long predicate = edge.getQuad().operands()[Pattern.Quad.PREDICATE];
    if (edge.hasPrefix(Pattern.Quad.SUBJECT)) {
      edge.setStar(IndexOrder.SPO, addLookup(edge, reachedOperand, predicate));
    } else if (edge.hasPrefix(Pattern.Quad.OBJECT)) {
      edge.setStar(
          IndexOrder.POS, new Star(new long[] {predicate}, predicate, false, Buffers.NO_LONGS));
    }
  }

  /** A node that is looked up later gets its term from the replica that stores it as a subject. */
  private boolean isDecodedOnly(int operand) {
    return resultSlots.contains(operand) && !predicatesBySubject.containsKey(operand);
  }

  private Star addLookup(LookupStep lookup, int subject, long followedPredicate) {
    int[] operands = lookup.getQuad().operands();
    int object = operands[Pattern.Quad.OBJECT];
    Predicates predicates =
        predicatesBySubject.computeIfAbsent(
            subject, _ -> new Predicates(new LongOpenHashSet(), new LongOpenHashSet()));
    predicates.all.add(operands[Pattern.Quad.PREDICATE]);
    if (isDecodedOnly(object)) {
      predicates.decoded.add(operands[Pattern.Quad.PREDICATE]);
    }
    return new Star(
        predicates.all.toLongArray(),
        followedPredicate,
        resultSlots.contains(subject),
        predicates.decoded.toLongArray());
  }
}
