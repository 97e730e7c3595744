package org.nunatak.query;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.jena.graph.Triple;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.op.OpBGP;
import org.apache.jena.sparql.algebra.op.OpExtend;
import org.apache.jena.sparql.algebra.op.OpFilter;
import org.apache.jena.sparql.algebra.op.OpGraph;
import org.apache.jena.sparql.core.BasicPattern;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.core.VarExprList;
import org.apache.jena.sparql.expr.E_OneOf;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprList;
import org.apache.jena.sparql.expr.ExprVar;
import org.apache.jena.sparql.expr.NodeValue;
import org.nunatak.expression.WordFunction;
import org.nunatak.expression.WordQuery.Dialect;
import org.nunatak.query.algebra.Determinism;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.QueryAlgebra;
import org.nunatak.query.algebra.RankedSearch;
import org.nunatak.query.execution.Bindings;
import org.nunatak.query.planner.StringSample;
import org.nunatak.term.InlineIntegers;
import org.nunatak.term.InlineLiterals;

/**
 * The query that samples the strings of a {@link RankedSearch} which the text index has not.
 *
 * <pre>
 * SELECT ?string (hash(?string) AS ?hash) (has-phrase(?string, 0) AS ?phrase0) ...
 * { ?s :p ?string FILTER(matches any phrase) }
 * </pre>
 */
final class SampleQuery implements ResultSink {
  /** The index of the query's only text restriction. */
  static final int RESTRICTION_INDEX = 0;

  private static final Var STRING = Var.alloc("string");
  private static final int FIRST_PHRASE_COLUMN = 2;

  private final List<StringSample> samples;
  private final List<Var> parameters = new ArrayList<>();
  private final LongArrayList parameterIds = new LongArrayList();
  private final QueryAlgebra algebra;

  /** {@code bindings} are those of the query that has {@code search}. */
  SampleQuery(RankedSearch search, Bindings bindings, Map<Integer, StringSample> samplesByPhrase) {
    samples = List.copyOf(samplesByPhrase.values());
    Expr string = new ExprVar(STRING);
    Expr text = NodeValue.makeString(search.text());
    ExprList conditions =
        new ExprList(WordFunction.MATCHES.createCall(string, text, Dialect.ANY_PHRASE, List.of()));
    if (!search.language().isEmpty()) {
      conditions.add(RankedSearch.createLanguageCondition(string, search.language()));
    }
    ExprList properties = new ExprList();
    for (int operand : search.properties()) {
      properties.add(new ExprVar(addParameter(bindings.getConstant(operand))));
    }
    Var property = properties.size() == 1 ? properties.get(0).asVar() : Var.alloc("property");
    if (properties.size() > 1) {
      conditions.add(new E_OneOf(new ExprVar(property), properties));
    }
    Op pattern =
        new OpBGP(
            BasicPattern.wrap(List.of(Triple.create(Var.alloc("subject"), property, STRING))));
    if (Operands.isConstant(search.graph())) {
      pattern = new OpGraph(addParameter(bindings.getConstant(search.graph())), pattern);
    } else if (Operands.isVariable(search.graph())) {
      pattern = new OpGraph(Var.alloc("graph"), pattern);
    }

    VarExprList columns = new VarExprList();
    columns.add(Var.alloc("hash"), WordFunction.HASH.createCall(List.of(string)));
    for (int phrase : samplesByPhrase.keySet()) {
      columns.add(
          Var.alloc("phrase" + phrase),
          WordFunction.HAS_PHRASE.createCall(
              string, text, Dialect.JENA, List.of(NodeValue.makeInteger(phrase))));
    }
    algebra =
        new QueryAlgebra(
            OpExtend.create(OpFilter.filterBy(conditions, pattern), columns),
            Stream.concat(Stream.of(STRING), columns.getVars().stream()).toList(),
            parameters,
            null,
            Determinism.NONE);
  }

  QueryAlgebra getAlgebra() {
    return algebra;
  }

  /** Returns the request that runs this query within {@code outer}, without its read recorder. */
  QueryRequest createRequest(QueryRequest outer) {
    return new QueryRequest(
        outer.snapshot(),
        outer.terms(),
        parameterIds.toLongArray(),
        outer.dataset(),
        outer.readableGraphs(),
        outer.overlay(),
        outer.pendingCommits(),
        outer.serviceHandler(),
        null,
        null);
  }

  @Override
  public boolean acceptRows(long[][] columns, int rowCount) {
    for (int index = 0; index < samples.size(); index++) {
      for (int row = 0; row < rowCount; row++) {
        if (columns[FIRST_PHRASE_COLUMN + index][row] == InlineLiterals.TRUE) {
          samples
              .get(index)
              .addString(columns[0][row], (int) InlineIntegers.getValue(columns[1][row]));
        }
      }
    }
    return true;
  }

  private Var addParameter(long id) {
    parameters.add(Var.alloc("parameter" + parameters.size()));
    parameterIds.add(id);
    return parameters.getLast();
  }
}
