package org.nunatak.expression;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.E_NotEquals;
import org.apache.jena.sparql.expr.Expr;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.InlineLiterals;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermKind;

/**
 * Filters a batch by a comparison of a column with a column or a constant. Most rows are decided
 * from their IDs in one loop; the others go to the general evaluator. Immutable.
 */
final class ComparisonFilter {
  /** Below this, finding the thresholds costs more than it saves. */
  static final int MIN_ROW_COUNT = 16;

  private final Comparison comparison;
  private final boolean negated;
  private final int leftColumn;
  private final int rightColumn;

  /** The right operand, if it is not a column. */
  private final @Nullable TermBatch constant;

  private ComparisonFilter(
      Comparison comparison,
      boolean negated,
      int leftColumn,
      Expr right,
      Map<Var, Integer> columns) {
    this.comparison = comparison;
    this.negated = negated;
    this.leftColumn = leftColumn;
    rightColumn = findColumn(right, columns);
    constant =
        right.isConstant() ? TermBatch.fromNodes(List.of(right.getConstant().asNode())) : null;
  }

  /** Returns the filter for {@code expr}, or null if it has another form. */
  static @Nullable ComparisonFilter compileFilter(Expr expr, Map<Var, Integer> columns) {
    boolean negated = expr instanceof E_NotEquals;
    Comparison comparison = negated ? Comparison.EQUAL : Comparison.fromExpr(expr);
    if (comparison == null) {
      return null;
    }
    Expr first = expr.getFunction().getArg(1);
    Expr second = expr.getFunction().getArg(2);
    boolean swaps = first.isConstant();
    int leftColumn = findColumn(swaps ? second : first, columns);
    Expr right = swaps ? first : second;
    return leftColumn >= 0 && (right.isConstant() || findColumn(right, columns) >= 0)
        ? new ComparisonFilter(
            swaps ? comparison.swapOperands() : comparison, negated, leftColumn, right, columns)
        : null;
  }

  /** Writes the frame's rows that pass to {@code selected} and returns their count. */
  int filterRows(Frame frame, Evaluator evaluator, int[] selected) {
    long[] leftIds = frame.columns[leftColumn];
    long[] rightIds = constant == null ? frame.columns[rightColumn] : null;
    long usualId =
        rightIds != null
            ? rightIds[frame.getRow(0)]
            : frame.getTerms().resolveTerms(requireNonNull(constant))[0];
    long[] thresholds = CandidateIntervals.findThresholds(usualId);
    int ifLess = comparison.acceptsLess != negated ? 1 : 0;
    int ifEqual = comparison.acceptsEqual != negated ? 1 : 0;
    int ifGreater = comparison.acceptsGreater != negated ? 1 : 0;
    int selectedCount = 0;
    for (int position = 0; position < frame.selectedCount; position++) {
      int row = frame.getRow(position);
      long left = leftIds[row];
      long right = rightIds == null ? usualId : rightIds[row];
      int tag = TermIds.getTag(left);
      int passes;
      if (tag == TermIds.TAG_INTEGER && TermIds.getTag(right) == tag) {
        passes = left < right ? ifLess : left > right ? ifGreater : ifEqual;
      } else if (right == usualId
          && (left < thresholds[2 * tag] || left >= thresholds[2 * tag + 1])) {
        passes = left < thresholds[2 * tag] ? ifLess : ifGreater;
      } else if (comparison == Comparison.EQUAL && areComparedById(left, right)) {
        passes = left == right ? ifEqual : ifLess;
      } else {
        frame.moveTo(position);
        passes = evaluator.evaluateBoolean() == InlineLiterals.TRUE ? 1 : 0;
      }
      selected[selectedCount] = row;
      selectedCount += passes;
    }
    return selectedCount;
  }

  private static boolean areComparedById(long left, long right) {
    if (!QueryTerms.isCanonical(left) || !QueryTerms.isCanonical(right)) {
      return false;
    }
    TermKind kind = TermIds.getKind(right);
    return kind == TermKind.IRI
        || kind == TermKind.LANGUAGE_STRING
        || (kind == TermKind.STRING && TermIds.getKind(left) == kind);
  }

  private static int findColumn(Expr operand, Map<Var, Integer> columns) {
    return operand.isVariable() ? columns.getOrDefault(operand.asVar(), -1) : -1;
  }
}
