package org.nunatak.sparql.evaluation;

import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.op.OpExtend;
import org.apache.jena.sparql.algebra.op.OpProject;
import org.apache.jena.sparql.algebra.op.OpSlice;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.core.VarExprList;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprFunctionOp;
import org.nunatak.expression.Expression;
import org.nunatak.expression.QueryTerms;
import org.nunatak.query.algebra.CompilationDeadline;
import org.nunatak.query.algebra.RankedSearch;
import org.nunatak.runtime.memory.HeapReservation;
import org.nunatak.sparql.results.TermRows;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;

/**
 * Turns the engine's rows into the rows of a SELECT result. Assignments that nothing but the result
 * reads are evaluated here, straight to term bytes. Their values never get IDs, so a long result
 * with computed strings streams in constant memory.
 *
 * <pre>
 * (slice (project (?a ?b) (extend (?b f(?c)) P)))  runs as  (slice (project (?a ?c) P))
 * </pre>
 */
final class Projection {
  private final int columnCount;
  private final Op pattern;

  /** The result variables, and then the other variables that the assignments read. */
  private final List<Var> variables;

  /** The parameters that the assignments read; their columns follow those of the variables. */
  private final int[] parameterIndexes;

  private final Map<Integer, Expression> expressionsByColumn = new TreeMap<>();

  Projection(Op query, List<Var> resultVariables, List<Var> parameters) {
    columnCount = resultVariables.size();
    Op op = query instanceof OpSlice slice ? slice.getSubOp() : query;
    op = op instanceof OpProject project ? project.getSubOp() : op;

    Map<Var, Expr> assignments = new HashMap<>();
    Set<Var> inputs = new LinkedHashSet<>();
    while (op instanceof OpExtend extend && isDeferrable(extend.getVarExprList(), inputs)) {
      Var variable = extend.getVarExprList().getVars().getFirst();
      Expr expr = extend.getVarExprList().getExpr(variable);

      assignments.put(variable, expr);
      inputs.addAll(expr.getVarsMentioned());
      op = extend.getSubOp();
    }
    variables =
        Stream.concat(
                resultVariables.stream(),
                inputs.stream().filter(input -> !parameters.contains(input)))
            .distinct()
            .toList();
    List<Var> usedParameters = parameters.stream().filter(inputs::contains).toList();
    parameterIndexes = usedParameters.stream().mapToInt(parameters::indexOf).toArray();
    List<Var> columns = Stream.concat(variables.stream(), usedParameters.stream()).toList();
    assignments.forEach((variable, expr) -> {
      if (resultVariables.contains(variable)) {
        expressionsByColumn.put(
            columns.indexOf(variable),
            Expression.compile(expr, CompilationDeadline.createIndexLookup(columns)));
      }
    });
    Op projected = new OpProject(op, variables);
    pattern =
        assignments.isEmpty()
            ? query
            : query instanceof OpSlice slice ? slice.copy(projected) : projected;
  }

  /** Returns the pattern that the engine runs. */
  Op getPattern() {
    return pattern;
  }

  /** Returns the columns that the engine produces. */
  List<Var> getVariables() {
    return variables;
  }

  /** Passes the result rows to {@code consumer}, in parts of bounded bytes. */
  void projectRows(
      Evaluation evaluation, long[][] columns, int rowCount, Consumer<TermRows> consumer) {
    QueryTerms terms = evaluation.getTerms();
    TermRows.decodeColumns(
        terms,
        terms.getDeadline(),
        columns,
        columnCount,
        rowCount,
        (rows, firstRow) -> {
          if (expressionsByColumn.isEmpty()) {
            consumer.accept(rows);
            return;
          }
          for (int start = 0, rowLimit = rows.rowCount(); start < rows.rowCount(); ) {
            int count = Math.min(rowLimit, rows.rowCount() - start);
            long[][] inputs = selectInputs(evaluation, columns, firstRow + start, count);
            try (HeapReservation reservation = new HeapReservation(terms.getDeadline())) {
              TermRows part = addAssignments(rows, start, inputs, count, terms, reservation);
              consumer.accept(part);
              start += part.rowCount();
              rowLimit = 2 * part.rowCount();
            }
          }
        });
  }

  /**
   * Returns the columns that the assignments read, for {@code rowCount} rows from {@code start}.
   */
  private long[][] selectInputs(Evaluation evaluation, long[][] columns, int start, int rowCount) {
    long[][] inputs = new long[variables.size() + parameterIndexes.length][];
    for (int column = 0; column < variables.size(); column++) {
      inputs[column] = Arrays.copyOfRange(columns[column], start, start + rowCount);
    }
    for (int index = 0; index < parameterIndexes.length; index++) {
      inputs[variables.size() + index] = new long[rowCount];
      Arrays.fill(
          inputs[variables.size() + index], evaluation.getParameterIds()[parameterIndexes[index]]);
    }
    return inputs;
  }

  /** Returns one to {@code rowLimit} of {@code rows} from {@code start} on, with assigned cells. */
  private TermRows addAssignments(
      TermRows rows,
      int start,
      long[][] inputs,
      int rowLimit,
      QueryTerms terms,
      HeapReservation reservation) {
    Map<Integer, TermBatch> valuesByColumn = new TreeMap<>();
    int rowCount = rowLimit;
    long valueBytes = 0;
    for (Map.Entry<Integer, Expression> entry : expressionsByColumn.entrySet()) {
      TermBatch values = entry.getValue().evaluateTerms(inputs, rowCount, terms, reservation);
      valuesByColumn.put(entry.getKey(), values);
      rowCount = values.getCount();
      valueBytes += values.getByteCount();
    }
    int[] termIndexes =
        Arrays.copyOfRange(
            rows.termIndexes(), start * columnCount, (start + rowCount) * columnCount);
    long byteCount = rows.terms().getByteCount() + valueBytes;
    reservation.reserveBytes(byteCount);
    TermBatchBuilder merged = new TermBatchBuilder(termIndexes.length, Math.toIntExact(byteCount));
    merged.addTerms(rows.terms());
    for (Map.Entry<Integer, TermBatch> entry : valuesByColumn.entrySet()) {
      TermBatch values = entry.getValue();
      for (int row = 0; row < rowCount; row++) {
        termIndexes[row * columnCount + entry.getKey()] =
            values.isUnbound(row) ? -1 : merged.addTerm(values, row);
      }
    }
    return new TermRows(merged.buildView(), termIndexes, columnCount, rowCount);
  }

  /** A copy of a variable is left to the engine, where it is free. */
  private static boolean isDeferrable(VarExprList assignments, Set<Var> laterInputs) {
    Var variable = assignments.getVars().getFirst();
    Expr expr = assignments.getExpr(variable);
    return assignments.size() == 1
        && !laterInputs.contains(variable)
        && expr.isFunction()
        && !containsPattern(expr)
        && expr.getVarsMentioned().stream().noneMatch(RankedSearch::isWeightVariable);
  }

  private static boolean containsPattern(Expr expr) {
    return expr instanceof ExprFunctionOp
        || (expr.isFunction()
            && expr.getFunction().getArgs().stream().anyMatch(Projection::containsPattern));
  }
}
