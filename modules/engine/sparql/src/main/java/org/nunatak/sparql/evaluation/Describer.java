package org.nunatak.sparql.evaluation;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.Table;
import org.apache.jena.sparql.algebra.TableFactory;
import org.apache.jena.sparql.algebra.op.OpJoin;
import org.apache.jena.sparql.algebra.op.OpTable;
import org.apache.jena.sparql.algebra.op.OpUnion;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.engine.binding.BindingFactory;
import org.nunatak.query.PreparedQuery;
import org.nunatak.query.QueryEngine;
import org.nunatak.query.algebra.Determinism;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.query.table.RowTable;
import org.nunatak.runtime.StoreException;
import org.nunatak.sparql.results.RowWriter;
import org.nunatak.sparql.syntax.GraphPatterns;
import org.nunatak.term.InlineLiterals;
import org.nunatak.term.TermIds;

/** Writes the statements of resources, in all graphs, and those of the blank nodes they reach. */
final class Describer {
  private static final int BATCH_SIZE = 32;
  private static final int RESOURCE_LIMIT = 2_000_000;

  /** Fills a batch; a literal is the subject of no statement. */
  private static final long PADDING_ID = InlineLiterals.FALSE;

  /**
   * The distinct resources in the order of their discovery, so also the queue of those to write.
   */
  private final RowTable resources;

  private final long[][] newResource = new long[1][1];
  private final LongConsumer absentResourceListener;

  /**
   * @param memory holds the set of resources, which spills like other query state
   * @param absentResourceListener receives the local IDs of resources, which are not looked up
   */
  Describer(QueryMemory memory, LongConsumer absentResourceListener) {
    this.absentResourceListener = absentResourceListener;
    resources = new RowTable(memory, 1);
  }

  /** Plans the lookup of one batch of subjects. */
  static PreparedQuery prepareLookup(QueryEngine engine) {
    List<Var> parameters =
        IntStream.range(0, BATCH_SIZE).mapToObj(index -> Var.alloc(".p" + index)).toList();
    Table subjects = TableFactory.create(List.of(GraphPatterns.SUBJECT));
    parameters.forEach(
        parameter -> subjects.addBinding(BindingFactory.binding(GraphPatterns.SUBJECT, parameter)));
    Op values = OpTable.create(subjects);
    Op pattern =
        OpUnion.create(
            OpJoin.create(values, GraphPatterns.createScan(GraphPatterns.DEFAULT_GRAPH)),
            OpJoin.create(values, GraphPatterns.createScan(GraphPatterns.GRAPH)));
    return engine.prepareQuery(pattern, GraphPatterns.TRIPLE_VARIABLES, parameters);
  }

  void addResource(long id) {
    if (id == TermIds.UNBOUND || TermIds.isLiteral(id)) {
      return;
    }
    if (TermIds.isLocal(id)) {
      // It stays in the queue, because the batches must not reveal which terms have an ID.
      absentResourceListener.accept(id);
    }
    newResource[0][0] = id;
    resources.reserveRows(1);
    resources.insertRow(newResource, 0, RowTable.mixHash(0, id));
    if (resources.getRowCount() > RESOURCE_LIMIT) {
      throw new StoreException(
          StoreException.Code.LIMIT_EXCEEDED,
          "DESCRIBE exceeds the limit of %d resources".formatted(RESOURCE_LIMIT));
    }
  }

  void writeDescriptions(Evaluation evaluation, PreparedQuery lookup, RowWriter writer) {
    TemplateTerms terms = new TemplateTerms(evaluation.getTerms());

    for (int start = 0; start < resources.getRowCount(); ) {
      int count = Math.min(BATCH_SIZE, resources.getRowCount() - start);
      long[][] subjects = new long[1][];
      resources.getRows().readRows(start, count, subjects);
      start += count;
      long[] subjectIds = new long[BATCH_SIZE];
      Arrays.setAll(
          subjectIds,
          index ->
              index < count && !TermIds.isLocal(subjects[0][index])
                  ? subjects[0][index]
                  : PADDING_ID);
      // A triple repeats only in several graphs, and so within the batch of its subject.
      try (QueryMemory memory = evaluation.createMemory()) {
        GraphOutput output = new GraphOutput(writer, terms, memory);
        evaluation
            .setParameterIds(subjectIds)
            .runPlan(
                lookup,
                Determinism.SEQUENCE,
                (columns, rowCount) -> {
                  long[] ids = new long[3 * rowCount];
                  Arrays.setAll(ids, cell -> columns[cell % 3][cell / 3]);
                  Arrays.stream(columns[2], 0, rowCount)
                      .filter(TermIds::isBlank)
                      .forEach(this::addResource);
                  output.acceptStatements(ids, rowCount);
                  return true;
                });
      }
    }
  }
}
