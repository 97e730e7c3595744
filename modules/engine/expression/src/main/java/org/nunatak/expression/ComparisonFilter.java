package org.nunatak.expression;

import java.util.List;
import java.util.Map;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.E_NotEquals;
import org.apache.jena.sparql.expr.Expr;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.InlineDates;
import org.nunatak.term.InlineLiterals;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermKind;

/**
 * Filters a batch by a comparison of a column with a column or a constant. Most rows are decided
 * from their IDs in one loop; the others go to the general evaluator. Not thread-safe.
 */
final class ComparisonFilter {

  private final Comparison comparison;
  // 1 if a row with that order passes, otherwise 0.
  private final int ifLess;
  private final int ifEqual;
  private final int ifGreater;

  private final int leftColumn;
  private final int rightColumn;

  /** The right operand, if it is not a column. */
  private final @Nullable TermBatch constant;

  /** The thresholds of the last right operand, which is usually that of the next batch too. */
  private long[] thresholds = CandidateIntervals.findThresholds(TermIds.UNBOUND);

  private long thresholdsId;

  private ComparisonFilter(
      Comparison comparison,
      boolean negated,
      int leftColumn,
      Expr right,
      Map<Var, Integer> columns) {
    this.comparison = comparison;
    ifLess = comparison.acceptsLess != negated ? 1 : 0;
    ifEqual = comparison.acceptsEqual != negated ? 1 : 0;
    ifGreater = comparison.acceptsGreater != negated ? 1 : 0;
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

  /** Returns whether the first row, and so probably most, must be decoded to order two strings. */
  boolean comparesText(EvaluationFrame frame) {
    long id = frame.getId(leftColumn, frame.getRow(0));
    return comparison != Comparison.EQUAL
        && id != TermIds.UNBOUND
        && TermIds.getKind(id) == TermKind.STRING;
  }

  /** Writes the frame's rows that pass to {@code selected} and returns their count. */
  int filterRows(EvaluationFrame frame, Evaluator evaluator, int[] selected) {
    long rightId = TermIds.UNBOUND;
    if (constant != null) {
      rightId = frame.getTerms().resolveTerms(constant)[0];
    } else if (DistinctInputs.isConstant(frame, rightColumn)) {
      rightId = frame.columns[rightColumn][0];
    }
    return QueryTerms.isCanonical(rightId) || isDecodedNumber(rightId)
        ? compareWithConstant(frame, rightId, evaluator, selected)
        : compareColumns(frame, evaluator, selected);
  }

  /** Returns whether {@code id} is a number that is not inline, as most averages are. */
  private static boolean isDecodedNumber(long id) {
    return id != TermIds.UNBOUND
        && !TermIds.isInline(id)
        && TermIds.getKind(id) == TermKind.NUMERIC;
  }

  /** The loop has no branch that depends on the outcome, which would be mispredicted. */
  private int compareWithConstant(
      EvaluationFrame frame, long rightId, Evaluator evaluator, int[] selected) {
    // The ID of a computed number is valid in one query only, so its thresholds are not kept.
    long[] bounds =
        isDecodedNumber(rightId)
            ? CandidateIntervals.findThresholds(rightId, frame.getTerms())
            : getThresholds(rightId);
    // An identical term is equal, except for NaN and for terms that have no order.
    long equalId = TermIds.isInline(rightId) || areComparedById(rightId, rightId) ? rightId : -1;
    long[] leftIds = frame.expandColumn(leftColumn);
    int[] rows = frame.selection;
    int count = frame.selectedCount;
    int selectedCount = 0;
    for (int position = 0; position < count; position++) {
      int row = rows == null ? position : rows[position];
      long left = leftIds[row];
      int index = 2 * TermIds.getTag(left);
      int isLess = (int) ((left - bounds[index]) >>> 63);
      int isGreater = (int) (~(left - bounds[index + 1]) >>> 63);
      int isEqual = Long.numberOfLeadingZeros(left ^ equalId) >>> 6;
      selected[selectedCount] = row;
      selectedCount +=
          (isLess | isGreater | isEqual) != 0
              ? (isLess & ifLess) | (isGreater & ifGreater) | (isEqual & ifEqual)
              : evaluateRow(frame, evaluator, position);
    }
    return selectedCount;
  }

  private int compareColumns(EvaluationFrame frame, Evaluator evaluator, int[] selected) {
    long[] leftIds = frame.expandColumn(leftColumn);
    long[] rightIds = frame.expandColumn(rightColumn);
    int selectedCount = 0;
    for (int position = 0; position < frame.selectedCount; position++) {
      int row = frame.getRow(position);
      long left = leftIds[row];
      long right = rightIds[row];
      boolean areIntegers =
          TermIds.getTag(left) == TermIds.TAG_INTEGER
              && TermIds.getTag(right) == TermIds.TAG_INTEGER;
      selected[selectedCount] = row;
      if (areIntegers || areComparedById(left, right)) {
        selectedCount += left < right ? ifLess : left > right ? ifGreater : ifEqual;
      } else if (TermIds.getTag(left) == TermIds.getTag(right) && areOrderedByValue(left, right)) {
        int order = TermOrder.compareIds(left, right);
        selectedCount += order < 0 ? ifLess : order > 0 ? ifGreater : ifEqual;
      } else {
        selectedCount += evaluateRow(frame, evaluator, position);
      }
    }
    return selectedCount;
  }

  private long[] getThresholds(long rightId) {
    if (rightId != thresholdsId) {
      thresholds = CandidateIntervals.findThresholds(rightId).clone();
      thresholdsId = rightId;
      for (int tag = 1; tag <= TermIds.TAG_FLOAT; tag++) {
        if (areComparedById(TermIds.createId(tag, 0), rightId)) {
          thresholds[2 * tag] = rightId;
          thresholds[2 * tag + 1] = rightId + 1;
        }
      }
    }
    return thresholds;
  }

  /** Returns whether two IDs with one tag compare as they sort. */
  private static boolean areOrderedByValue(long left, long right) {
    return switch (TermIds.getTag(left)) {
      case TermIds.TAG_DATE -> InlineDates.hasZone(left) == InlineDates.hasZone(right);
      case TermIds.TAG_DATE_TIME,
          TermIds.TAG_DERIVED_INTEGER,
          TermIds.TAG_DECIMAL,
          TermIds.TAG_DOUBLE,
          TermIds.TAG_FLOAT ->
          true;
      default -> false;
    };
  }

  private static int evaluateRow(EvaluationFrame frame, Evaluator evaluator, int position) {
    frame.moveTo(position);
    return evaluator.evaluateBoolean() == InlineLiterals.TRUE ? 1 : 0;
  }

  private boolean areComparedById(long left, long right) {
    if (comparison != Comparison.EQUAL
        || !QueryTerms.isCanonical(left)
        || !QueryTerms.isCanonical(right)) {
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
