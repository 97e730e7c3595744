package org.nunatak.bench.workload;

import com.google.common.collect.ImmutableList;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.nunatak.bench.graph.LifeScienceGraph;

/** A shape with arguments. */
public record Query(Shape shape, ImmutableList<Long> keys, long number, String text) {
  private static final int INTERACTIVE_ROW_LIMIT = 1_000;
  private static final int INTERACTIVE_EDGE_LIMIT = 2_000;

  /** Computes the answer on {@code graph}, where {@code revisions} maps proteins to revisions. */
  public AnswerRows computeAnswer(LifeScienceGraph graph, LongUnaryOperator revisions) {
    return shape.evaluate(new ShapeContext(this, graph, revisions, ShapeContext.UNLIMITED_WORK));
  }

  /**
   * Like {@link #computeAnswer}, but returns null if a hub makes the query more than {@code
   * sizeFactor} times as large as an interactive query.
   */
  public @Nullable AnswerRows computeInteractiveAnswer(
      LifeScienceGraph graph, long sizeFactor, LongUnaryOperator revisions) {
    try {
      AnswerRows rows =
          shape.evaluate(
              new ShapeContext(this, graph, revisions, sizeFactor * INTERACTIVE_EDGE_LIMIT));
      return rows.getRows().size() <= sizeFactor * INTERACTIVE_ROW_LIMIT ? rows : null;
    } catch (ShapeContext.WorkLimitException e) {
      return null;
    }
  }
}
