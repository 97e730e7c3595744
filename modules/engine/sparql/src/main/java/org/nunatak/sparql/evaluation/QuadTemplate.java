package org.nunatak.sparql.evaluation;

import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.core.Var;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.QueryTerms;
import org.nunatak.query.ResultSink;
import org.nunatak.sparql.syntax.GraphPatterns;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/** The compiled template of CONSTRUCT, INSERT or DELETE. Thread-safe. */
public final class QuadTemplate {
  private enum Source {
    COLUMN,
    PARAMETER,
    CONSTANT,
    NEW_BLANK_NODE,
    DEFAULT_GRAPH
  }

  private record Operand(Source source, int index) {}

  /** Receives valid statements, with {@code width} IDs each. */
  public interface StatementSink {
    void acceptStatements(long[] ids, int statementCount);
  }

  private static final int BATCH_SIZE = 4096;

  private final int width;
  private final Operand[] operands;
  private final TermBatch constants;
  private final int blankNodeCount;

  /** The IDs of the constants, once the store has them all. */
  private volatile long @Nullable [] storedConstantIds;

  /**
   * Compiles {@code nodes}: subject, predicate, object and, if {@code width} is 4, graph.
   *
   * @param variables the columns of a solution
   */
  public QuadTemplate(List<Node> nodes, int width, List<Var> variables, List<Var> parameters) {
    this.width = width;
    Map<Node, Integer> constantIndexes = new LinkedHashMap<>();
    Map<Node, Integer> blankIndexes = new HashMap<>();
    operands = new Operand[nodes.size()];
    for (int position = 0; position < operands.length; position++) {
      Node node = nodes.get(position);
      if (node instanceof Var variable) {
        int parameter = parameters.indexOf(variable);
        operands[position] =
            parameter >= 0
                ? new Operand(Source.PARAMETER, parameter)
                : new Operand(Source.COLUMN, variables.indexOf(variable));
      } else if (position % width == 3 && GraphPatterns.isDefaultGraph(node)) {
        operands[position] = new Operand(Source.DEFAULT_GRAPH, 0);
      } else {
        Map<Node, Integer> indexes = node.isBlank() ? blankIndexes : constantIndexes;
        indexes.putIfAbsent(node, indexes.size());
        operands[position] =
            new Operand(
                node.isBlank() ? Source.NEW_BLANK_NODE : Source.CONSTANT, indexes.get(node));
      }
    }
    constants = TermBatch.fromNodes(constantIndexes.keySet());
    blankNodeCount = blankIndexes.size();
  }

  /** Returns the variables among {@code nodes} that are not {@code parameters}. */
  public static List<Var> findVariables(List<Node> nodes, List<Var> parameters) {
    return nodes.stream()
        .filter(Var.class::isInstance)
        .map(Var.class::cast)
        .filter(variable -> !parameters.contains(variable))
        .distinct()
        .toList();
  }

  /** Returns whether the template has a blank node, whose labels number the solutions. */
  public boolean hasBlankNodes() {
    return blankNodeCount > 0;
  }

  /** Returns a sink for solutions that passes the template's statements on to {@code sink}. */
  public ResultSink createInstantiator(
      Evaluation evaluation, TemplateTerms terms, StatementSink sink) {
    long[] constantIds = resolveConstants(evaluation.getTerms());
    long[] parameterIds = evaluation.getParameterIds();
    return (columns, rowCount) -> {
      long statementCount = (long) rowCount * operands.length / width;
      long[] ids = new long[width * (int) Math.min(BATCH_SIZE, statementCount)];
      int size = 0;
      long expandedCount = 0;
      for (int row = 0; row < rowCount; row++) {
        long firstBlankNode = terms.allocateBlankNodes(blankNodeCount);
        for (int start = 0; start < operands.length; start += width) {
          boolean valid = true;
          for (int position = 0; position < width; position++) {
            Operand operand = operands[start + position];
            long id =
                switch (operand.source) {
                  case COLUMN -> columns[operand.index][row];
                  case PARAMETER -> parameterIds[operand.index];
                  case CONSTANT -> constantIds[operand.index];
                  case NEW_BLANK_NODE -> firstBlankNode - operand.index;
                  case DEFAULT_GRAPH -> TermIds.UNBOUND;
                };
            valid &= operand.source == Source.DEFAULT_GRAPH || isAllowed(position, id);
            ids[size + position] = id;
          }
          size += valid ? width : 0;
          if (++expandedCount % BATCH_SIZE == 0) {
            evaluation.getTerms().getDeadline().checkActive();
          }
          if (size == ids.length) {
            sink.acceptStatements(ids, size / width);
            size = 0;
          }
        }
      }
      if (size > 0) {
        sink.acceptStatements(ids, size / width);
      }
      return true;
    };
  }

  private long[] resolveConstants(QueryTerms terms) {
    long[] ids = storedConstantIds;
    if (ids == null) {
      ids = terms.resolveTerms(constants);
      if (Arrays.stream(ids).noneMatch(TermIds::isLocal)) {
        storedConstantIds = ids;
      }
    }
    return ids;
  }

  private static boolean isAllowed(int position, long id) {
    boolean isBlank = id < 0 || TermIds.isBlank(id);
    return switch (position) {
      case 1 -> !isBlank && TermIds.isIri(id);
      case 2 -> id != TermIds.UNBOUND;
      default -> isBlank || TermIds.isIri(id);
    };
  }
}
