package org.nunatak.sparql.evaluation;

import java.util.List;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.OpVars;
import org.apache.jena.sparql.algebra.op.Op1;
import org.apache.jena.sparql.algebra.op.OpBGP;
import org.apache.jena.sparql.algebra.op.OpFilter;
import org.apache.jena.sparql.algebra.op.OpGraph;
import org.apache.jena.sparql.algebra.op.OpOrder;
import org.apache.jena.sparql.algebra.op.OpSlice;
import org.apache.jena.sparql.core.Var;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.DistinctRows;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.sparql.results.RowWriter;

/**
 * Writes each constructed triple once. The set of written triples spills like other query state.
 */
final class GraphOutput implements QuadTemplate.StatementSink {
  private final RowWriter writer;
  private final TemplateTerms terms;
  private final @Nullable DistinctRows writtenTriples;
  private final DistinctRows.Selector selector = new DistinctRows.Selector();

  /** {@code memory} holds the set of written triples; it is null if no triple can repeat. */
  GraphOutput(RowWriter writer, TemplateTerms terms, @Nullable QueryMemory memory) {
    this.writer = writer;
    this.terms = terms;
    this.writtenTriples = memory == null ? null : new DistinctRows(memory, 3);
  }

  /**
   * Returns false if each solution of {@code pattern} gives another triple: the template is one
   * triple with every variable of a basic graph pattern, whose solutions are distinct.
   */
  static boolean mayRepeatTriples(Op pattern, List<Node> templateNodes, List<Var> parameters) {
    return switch (pattern) {
      case OpSlice _, OpOrder _, OpFilter _ ->
          mayRepeatTriples(((Op1) pattern).getSubOp(), templateNodes, parameters);
      case OpGraph graph
          when !graph.getNode().isVariable() || parameters.contains(graph.getNode()) ->
          mayRepeatTriples(graph.getSubOp(), templateNodes, parameters);
      case OpBGP bgp ->
          templateNodes.size() != 3
              || !OpVars.mentionedVars(bgp).stream()
                  .allMatch(variable ->
                      templateNodes.contains(variable) || parameters.contains(variable));
      default -> true;
    };
  }

  @Override
  public void acceptStatements(long[] ids, int statementCount) {
    long[][] columns = new long[3][statementCount];
    for (int cell = 0; cell < 3 * statementCount; cell++) {
      columns[cell % 3][cell / 3] = ids[cell];
    }
    int newCount = statementCount;
    if (writtenTriples != null) {
      newCount = writtenTriples.addRows(columns, statementCount, selector);
      for (long[] column : columns) {
        Buffers.gatherValues(column, selector.getSelectedRows(), newCount, column, 0);
      }
    }
    writer.writeTriples(columns, newCount, terms, terms.getDeadline());
  }
}
