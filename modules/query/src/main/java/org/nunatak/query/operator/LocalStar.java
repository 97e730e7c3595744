package org.nunatak.query.operator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.nunatak.query.access.RowReader;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.execution.Bindings;
import org.nunatak.query.execution.Execution;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.Step;
import org.nunatak.query.table.Buffers;

/**
 * Lookups of several predicates for the same subjects in a local store. The statements of a subject
 * are adjacent, so the first lookup reads those of all predicates, which costs little more than its
 * own, and the later lookups need no seek. One instance serves all executions of a plan.
 */
public final class LocalStar {
  /** A later lookup is included if at least this share of the subjects is expected to reach it. */
  private static final double MIN_REMAINING_SHARE = 0.35;

  private static final double MAX_FANOUT = 3;
  private static final int MAX_LOOKUP_COUNT = 16;

  /** Each occurrence of a constant is a parameter of its own, so all count as one subject. */
  private static final int CONSTANT_SUBJECT = -1;

  private final List<LookupStep> lookups = new ArrayList<>();
  private final double subjectCount;

  private LocalStar(double subjectCount) {
    this.subjectCount = subjectCount;
  }

  /** Groups the lookups of {@code pipeline}, which starts from the unit row, into stars. */
  public static void assignStars(Pipeline pipeline) {
    visitPipeline(pipeline, 1, new HashMap<>());
  }

  private static void visitPipeline(
      Pipeline pipeline, double inputRowCount, Map<Integer, LocalStar> stars) {
    double rowCount = inputRowCount;
    for (Step step : pipeline.steps()) {
      if (step instanceof LookupStep lookup) {
        visitLookup(lookup, rowCount, stars);
      } else {
        for (Pipeline child : step.getChildren()) {
          boolean isAlone = step instanceof HashJoinStep;
          visitPipeline(
              child, isAlone ? 1 : rowCount, isAlone ? new HashMap<>() : new HashMap<>(stars));
        }
      }
      double outputRowCount = step.getEstimatedRowCount();
      stars.values().removeIf(star -> outputRowCount < star.subjectCount * MIN_REMAINING_SHARE);
      rowCount = outputRowCount;
    }
  }

  private static void visitLookup(
      LookupStep lookup, double rowCount, Map<Integer, LocalStar> stars) {
    if (!lookup.hasPrefix(Pattern.Quad.SUBJECT)
        || lookup.hasPrefix(Pattern.Quad.OBJECT)
        || lookup.getEstimatedRowCount() > rowCount * MAX_FANOUT) {
      return;
    }
    int subject = Math.max(CONSTANT_SUBJECT, lookup.getQuad().operands()[Pattern.Quad.SUBJECT]);
    LocalStar star = stars.get(subject);
    if (star == null
        || star.lookups.size() == MAX_LOOKUP_COUNT
        || star.lookups.getFirst().expectsSwitch() != lookup.expectsSwitch()) {
      star = new LocalStar(subject == CONSTANT_SUBJECT ? 1 : rowCount);
      stars.put(subject, star);
    }
    star.lookups.add(lookup);
    lookup.setLocalStar(star);
  }

  /** Returns the reader of the SPO order for {@code lookup}, given that of a plain lookup. */
  RowReader openReader(LookupStep lookup, Execution execution, Supplier<RowReader> plainReader) {
    if (lookups.size() == 1) {
      return plainReader.get();
    }
    LocalStarReader.Pages pages =
        execution
            .getSharedValues()
            .getValue(
                this, LocalStarReader.Pages.class, () -> createPages(execution.getBindings()));
    return new LocalStarReader(pages, lookups.getFirst().equals(lookup), plainReader);
  }

  private LocalStarReader.Pages createPages(Bindings bindings) {
    long[] predicates = new long[lookups.size()];
    Arrays.setAll(
        predicates,
        i -> bindings.getConstant(lookups.get(i).getQuad().operands()[Pattern.Quad.PREDICATE]));
    return new LocalStarReader.Pages(Arrays.copyOf(predicates, Buffers.sortDistinct(predicates)));
  }
}
