package org.nunatak.sparql.browse;

import com.google.common.base.Strings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.op.OpSlice;
import org.apache.jena.sparql.algebra.op.OpUnion;
import org.apache.jena.sparql.core.Var;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.QueryEngine;
import org.nunatak.query.algebra.Determinism;
import org.nunatak.sparql.browse.ResourceStatements.Position;
import org.nunatak.sparql.browse.ResourceStatements.Statement;
import org.nunatak.sparql.browse.ResourceStatements.Term;
import org.nunatak.sparql.evaluation.Evaluation;
import org.nunatak.sparql.syntax.GraphPatterns;
import org.nunatak.term.TermIds;

/** Reads the statements of an IRI, or of a stored blank node, which SPARQL cannot name. */
record ResourceReader(
    QueryEngine engine, Evaluation evaluation, SnapshotTerms terms, LabelReader labelReader) {
  /** In the order of the components of {@link Statement}. */
  private static final List<Var> VARIABLES =
      List.of(
          GraphPatterns.SUBJECT,
          GraphPatterns.PREDICATE,
          GraphPatterns.OBJECT,
          GraphPatterns.GRAPH);

  private static final Comparator<@Nullable Term> TERM_ORDER =
      Comparator.nullsFirst(Comparator.comparing(Term::value));
  private static final Comparator<Statement> STATEMENT_ORDER =
      Comparator.comparing(Statement::predicate, TERM_ORDER)
          .thenComparing(Statement::subject, TERM_ORDER)
          .thenComparing(Statement::object, TERM_ORDER)
          .thenComparing(Statement::graph, TERM_ORDER);

  private static final int LITERAL_LENGTH_LIMIT = 2000;

  /** A character in a string, and in the encoded response. */
  private static final long BYTES_PER_CHARACTER = 6;

  ResourceStatements readStatements(Node resource, Position position, int limit) {
    long resourceId = terms.findIds(List.of(resource))[0];
    if (resourceId == TermIds.UNBOUND) {
      return new ResourceStatements(null, List.of(), false);
    }
    List<long[]> rows = readRows(resourceId, position, limit + 1);
    long[] ids =
        LongStream.concat(LongStream.of(resourceId), rows.stream().flatMapToLong(Arrays::stream))
            .filter(id -> id != TermIds.UNBOUND)
            .sorted()
            .distinct()
            .toArray();
    Map<Long, String> labels = labelReader.readLabels(ids);
    Map<Long, Term> termsById = new HashMap<>();
    terms.visitTerms(
        ids,
        (node, index) -> {
          Term term = createTerm(node, labels.get(ids[index]));
          terms
              .dictionary()
              .deadline()
              .getMemory()
              .reserveBytes(BYTES_PER_CHARACTER * term.toString().length());
          termsById.put(ids[index], term);
        });
    List<Statement> statements =
        rows.stream()
            .limit(limit)
            .map(row ->
                new Statement(
                    termsById.get(row[0]),
                    termsById.get(row[1]),
                    termsById.get(row[2]),
                    termsById.get(row[3])))
            .sorted(STATEMENT_ORDER)
            .toList();
    return new ResourceStatements(labels.get(resourceId), statements, rows.size() > limit);
  }

  /** Returns the IDs of {@link #VARIABLES}, with 0 at {@code position}. */
  private List<long[]> readRows(long resourceId, Position position, int limit) {
    Var parameter =
        switch (position) {
          case SUBJECT -> GraphPatterns.SUBJECT;
          case PREDICATE -> GraphPatterns.PREDICATE;
          case OBJECT -> GraphPatterns.OBJECT;
          case GRAPH -> GraphPatterns.GRAPH;
        };
    Op pattern = GraphPatterns.createScan(GraphPatterns.GRAPH);
    if (position != Position.GRAPH) {
      pattern = OpUnion.create(GraphPatterns.createScan(GraphPatterns.DEFAULT_GRAPH), pattern);
    }
    List<Var> variables = VARIABLES.stream().filter(each -> !each.equals(parameter)).toList();
    List<long[]> rows = new ArrayList<>();
    evaluation
        .setParameterIds(new long[] {resourceId})
        .runPlan(
            engine.prepareQuery(new OpSlice(pattern, 0, limit), variables, List.of(parameter)),
            Determinism.SEQUENCE,
            (columns, rowCount) -> {
              for (int row = 0; row < rowCount; row++) {
                long[] ids = new long[VARIABLES.size()];
                for (int column = 0; column < variables.size(); column++) {
                  ids[VARIABLES.indexOf(variables.get(column))] = columns[column][row];
                }
                rows.add(ids);
              }
              return true;
            });
    return rows;
  }

  private static Term createTerm(Node node, @Nullable String label) {
    if (node.isLiteral()) {
      return new Term(
          "literal",
          LabelReader.abbreviateLiteral(node, LITERAL_LENGTH_LIMIT),
          Strings.emptyToNull(node.getLiteralLanguage()),
          node.getLiteralDatatypeURI(),
          null);
    }
    return node.isURI()
        ? new Term("uri", node.getURI(), null, null, label)
        : new Term("bnode", "_:" + node.getBlankNodeLabel(), null, null, label);
  }
}
