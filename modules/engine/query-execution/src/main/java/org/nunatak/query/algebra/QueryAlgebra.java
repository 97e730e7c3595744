package org.nunatak.query.algebra;

import java.util.List;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.core.Var;

/** Unoptimized SPARQL algebra, in which each of {@code parameters} stands for a constant. */
public record QueryAlgebra(Op op, List<Var> resultVariables, List<Var> parameters) {
  public LogicalQuery translateQuery() {
    return LogicalQuery.translateQuery(op, resultVariables, parameters);
  }
}
