package org.nunatak.expression;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.E_Bound;
import org.apache.jena.sparql.expr.E_If;
import org.apache.jena.sparql.expr.E_IsBlank;
import org.apache.jena.sparql.expr.E_IsIRI;
import org.apache.jena.sparql.expr.E_IsLiteral;
import org.apache.jena.sparql.expr.E_LogicalAnd;
import org.apache.jena.sparql.expr.E_LogicalNot;
import org.apache.jena.sparql.expr.E_LogicalOr;
import org.apache.jena.sparql.expr.E_NotEquals;
import org.apache.jena.sparql.expr.E_NotOneOf;
import org.apache.jena.sparql.expr.E_OneOf;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprFunction;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.InlineIntegers;
import org.nunatak.term.InlineLiterals;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermKind;

/**
 * Evaluates arithmetic, comparisons and logic a column at a time, on numbers that are held in their
 * IDs. A row that needs more than that, or has an error, gets the result 0 and is left to the
 * {@link Evaluator} tree.
 */
final class ColumnKernels {
  private static final long ZERO = InlineIntegers.createId(0);

  /** A node of a compiled expression. Not thread-safe. */
  @FunctionalInterface
  interface Kernel {
    /** Returns a new array with the result of each row that {@code frame} selects. */
    long[] computeIds(EvaluationFrame frame);
  }

  private ColumnKernels() {}

  /** Returns the kernel of {@code expr}, or null if it has a function without one. */
  static @Nullable Kernel compileKernel(Expr expr, Map<Var, Integer> columns) {
    if (expr.isConstant()) {
      TermBatch term = TermBatch.fromNodes(List.of(expr.getConstant().asNode()));
      long id = InlineLiterals.encode(term.data(), 0, term.getEnd(0));
      return id == TermIds.UNBOUND ? null : frame -> repeatId(id, frame.selectedCount);
    }
    if (!(expr instanceof ExprFunction function)) {
      Integer column = expr.isVariable() ? columns.get(expr.asVar()) : null;
      return column == null ? null : frame -> readColumn(frame, column);
    }
    List<Kernel> operands = new ArrayList<>();
    for (Expr argument : function.getArgs()) {
      Kernel operand = compileKernel(argument, columns);
      if (operand == null) {
        return null;
      }
      operands.add(operand);
    }
    if (function instanceof E_OneOf || function instanceof E_NotOneOf) {
      return function.numArgs() < 2 || function.numArgs() > HashedMembership.MIN_MEMBER_COUNT
          ? null
          : function instanceof E_OneOf
              ? frame -> testMembership(operands, frame)
              : frame -> negateIds(testMembership(operands, frame));
    }
    return switch (operands.size()) {
      case 1 -> compileUnary(function, operands.getFirst());
      case 2 -> compileBinary(function, operands.getFirst(), operands.getLast());
      default ->
          function instanceof E_If
              ? frame ->
                  selectIds(
                      operands.get(0).computeIds(frame),
                      operands.get(1).computeIds(frame),
                      operands.get(2).computeIds(frame))
              : null;
    };
  }

  private static @Nullable Kernel compileUnary(ExprFunction function, Kernel operand) {
    NumberFunctions numberFunction = NumberFunctions.fromExpr(function);
    if (numberFunction != null) {
      return frame -> applyFunction(numberFunction, operand.computeIds(frame));
    }
    TimeFields field = TimeFields.fromExpr(function);
    if (field != null && field.compareTo(TimeFields.SECONDS) <= 0) {
      return frame -> getTimeFields(field, operand.computeIds(frame));
    }
    return switch (function) {
      case E_LogicalNot _ -> frame -> negateIds(operand.computeIds(frame));
      case E_IsIRI _ -> frame -> testKinds(operand.computeIds(frame), TermKind.IRI, TermKind.IRI);
      case E_IsBlank _ ->
          frame -> testKinds(operand.computeIds(frame), TermKind.BLANK, TermKind.BLANK);
      case E_IsLiteral _ ->
          frame -> testKinds(operand.computeIds(frame), TermKind.STRING, TermKind.TEMPORAL);
      case E_Bound _ -> frame -> testBound(operand.computeIds(frame));
      default -> null;
    };
  }

  private static @Nullable Kernel compileBinary(ExprFunction function, Kernel left, Kernel right) {
    Comparison comparison = Comparison.fromExpr(function);
    if (comparison != null) {
      return frame -> compareIds(comparison, left.computeIds(frame), right.computeIds(frame));
    }
    Arithmetic operator = Arithmetic.fromExpr(function);
    if (operator != null) {
      return frame -> computeIds(operator, left.computeIds(frame), right.computeIds(frame));
    }
    return switch (function) {
      case E_NotEquals _ ->
          frame ->
              negateIds(
                  compareIds(Comparison.EQUAL, left.computeIds(frame), right.computeIds(frame)));
      case E_LogicalAnd _ ->
          frame ->
              connectIds(InlineLiterals.FALSE, left.computeIds(frame), right.computeIds(frame));
      case E_LogicalOr _ ->
          frame -> connectIds(InlineLiterals.TRUE, left.computeIds(frame), right.computeIds(frame));
      default -> null;
    };
  }

  private static long[] readColumn(EvaluationFrame frame, int column) {
    if (frame.columns[column].length == 1) {
      return repeatId(frame.columns[column][0], frame.selectedCount);
    }
    long[] ids = Arrays.copyOf(frame.columns[column], frame.selectedCount);
    int[] rows = frame.selection;
    for (int position = 0; rows != null && position < ids.length; position++) {
      ids[position] = frame.columns[column][rows[position]];
    }
    return ids;
  }

  private static long[] repeatId(long id, int count) {
    long[] ids = new long[count];
    Arrays.fill(ids, id);
    return ids;
  }

  private static long[] computeIds(Arithmetic operator, long[] left, long[] right) {
    Value first = new Value();
    Value second = new Value();
    Value result = new Value();
    for (int row = 0; row < left.length; row++) {
      if (operator != Arithmetic.DIVIDE && areIntegers(left[row], right[row])) {
        left[row] =
            InlineIntegers.createId(operator.computeExact(left[row] - ZERO, right[row] - ZERO));
      } else if (isNumber(left[row]) && isNumber(right[row])) {
        left[row] =
            getId(operator.computeNumber(first.setId(left[row]), second.setId(right[row]), result));
      } else {
        left[row] = TermIds.UNBOUND;
      }
    }
    return left;
  }

  private static long[] applyFunction(NumberFunctions operator, long[] ids) {
    Value operand = new Value();
    Value result = new Value();
    for (int row = 0; row < ids.length; row++) {
      ids[row] =
          isNumber(ids[row])
              ? getId(operator.computeResult(operand.setId(ids[row]), result))
              : TermIds.UNBOUND;
    }
    return ids;
  }

  private static long[] compareIds(Comparison comparison, long[] left, long[] right) {
    long ifLess = InlineLiterals.fromBoolean(comparison.acceptsLess);
    long ifEqual = InlineLiterals.fromBoolean(comparison.acceptsEqual);
    long ifGreater = InlineLiterals.fromBoolean(comparison.acceptsGreater);
    Value first = new Value();
    Value second = new Value();
    for (int row = 0; row < left.length; row++) {
      if (areIntegers(left[row], right[row])) {
        long isLess = (left[row] - right[row]) >> 63;
        long isGreater = (right[row] - left[row]) >> 63;
        left[row] = (isLess & ifLess) | (isGreater & ifGreater) | (~(isLess | isGreater) & ifEqual);
      } else if (Value.isSelfContained(left[row]) && Value.isSelfContained(right[row])) {
        left[row] = comparison.compareValues(first.setId(left[row]), second.setId(right[row]));
      } else if (comparison == Comparison.EQUAL
          && (TermIds.isIri(left[row]) || TermIds.isIri(right[row]))
          && QueryTerms.isCanonical(left[row])
          && QueryTerms.isCanonical(right[row])) {
        left[row] = InlineLiterals.fromBoolean(left[row] == right[row]);
      } else {
        left[row] = TermIds.UNBOUND;
      }
    }
    return left;
  }

  private static long[] connectIds(long decisiveId, long[] left, long[] right) {
    long otherId = decisiveId ^ 1;
    for (int row = 0; row < left.length; row++) {
      boolean isDecided = left[row] == decisiveId || right[row] == decisiveId;
      left[row] =
          isDecided
              ? decisiveId
              : left[row] == otherId && right[row] == otherId ? otherId : TermIds.UNBOUND;
    }
    return left;
  }

  private static long[] negateIds(long[] ids) {
    for (int row = 0; row < ids.length; row++) {
      ids[row] = TermIds.getTag(ids[row]) == TermIds.TAG_BOOLEAN ? ids[row] ^ 1 : TermIds.UNBOUND;
    }
    return ids;
  }

  /** Returns IN for {@code operands}: the tested value, then at least one member. */
  private static long[] testMembership(List<Kernel> operands, EvaluationFrame frame) {
    long[] values = operands.getFirst().computeIds(frame);
    long[] results = repeatId(InlineLiterals.FALSE, values.length);
    for (Kernel member : operands.subList(1, operands.size())) {
      connectIds(
          InlineLiterals.TRUE,
          results,
          compareIds(Comparison.EQUAL, member.computeIds(frame), values));
    }
    return results;
  }

  private static long[] testKinds(long[] ids, TermKind first, TermKind last) {
    for (int row = 0; row < ids.length; row++) {
      if (ids[row] != TermIds.UNBOUND) {
        TermKind kind = TermIds.getKind(ids[row]);
        ids[row] =
            InlineLiterals.fromBoolean(kind.compareTo(first) >= 0 && kind.compareTo(last) <= 0);
      }
    }
    return ids;
  }

  private static long[] getTimeFields(TimeFields field, long[] ids) {
    Value time = new Value();
    Value result = new Value();
    for (int row = 0; row < ids.length; row++) {
      int tag = TermIds.getTag(ids[row]);
      ids[row] =
          tag == TermIds.TAG_DATE || tag == TermIds.TAG_DATE_TIME
              ? getId(field.getField(time.setId(ids[row]), result))
              : TermIds.UNBOUND;
    }
    return ids;
  }

  /** The operand of BOUND is a variable, for which 0 means unbound. */
  private static long[] testBound(long[] ids) {
    for (int row = 0; row < ids.length; row++) {
      ids[row] = InlineLiterals.FALSE + (-ids[row] >>> 63);
    }
    return ids;
  }

  private static long[] selectIds(long[] conditions, long[] ifTrue, long[] ifFalse) {
    for (int row = 0; row < conditions.length; row++) {
      long condition = conditions[row];
      conditions[row] =
          condition == InlineLiterals.TRUE
              ? ifTrue[row]
              : condition == InlineLiterals.FALSE ? ifFalse[row] : TermIds.UNBOUND;
    }
    return conditions;
  }

  private static boolean areIntegers(long left, long right) {
    return TermIds.getTag(left) == TermIds.TAG_INTEGER
        && TermIds.getTag(right) == TermIds.TAG_INTEGER;
  }

  private static boolean isNumber(long id) {
    return Value.isSelfContained(id) && TermIds.getTag(id) >= TermIds.TAG_INTEGER;
  }

  private static long getId(@Nullable Value value) {
    return value == null ? TermIds.UNBOUND : value.getId();
  }
}
