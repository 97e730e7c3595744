package org.nunatak.sparql;

import org.nunatak.sparql.evaluation.QueryShape;
import org.nunatak.term.TermBatch;

/** A query that is ready to run: a shape, which is usually shared, and this query's constants. */
public final class ParsedQuery {
  final String text;
  final QueryShape shape;
  final TermBatch parameters;

  ParsedQuery(String text, QueryShape shape, TermBatch parameters) {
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
