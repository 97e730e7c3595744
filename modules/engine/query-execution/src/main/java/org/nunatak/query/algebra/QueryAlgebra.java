package org.nunatak.query.algebra;

import java.util.List;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.core.Var;
import org.jspecify.annotations.Nullable;

/**
 * Unoptimized SPARQL algebra, in which each of {@code parameters} stands for a constant. A {@code
 * schema} enables inference.
 */
public record QueryAlgebra(
    Op op,
    List<Var> resultVariables,
    List<Var> parameters,
    @Nullable SchemaExtract schema,
    Determinism determinism) {
  public LogicalQuery translateQuery() {
    return LogicalQuery.translateQuery(this, schema == null ? null : schema.createSource());
  }

  public QueryAlgebra withDeterminism(Determinism newDeterminism) {
    return new QueryAlgebra(op, resultVariables, parameters, schema, newDeterminism);
  }

  /** Returns this query with inference. The result does not retain {@code source}. */
  public QueryAlgebra addInference(SchemaSource source) {
    return new QueryAlgebra(
        op,
        resultVariables,
        parameters,
        SchemaExtract.recordLookups(
            source, recorder -> LogicalQuery.translateQuery(this, recorder)),
        determinism);
  }
}
