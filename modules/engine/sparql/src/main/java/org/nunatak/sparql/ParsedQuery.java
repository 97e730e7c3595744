package org.nunatak.sparql;

import org.jspecify.annotations.Nullable;
import org.nunatak.sparql.evaluation.QueryShape;
import org.nunatak.term.TermBatch;

/** A query that is ready to run: a shape, which is usually shared, and this query's constants. */
public final class ParsedQuery {
  final String text;
  final QueryShape shape;
  final TermBatch parameters;

  /** Whether the query comes from another node. */
  boolean isForwarded;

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

  /** Returns the predicates on which the result depends, or null for all. */
  long @Nullable [] getPredicates(RequestOptions options) {
    return options.usesInference() ? null : shape.getPredicates();
  }
}
