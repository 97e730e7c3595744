package org.nunatak.sparql;

import java.util.function.UnaryOperator;
import org.nunatak.sparql.evaluation.QueryShape;
import org.nunatak.term.TermBatch;

/** A query that is ready to run: a shape, which is usually shared, and this query's constants. */
public final class ParsedQuery {
  final String text;
  final QueryShape shape;
  final TermBatch parameters;

  /** Maps the variable names of {@link #shape} to those of {@link #text}. */
  final UnaryOperator<String> variableNames;

  ParsedQuery(
      String text, QueryShape shape, TermBatch parameters, UnaryOperator<String> variableNames) {
    this.variableNames = variableNames;
    this.text = text;
    this.shape = shape;
    this.parameters = parameters;
  }

  public QueryForm getForm() {
    return shape.getForm();
  }

  public boolean hasService() {
    return shape.hasService();
  }
}
