package org.nunatak.expression;

import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.E_BNode;
import org.apache.jena.sparql.expr.E_IRI;
import org.apache.jena.sparql.expr.E_Lang;
import org.apache.jena.sparql.expr.E_LogicalAnd;
import org.apache.jena.sparql.expr.E_Now;
import org.apache.jena.sparql.expr.E_Random;
import org.apache.jena.sparql.expr.E_Regex;
import org.apache.jena.sparql.expr.E_Str;
import org.apache.jena.sparql.expr.E_StrAfter;
import org.apache.jena.sparql.expr.E_StrBefore;
import org.apache.jena.sparql.expr.E_StrConcat;
import org.apache.jena.sparql.expr.E_StrContains;
import org.apache.jena.sparql.expr.E_StrEndsWith;
import org.apache.jena.sparql.expr.E_StrLength;
import org.apache.jena.sparql.expr.E_StrLowerCase;
import org.apache.jena.sparql.expr.E_StrReplace;
import org.apache.jena.sparql.expr.E_StrStartsWith;
import org.apache.jena.sparql.expr.E_StrSubstring;
import org.apache.jena.sparql.expr.E_StrUUID;
import org.apache.jena.sparql.expr.E_StrUpperCase;
import org.apache.jena.sparql.expr.E_UUID;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprAggregator;
import org.apache.jena.sparql.expr.ExprFunction;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.memory.DerivedValues;
import org.nunatak.runtime.memory.HeapReservation;
import org.nunatak.term.TermBatch;

/**
 * A SPARQL expression, without EXISTS, that is evaluated on columns of IDs. A column of length 1
 * has that ID in every row. Thread-safe.
 */
public final class Expression {
  /**
   * The IRI of a form of BNODE(name) whose second argument, a blank node, identifies the solution.
   * It lets separate expressions agree on the node for a name. Internal functions have relative
   * IRIs, which no parsed query contains.
   */
  public static final String SCOPED_BLANK_NODE_IRI = "scoped-bnode";

  /** The IRI of a function whose result, an integer, is the same for any two equal values. */
  public static final String EQUALITY_KEY_IRI = "equality-key";

  /**
   * The IRI of the unrounded product of a number or partial sum and a count. The result is a
   * partial sum; see {@link Aggregate#addsPartialSums}.
   */
  public static final String PARTIAL_PRODUCT_IRI = "partial-product";

  private final Expr expr;
  private final Map<Var, Integer> columns = new HashMap<>();

  /** The operands of a top-level {@code &&}, so that the second decodes only surviving rows. */
  private final List<Expression> conjuncts;

  private final Deque<DerivedValues.Entry<Program>> idlePrograms = new ConcurrentLinkedDeque<>();

  private Expression(Expr expr, ToIntFunction<Var> columnOf) {
    this.expr = expr;
    collectColumns(expr, columnOf);

    conjuncts =
        expr instanceof E_LogicalAnd and
            ? List.of(compile(and.getArg1(), columnOf), compile(and.getArg2(), columnOf))
            : List.of();
  }

  /** Compiles {@code expr}. {@code columnOf} returns -1 for a variable that is never bound. */
  public static Expression compile(Expr expr, ToIntFunction<Var> columnOf) {
    return new Expression(ArgumentGroups.flattenCalls(expr), columnOf);
  }

  /** Returns whether equal rows of one query give equal results. */
  public static boolean isDeterministic(Expr expr) {
    return !containsCall(
        expr,
        call ->
            call instanceof E_Random
                || call instanceof E_UUID
                || call instanceof E_StrUUID
                || isBlankNodeCall(call));
  }

  /** Returns whether {@code expr} gives the same results when it is sent to a node as text. */
  public static boolean isPortable(Expr expr) {
    return isDeterministic(expr)
        && !containsCall(expr, call -> call instanceof E_Now || call instanceof E_IRI);
  }

  /** Returns whether {@code function} is BNODE, whose Jena classes are not public. */
  public static boolean isBlankNodeCall(ExprFunction function) {
    return function.getClass().getEnclosingClass() == E_BNode.class;
  }

  public boolean isDeterministic() {
    return isDeterministic(expr);
  }

  public boolean isPortable() {
    return isPortable(expr);
  }

  /** Returns whether {@code expr} is likely to need the text of its operands. */
  public static boolean readsStrings(Expr expr) {
    return containsCall(
        expr,
        call ->
            switch (call) {
              case E_StrContains _,
                  E_StrStartsWith _,
                  E_StrEndsWith _,
                  E_Regex _,
                  E_Lang _,
                  E_Str _,
                  E_StrLength _,
                  E_StrLowerCase _,
                  E_StrUpperCase _,
                  E_StrSubstring _,
                  E_StrBefore _,
                  E_StrAfter _,
                  E_StrReplace _,
                  E_StrConcat _ ->
                  true;
              default -> false;
            });
  }

  /** Writes the rows for which the expression is true to {@code selected}; returns their count. */
  public int filter(long[][] columns, int rowCount, int[] selected, QueryTerms terms) {
    return filterRows(columns, null, rowCount, selected, terms);
  }

  /**
   * Writes the value of each row to {@code results}, with 0 for an error.
   *
   * @param needsStoreIds false if the results are only decoded, sorted or passed to expressions
   */
  public void evaluate(
      long[][] columns, int rowCount, long[] results, QueryTerms terms, boolean needsStoreIds) {
    runProgram(
        columns,
        null,
        rowCount,
        terms,
        program -> {
          program.evaluateIds(results, needsStoreIds);
          return results;
        });
  }

  /**
   * Returns the terms of a prefix of the rows that has about the size of a part, and at least one
   * row. The term of an error is empty. The query does not retain these terms, and their bytes are
   * added to {@code reservation}.
   */
  public TermBatch evaluateTerms(
      long[][] columns, int rowCount, QueryTerms terms, HeapReservation reservation) {
    return runProgram(
        columns, null, rowCount, terms, program -> program.evaluateTerms(reservation));
  }

  /** Like the other form, but the terms are reserved only until it returns. */
  public TermBatch evaluateTerms(long[][] columns, int rowCount, QueryTerms terms) {
    try (HeapReservation reservation = new HeapReservation(terms.getDeadline())) {
      return evaluateTerms(columns, rowCount, terms, reservation);
    }
  }

  @Override
  public String toString() {
    return expr.toString();
  }

  private int filterRows(
      long[][] columns, int @Nullable [] rows, int count, int[] selected, QueryTerms terms) {
    if (!conjuncts.isEmpty()) {
      int firstCount = conjuncts.get(0).filterRows(columns, rows, count, selected, terms);
      return conjuncts.get(1).filterRows(columns, selected, firstCount, selected, terms);
    }
    return runProgram(columns, rows, count, terms, program -> program.filterRows(selected));
  }

  /** A program whose batch fails is not returned, so no partial state is reused. */
  private <T> T runProgram(
      long[][] batch,
      int @Nullable [] rows,
      int count,
      QueryTerms terms,
      Function<Program, T> operation) {
    DerivedValues.Entry<Program> idle = idlePrograms.pollFirst();
    Program program = idle == null ? null : idle.getValue();
    if (program == null) {
      program = new Program(expr, columns);
    }
    program.frame.openBatch(batch, rows, count, terms);
    T result;
    try {
      result = operation.apply(program);
    } finally {
      program.frame.closeBatch();
    }
    idlePrograms.addFirst(program.getCacheEntry(terms.getDeadline()));
    return result;
  }

  private void collectColumns(Expr operand, ToIntFunction<Var> columnOf) {
    if (operand instanceof ExprFunction function) {
      function.getArgs().forEach(argument -> collectColumns(argument, columnOf));
    } else if (!operand.isConstant()) {
      Var variable = operand instanceof ExprAggregator call ? call.getVar() : operand.asVar();
      int column = columnOf.applyAsInt(variable);
      if (column >= 0) {
        columns.put(variable, column);
      }
    }
  }

  static boolean containsCall(Expr expr, Predicate<ExprFunction> test) {
    return expr instanceof ExprFunction function
        && (test.test(function)
            || function.getArgs().stream().anyMatch(argument -> containsCall(argument, test)));
  }
}
