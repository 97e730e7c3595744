package org.nunatak.bench.workload;

import com.google.common.collect.ImmutableList;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.nunatak.bench.graph.LifeScienceGraph;

/**
 * A shape with arguments.
 *
 * @param isHub whether its first key was drawn by degree
 */
public record Query(
    Shape shape, ImmutableList<Long> keys, long number, boolean isHub, String text) {
  private static final int INTERACTIVE_ROW_LIMIT = 1_000;
  private static final int INTERACTIVE_EDGE_LIMIT = 2_000;
  private static final int HUB_SIZE_FACTOR = 10;

  /** Returns the name under which the latency is reported. */
  public String getLabel() {
    return isHub ? "join-hub" : shape.getName();
  }

  /** Computes the answer on {@code graph}, where {@code revisions} maps proteins to revisions. */
  public AnswerRows computeAnswer(LifeScienceGraph graph, LongUnaryOperator revisions) {
    return evaluate(graph, revisions, ShapeContext.UNLIMITED_WORK);
  }

  /**
   * Like {@link #computeAnswer}, but returns null if a hub makes the query more than {@code
   * sizeFactor} times as large as an interactive query, which may be 10 times as large for a key
   * that was drawn by degree.
   */
  public @Nullable AnswerRows computeInteractiveAnswer(
      LifeScienceGraph graph, long sizeFactor, LongUnaryOperator revisions) {
    long factor = isHub ? sizeFactor * HUB_SIZE_FACTOR : sizeFactor;
    try {
      AnswerRows rows = evaluate(graph, revisions, factor * INTERACTIVE_EDGE_LIMIT);
      return rows.getReturnedRowCount() <= factor * INTERACTIVE_ROW_LIMIT ? rows : null;
    } catch (ShapeContext.WorkLimitException e) {
      return null;
    }
  }

  private AnswerRows evaluate(LifeScienceGraph graph, LongUnaryOperator revisions, long workLimit) {
    ShapeContext model = new ShapeContext(graph, keys, number, revisions, workLimit);
    shape.evaluate(model);
    return model.rows;
  }
}
